/* Python's way into the entropy coder. It checks every buffer against the shape, and releases the GIL. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "factor.h"
#include "grid.h"
#include "steps.h"

#define MOST_ENTRIES ((Py_ssize_t)1 << 30) /* Counts are 32 bits wide. */

static bool set_shape(Model *model, const Py_buffer *array, Py_ssize_t rows, Py_ssize_t columns, int entry_bytes) {
    if (rows < 1 || columns < 1 || rows > MOST_ENTRIES / columns || array->len != rows * columns * entry_bytes ||
        (uintptr_t)array->buf % entry_bytes) {
        PyErr_SetString(PyExc_ValueError, "Expected an aligned array of this shape, with 1 to 2^30 entries.");
        return false;
    }
    model->rows = rows, model->columns = columns, model->entry_bytes = entry_bytes;
    return true;
}

static bool set_arrays(Steps *steps, const Py_buffer *old, const Py_buffer *new, Py_ssize_t rows, Py_ssize_t columns) {
    int bits = steps->fraction_bits, entry_bytes = bits == 23 ? 4 : 2;
    if (bits != 7 && bits != 10 && bits != 23) {
        PyErr_SetString(PyExc_ValueError, "Expected the fraction bits of bfloat16, float16 or float32.");
        return false;
    }
    steps->old = old->buf, steps->new = new->buf;
    return set_shape(&steps->model, old, rows, columns, entry_bytes) &&
           set_shape(&steps->model, new, rows, columns, entry_bytes);
}

static PyObject *encoded_bytes(Outcome outcome, Encoded *out) {
    PyObject *result = outcome == DONE ? PyBytes_FromStringAndSize(NULL, stream_size(out)) : PyErr_NoMemory();
    if (result) copy_stream((uint8_t *)PyBytes_AsString(result), out);
    free(out->memory);
    return result;
}

static PyObject *whether_whole(Outcome outcome) {
    return outcome == NO_MEMORY ? PyErr_NoMemory() : PyBool_FromLong(outcome == DONE);
}

static PyObject *py_encode_steps(PyObject *module, PyObject *args) {
    Py_buffer old, new;
    Py_ssize_t rows, columns, matrix;
    Steps steps = {0};
    if (!PyArg_ParseTuple(args, "y*y*nnin", &old, &new, &rows, &columns, &steps.fraction_bits, &matrix)) return NULL;
    if (matrix >= 0 && matrix < MOST_ENTRIES) steps.matrix = (uint32_t)matrix, steps.model.hint_bits = BUCKET_BITS;
    PyObject *result = NULL;
    if (set_arrays(&steps, &old, &new, rows, columns)) {
        Encoded out = {0};
        PyThreadState *thread = PyEval_SaveThread();
        Outcome outcome = encode_steps(&steps, &out);
        PyEval_RestoreThread(thread);
        result = encoded_bytes(outcome, &out);
    }
    PyBuffer_Release(&old), PyBuffer_Release(&new);
    return result;
}

static PyObject *py_decode_steps(PyObject *module, PyObject *args) {
    Py_buffer stream, old, new;
    Py_ssize_t rows, columns;
    Steps steps = {0};
    if (!PyArg_ParseTuple(args, "y*y*w*nni", &stream, &old, &new, &rows, &columns, &steps.fraction_bits)) return NULL;
    PyObject *result = NULL;
    if (set_arrays(&steps, &old, &new, rows, columns)) {
        Reader reader;
        PyThreadState *thread = PyEval_SaveThread();
        Outcome outcome = open_stream(&reader, stream.buf, stream.len) ? decode_steps(&steps, &reader) : DAMAGED;
        PyEval_RestoreThread(thread);
        result = whether_whole(outcome);
    }
    PyBuffer_Release(&stream), PyBuffer_Release(&old), PyBuffer_Release(&new);
    return result;
}

