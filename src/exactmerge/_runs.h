/* One call for a run of jobs. Taking the GIL back after each would cost more than a small job does, since the thread
   then sleeps until the event loop lets go of it. See journal/runs-of-records.md. */
#pragma once

#include <Python.h>
#include <stdlib.h>

typedef struct {
    size_t job_bytes;
    int (*take)(PyObject *arguments, void *job); /* If it fails, it has set an exception and holds no buffer. */
    void (*work)(void *job);                     /* without the GIL */
    void (*release)(void *job);
    PyObject *(*result)(const void *job);
} JobKind;

static PyObject *results_of(const JobKind *kind, const char *jobs, Py_ssize_t count) {
    PyObject *results = PyList_New(count);
    for (Py_ssize_t i = 0; results && i < count; i++) {
        PyObject *result = kind->result(jobs + i * kind->job_bytes);
        if (!result || PyList_SetItem(results, i, result) < 0) Py_CLEAR(results);
    }
    return results;
}

/* From a list with a tuple of arguments for each job, to a list of their results. */
static PyObject *run_jobs(const JobKind *kind, PyObject *list) {
    const Py_ssize_t count = PyList_Size(list);
    if (count < 0) return NULL;
    char *jobs = calloc(count + 1, kind->job_bytes);
    if (!jobs) return PyErr_NoMemory();
    Py_ssize_t taken = 0;
    while (taken < count && kind->take(PyList_GetItem(list, taken), jobs + taken * kind->job_bytes)) taken++;
    PyObject *results = NULL;
    if (taken == count) {
        Py_BEGIN_ALLOW_THREADS
        for (Py_ssize_t i = 0; i < count; i++) kind->work(jobs + i * kind->job_bytes);
        Py_END_ALLOW_THREADS
        results = results_of(kind, jobs, count);
    }
    while (taken--) kind->release(jobs + taken * kind->job_bytes);
    free(jobs);
    return results;
}
