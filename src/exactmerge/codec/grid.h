/* Float64 values that lie on a grid, as whole numbers of no more bits than they need. Lossless for any values. */

#include "bits.h"

enum {
    GRID_RUN = 1024,     /* values that share a step and a width */
    GRID_RUN_HEADER = 3, /* the width, and the step's exponent as a float64 holds it */
    GRID_WIDEST = 52,
    GRID_PLAIN = 64, /* the width of a run that is stored as it is */
    GRID_SLACK = 8,  /* bytes at the end, so that every number can be reached by one wide load or store */
};

/* Added to a number below 2^51, this leaves the nearest whole number in the low bits. */
#define GRID_LIFT 0x1.8p52

static inline uint64_t word_of(double value) { uint64_t word; return memcpy(&word, &value, 8), word; }
static inline double value_of(uint64_t word) { double value; return memcpy(&value, &word, 8), value; }
static inline double power_of_two(int biased) { return value_of((uint64_t)biased << 52); }
static inline size_t run_bytes(size_t count, int width) { return (count * width + 7) / 8; }

static size_t grid_bound(size_t count) { return 8 * count + GRID_RUN_HEADER * (count / GRID_RUN + 1) + GRID_SLACK; }

static uint8_t *put_run_header(uint8_t *out, int width, int exponent) {
    out[0] = width, out[1] = exponent, out[2] = exponent >> 8;
    return out + GRID_RUN_HEADER;
}

WIDE uint8_t *pack_run(const double *values, size_t count, uint8_t *out) {
    int16_t top = 0;
    for (size_t i = 0; i < count; i++) {
        int16_t exponent = word_of(values[i]) >> 52 & 0x7ff;
        top = exponent > top ? exponent : top;
    }
    /* In steps of 2^finest, every finite value is below 2^51. */
    const int finest = top > 51 ? top - 50 : 1;
    const double step = power_of_two(finest), inverse = power_of_two(2046 - finest);
    int64_t numbers[GRID_RUN];
    uint64_t used = 0, changed = top == 0x7ff;
    for (size_t i = 0; i < count; i++) {
        double lifted = values[i] * inverse + GRID_LIFT;
        used |= numbers[i] = word_of(lifted) - word_of(GRID_LIFT);
        changed |= word_of((lifted - GRID_LIFT) * step) ^ word_of(values[i]);
    }
    if (changed) return (uint8_t *)memcpy(put_run_header(out, GRID_PLAIN, 0), values, 8 * count) + 8 * count;
    if (!used) return put_run_header(out, 0, finest);

    const int unused = __builtin_ctzll(used), width = GRID_WIDEST - unused;
    uint64_t pending = 0, filled = 0;
    out = put_run_header(out, width, finest + unused);
    for (size_t i = 0; i < count; i++) {
        pending |= (uint64_t)(numbers[i] + (1ll << 51)) >> unused << filled;
        memcpy(out, &pending, 8);
        filled += width;
        out += filled / 8, pending >>= filled & ~7u, filled %= 8;
    }
    return out + (filled > 0);
}

/* Returns the size. `out` has room for grid_bound(count). */
static size_t pack_grid(const double *values, size_t count, uint8_t *out) {
    uint8_t *end = out;
    for (size_t first = 0; first < count; first += GRID_RUN)
        end = pack_run(values + first, count - first < GRID_RUN ? count - first : GRID_RUN, end);
    memset(end, 0, GRID_SLACK);
    return end + GRID_SLACK - out;
}

/* Returns the size that pack_grid had, or 0 if the stream does not begin with so many values. */
WIDE size_t unpack_grid(const uint8_t *stream, size_t size, double *values, size_t total) {
    const uint8_t *const start = stream;
    for (size_t first = 0; first < total; first += GRID_RUN) {
        const size_t count = total - first < GRID_RUN ? total - first : GRID_RUN;
        if (size < GRID_RUN_HEADER) return 0;
        const int width = stream[0], exponent = stream[1] | stream[2] << 8;
        const size_t length = GRID_RUN_HEADER + run_bytes(count, width);
        if (size < length + GRID_SLACK || exponent > 2046 || (width > GRID_WIDEST && width != GRID_PLAIN)) return 0;
        if (width == GRID_PLAIN) {
            memcpy(values + first, stream + GRID_RUN_HEADER, 8 * count);
        } else {
            const uint64_t mask = (1ull << width) - 1;
            const int64_t middle = (mask + 1) / 2;
            const double step = power_of_two(exponent);
            for (size_t i = 0, bit = 0; i < count; i++, bit += width) {
                uint64_t word;
                memcpy(&word, stream + GRID_RUN_HEADER + bit / 8, 8);
                values[first + i] = ((int64_t)(word >> bit % 8 & mask) - middle) * step;
            }
        }
        stream += length, size -= length;
    }
    return stream - start + GRID_SLACK;
}
