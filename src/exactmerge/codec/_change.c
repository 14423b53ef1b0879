/* Python's way into the coder of uploads. It checks every buffer against its shape, and releases the GIL. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <fenv.h>

#include "../_runs.h"
#include "change.h"

#define MOST_VALUES ((Py_ssize_t)1 << 28)
#define QUICK_RANK 64 /* A plan up to this takes less time than handing the GIL over, and a record tries a dozen. */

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

static bool take(Components *to, const Given *given, Kind last_kind) {
    static const Py_ssize_t item_bytes[] = {[BF16] = 2, [F16] = 2, [F32] = 4, [COUNTS] = 1};
    if (given->kind < BF16 || given->kind > (int)last_kind || given->used < 0 || given->used > given->stored ||
        given->stored > MOST_RANK || given->length < 1 || given->length > MOST_VALUES / MAX(given->used, 1) ||
        given->buffer.len != given->stored * given->length * item_bytes[given->kind])
        return false;
    const size_t across = given->by_columns ? 1 : given->length, along = given->by_columns ? given->stored : 1;
    *to = (Components){given->buffer.buf, given->kind, given->used, given->length, across, along, given->divisor};
    return true;
}

static bool match(const Components *values, const Components *start) {
    return values->rank && start->rank <= values->rank && values->length == start->length;
}

static bool take_pair(Components *values, const Given *new, Components *start, const Given *old) {
    return take(values, new, F32) && take(start, old, F32) && match(values, start);
}

/* They are None, or a float32 for each component. */
static bool take_units(Change *change, const Py_buffer *units) {
    change->units = units->buf;
    if (!units->buf) return true;
    return (size_t)units->len == change->values.rank * sizeof(float) && (uintptr_t)units->buf % sizeof(float) == 0;
}

static bool holds_doubles(const Py_buffer *buffer, size_t count) {
    return (size_t)buffer->len == count * sizeof(double) && (uintptr_t)buffer->buf % sizeof(double) == 0;
}

/* A trainer's thread may flush subnormals to zero, which would change the predictions. */
#define IN_PLAIN_IEEE(statement) \
    do {                         \
        fenv_t environment;      \
        fegetenv(&environment);  \
        fesetenv(FE_DFL_ENV);    \
        statement;               \
        fesetenv(&environment);  \
    } while (0)

#define COMPUTE(statement)        \
    do {                          \
        Py_BEGIN_ALLOW_THREADS    \
        IN_PLAIN_IEEE(statement); \
        Py_END_ALLOW_THREADS      \
    } while (0)

static bool went_well(bool fits, Outcome outcome) {
    if (!fits) PyErr_SetString(PyExc_ValueError, "The arrays' shapes do not fit each other.");
    if (outcome == NO_MEMORY) PyErr_NoMemory();
    return fits && outcome != NO_MEMORY;
}

static PyObject *py_grams(PyObject *module, PyObject *args) {
    Given new, old;
    Py_buffer out, peaks;
    Py_ssize_t count;
    if (!PyArg_ParseTuple(args, READ READ "nw*w*", INTO(new), INTO(old), &count, &out, &peaks)) return NULL;
    Components values, start;
    uint32_t any = 0;
    Outcome outcome = DONE;
    bool fits = take_pair(&values, &new, &start, &old) && count >= 1 && count <= 3 &&
                holds_doubles(&out, count * values.rank * values.rank) && holds_doubles(&peaks, values.rank * TILE / 2);
    if (fits) COMPUTE(outcome = fill_grams(&values, &start, count, out.buf, &any, peaks.buf));
    PyBuffer_Release(&new.buffer), PyBuffer_Release(&old.buffer), PyBuffer_Release(&out), PyBuffer_Release(&peaks);
    return went_well(fits, outcome) ? PyLong_FromLong(23 - __builtin_ctz(any | 1u << 23)) : NULL;
}