static PyObject *py_encode_factor(PyObject *module, PyObject *args) {
    Py_buffer values;
    Py_ssize_t rows, columns;
    if (!PyArg_ParseTuple(args, "y*nn", &values, &rows, &columns)) return NULL;
    Factor factor = {.values = values.buf};
    PyObject *result = NULL;
    if (set_shape(&factor.model, &values, rows, columns, 2)) {
        Encoded out = {0};
        PyThreadState *thread = PyEval_SaveThread();
        Outcome outcome = encode_factor(&factor, &out);
        PyEval_RestoreThread(thread);
        result = encoded_bytes(outcome, &out);
    }
    PyBuffer_Release(&values);
    return result;
}

static PyObject *py_decode_factor(PyObject *module, PyObject *args) {
    Py_buffer stream, values;
    Py_ssize_t rows, columns;
    if (!PyArg_ParseTuple(args, "y*w*nn", &stream, &values, &rows, &columns)) return NULL;
    Factor factor = {.values = values.buf};
    PyObject *result = NULL;
    if (set_shape(&factor.model, &values, rows, columns, 2)) {
        Reader reader;
        PyThreadState *thread = PyEval_SaveThread();
        Outcome outcome = open_stream(&reader, stream.buf, stream.len) ? decode_factor(&factor, &reader) : DAMAGED;
        PyEval_RestoreThread(thread);
        result = whether_whole(outcome);
    }
    PyBuffer_Release(&stream), PyBuffer_Release(&values);
    return result;
}

static PyObject *py_packed_bound(PyObject *module, PyObject *count) {
    size_t values = PyLong_AsSize_t(count);
    return PyErr_Occurred() ? NULL : PyLong_FromSize_t(grid_bound(values));
}

static bool holds_doubles(const Py_buffer *values) {
    return set_shape(&(Model){0}, values, 1, values->len / sizeof(double), sizeof(double));
}

static PyObject *py_pack_values(PyObject *module, PyObject *args) {
    Py_buffer values, out;
    if (!PyArg_ParseTuple(args, "y*w*", &values, &out)) return NULL;
    PyObject *result = NULL;
    if ((size_t)out.len < grid_bound(values.len / sizeof(double))) {
        PyErr_SetString(PyExc_ValueError, "Expected room for packed_bound bytes.");
    } else if (holds_doubles(&values)) {
        PyThreadState *thread = PyEval_SaveThread();
        size_t size = pack_grid(values.buf, values.len / sizeof(double), out.buf);
        PyEval_RestoreThread(thread);
        result = PyLong_FromSize_t(size);
    }
    PyBuffer_Release(&values), PyBuffer_Release(&out);
    return result;
}

static PyObject *py_unpack_values(PyObject *module, PyObject *args) {
    Py_buffer stream, values;
    if (!PyArg_ParseTuple(args, "y*w*", &stream, &values)) return NULL;
    PyObject *result = NULL;
    if (holds_doubles(&values)) {
        PyThreadState *thread = PyEval_SaveThread();
        size_t size = unpack_grid(stream.buf, stream.len, values.buf, values.len / sizeof(double));
        PyEval_RestoreThread(thread);
        result = PyLong_FromSize_t(size);
    }
    PyBuffer_Release(&stream), PyBuffer_Release(&values);
    return result;
}

static PyMethodDef methods[] = {
    {"packed_bound", py_packed_bound, METH_O, NULL},
    {"pack_values", py_pack_values, METH_VARARGS, NULL},
    {"unpack_values", py_unpack_values, METH_VARARGS, NULL},
    {"encode_steps", py_encode_steps, METH_VARARGS, NULL},
    {"decode_steps", py_decode_steps, METH_VARARGS, NULL},
    {"encode_factor", py_encode_factor, METH_VARARGS, NULL},
    {"decode_factor", py_decode_factor, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_entropy", .m_methods = methods};

PyMODINIT_FUNC PyInit__entropy(void) {
    fill_log_table();
    return PyModule_Create(&definition);
}
