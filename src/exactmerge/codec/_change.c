/* Python's way into the coder of uploads. It checks every buffer against its shape, and releases the GIL. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <fenv.h>

#include "change.h"

#define MOST_VALUES ((Py_ssize_t)1 << 28)

/* A factor arrives as (buffer, kind, components stored, components used, length, whether by columns, divisor). */
typedef struct {
    Py_buffer buffer;
    int kind, by_columns;
    Py_ssize_t stored, used, length;
    float divisor;
} Given;

#define READ "(y*innnpf)"
#define WRITE "(w*innnpf)"
#define INTO(given) \
    &given.buffer, &given.kind, &given.stored, &given.used, &given.length, &given.by_columns, &given.divisor

static bool take(Components *to, const Given *given) {
    if (given->kind < BF16 || given->kind > F32 || given->used < 0 || given->used > given->stored ||
        given->stored > MOST_RANK || given->length < 1 || given->length > MOST_VALUES / MAX(given->used, 1) ||
        given->buffer.len != given->stored * given->length * (given->kind == F32 ? 4 : 2))
        return false;
    const size_t across = given->by_columns ? 1 : given->length, along = given->by_columns ? given->stored : 1;
    *to = (Components){given->buffer.buf, given->kind, given->used, given->length, across, along, given->divisor};
    return true;
}

static bool take_pair(Components *values, const Given *new, Components *start, const Given *old) {
    return take(values, new) && take(start, old) && values->rank && start->rank <= values->rank &&
           values->length == start->length;
}

static bool holds_doubles(const Py_buffer *buffer, size_t count) {
    return (size_t)buffer->len == count * sizeof(double) && (uintptr_t)buffer->buf % sizeof(double) == 0;
}

/* A trainer's thread may flush subnormals to zero, which would change the predictions. */
#define COMPUTE(statement)                                    \
    do {                                                      \
        PyThreadState *thread = PyEval_SaveThread();          \
        fenv_t environment;                                   \
        fegetenv(&environment), fesetenv(FE_DFL_ENV);         \
        statement;                                            \
        fesetenv(&environment), PyEval_RestoreThread(thread); \
    } while (0)

static bool went_well(bool fits, Outcome outcome) {
    if (!fits) PyErr_SetString(PyExc_ValueError, "The arrays' shapes do not fit each other.");
    if (outcome == NO_MEMORY) PyErr_NoMemory();
    return fits && outcome != NO_MEMORY;
}

static PyObject *py_grams(PyObject *module, PyObject *args) {
    Given new, old;
    Py_buffer out;
    Py_ssize_t count;
    if (!PyArg_ParseTuple(args, READ READ "nw*", INTO(new), INTO(old), &count, &out)) return NULL;
    Components values, start;
    uint32_t any = 0;
    Outcome outcome = DONE;
    bool fits = take_pair(&values, &new, &start, &old) && count >= 1 && count <= 3 &&
                holds_doubles(&out, count * values.rank * values.rank);
    if (fits) COMPUTE(outcome = fill_grams(&values, &start, count, out.buf, &any));
    PyBuffer_Release(&new.buffer), PyBuffer_Release(&old.buffer), PyBuffer_Release(&out);
    return went_well(fits, outcome) ? PyLong_FromLong(23 - __builtin_ctz(any | 1u << 23)) : NULL;
}

static PyObject *py_noises(PyObject *module, PyObject *args) {
    Py_buffer gram, waters, out;
    Py_ssize_t length;
    if (!PyArg_ParseTuple(args, "y*ny*w*", &gram, &length, &waters, &out)) return NULL;
    Plan plan = {.rank = waters.len / sizeof(double), .length = length, .rounds = true};
    Outcome outcome = DONE;
    bool fits = plan.rank && plan.rank <= MOST_RANK && length > 0 && holds_doubles(&gram, plan.rank * plan.rank) &&
                holds_doubles(&waters, plan.rank) && holds_doubles(&out, plan.rank);
    if (fits) COMPUTE(outcome = make_plan(&plan, gram.buf, waters.buf, out.buf));
    PyBuffer_Release(&gram), PyBuffer_Release(&waters), PyBuffer_Release(&out);
    return went_well(fits, outcome) ? Py_NewRef(Py_None) : NULL;
}

