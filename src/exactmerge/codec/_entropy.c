/* Python's way into the entropy coder. It checks every buffer against the shape, and releases the GIL. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "native/factor.h"
#include "native/grid.h"
#include "native/guided.h"
#include "native/traces.h"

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

static bool set_cells(Moves *moves, const Py_buffer *old, const Py_buffer *new, Py_ssize_t entries, uint32_t matrix) {
    *moves = (Moves){.entries = entries, .key = dither_key(matrix, DITHER_WEIGHTS)};
    if (entries > 0 && entries <= MOST_ENTRIES && take_cells(&moves->old, old->buf, old->len, entries) &&
        take_cells(&moves->new, new->buf, new->len, entries))
        return true;
    PyErr_SetString(PyExc_ValueError, "Expected 1 to 2^30 aligned cells of 1, 2 or 4 bytes.");
    return false;
}

static PyObject *encoded_bytes(Outcome outcome, Encoded *out) {
    PyObject *result = outcome == DONE ? PyBytes_FromStringAndSize(NULL, stream_size(out)) : PyErr_NoMemory();
    if (result) copy_stream((uint8_t *)PyBytes_AsString(result), out);
    free(out->memory);
    return result;
}

/* Other threads run during the copy, since one of them may be training. */
static PyObject *copied_bytes(const void *data, size_t size) {
    PyObject *result = PyBytes_FromStringAndSize(NULL, size);
    if (!result || !size) return result;
    char *place = PyBytes_AsString(result);
    PyThreadState *thread = PyEval_SaveThread();
    memcpy(place, data, size);
    PyEval_RestoreThread(thread);
    return result;
}

static PyObject *whether_whole(Outcome outcome) {
    return outcome == NO_MEMORY ? PyErr_NoMemory() : PyBool_FromLong(outcome == DONE);
}

static PyObject *py_encode_moves(PyObject *module, PyObject *args) {
    Py_buffer old, new;
    Py_ssize_t entries;
    unsigned int matrix;
    Moves moves;
    if (!PyArg_ParseTuple(args, "z*y*nI", &old, &new, &entries, &matrix)) return NULL;
    PyObject *result = NULL;
    if (set_cells(&moves, &old, &new, entries, matrix)) {
        Encoded flags = {0}, values = {0};
        PyThreadState *thread = PyEval_SaveThread();
        Outcome outcome = encode_moves(&moves, &flags, &values);
        PyEval_RestoreThread(thread);
        PyObject *second = values.memory ? encoded_bytes(outcome, &values) : PyBytes_FromString("");
        result = Py_BuildValue("NN", encoded_bytes(outcome, &flags), second);
    }
    PyBuffer_Release(&old), PyBuffer_Release(&new);
    return result;
}

static PyObject *py_decode_moves(PyObject *module, PyObject *args) {
    Py_buffer flags, values, old, new;
    Py_ssize_t entries;
    unsigned int matrix;
    Moves moves;
    if (!PyArg_ParseTuple(args, "y*y*z*w*nI", &flags, &values, &old, &new, &entries, &matrix)) return NULL;
    PyObject *result = NULL;
    if (set_cells(&moves, &old, &new, entries, matrix)) {
        PyThreadState *thread = PyEval_SaveThread();
        Outcome outcome = decode_moves(&moves, flags.buf, flags.len, values.buf, values.len);
        PyEval_RestoreThread(thread);
        result = outcome == DONE      ? copied_bytes(moves.positions, old.buf ? 4 * moves.count : 0)
                 : outcome == DAMAGED ? Py_NewRef(Py_None)
                                      : PyErr_NoMemory();
        free_moves(&moves);
    }
    PyBuffer_Release(&flags), PyBuffer_Release(&values), PyBuffer_Release(&old), PyBuffer_Release(&new);
    return result;
}

