/* A node's own disk of a chosen speed, for LD_PRELOAD over a folder in memory. See slow_node.py.
   SLOW_DISK names a file of two int64: bytes a second, and the nanosecond at which the disk is next free.
   Syncs wait in one line, each for the bytes that its file has gained since its last. */
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { RATE, FREE_AT, FIGURES };
enum { FILES = 1 << 16, SECOND = 1000000000, SYNC_NS = 200000 };
static int64_t *disk;
static struct { ino_t inode; off_t size; } synced[FILES];

__attribute__((constructor)) static void start(void) {
    int fd = open(getenv("SLOW_DISK"), O_RDWR);
    disk = mmap(0, FIGURES * sizeof *disk, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    close(fd);
}

static int64_t unsynced_bytes(const struct stat *file) {
    size_t slot = file->st_ino % FILES;
    off_t before = synced[slot].inode == file->st_ino ? synced[slot].size : 0;
    synced[slot].inode = file->st_ino;
    synced[slot].size = file->st_size;
    return S_ISREG(file->st_mode) && file->st_size > before ? file->st_size - before : 0;
}

int fdatasync(int fd) {
    struct stat file;
    struct timespec at;
    if (fstat(fd, &file)) return -1;
    clock_gettime(CLOCK_MONOTONIC, &at);
    int64_t now = at.tv_sec * SECOND + at.tv_nsec, takes = SYNC_NS + unsynced_bytes(&file) * SECOND / disk[RATE];
    int64_t free_at, end;
    do {
        free_at = disk[FREE_AT];
        end = (free_at > now ? free_at : now) + takes;
    } while (!__sync_bool_compare_and_swap(&disk[FREE_AT], free_at, end));
    at = (struct timespec){end / SECOND, end % SECOND};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, 0)) {}
    return 0;
}

int fsync(int fd) { return fdatasync(fd); }