static PyObject *encode(Change *change, bool fits, const double *gram, const double *waters, double *misses) {
    Encoded out = {0};
    Outcome outcome = DONE;
    if (fits) COMPUTE(outcome = encode_change(change, gram, waters, misses, &out));
    PyObject *result = went_well(fits, outcome) ? PyBytes_FromStringAndSize(NULL, stream_size(&out)) : NULL;
    if (result) copy_stream((uint8_t *)PyBytes_AsString(result), &out);
    free(out.memory);
    return result;
}

static PyObject *py_encode_exact(PyObject *module, PyObject *args) {
    Given new, old;
    Py_buffer gram;
    Change change = {0};
    if (!PyArg_ParseTuple(args, READ READ "y*I", INTO(new), INTO(old), &gram, &change.fraction_bits)) return NULL;
    bool fits = take_pair(&change.values, &new, &change.start, &old) && change.fraction_bits <= 23 &&
                holds_doubles(&gram, new.used *new.used);
    PyObject *result = encode(&change, fits, gram.buf, NULL, NULL);
    PyBuffer_Release(&new.buffer), PyBuffer_Release(&old.buffer), PyBuffer_Release(&gram);
    return result;
}

static PyObject *py_encode_rounded(PyObject *module, PyObject *args) {
    Given new, old;
    Py_buffer gram, waters, misses;
    Change change = {0};
    if (!PyArg_ParseTuple(args, READ READ "y*y*Iw*", INTO(new), INTO(old), &gram, &waters, &change.seed, &misses))
        return NULL;
    bool fits = take_pair(&change.values, &new, &change.start, &old) && holds_doubles(&gram, new.used *new.used) &&
                holds_doubles(&waters, new.used) && holds_doubles(&misses, 2 * new.used *new.used);
    PyObject *result = encode(&change, fits, gram.buf, waters.buf, misses.buf);
    PyBuffer_Release(&new.buffer), PyBuffer_Release(&old.buffer);
    PyBuffer_Release(&gram), PyBuffer_Release(&waters), PyBuffer_Release(&misses);
    return result;
}

static PyObject *py_decode(PyObject *module, PyObject *args) {
    Py_buffer stream;
    Given old, out;
    int rounded;
    Change change = {0};
    if (!PyArg_ParseTuple(args, "y*p" READ WRITE, &stream, &rounded, INTO(old), INTO(out))) return NULL;
    bool fits = take_pair(&change.values, &out, &change.start, &old);
    Outcome outcome = DAMAGED;
    if (fits) COMPUTE(outcome = decode_change(&change, rounded, stream.buf, stream.len));
    PyBuffer_Release(&stream), PyBuffer_Release(&old.buffer), PyBuffer_Release(&out.buffer);
    return went_well(fits, outcome) ? PyBool_FromLong(outcome == DONE) : NULL;
}

static PyObject *py_use_lanes(PyObject *module, PyObject *args) {
    int most;
    if (!PyArg_ParseTuple(args, "i", &most)) return NULL;
    choose_lanes(most);
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"use_lanes", py_use_lanes, METH_VARARGS, NULL},
    {"grams", py_grams, METH_VARARGS, NULL},
    {"noises", py_noises, METH_VARARGS, NULL},
    {"encode_exact", py_encode_exact, METH_VARARGS, NULL},
    {"encode_rounded", py_encode_rounded, METH_VARARGS, NULL},
    {"decode", py_decode, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_change", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__change(void) {
    fill_log_table(), choose_lanes(16);
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddIntMacro(module, MOST_VALUES) < 0) Py_CLEAR(module);
    return module;
}
