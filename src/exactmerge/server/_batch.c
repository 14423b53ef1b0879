/* Moves many buffers in one call, without the interpreter's lock. Python would hold that, or hand it on for each. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#ifdef __linux__
#include <sys/syscall.h>
#endif
#include <unistd.h>

#define HELD_BYTES (256 << 10) /* are copied sooner than a thread gets the lock back */

typedef struct {
    const char *path, *data;
    Py_ssize_t size;
    int fd;
} NewFile;

/* Like the next two, it gives an errno or 0. */
static int write_file(NewFile *file) {
    file->fd = open(file->path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    if (file->fd < 0) return errno;
    for (Py_ssize_t done = 0; done < file->size;) {
        ssize_t written = write(file->fd, file->data + done, file->size - done);
        if (written < 0 && errno != EINTR) return errno;
        if (written > 0) done += written;
    }
    /* The disk begins on all the files before the first sync waits. That sync reports any error. */
    sync_file_range(file->fd, 0, 0, SYNC_FILE_RANGE_WRITE);
    return 0;
}

static int sync_file(const NewFile *file) {
    while (fdatasync(file->fd) < 0) {
        if (errno != EINTR) return errno;
    }
    return 0;
}

static int write_files(NewFile *files, Py_ssize_t count) {
    int error = 0;
    for (Py_ssize_t at = 0; at < count && !error; at++) error = write_file(&files[at]);
    for (Py_ssize_t at = 0; at < count && !error; at++) error = sync_file(&files[at]);
    for (Py_ssize_t at = 0; at < count && files[at].fd >= 0; at++) close(files[at].fd);
    return error;
}

/* The tuples and their bytes cannot change, so the pointers stay good without the lock. */
static int read_arguments(PyObject *pairs, NewFile *files, Py_ssize_t count) {
    for (Py_ssize_t at = 0; at < count; at++) {
        NewFile *file = &files[at];
        file->fd = -1;
        if (!PyArg_ParseTuple(PyTuple_GetItem(pairs, at), "yy#", &file->path, &file->data, &file->size)) return 0;
    }
    return 1;
}

static PyObject *create_synced(PyObject *self, PyObject *pairs) {
    Py_ssize_t count = PyTuple_Size(pairs);
    if (count < 0) return NULL;
    NewFile *files = PyMem_Calloc(count, sizeof(NewFile));
    if (!files) return PyErr_NoMemory();
    int error = 0, are_read = read_arguments(pairs, files, count);
    if (are_read) {
        Py_BEGIN_ALLOW_THREADS
        error = write_files(files, count);
        Py_END_ALLOW_THREADS
    }
    PyMem_Free(files);
    if (!are_read) return NULL;
    if (!error) Py_RETURN_NONE;
    errno = error;
    return PyErr_SetFromErrno(PyExc_OSError);
}

static PyObject *joined(const Py_buffer *pieces, Py_ssize_t count) {
    Py_ssize_t size = 0;
    for (Py_ssize_t at = 0; at < count; at++) size += pieces[at].len;
    PyObject *whole = PyBytes_FromStringAndSize(NULL, size);
    if (!whole) return NULL;
    char *end = PyBytes_AsString(whole);
    PyThreadState *state = size > HELD_BYTES ? PyEval_SaveThread() : NULL;
    for (Py_ssize_t at = 0; at < count; end += pieces[at++].len) memcpy(end, pieces[at].buf, pieces[at].len);
    if (state) PyEval_RestoreThread(state);
    return whole;
}

static PyObject *join(PyObject *self, PyObject *sequence) {
    PyObject *items = PySequence_Tuple(sequence);
    if (!items) return NULL;
    Py_ssize_t count = PyTuple_Size(items), taken = 0;
    Py_buffer *pieces = PyMem_Calloc(count, sizeof(Py_buffer));
    if (!pieces) return Py_DECREF(items), PyErr_NoMemory();
    while (taken < count && PyObject_GetBuffer(PyTuple_GetItem(items, taken), &pieces[taken], PyBUF_SIMPLE) == 0) taken++;
    PyObject *whole = taken == count ? joined(pieces, count) : NULL;
    while (taken--) PyBuffer_Release(&pieces[taken]);
    PyMem_Free(pieces);
    Py_DECREF(items);
    return whole;
}

static PyObject *memory_file(PyObject *self, PyObject *unused) {
#ifdef __linux__
    long fd = syscall(SYS_memfd_create, "exactmerge", 1 /* MFD_CLOEXEC */);
    if (fd >= 0) return PyLong_FromLong(fd);
#else
    errno = ENOSYS;
#endif
    return PyErr_SetFromErrno(PyExc_OSError);
}

static PyMethodDef methods[] = {
    {"memory_file", memory_file, METH_NOARGS, NULL},
    {"create_synced", create_synced, METH_O, NULL},
    {"join", join, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_batch", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__batch(void) { return PyModule_Create(&definition); }
