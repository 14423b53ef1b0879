/* The loops over each value of a head's patch. head_patch.py has the rest, and journal/small-cases.md the reasons.

   Each array is one factor of the head, with a component in each row. A value's key is the count of bfloat16 numbers
   on its component's grid between zero and it. Sites and stored versions depend on `predict` and `restore`. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>

#include "native/bits.h"

#define FRACTION 3 /* bits of a predicted key below the point */
#define HALF (1 << (FRACTION - 1))
#define KEY_256 (((127 + 8) << 7) - 256) /* the bits of 256 as a bfloat16, less its key */
#define LARGEST_STEPS 0x1p40f            /* A value that is further up its grid has no key. */
#define INFINITE 0x7F80
#define STRIP 64
#define CACHE_LINE 64
#define ARRAYS 5

typedef struct {
    size_t rank, length;
    void *arrays[ARRAYS];
} Call;

INLINE int32_t bits_of(float value) {
    int32_t bits;
    memcpy(&bits, &value, sizeof bits);
    return bits;
}

INLINE float float_of(uint32_t bits) {
    float value;
    memcpy(&value, &bits, sizeof value);
    return value;
}

INLINE float widened(uint16_t value) { return float_of((uint32_t)value << 16); }

/* Like `condition ? first : second`, which would keep the compiler from using vectors. */
INLINE uint32_t either(bool condition, uint32_t first, uint32_t second) {
    return (first & -(uint32_t)condition) | (second & ~-(uint32_t)condition);
}

/* Of a multiple of the grid, with FRACTION more bits, rounded towards zero. */
INLINE int32_t fine_key(float steps) {
    const int32_t size = MIN(bits_of(steps) & INT32_MAX, bits_of(LARGEST_STEPS));
    const int32_t low = (int32_t)(float_of(either(size < bits_of(256), size, bits_of(256))) * (1 << FRACTION));
    const int32_t key = MAX(low, (size >> (16 - FRACTION)) - (KEY_256 << FRACTION));
    const int32_t negative = bits_of(steps) >> 31;
    return (key ^ negative) - negative;
}

/* Any key gives some bits. */
INLINE uint16_t value_of(uint32_t key, int32_t grid) {
    const uint32_t sign = key >> 31;
    const uint32_t size = sign ? -key : key;
    const uint32_t low = (uint32_t)bits_of((float)(int32_t)size) >> 16;
    const uint32_t bits = either(size < 256, low, size + KEY_256) + 128 * (uint32_t)grid;
    return (uint16_t)either(key, bits | sign << 15, 0);
}

/* A guess is a fine key plus HALF. This is the side of its nearest key on which the prediction lies, as 1 or -1. */
INLINE uint32_t side_of(int32_t guess) { return guess & HALF ? 1 : -1; }

/* Finds the exponent of the least power of two above every value. Returns whether they are all finite. */
INLINE bool find_top(const uint16_t *values, size_t length, int *top) {
    int32_t largest = 0;
    for (size_t i = 0; i < length; i++) largest = MAX(largest, values[i] & 0x7FFF);
    frexpf(widened(largest), top);
    return largest < INFINITE;
}

/* The exponent of the largest power of two that every value is a multiple of. */
INLINE int32_t grid_of(const uint16_t *values, size_t length, int top) {
    const int32_t none = 999;
    int32_t lowest = none;
    for (size_t i = 0; i < length; i++) {
        const int32_t digits = (values[i] & 127) | 128;
        const int32_t zeros = (bits_of((float)(digits & -digits)) >> 23) - 127;
        const int32_t exponent = either(values[i] & 0x7FFF, (values[i] >> 7 & 255) - 134 + zeros, none);
        lowest = MIN(lowest, exponent);
    }
    return lowest == none ? 0 : MAX(lowest, top - 39);
}

/* An old component as integers of at most 15 bits. */
INLINE void to_basis(const uint16_t *values, size_t count, int top, double *restrict basis) {
    const double scale = ldexp(1, 15 - top);
    for (size_t i = 0; i < count; i++) basis[i] = widened(values[i]) * scale + 0x1.8p52 - 0x1.8p52;
}

