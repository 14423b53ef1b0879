/* One connection, and the reads and writes that wait on it. After it is opened, its pump's thread owns it. */

#include <errno.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>

#define READ_BYTES (512 << 10)  /* the most that one read gives */
#define TURN_BYTES (512 << 10)  /* written before the other connections get their turn */
#define TURN_READS 256          /* by OpenSSL, likewise: two for each record, which need not hold any data */
#define STAGE_BYTES (128 << 10) /* of TLS records, for each system call */
#define STAGE_ROOM (STAGE_BYTES + (4 << 10)) /* with their headers */

typedef enum { READ, WRITE, CLOSE } Kind;

typedef struct Task {
    struct Task *next;
    Kind kind;
    struct Link *link;
    PyObject *owner, *callback; /* The owner keeps the link alive. */
    Py_buffer source;           /* of a write */
    char *received;
    size_t moved;
    int error;
    const char *reason;
} Task;

typedef struct {
    Task *first, *last;
} Tasks;

/* TLS records on their way to or from the socket. It holds no memory while it is empty. */
typedef struct {
    char *data;
    size_t start, end, capacity;
} Stage;

typedef struct Link {
    int fd;
    SSL *tls;
    Stage in, out;
    Task *read, *close;
    Tasks writes;
    int readable, writable; /* until the socket says otherwise; epoll then sets them again */
    int ended;              /* The other side will send no more. */
    int error;              /* an errno, which fails every later task too */
    int send_error;         /* It fails only writes: a reply that came before a reset can still be read. */
    const char *reason;     /* for an error of TLS; a constant */
    int turn_reads;
    int is_due;
    struct Link *next_due;
    /* Only the event loop touches these, so that the pump's thread is never given a task that it cannot take. */
    void *pump;
    int is_reading, is_closed;
} Link;

static void push(Tasks *tasks, Task *task) {
    task->next = NULL;
    *(tasks->first ? &tasks->last->next : &tasks->first) = task;
    tasks->last = task;
}

static Task *pop(Tasks *tasks) {
    Task *task = tasks->first;
    if (task) tasks->first = task->next;
    return task;
}

static size_t least(size_t one, size_t other) { return one < other ? one : other; }

static void fail(Link *link, int error) {
    if (!link->error) link->error = link->send_error = error;
}

/* Each thread keeps a block to read into and a stage. In a large heap, finding one takes longer than filling it. */
static _Thread_local char *spare_block, *spare_stage;

static void free_spares(void) {
    free(spare_block), free(spare_stage);
    spare_block = spare_stage = NULL;
}

static int begin(Stage *stage) {
    char *data = spare_stage ? spare_stage : malloc(STAGE_ROOM);
    spare_stage = NULL;
    if (data) *stage = (Stage){.data = data, .capacity = STAGE_ROOM};
    return data != NULL;
}

static void empty(Stage *stage) {
    if (!spare_stage && stage->capacity == STAGE_ROOM) spare_stage = stage->data;
    else free(stage->data);
    *stage = (Stage){0};
}

/* The bytes that a system call moved. If it would have had to wait, `*ready` is cleared. */
static size_t moved_by(ssize_t result, int *ready, int *error) {
    if (result >= 0) return result;
    if (errno == EAGAIN) *ready = 0;
    else if (errno != EINTR) *error = errno;
    return 0;
}

/* Gives 0 only once the socket has nothing more for now. */
static size_t receive(Link *link, char *into, size_t room) {
    size_t size = 0;
    while (!size && link->readable && !link->ended && !link->error) {
        ssize_t result = recv(link->fd, into, room, 0);
        link->ended = result == 0;
        size = moved_by(result, &link->readable, &link->error);
        if (link->error) link->send_error = link->error;
    }
    return size;
}

static size_t transmit(Link *link, const char *data, size_t size) {
    size_t sent = moved_by(send(link->fd, data, size, MSG_NOSIGNAL), &link->writable, &link->send_error);
    if (link->send_error) shutdown(link->fd, SHUT_RDWR); /* Whatever the error, reading now comes to an end. */
    return sent;
}

static void flush(Link *link) {
    Stage *out = &link->out;
    while (out->start < out->end && link->writable && !link->send_error)
        out->start += transmit(link, out->data + out->start, out->end - out->start);
    if (out->start == out->end) empty(out);
}

/* OpenSSL's way to the socket. Its own would make a system call or two for each record of 16 KiB. */
static int read_records(BIO *bio, char *into, size_t room, size_t *size) {
    Link *link = BIO_get_data(bio);
    Stage *in = &link->in;
    if (++link->turn_reads > TURN_READS) room = 0;
    if (!in->data && link->readable) {
        if (begin(in)) in->end = receive(link, in->data, STAGE_BYTES);
        else fail(link, ENOMEM);
    }
    if ((*size = least(room, in->end - in->start))) memcpy(into, in->data + in->start, *size);
    if ((in->start += *size) == in->end) empty(in);
    BIO_clear_retry_flags(bio);
    if (!*size) BIO_set_retry_read(bio); /* The link itself knows of an end or an error. */
    return *size > 0;
}

