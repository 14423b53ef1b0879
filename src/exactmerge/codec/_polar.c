/* Decodes one bit plane of a grid's counts from part of its polar transform, by successive cancellation.
   syndrome.py has the rest, and journal/catching-up.md the reasons.

   Arrays have a row for each position of a frame and a column for each frame, so every loop runs over all frames at
   once. Odds are logarithms that are positive for a 0. The caller checks the result, so no format depends on this. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "native/bits.h"

#define LANES 16 /* The frames are a multiple of this. */
#define SURE 127
#define STRETCH 4096

typedef struct {
    size_t frames;
    const int32_t *known_before; /* for each row and the end, how many rows of the transform before it are known */
    uint8_t *bits;               /* the transform's known rows at first, and the plane in the end */
} Decoder;

/* Most runs are a row or two long, and the compiler's own loop would take those a byte at a time. */
#define EACH_OF(count, STATEMENT)                                  \
    size_t run = 0;                                                \
    for (; run + 4 * LANES <= (count); run += 4 * LANES)           \
        for (size_t i = run; i < run + 4 * LANES; i++) STATEMENT;  \
    for (; run < (count); run += LANES)                            \
        _Pragma("GCC unroll 1") for (size_t i = run; i < run + LANES; i++) STATEMENT

INLINE int8_t odds_of_sum(int8_t first, int8_t second) {
    const uint8_t one = first < 0 ? -first : first, other = second < 0 ? -second : second, least = MIN(one, other);
    return (int8_t)(first ^ second) < 0 ? -least : least;
}

INLINE int8_t odds_given_sum(int8_t first, int8_t second, uint8_t sum) {
    const int16_t total = second + (int8_t)(sum ? -first : first);
    return CLAMP(total, -SURE, SURE);
}

INLINE void odds_of_sums(const int8_t *restrict odds, size_t half, int8_t *restrict out) {
    EACH_OF(half, out[i] = odds_of_sum(odds[i], odds[half + i]));
}

INLINE void odds_given_sums(const int8_t *restrict odds, const uint8_t *restrict sums, size_t half, int8_t *restrict out) {
    EACH_OF(half, out[i] = odds_given_sum(odds[i], odds[half + i], sums[i]));
}

INLINE void take_likelier(const int8_t *restrict odds, size_t count, uint8_t *restrict bits) {
    EACH_OF(count, bits[i] = odds[i] < 0);
}

INLINE void add_bits(uint8_t *restrict first, const uint8_t *restrict second, size_t count) {
    EACH_OF(count, first[i] ^= second[i]);
}

/* The transform is its own inverse. */
INLINE void transform(uint8_t *bits, size_t count, size_t frames) {
    for (size_t half = frames; half < count; half *= 2)
        for (size_t at = 0; at < count; at += 2 * half) add_bits(bits + at, bits + at + half, half);
}

/* `odds` are of these rows, and have as much room again after them. */
WIDE void cancel(const Decoder *decoder, size_t first, size_t rows, int8_t *odds) {
    const size_t known = decoder->known_before[first + rows] - decoder->known_before[first];
    const size_t count = rows * decoder->frames, half = count / 2;
    uint8_t *bits = decoder->bits + first * decoder->frames;
    if (known == 0) return take_likelier(odds, count, bits);
    if (known == rows || rows == 1) return transform(bits, count, decoder->frames);
    odds_of_sums(odds, half, odds + count);
    cancel(decoder, first, rows / 2, odds + count);
    odds_given_sums(odds, bits, half, odds + count);
    cancel(decoder, first + rows / 2, rows / 2, odds + count);
    add_bits(bits, bits + half, half);
}

/* `found` differs from `old` by the lower bits of the difference, and `table` has the odds of its next bit by those.
   Any other difference is sure. The table is short, so a pass for each of its entries is quicker than looking up. */
WIDE void odds_of_plane(const uint8_t *restrict old, const uint8_t *restrict found, const int8_t *restrict table,
                        uint8_t bit, size_t count, int8_t *restrict odds) {
    for (size_t first = 0; first < count; first += STRETCH) {
        const size_t end = MIN(first + STRETCH, count);
        memset(odds + first, SURE, end - first);
        for (uint8_t lower = 0; lower < bit; lower++) {
            const int8_t own = table[lower];
            for (size_t i = first; i < end; i++) odds[i] = (uint8_t)(found[i] - old[i]) == lower ? own : odds[i];
        }
        for (size_t i = first; i < end; i++) odds[i] = found[i] & bit ? -odds[i] : odds[i];
    }
}

/* Adds the plane's bit to each of `found` that differs in it. */
WIDE void put_plane(const uint8_t *restrict found, uint8_t bit, size_t count, uint8_t *restrict bits) {
    for (size_t i = 0; i < count; i++) bits[i] = found[i] + ((-bits[i] ^ found[i]) & bit);
}

static PyObject *decode_plane(PyObject *module, PyObject *args) {
    Py_buffer old, found, table, known, bits;
    unsigned char bit;
    if (!PyArg_ParseTuple(args, "y*y*y*By*w*", &old, &found, &table, &bit, &known, &bits)) return NULL;
    const size_t count = old.len, rows = known.len / sizeof(int32_t) - 1;
    const bool valid = known.len >= 8 && (uintptr_t)known.buf % 4 == 0 && !(rows & (rows - 1)) && count &&
                       count % (rows * LANES) == 0 && found.len == old.len && bits.len == old.len && table.len == bit;
    int8_t *odds = valid ? malloc(2 * count) : NULL;
    if (odds) {
        Py_BEGIN_ALLOW_THREADS
        odds_of_plane(old.buf, found.buf, table.buf, bit, count, odds);
        cancel(&(Decoder){count / rows, known.buf, bits.buf}, 0, rows, odds);
        put_plane(found.buf, bit, count, bits.buf);
        Py_END_ALLOW_THREADS
    }
    Py_buffer *buffers[] = {&old, &found, &table, &known, &bits};
    for (int i = 0; i < 5; i++) PyBuffer_Release(buffers[i]);
    if (!valid) return PyErr_Format(PyExc_ValueError, "Expected whole frames whose length is a power of two.");
    if (!odds) return PyErr_NoMemory();
    free(odds);
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {{"decode_plane", decode_plane, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_polar", .m_methods = methods};

PyMODINIT_FUNC PyInit__polar(void) { return PyModule_Create(&definition); }