WIDE Outcome survey(const Call *call) {
    const uint16_t *old = call->arrays[0];
    const uint16_t *new = call->arrays[1];
    double *basis = call->arrays[2];
    double *steps = call->arrays[3];
    int32_t *grids = call->arrays[4];
    const size_t length = call->length;
    for (size_t row = 0; row < call->rank; row++) {
        const size_t first = row * length;
        int old_top, top;
        if (!find_top(old + first, length, &old_top)) return DAMAGED;
        if (!find_top(new + first, length, &top)) return DAMAGED;
        to_basis(old + first, length, old_top, basis + first);
        grids[row] = grid_of(new + first, length, top);
        const double scale = ldexp(1, -grids[row]);
        for (size_t i = first; i < first + length; i++) steps[i] = widened(new[i]) * scale;
    }
    return DONE;
}

/* Every sum is of integers below 2^53, times one power of two, so it is exact. */
INLINE void predict_strip(const double *restrict basis, const double *restrict mix, size_t rank, int32_t miss,
                          size_t count, int32_t *restrict guesses, uint8_t *restrict contexts) {
    double sums[STRIP] = {0};
    for (size_t k = 0; k < rank; k++)
        for (size_t i = 0; i < STRIP; i++) sums[i] += mix[k] * basis[k * STRIP + i];
    float near[STRIP];
    for (size_t i = 0; i < STRIP; i++) near[i] = (float)sums[i];
    for (size_t i = 0; i < count; i++) {
        guesses[i] = fine_key(near[i]) + HALF;
        const int32_t offset = (guesses[i] & (2 * HALF - 1)) - HALF;
        /* Above 256 steps the bfloat16 numbers thin out, so the same miss spans fewer keys. */
        const int32_t thinning = CLAMP((bits_of(near[i]) >> 23 & 255) - (127 + 7), 0, 40 - 7);
        contexts[i] = (uint8_t)(4 * CLAMP(miss + 16 - 4 * thinning, 0, 63) + (offset ^ offset >> 31));
    }
}

WIDE Outcome predict(const Call *call) {
    const uint16_t *old = call->arrays[0];
    const double *mix = call->arrays[1];
    const int32_t *misses = call->arrays[2];
    int32_t *guesses = call->arrays[3];
    uint8_t *contexts = call->arrays[4];
    const size_t rank = call->rank, length = call->length;
    const size_t scratch_bytes = rank * (STRIP * sizeof(double) + CACHE_LINE);
    double *basis = aligned_alloc(CACHE_LINE, scratch_bytes);
    if (!basis) return NO_MEMORY;
    memset(basis, 0, scratch_bytes);
    int *tops = (int *)(basis + rank * STRIP);
    bool finite = true;
    for (size_t k = 0; k < rank; k++) finite &= find_top(old + k * length, length, tops + k);
    for (size_t first = 0; finite && first < length; first += STRIP) {
        const size_t count = MIN(STRIP, length - first);
        for (size_t k = 0; k < rank; k++) to_basis(old + k * length + first, count, tops[k], basis + k * STRIP);
        for (size_t row = 0; row < rank; row++) {
            const size_t at = row * length + first;
            predict_strip(basis, mix + row * rank, rank, misses[row], count, guesses + at, contexts + at);
        }
    }
    free(basis);
    return finite ? DONE : DAMAGED;
}

WIDE Outcome subtract(const Call *call) {
    const uint16_t *new = call->arrays[0];
    const int32_t *guesses = call->arrays[1];
    const int32_t *grids = call->arrays[2];
    uint32_t *restrict misses = call->arrays[3];
    const size_t length = call->length;
    uint32_t lost = 0;
    for (size_t row = 0; row < call->rank; row++) {
        const int32_t grid = grids[row];
        const double scale = ldexp(1, -grid);
        for (size_t i = row * length; i < (row + 1) * length; i++) {
            const int32_t key = fine_key((float)(widened(new[i]) * scale)) >> FRACTION;
            lost |= value_of(key, grid) ^ new[i];
            misses[i] = (key - (guesses[i] >> FRACTION)) * side_of(guesses[i]);
        }
    }
    return lost ? DAMAGED : DONE;
}