static PyObject *py_noises(PyObject *module, PyObject *args) {
    Py_buffer gram, waters, out;
    Py_ssize_t length;
    if (!PyArg_ParseTuple(args, "y*ny*w*", &gram, &length, &waters, &out)) return NULL;
    Plan plan = {.rank = waters.len / sizeof(double), .length = length, .rounds = true};
    Outcome outcome = DONE;
    bool fits = plan.rank && plan.rank <= MOST_RANK && length > 0 && holds_doubles(&gram, plan.rank * plan.rank) &&
                holds_doubles(&waters, plan.rank) && holds_doubles(&out, 2 * plan.rank);
    if (fits && plan.rank <= QUICK_RANK) IN_PLAIN_IEEE(outcome = make_plan(&plan, gram.buf, waters.buf, out.buf));
    if (fits && plan.rank > QUICK_RANK) COMPUTE(outcome = make_plan(&plan, gram.buf, waters.buf, out.buf));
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
    Py_buffer gram, waters, units, misses;
    Change change = {0};
    if (!PyArg_ParseTuple(args, READ READ "y*y*z*Iw*", INTO(new), INTO(old), &gram, &waters, &units, &change.seed,
                          &misses))
        return NULL;
    bool fits = take_pair(&change.values, &new, &change.start, &old) && holds_doubles(&gram, new.used *new.used) &&
                holds_doubles(&waters, new.used) && holds_doubles(&misses, 2 * new.used *new.used) &&
                take_units(&change, &units);
    PyObject *result = encode(&change, fits, gram.buf, waters.buf, misses.buf);
    PyBuffer_Release(&new.buffer), PyBuffer_Release(&old.buffer);
    PyBuffer_Release(&gram), PyBuffer_Release(&waters), PyBuffer_Release(&units), PyBuffer_Release(&misses);
    return result;
}

typedef struct {
    Py_buffer stream, units;
    Given old, out;
    int rounded;
    Outcome outcome;
} Decoding;

static void release_decoding(void *given) {
    Decoding *job = given;
    PyBuffer_Release(&job->stream);
    PyBuffer_Release(&job->units);
    PyBuffer_Release(&job->old.buffer);
    PyBuffer_Release(&job->out.buffer);
}

static bool set_up(Change *change, const Decoding *job) {
    const bool is_counted = job->units.buf;
    return take(&change->values, &job->out, is_counted ? COUNTS : F32) && take(&change->start, &job->old, F32) &&
           match(&change->values, &change->start) && take_units(change, &job->units) && (job->rounded || !is_counted);
}

static int take_decoding(PyObject *args, void *into) {
    Decoding *job = into;
    if (!PyArg_ParseTuple(args, "y*pz*" READ WRITE, &job->stream, &job->rounded, &job->units, INTO(job->old),
                          INTO(job->out)))
        return 0;
    Change change;
    if (went_well(set_up(&change, job), DONE)) return 1;
    release_decoding(job);
    return 0;
}

static void decode_one(void *given) {
    Decoding *job = given;
    Change change = {0};
    set_up(&change, job);
    IN_PLAIN_IEEE(job->outcome = decode_change(&change, job->rounded, job->stream.buf, job->stream.len));
}

static PyObject *decoded(const void *given) {
    const Decoding *job = given;
    return went_well(true, job->outcome) ? PyBool_FromLong(job->outcome == DONE) : NULL;
}

static PyObject *py_decode(PyObject *module, PyObject *jobs) {
    return run_jobs(&(JobKind){sizeof(Decoding), take_decoding, decode_one, release_decoding, decoded}, jobs);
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
    {"decode", py_decode, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_change", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__change(void) {
    fill_log_table(), choose_lanes(16);
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddIntMacro(module, MOST_VALUES) < 0 || PyModule_AddIntMacro(module, TILE) < 0 ||
                   PyModule_AddIntMacro(module, COUNTS) < 0))
        Py_CLEAR(module);
    return module;
}
