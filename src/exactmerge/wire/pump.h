/* A thread's loop over its connections. Tasks come to it through one queue, and go back through another. */

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "link.h"

#define EVENTS 256

typedef struct {
    int epoll, wake, answers; /* The last two are event descriptors: for the pump, and for the event loop. */
    pthread_mutex_t lock;     /* for the four fields below */
    Tasks asked, done;
    int is_waiting, is_stopping;
    Link *first_due, *last_due;
} Pump;

static void make_due(Pump *pump, Link *link) {
    if (link->is_due) return;
    link->is_due = 1, link->next_due = NULL;
    *(pump->first_due ? &pump->last_due->next_due : &pump->first_due) = link;
    pump->last_due = link;
}

static void ask(Pump *pump, Task *task) {
    pthread_mutex_lock(&pump->lock);
    if (task) push(&pump->asked, task);
    else pump->is_stopping = 1;
    int was_waiting = pump->is_waiting;
    pump->is_waiting = 0;
    pthread_mutex_unlock(&pump->lock);
    if (was_waiting) eventfd_write(pump->wake, 1);
}

static void answer(Pump *pump, Tasks *done) {
    if (!done->first) return;
    pthread_mutex_lock(&pump->lock);
    int was_empty = !pump->done.first;
    for (Task *task; (task = pop(done));) push(&pump->done, task);
    pthread_mutex_unlock(&pump->lock);
    if (was_empty) eventfd_write(pump->answers, 1);
}

static Tasks take_answers(Pump *pump) {
    eventfd_t count;
    eventfd_read(pump->answers, &count);
    pthread_mutex_lock(&pump->lock);
    Tasks done = pump->done;
    pump->done.first = NULL;
    pthread_mutex_unlock(&pump->lock);
    return done;
}

static void wait_for_sockets(Pump *pump) {
    struct epoll_event events[EVENTS];
    eventfd_t count;
    pthread_mutex_lock(&pump->lock);
    int waits = pump->is_waiting = !pump->first_due && !pump->asked.first && !pump->is_stopping;
    pthread_mutex_unlock(&pump->lock);
    for (int at = 0, found = epoll_wait(pump->epoll, events, EVENTS, waits ? -1 : 0); at < found; at++) {
        Link *link = events[at].data.ptr;
        if (!link) {
            eventfd_read(pump->wake, &count);
            continue;
        }
        link->readable |= (events[at].events & (EPOLLIN | EPOLLHUP | EPOLLERR)) != 0;
        link->writable |= (events[at].events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0;
        make_due(pump, link);
    }
}

/* Whether to go on. */
static int take_tasks(Pump *pump) {
    pthread_mutex_lock(&pump->lock);
    Tasks asked = pump->asked;
    int goes_on = !pump->is_stopping;
    pump->asked.first = NULL, pump->is_waiting = 0;
    pthread_mutex_unlock(&pump->lock);
    for (Task *task; (task = pop(&asked));) {
        Link *link = task->link;
        if (task->kind == WRITE) push(&link->writes, task);
        else *(task->kind == READ ? &link->read : &link->close) = task;
        make_due(pump, link);
    }
    return goes_on;
}

static void serve(Pump *pump, Link *link) {
    Tasks done = {0};
    link->is_due = 0, link->turn_reads = 0;
    if (link->tls) ERR_clear_error(); /* The thread has one queue of errors, and another link's would fail this one. */
    if (link->read) serve_read(link, &done); /* First, since a write may be waiting for the handshake. */
    if (serve_writes(link, &done)) make_due(pump, link);
    if (link->read && link->error) serve_read(link, &done);
    if (link->close && serve_close(link, &done)) epoll_ctl(pump->epoll, EPOLL_CTL_DEL, link->fd, NULL);
    else if (link->turn_reads > TURN_READS) make_due(pump, link);
    answer(pump, &done); /* After a close, the link may be freed from here on. */
}

static void run(Pump *pump) {
    while (wait_for_sockets(pump), take_tasks(pump)) {
        Link *link = pump->first_due, *next;
        for (pump->first_due = NULL; link; link = next) next = link->next_due, serve(pump, link);
    }
    free_spares();
}
