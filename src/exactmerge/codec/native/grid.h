/* Float64 values that lie on a grid, as whole numbers of no more bits than they need. Lossless for any values. */

#include "bits.h"

enum {
    GRID_RUN = 1024,     /* values that share a step and a width */
    GRID_RUN_HEADER = 3, /* the width, and the step's exponent as a float64 holds it */
    GRID_AHEAD = 8192, /* bytes by which prefetching runs ahead */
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

static size_t run_count(size_t values) { return (values + GRID_RUN - 1) / GRID_RUN; }
static size_t grid_bound(size_t count) { return 8 * (count + 7) + GRID_RUN_HEADER * run_count(count) + GRID_SLACK; }

static uint8_t *put_run_header(uint8_t *out, int width, int exponent) {
    out[0] = width, out[1] = exponent, out[2] = exponent >> 8;
    return out + GRID_RUN_HEADER;
}

/* Eight numbers fill `width` bytes. With a constant width, every shift and address in these two is a constant. */
INLINE void put_eights(const uint64_t *restrict numbers, size_t count, const int width, uint8_t *restrict out,
                       const double *next) {
    for (size_t first = 0; first < count; first += 8, out += width) {
        __builtin_prefetch(next + first);
        uint64_t word = 0;
#pragma GCC unroll 8
        for (int i = 0; i < 8; i++) {
            const int filled = i * width % 64;
            word |= numbers[first + i] << filled;
            if (filled + width < 64) continue;
            memcpy(out + i * width / 64 * 8, &word, 8);
            word = numbers[first + i] >> (64 - filled);
        }
        if (width % 8) memcpy(out + width / 8 * 8, &word, 8);
    }
}

INLINE uint64_t bits_at(const uint8_t *stream, size_t bit) {
    uint64_t word;
    memcpy(&word, stream + bit / 8, 8);
    return word >> bit % 8;
}

/* Each number still has its neighbours' bits above it. */
INLINE void get_eights(const uint8_t *restrict stream, size_t count, const int width, uint64_t *restrict numbers,
                       double *next) {
    for (size_t first = 0; first < count; first += 8, stream += width) {
        __builtin_prefetch(next + first, 1);
        __builtin_prefetch((const void *)((uintptr_t)stream + GRID_AHEAD));
#pragma GCC unroll 8
        for (int i = 0; i < 8; i++) numbers[first + i] = bits_at(stream, i * width);
    }
}

#define FOUR_WIDTHS(CASE, n) CASE(n + 1) CASE(n + 2) CASE(n + 3) CASE(n + 4)
#define TWELVE_WIDTHS(CASE, n) FOUR_WIDTHS(CASE, n) FOUR_WIDTHS(CASE, n + 4) FOUR_WIDTHS(CASE, n + 8)
#define EACH_WIDTH(CASE) \
    TWELVE_WIDTHS(CASE, 0) TWELVE_WIDTHS(CASE, 12) TWELVE_WIDTHS(CASE, 24) TWELVE_WIDTHS(CASE, 36) FOUR_WIDTHS(CASE, 48)

/* Both take a multiple of eight numbers, and meanwhile fetch as many values that their caller needs next. */
static void put_numbers(const uint64_t *numbers, size_t count, int width, uint8_t *out, const double *next) {
#define PUT(each) case each: put_eights(numbers, count, each, out, next); break;
    switch (width) { EACH_WIDTH(PUT) }
}

static void get_numbers(const uint8_t *stream, size_t count, int width, uint64_t *numbers, double *next) {
#define GET(each) case each: get_eights(stream, count, each, numbers, next); break;
    switch (width) { EACH_WIDTH(GET) }
}

WIDE uint8_t *pack_run(const double *values, size_t count, uint8_t *out) {
    int32_t top = 0;
    for (size_t i = 0; i < count; i++) top = MAX(top, (int32_t)(word_of(values[i]) >> 32) & INT32_MAX);
    top >>= 20;
    /* In steps of 2^finest, every finite value is below 2^51. */
    const int finest = top > 51 ? top - 50 : 1;
    const double step = power_of_two(finest), inverse = power_of_two(2046 - finest);
    uint64_t numbers[GRID_RUN];
    uint64_t used = 0, changed = top == 0x7ff;
    for (size_t i = 0; i < count; i++) {
        double lifted = values[i] * inverse + GRID_LIFT;
        used |= numbers[i] = word_of(lifted) - word_of(GRID_LIFT);
        changed |= word_of((lifted - GRID_LIFT) * step) ^ word_of(values[i]);
    }
    if (changed) return (uint8_t *)memcpy(put_run_header(out, GRID_PLAIN, 0), values, 8 * count) + 8 * count;
    if (!used) return put_run_header(out, 0, finest);

    const int unused = __builtin_ctzll(used), width = GRID_WIDEST - unused;
    for (size_t i = 0; i < count; i++) numbers[i] = (numbers[i] + (1ull << 51)) >> unused;
    for (size_t i = count; i % 8; i++) numbers[i] = 0;
    out = put_run_header(out, width, finest + unused);
    put_numbers(numbers, (count + 7) / 8 * 8, width, out, values + count);
    return out + run_bytes(count, width);
}

/* Returns the size. `out` has room for grid_bound(count). */
static size_t pack_grid(const double *values, size_t count, uint8_t *out) {
    uint8_t *end = out;
    for (size_t first = 0; first < count; first += GRID_RUN)
        end = pack_run(values + first, count - first < GRID_RUN ? count - first : GRID_RUN, end);
    memset(end, 0, GRID_SLACK);
    return end + GRID_SLACK - out;
}

typedef struct {
    const uint8_t *numbers;
    size_t count;
    int width;
    double step;
} Run;

/* Whether the stream has a whole run at this offset, with the slack after it. `left` values remain from there on. */
static bool open_run(Run *run, const uint8_t *stream, size_t size, size_t offset, size_t left) {
    if (offset > size || size - offset < GRID_RUN_HEADER) return false;
    const int width = stream[offset], exponent = stream[offset + 1] | stream[offset + 2] << 8;
    if (exponent > 2046 || (width > GRID_WIDEST && width != GRID_PLAIN)) return false;
    *run = (Run){stream + offset + GRID_RUN_HEADER, MIN(left, GRID_RUN), width, power_of_two(exponent)};
    return size - offset >= GRID_RUN_HEADER + run_bytes(run->count, width) + GRID_SLACK;
}

/* The number is put into the low bits of 2^52, since AVX2 cannot convert integers of 64 bits. */
INLINE double value_from(uint64_t bits, int width, double step) {
    const uint64_t mask = (1ull << width) - 1, lift = word_of(0x1p52);
    return (value_of((bits & mask) | lift) - value_of((mask + 1) / 2 | lift)) * step;
}

WIDE void unpack_run(const Run run, double *restrict values) {
    if (run.width == GRID_PLAIN) {
        memcpy(values, run.numbers, 8 * run.count);
    } else if (run.width == 0) {
        memset(values, 0, 8 * run.count);
    } else {
        uint64_t numbers[GRID_RUN];
        get_numbers(run.numbers, run.count / 8 * 8, run.width, numbers, values);
        for (size_t i = run.count / 8 * 8; i < run.count; i++) numbers[i] = bits_at(run.numbers, i * run.width);
        for (size_t i = 0; i < run.count; i++) values[i] = value_from(numbers[i], run.width, run.step);
    }
}

/* Sets the offset of each run. Returns the size that pack_grid had, or 0 if the stream lacks so many values. */
static size_t find_runs(const uint8_t *stream, size_t size, size_t total, uint64_t *offsets) {
    size_t offset = 0;
    for (size_t first = 0; first < total; first += GRID_RUN) {
        Run run;
        if (!open_run(&run, stream, size, offset, total - first)) return 0;
        *offsets++ = offset;
        offset += GRID_RUN_HEADER + run_bytes(run.count, run.width);
    }
    return offset + GRID_SLACK;
}

static bool unpack_grid(const uint8_t *stream, size_t size, const uint64_t *offsets, double *values, size_t total) {
    for (size_t first = 0; first < total; first += GRID_RUN) {
        Run run;
        if (!open_run(&run, stream, size, *offsets++, total - first)) return false;
        unpack_run(run, values + first);
    }
    return true;
}

static bool unpack_one(const uint8_t *stream, size_t size, const uint64_t *offsets, size_t total, size_t position,
                       double *value) {
    const size_t at = position % GRID_RUN;
    Run run;
    if (position >= total || !open_run(&run, stream, size, offsets[position / GRID_RUN], total - position + at))
        return false;
    const uint64_t bits = bits_at(run.numbers, at * run.width);
    *value = run.width == GRID_PLAIN ? value_of(bits) : value_from(bits, run.width, run.step);
    return true;
}
