/* Python's way into the coder of uploads. It checks every buffer against its shape, and releases the GIL. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <fenv.h>

#include "../_runs.h"
#include "native/change.h"

#define MOST_VALUES ((Py_ssize_t)1 << 28)
#define QUICK_BYTES 512 /* Of waters. Plans for so few take less time than handing the GIL over. */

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

static bool went_well(bool fits, Outcome outcome) {
    if (!fits) PyErr_SetString(PyExc_ValueError, "The arrays' shapes do not fit each other.");
    if (outcome == NO_MEMORY) PyErr_NoMemory();
    return fits && outcome != NO_MEMORY;
}

/* One factor's survey or code. A buffer that it does not use is empty. */
typedef struct {
    Given new, old;
    Py_buffer grams, peaks, waters, units, misses;
    uint32_t field; /* The fraction bits in use, or the seed of a rounded code. */
    uint8_t *stream;
    size_t size;
    Outcome outcome;
} Coding;

static void release_coding(void *given) {
    Coding *job = given;
    Py_buffer *buffers[] = {&job->new.buffer, &job->old.buffer, &job->grams, &job->peaks,
                            &job->waters,     &job->units,      &job->misses};
    for (size_t i = 0; i < sizeof buffers / sizeof *buffers; i++) PyBuffer_Release(buffers[i]);
    free(job->stream);
}

static bool set_up_coding(Change *change, const Coding *job) {
    return take(&change->values, &job->new, F32) && take(&change->start, &job->old, F32) &&
           match(&change->values, &change->start) && take_units(change, &job->units);
}

static int keep_if(bool fits, Coding *job) {
    if (!fits) release_coding(job);
    return went_well(fits, DONE);
}

static int take_survey(PyObject *args, void *into) {
    Coding *job = into;
    if (!PyArg_ParseTuple(args, READ READ "w*w*", INTO(job->new), INTO(job->old), &job->grams, &job->peaks)) return 0;
    Change change;
    const size_t rank = job->new.used, square = rank * rank;
    return keep_if(set_up_coding(&change, job) && holds_doubles(&job->peaks, rank) &&
                       (holds_doubles(&job->grams, square) || holds_doubles(&job->grams, 3 * square)),
                   job);
}

static void survey_one(void *given) {
    Coding *job = given;
    Change change = {0};
    set_up_coding(&change, job);
    const size_t count = holds_doubles(&job->grams, change.values.rank * change.values.rank) ? 1 : 3;
    IN_PLAIN_IEEE(job->outcome =
                      fill_grams(&change.values, &change.start, count, job->grams.buf, &job->field, job->peaks.buf));
}

static PyObject *surveyed(const void *given) {
    const Coding *job = given;
    return went_well(true, job->outcome) ? PyLong_FromLong(job->field) : NULL;
}

static PyObject *py_survey(PyObject *module, PyObject *jobs) {
    return run_jobs(&(JobKind){sizeof(Coding), take_survey, survey_one, release_coding, surveyed}, jobs);
}

static Outcome fill_noises(Plan *plan, size_t count, const double *grams, const double *waters, double *out) {
    const size_t rank = plan->rank;
    Outcome outcome = DONE;
    for (size_t i = 0; i < count && outcome == DONE; i++)
        outcome = make_plan(plan, grams + i * rank * rank, waters + i * rank, out + 2 * i * rank);
    return outcome;
}

/* For a stack of Gram matrices. */
static PyObject *py_noises(PyObject *module, PyObject *args) {
    Py_buffer grams, waters, out;
    Py_ssize_t rank, length;
    if (!PyArg_ParseTuple(args, "y*nny*w*", &grams, &rank, &length, &waters, &out)) return NULL;
    Plan plan = {.rank = rank, .length = length, .rounds = true};
    const size_t count = waters.len / sizeof(double) / MAX(rank, 1);
    const bool fits = rank > 0 && rank <= MOST_RANK && length > 0 && holds_doubles(&grams, count * rank * rank) &&
                      holds_doubles(&waters, count * rank) && holds_doubles(&out, 2 * count * rank);
    PyThreadState *thread = waters.len > QUICK_BYTES ? PyEval_SaveThread() : NULL;
    Outcome outcome = DONE;
    if (fits) IN_PLAIN_IEEE(outcome = fill_noises(&plan, count, grams.buf, waters.buf, out.buf));
    if (thread) PyEval_RestoreThread(thread);
    PyBuffer_Release(&grams), PyBuffer_Release(&waters), PyBuffer_Release(&out);
    return went_well(fits, outcome) ? Py_NewRef(Py_None) : NULL;
}

/* A lossless code has no waters, units or misses. */
static int take_encoding(PyObject *args, void *into) {
    Coding *job = into;
    if (!PyArg_ParseTuple(args, READ READ "y*I|y*z*w*", INTO(job->new), INTO(job->old), &job->grams, &job->field,
                          &job->waters, &job->units, &job->misses))
        return 0;
    Change change;
    const size_t rank = job->new.used, square = rank * rank;
    const bool is_exact = PyTuple_Size(args) == 4 && job->field <= 23;
    const bool is_rounded = holds_doubles(&job->waters, rank) && holds_doubles(&job->misses, 2 * square);
    return keep_if(set_up_coding(&change, job) && holds_doubles(&job->grams, square) && (is_exact || is_rounded), job);
}

static void encode_one(void *given) {
    Coding *job = given;
    Change change = {0};
    Encoded out = {0};
    set_up_coding(&change, job);
    *(job->waters.buf ? &change.seed : &change.fraction_bits) = job->field;
    IN_PLAIN_IEEE(job->outcome = encode_change(&change, job->grams.buf, job->waters.buf, job->misses.buf, &out));
    if (job->outcome == DONE) job->stream = malloc(job->size = stream_size(&out));
    if (job->stream) copy_stream(job->stream, &out);
    free(out.memory);
}

static PyObject *encoded(const void *given) {
    const Coding *job = given;
    return job->stream ? PyBytes_FromStringAndSize((char *)job->stream, job->size) : PyErr_NoMemory();
}

static PyObject *py_encode(PyObject *module, PyObject *jobs) {
    return run_jobs(&(JobKind){sizeof(Coding), take_encoding, encode_one, release_coding, encoded}, jobs);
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
    {"survey", py_survey, METH_O, NULL},
    {"noises", py_noises, METH_VARARGS, NULL},
    {"encode", py_encode, METH_O, NULL},
    {"decode", py_decode, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_change", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__change(void) {
    fill_log_table(), choose_lanes(16);
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddIntMacro(module, MOST_VALUES) < 0 || PyModule_AddIntMacro(module, COUNTS) < 0))
        Py_CLEAR(module);
    return module;
}
