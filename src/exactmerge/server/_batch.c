/* Writes many small files in one call. From Python, each of their system calls would hand the interpreter's lock on. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <fcntl.h>
#include <unistd.h>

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

static PyMethodDef methods[] = {
    {"create_synced", create_synced, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_batch", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__batch(void) { return PyModule_Create(&definition); }