static PyObject *py_age(PyObject *module, PyObject *args) {
    Py_buffer old, new;
    Py_ssize_t entries, versions;
    Moves moves;
    if (!PyArg_ParseTuple(args, "y*w*nn", &old, &new, &entries, &versions)) return NULL;
    const bool fits = set_cells(&moves, &old, &new, entries, 0);
    PyThreadState *thread = PyEval_SaveThread();
    for (Py_ssize_t first = 0; fits && first < entries; first += BLOCK) {
        fetch_next_stretch(moves.old, first);
        age_cells(moves.old, moves.new, first, MIN(BLOCK, entries - first), MIN(versions, FRESH));
    }
    PyEval_RestoreThread(thread);
    PyBuffer_Release(&old);
    PyBuffer_Release(&new);
    return fits ? Py_NewRef(Py_None) : NULL;
}

static PyObject *py_guess_counts(PyObject *module, PyObject *args) {
    Py_buffer old, sums, by_row, by_column, guesses, contexts;
    Moves moves;
    if (!PyArg_ParseTuple(args, "y*y*y*y*w*w*", &old, &sums, &by_row, &by_column, &guesses, &contexts)) return NULL;
    const Py_ssize_t rows = by_row.len / 4, columns = by_column.len / 4;
    Model shape;
    const bool fits = set_shape(&shape, &by_row, rows, 1, 4) && set_shape(&shape, &by_column, 1, columns, 4) &&
                      set_shape(&shape, &sums, rows, columns, 4) && set_shape(&shape, &guesses, rows, columns, 4) &&
                      set_shape(&shape, &contexts, rows, columns, 1) && set_cells(&moves, &old, &old, rows * columns, 0);
    PyThreadState *thread = PyEval_SaveThread();
    for (Py_ssize_t row = 0; fits && row < rows; row++)
        for (Py_ssize_t column = 0; column < columns; column += BLOCK) {
            const Py_ssize_t at = row * columns + column;
            guess_counts(moves.old, at, MIN(BLOCK, columns - column), (float *)sums.buf + at, ((float *)by_row.buf)[row],
                         (float *)by_column.buf + column, (int32_t *)guesses.buf + at, (uint8_t *)contexts.buf + at);
        }
    PyEval_RestoreThread(thread);
    PyBuffer_Release(&old), PyBuffer_Release(&sums), PyBuffer_Release(&by_row), PyBuffer_Release(&by_column);
    PyBuffer_Release(&guesses), PyBuffer_Release(&contexts);
    return fits ? Py_NewRef(Py_None) : NULL;
}

static PyObject *py_take_counts(PyObject *module, PyObject *args) {
    Py_buffer old, new, counts, positions;
    Moves moves;
    if (!PyArg_ParseTuple(args, "y*w*y*w*", &old, &new, &counts, &positions)) return NULL;
    const Py_ssize_t entries = counts.len / 4;
    Model shape;
    const bool fits = set_shape(&shape, &counts, 1, entries, 4) && set_shape(&shape, &positions, 1, entries, 4) &&
                      set_cells(&moves, &old, &new, entries, 0);
    size_t moved = 0;
    PyThreadState *thread = PyEval_SaveThread();
    for (Py_ssize_t first = 0; fits && first < entries; first += BLOCK)
        moved += take_counts(moves.old, moves.new, first, MIN(BLOCK, entries - first), (int32_t *)counts.buf + first,
                             (uint32_t *)positions.buf + moved);
    PyEval_RestoreThread(thread);
    PyBuffer_Release(&old), PyBuffer_Release(&new), PyBuffer_Release(&counts), PyBuffer_Release(&positions);
    return fits ? PyLong_FromSize_t(moved) : NULL;
}

static bool holds_positions(const Py_buffer *positions, Py_ssize_t entries) {
    const int64_t *at = positions->buf;
    if (!set_shape(&(Model){0}, positions, 1, positions->len / sizeof *at, sizeof *at)) return false;
    bool fits = true;
    PyThreadState *thread = PyEval_SaveThread();
    for (size_t i = 0; i < positions->len / sizeof *at; i++) fits &= (uint64_t)at[i] < (uint64_t)entries;
    PyEval_RestoreThread(thread);
    if (!fits) PyErr_SetString(PyExc_ValueError, "Expected positions within the array.");
    return fits;
}