static int write_records(BIO *bio, const char *data, size_t size, size_t *taken) {
    Stage *out = &((Link *)BIO_get_data(bio))->out;
    if (out->end + size > 4 * STAGE_BYTES) return 0; /* The other side provokes alerts, and never reads them. */
    if (!out->data && !begin(out)) return 0;
    if (out->end + size > out->capacity) {
        char *grown = realloc(out->data, out->end + size);
        if (!grown) return 0;
        out->data = grown, out->capacity = out->end + size;
    }
    memcpy(out->data + out->end, data, size);
    out->end += *taken = size;
    return 1;
}

static long control_records(BIO *bio, int command, long number, void *pointer) { return command == BIO_CTRL_FLUSH; }

/* Notes why a call to OpenSSL moved nothing, unless it only waits for the other side. */
static void explain(Link *link) {
    int error = SSL_get_error(link->tls, 0);
    if (error == SSL_ERROR_ZERO_RETURN) {
        link->ended = 1;
    } else if (error != SSL_ERROR_WANT_READ && !link->error) {
        long verdict = SSL_get_verify_result(link->tls);
        if (verdict == X509_V_OK) link->reason = ERR_reason_error_string(ERR_peek_error());
        else link->reason = X509_verify_cert_error_string(verdict);
        flush(link); /* The alert tells the other side why. */
        fail(link, EPROTO);
    }
    ERR_clear_error();
}

static size_t read_some(Link *link, char *into, size_t room) {
    size_t size = 0;
    if (!link->tls) return receive(link, into, room);
    if (!link->error && !SSL_read_ex(link->tls, into, room, &size)) explain(link);
    return size;
}

/* Gives 0 if it has to wait. */
static size_t write_some(Link *link, const char *data, size_t size) {
    size_t taken = 0;
    while (!link->tls && !taken && link->writable && !link->send_error) taken = transmit(link, data, size);
    if (!link->tls || link->out.data) return taken;
    if (!SSL_write_ex(link->tls, data, least(size, STAGE_BYTES), &taken)) {
        explain(link);
        if (link->ended) fail(link, ECONNRESET); /* The handshake can never end. */
    }
    flush(link);
    return taken;
}

static void finish(Link *link, Task *task, int succeeded, Tasks *done) {
    if (!succeeded) task->error = link->send_error, task->reason = link->reason;
    push(done, task);
}

static void serve_read(Link *link, Tasks *done) {
    Task *task = link->read;
    if (!spare_block && !link->close && !(spare_block = malloc(READ_BYTES))) fail(link, ENOMEM);
    char *block = link->close ? NULL : spare_block;
    for (size_t size = 1; block && size && task->moved < READ_BYTES; task->moved += size)
        size = read_some(link, block + task->moved, READ_BYTES - task->moved);
    if (task->moved) { /* The task takes a block that is half full, and a copy of less. */
        task->received = task->moved < READ_BYTES / 2 ? malloc(task->moved) : NULL;
        if (task->received) memcpy(task->received, block, task->moved);
        else task->received = block, spare_block = NULL;
    }
    if (task->moved || link->ended || link->error || link->close) {
        link->read = NULL;
        finish(link, task, task->moved > 0, done);
    }
}

/* Whether it stopped only to let the other connections have their turn. */
static int serve_writes(Link *link, Tasks *done) {
    size_t turn = 0;
    flush(link);
    for (Task *task; (task = link->writes.first);) {
        size_t left = task->source.len - task->moved;
        if (!left || link->send_error) {
            finish(link, pop(&link->writes), !left, done);
            continue;
        }
        if (turn >= TURN_BYTES) return 1;
        size_t size = write_some(link, (char *)task->source.buf + task->moved, least(left, TURN_BYTES));
        if (!size && !link->send_error) break;
        task->moved += size, turn += size;
    }
    return 0;
}

/* Whether the link has sent all that it ever will, and has let go of its memory. */
static int serve_close(Link *link, Tasks *done) {
    if (link->writes.first) return 0;
    if (link->tls && !link->send_error && SSL_is_init_finished(link->tls)) SSL_shutdown(link->tls);
    SSL_free(link->tls);
    link->tls = NULL;
    flush(link);
    if (link->out.data && !link->send_error) return 0;
    empty(&link->in), empty(&link->out);
    finish(link, link->close, 1, done);
    return 1;
}