WIDE Outcome restore(const Call *call) {
    const uint32_t *misses = call->arrays[0];
    const int32_t *guesses = call->arrays[1];
    const int32_t *grids = call->arrays[2];
    uint16_t *restrict new = call->arrays[3];
    const size_t length = call->length;
    for (size_t row = 0; row < call->rank; row++) {
        const int32_t grid = grids[row];
        for (size_t i = row * length; i < (row + 1) * length; i++)
            new[i] = value_of((guesses[i] >> FRACTION) + misses[i] * side_of(guesses[i]), grid);
    }
    return DONE;
}

typedef enum { NOTHING, EACH_COMPONENT, EACH_PAIR, EACH_VALUE } Extent;

typedef struct {
    Extent extent;
    size_t item_bytes;
} Expected;

static bool fits(const Py_buffer *buffer, Expected expected, const Call *call) {
    const size_t across[] = {0, 1, call->rank, call->length};
    const size_t row_bytes = across[expected.extent] * expected.item_bytes;
    return (size_t)buffer->len == call->rank * row_bytes && (uintptr_t)buffer->buf % expected.item_bytes == 0;
}

/* Takes the shape and the arrays that are expected, and returns whether the work was done. */
static PyObject *run(Outcome (*work)(const Call *), PyObject *args, const char *format, const Expected *expected) {
    Py_ssize_t rank, length;
    Py_buffer buffers[ARRAYS];
    if (!PyArg_ParseTuple(args, format, &rank, &length, buffers, buffers + 1, buffers + 2, buffers + 3, buffers + 4))
        return NULL;
    Call call = {rank, length};
    bool valid = 0 < rank && rank <= 1 << 14 && 0 < length && length <= 1 << 30;
    int count = 0;
    for (; count < ARRAYS && expected[count].extent; count++) {
        valid &= fits(buffers + count, expected[count], &call);
        call.arrays[count] = buffers[count].buf;
    }
    Outcome outcome = DAMAGED;
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        outcome = work(&call);
        Py_END_ALLOW_THREADS
    }
    while (count--) PyBuffer_Release(buffers + count);
    if (!valid) return PyErr_Format(PyExc_ValueError, "Expected aligned arrays for %zd x %zd values.", rank, length);
    return outcome == NO_MEMORY ? PyErr_NoMemory() : PyBool_FromLong(outcome == DONE);
}

#define METHOD(name, format, ...)                                        \
    static PyObject *py_##name(PyObject *module, PyObject *args) {       \
        return run(name, args, format, (Expected[ARRAYS]){__VA_ARGS__}); \
    }

METHOD(survey, "(nn)y*y*w*w*w*", {EACH_VALUE, 2}, {EACH_VALUE, 2}, {EACH_VALUE, 8}, {EACH_VALUE, 8}, {EACH_COMPONENT, 4})
METHOD(predict, "(nn)y*y*y*w*w*", {EACH_VALUE, 2}, {EACH_PAIR, 8}, {EACH_COMPONENT, 4}, {EACH_VALUE, 4}, {EACH_VALUE, 1})
METHOD(subtract, "(nn)y*y*y*w*", {EACH_VALUE, 2}, {EACH_VALUE, 4}, {EACH_COMPONENT, 4}, {EACH_VALUE, 4})
METHOD(restore, "(nn)y*y*y*w*", {EACH_VALUE, 4}, {EACH_VALUE, 4}, {EACH_COMPONENT, 4}, {EACH_VALUE, 2})

static PyMethodDef methods[] = {
    {"survey", py_survey, METH_VARARGS, NULL},
    {"predict", py_predict, METH_VARARGS, NULL},
    {"subtract", py_subtract, METH_VARARGS, NULL},
    {"restore", py_restore, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_prediction", .m_methods = methods};

PyMODINIT_FUNC PyInit__prediction(void) { return PyModule_Create(&definition); }