static PyObject *traced(Cells cells, const int64_t *positions, size_t count) {
    uint8_t *out = malloc(trace_bound(count, cells.width));
    if (!out) return PyErr_NoMemory();
    PyThreadState *thread = PyEval_SaveThread();
    const size_t size = write_trace(cells, positions, count, out);
    PyEval_RestoreThread(thread);
    PyObject *result = copied_bytes(out, size);
    free(out);
    return result;
}

static PyObject *py_write_trace(PyObject *module, PyObject *args) {
    Py_buffer cells, positions;
    Py_ssize_t entries;
    Moves moves;
    if (!PyArg_ParseTuple(args, "y*ny*", &cells, &entries, &positions)) return NULL;
    PyObject *result = NULL;
    if (set_cells(&moves, &cells, &cells, entries, 0) && holds_positions(&positions, entries))
        result = traced(moves.new, positions.buf, positions.len / sizeof(int64_t));
    PyBuffer_Release(&cells);
    PyBuffer_Release(&positions);
    return result;
}

static PyObject *py_follow_trace(PyObject *module, PyObject *args) {
    Py_buffer body, cells, positions;
    Py_ssize_t entries;
    int width, ageing;
    Moves moves;
    if (!PyArg_ParseTuple(args, "y*iiw*nw*", &body, &width, &ageing, &cells, &entries, &positions)) return NULL;
    const Trace trace = {body.buf, body.len, positions.len / sizeof(int64_t), width, ageing};
    PyObject *result = NULL;
    if (set_cells(&moves, &cells, &cells, entries, 0) && set_shape(&(Model){0}, &positions, 1, trace.count, 8)) {
        PyThreadState *thread = PyEval_SaveThread();
        bool whole = (width == 1 || width == 2 || width == 4) && follow_trace(trace, moves.new, entries, positions.buf);
        PyEval_RestoreThread(thread);
        result = PyBool_FromLong(whole);
    }
    PyBuffer_Release(&body);
    PyBuffer_Release(&cells);
    PyBuffer_Release(&positions);
    return result;
}

static PyObject *py_encode_integers(PyObject *module, PyObject *args) {
    Py_buffer contexts, values;
    if (!PyArg_ParseTuple(args, "y*y*", &contexts, &values)) return NULL;
    PyObject *result = NULL;
    if (set_shape(&(Model){0}, &values, 1, contexts.len, 4)) {
        Encoded out = {0};
        PyThreadState *thread = PyEval_SaveThread();
        Outcome outcome = encode_integers(contexts.buf, values.buf, contexts.len, &out);
        PyEval_RestoreThread(thread);
        result = encoded_bytes(outcome, &out);
    }
    PyBuffer_Release(&contexts), PyBuffer_Release(&values);
    return result;
}

static PyObject *py_decode_integers(PyObject *module, PyObject *args) {
    Py_buffer stream, contexts, values;
    if (!PyArg_ParseTuple(args, "y*y*w*", &stream, &contexts, &values)) return NULL;
    PyObject *result = NULL;
    if (set_shape(&(Model){0}, &values, 1, contexts.len, 4)) {
        PyThreadState *thread = PyEval_SaveThread();
        Outcome outcome = decode_integers(stream.buf, stream.len, contexts.buf, values.buf, contexts.len);
        PyEval_RestoreThread(thread);
        result = whether_whole(outcome);
    }
    PyBuffer_Release(&stream), PyBuffer_Release(&contexts), PyBuffer_Release(&values);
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
    Py_ssize_t rows, columns, enough;
    if (!PyArg_ParseTuple(args, "y*w*nnn", &stream, &values, &rows, &columns, &enough)) return NULL;
    Factor factor = {.model.enough = enough, .values = values.buf};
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

static bool holds_offsets(const Py_buffer *offsets, size_t values) {
    return set_shape(&(Model){0}, offsets, 1, run_count(values), sizeof(uint64_t));
}

static PyObject *py_find_runs(PyObject *module, PyObject *args) {
    Py_buffer stream, offsets;
    Py_ssize_t total;
    if (!PyArg_ParseTuple(args, "y*nw*", &stream, &total, &offsets)) return NULL;
    PyObject *result = NULL;
    if (holds_offsets(&offsets, total)) {
        PyThreadState *thread = PyEval_SaveThread();
        size_t size = find_runs(stream.buf, stream.len, total, offsets.buf);
        PyEval_RestoreThread(thread);
        result = PyLong_FromSize_t(size);
    }
    PyBuffer_Release(&stream);
    PyBuffer_Release(&offsets);
    return result;
}

static PyObject *py_unpack_values(PyObject *module, PyObject *args) {
    Py_buffer stream, offsets, values;
    if (!PyArg_ParseTuple(args, "y*y*w*", &stream, &offsets, &values)) return NULL;
    const size_t count = values.len / sizeof(double);
    PyObject *result = NULL;
    if (holds_doubles(&values) && holds_offsets(&offsets, count)) {
        PyThreadState *thread = PyEval_SaveThread();
        bool fits = unpack_grid(stream.buf, stream.len, offsets.buf, values.buf, count);
        PyEval_RestoreThread(thread);
        result = fits ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "Expected the offsets of whole runs.");
    }
    PyBuffer_Release(&stream);
    PyBuffer_Release(&offsets);
    PyBuffer_Release(&values);
    return result;
}

static PyObject *py_unpack_at(PyObject *module, PyObject *args) {
    Py_buffer stream, offsets, positions, values;
    Py_ssize_t total;
    if (!PyArg_ParseTuple(args, "y*y*ny*w*", &stream, &offsets, &total, &positions, &values)) return NULL;
    const size_t count = values.len / sizeof(double);
    PyObject *result = NULL;
    if (holds_doubles(&values) && holds_offsets(&offsets, total) && set_shape(&(Model){0}, &positions, 1, count, 8)) {
        const uint64_t *at = positions.buf;
        bool fits = true;
        PyThreadState *thread = PyEval_SaveThread();
        for (size_t i = 0; fits && i < count; i++)
            fits = unpack_one(stream.buf, stream.len, offsets.buf, total, at[i], (double *)values.buf + i);
        PyEval_RestoreThread(thread);
        result = fits ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "Expected positions within the runs.");
    }
    PyBuffer_Release(&stream);
    PyBuffer_Release(&offsets);
    PyBuffer_Release(&positions);
    PyBuffer_Release(&values);
    return result;
}

static PyMethodDef methods[] = {
    {"packed_bound", py_packed_bound, METH_O, NULL},
    {"pack_values", py_pack_values, METH_VARARGS, NULL},
    {"find_runs", py_find_runs, METH_VARARGS, NULL},
    {"unpack_values", py_unpack_values, METH_VARARGS, NULL},
    {"unpack_at", py_unpack_at, METH_VARARGS, NULL},
    {"encode_moves", py_encode_moves, METH_VARARGS, NULL},
    {"decode_moves", py_decode_moves, METH_VARARGS, NULL},
    {"age", py_age, METH_VARARGS, NULL},
    {"guess_counts", py_guess_counts, METH_VARARGS, NULL},
    {"take_counts", py_take_counts, METH_VARARGS, NULL},
    {"write_trace", py_write_trace, METH_VARARGS, NULL},
    {"follow_trace", py_follow_trace, METH_VARARGS, NULL},
    {"encode_integers", py_encode_integers, METH_VARARGS, NULL},
    {"decode_integers", py_decode_integers, METH_VARARGS, NULL},
    {"encode_factor", py_encode_factor, METH_VARARGS, NULL},
    {"decode_factor", py_decode_factor, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_entropy", .m_methods = methods};

PyMODINIT_FUNC PyInit__entropy(void) {
    fill_log_table();
    prepare_moves();
    return PyModule_Create(&definition);
}
