/* What the module and its loops share. Nothing in the loops touches Python. */

#include <math.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "cells.h"
#include "dither.h"

typedef ptrdiff_t Size;

/* For memory at any address. */
typedef uint16_t AnyU16 __attribute__((aligned(1), may_alias));
typedef uint32_t AnyU32 __attribute__((aligned(1), may_alias));
typedef double AnyDouble __attribute__((aligned(1), may_alias));

/* In the order of FLOATS in types.py. */
typedef enum { BF16, F16, F32, F64, KINDS } Kind;
static const Size ITEM_BYTES[KINDS] = {2, 2, 4, 8};

enum {
    PANEL_ROWS = 8,
    PANEL_COLUMNS = 32,
    PROBES = 8,
    /* A float32 sum loses digits as the root of its length, so products are summed this many at a time. */
    CHAIN = 64,
    /* Columns worked on together: their part of the right factor stays in the second-level cache. */
    STRIP = 256,
    /* Values widened to float64 at a time: they stay in the first-level cache. */
    RUN = 512,
    /* Entries of one row whose bounds are kept as one sum. A draw finds its lot, and works those out again. */
    LOT = 128,
    /* A cell counts from minus this to one less than this. */
    MOST_COUNT = 1 << (31 - HISTORY_BITS),
    /* Rows by which prefetching runs ahead. */
    AHEAD = 4 * PANEL_ROWS,
    /* Of the factors, taken at a time for their Gram matrices. */
    GRAM_ROWS = 64,
    GRAM_COLUMNS = 512,
};

/* The least value that is more than a unit in the last place above a kind's largest. */
static const double BEYOND[KINDS] = {0x1p128, 0x1p16, 0x1p128, INFINITY};

static const double ZEROS[RUN];

/* What may lie between a factor that has only decayed and a multiple of its start. */
static const double STEPS_ERROR = 0x1p-14; /* of each entry, from the roundings of many steps in float32 */
static const double CAST_ERROR = 0x1p-6;   /* the same, if it has passed through 16 bits */
static const double CAST_STEP = 0x1p-23;   /* twice float16's least step */
static const double MOST_NOISE = 0.7;      /* of a rounded change. With more, its direction says nothing. */

/* Two factors, cut into zero-padded panels in the order in which the product reads them. */
typedef struct {
    void *left;  /* (row panels, capacity, PANEL_ROWS) */
    void *right; /* (column panels, capacity, PANEL_COLUMNS) */
    Size rows, columns, capacity;
} Panels;

typedef struct {
    Panels factors;
    float step; /* of counts as spill_vnni.h has them, or 0 for float32 factors */
} Spill;

/* One site's factors, which may be unaligned, and all that they are added to. */
typedef struct {
    const char *b, *a;
    Kind kind;
    Size rank, start_rank;
    double scale, weight, near;
    Size position;        /* of the first component in the panels */
    const float *head_b;  /* (row panels, head_rank, PANEL_ROWS) */
    const char *head_a;   /* (head_rank, columns), bfloat16 */
    Size head_rank;
    double *drift;        /* (head_rank, padded columns) */
    const double *probes; /* (PROBES, padded columns) */
    double *images;       /* (row panels, PROBES, PANEL_ROWS): the products times the probes */
    double *scratch;      /* zeroed: 2 * padded columns + rank * (1 + PROBES + PANEL_ROWS) */
} Site;

/* One site's factors and the head that they started from, which is bfloat16. All may be unaligned. */
typedef struct {
    const char *b, *a, *head_b, *head_a;
    Kind kind;
    Size rows, columns, rank, start_rank, head_rank;
    Size first_rows; /* of A, whose distance from their start is wanted */
    double scale;
    double tolerance; /* of the record's rounding, or 0 */
} Movement;

/* Such factors, with room to compare them with their start one component at a time. */
typedef struct {
    const Movement *job;
    double *sent, *start; /* each as long as the longer side, padded to the widest vector */
    double *signs;        /* of each component of the start */
} Decay;

/* The first fields of `Movement` in movement.py. */
typedef struct {
    double b, a, first_rows, update, terms;
} Squares;

typedef struct {
    const char *values;
    Kind kind;
    char *out;
    Kind out_kind;
    uint32_t key;   /* of the dither */
    uint32_t first; /* the position of values[0] in its tensor */
} Narrowing;

/* An entry's step is its row's times its column's. */
typedef struct {
    Cells cells;
    const double *row_steps, *column_steps;
    Size columns;
    int centred;  /* whether the dither is subtracted again */
    uint32_t key; /* of the dither */
} Grid;

/* The sizes of the merged weights. A power is a weight's magnitude, rounded down to a power of two. */
typedef struct {
    const char *original, *residual;
    Kind kind;
    double least_normal;       /* the least power */
    float *by_row, *by_column; /* zeroed; sums of the roots of the magnitudes */
    double squares, fourths;   /* of the powers */
} Survey;

/* The starts of every rank, against the exact weights that they stand for. */
typedef struct {
    const char *base;
    Kind kind, out_kind;
    uint32_t key; /* of the starts' dither */
    const AnyDouble *residual;
    const AnyDouble *b, *a; /* the head: (rows, rank) and (rank, columns) */
    double least_normal;
    AnyDouble *errors; /* zeroed; squared, for each rank from 0 to the head's */
    double squares;    /* of the merged weights' powers */
} Judging;

/* What bounds an entry of a start at every rank. All sizes but the base's are multiplied by `scale` already. */
typedef struct {
    Cells cells;
    const char *base;
    Kind kind;
    Size rows, columns;
    /* (rows, 2) and (2, columns): steps and reaches. An entry's are its row's times its column's. */
    const float *by_row, *by_column;
    float scale, unit, least_power; /* The unit is that of 1 in the starts' kind. */
    float most_missed;              /* by the grid, in steps */
} Bounding;

/* Some entries of the starts of every rank. */
typedef struct {
    const char *base;
    Kind kind, out_kind;
    const AnyU16 *b, *a; /* the head in bfloat16: (rows, ranks) and (columns, ranks) */
    Size ranks;
    uint32_t key; /* of the starts' dither */
    double unit, least_normal;
    int surveyed_head;
    const double *shares; /* of the squared units, for each rank from 0 to the head's */
    Size count;
    const int64_t *positions;
    const double *residuals, *bounds;
    double *sums;    /* (2, ranks + 1): of the terms over their bounds, and of the squares of that */
    double *scratch; /* zeroed: 5 * sampling_room(ranks) */
} Sampling;

/* ENTRY in spills/baseline.py. */
typedef struct __attribute__((packed)) {
    double on_grid;
    uint32_t position;
    float base, error, unit, bound;
} Entry;

/* Some rows of a version's dense weights, from which entries are drawn for the check of the next one's starts. */
typedef struct {
    const char *base;
    Kind kind;
    const AnyDouble *residual;
    uint32_t first;            /* the position of their first entry in its tile */
    double unit, least_normal; /* of the starts' kind */
    double floor;              /* is added to each bound, and is the bounds' unit */
    const AnyDouble *points;   /* rising, along all bounds. With none, every entry is drawn. */
    Entry *entries;
    Size room, drawn;
    double errors, squares, bounds; /* sums: of the squares of the grid's errors and of the units, and of the bounds */
} Weighing;

typedef struct {
    const int64_t *rows, *columns;
    Size count;
} Places;

/* What an entry's starts share at every rank. */
typedef struct {
    double base, on_grid, spill;
    double missed; /* by the grid and the spill together */
    double rest;   /* of its term */
    double weight;
} Draw;

typedef struct {
    Size moves;
    int32_t extent;        /* has the bit length of the largest cell, without its sign */
    double plain, centred; /* the squared error of each way to read the grid; infinite if a count is out of range */
} Placing;

typedef struct {
    const char *name;
    double (*squares)(const char *values, Kind kind, Size count);
    void (*measure)(const Movement *job, float *scratch, Squares *found);
    int (*is_only_decayed)(const Decay *decay);
    int (*narrow)(const Narrowing *job, const char *change, Size first, Size count);
    void (*stack)(const Panels *panels, const Site *site);
    void (*multiply)(const Panels *panels, Size depth, Size first_row, Size last_row, double *total, int keep);
    double (*add_product)(const Panels *factors, double *total, double scale, const char *plus, double step);
    int (*fold)(const Panels *tail, const Spill *spill, int precise, const Grid *grid, const Narrowing *job);
    int (*fold_at)(const Grid *grid, const Narrowing *job, const int64_t *positions, Size count);
    void (*judge)(const Panels *head, int precise, const Grid *grid, Judging *job);
    void (*survey)(const Panels *head, Survey *job);
    void (*place)(const char *residual, Size rows, Cells old, double margin, const Grid *grid, Placing *found);
    void (*bound_lots)(const Bounding *job, double *sums);
    void (*pick)(const Bounding *job, int64_t *places, double *sizes, Size count);
    void (*sample)(const Grid *grid, Sampling *job);
    void (*weigh)(const Panels *head, const Grid *grid, Weighing *job);
    void (*add_entries)(const char *left, const char *right, Size depth, Size item_bytes, Places places, double *out);
    void (*sample_deferred)(Sampling *job, Places places, Size columns, const Draw *draws, double tail_weight);
} Kernels;

#define INLINE static inline __attribute__((always_inline))
#define PUN(name, From, To) \
    INLINE To name(From from) { To to; memcpy(&to, &from, sizeof to); return to; }
PUN(float_of, uint32_t, float)
PUN(double_of, uint64_t, double)
PUN(bits_of_float, float, uint32_t)
PUN(bits_of_double, double, uint64_t)

INLINE Size least(Size a, Size b) { return a < b ? a : b; }
INLINE Size padded(Size size, Size unit) { return (size + unit - 1) / unit * unit; }

/* For a value at each rank, and four of the widest vectors after them. */
INLINE Size sampling_room(Size ranks) { return padded(ranks + 1, 64) + 64; }

INLINE void prefetch(const char *start, Size bytes) {
    for (Size offset = 0; offset < bytes; offset += 64) __builtin_prefetch(start + offset);
}

/* What a product fetches while it multiplies a tile: a share of the next panels, and the tile's place in the total. */
typedef struct {
    uintptr_t panels, total, row_bytes;
} Ahead;

/* Of PANEL_ROWS rows by PANEL_COLUMNS values, which span five lines. It takes one in each `turn`, since the processor
   drops a burst of such requests. */
INLINE void fetch_total(const Ahead *ahead, size_t turn) {
    if (turn < 5 * PANEL_ROWS)
        __builtin_prefetch((const void *)(ahead->total + turn % PANEL_ROWS * ahead->row_bytes + turn / PANEL_ROWS * 64));
}

INLINE double power_of(double value, double least_normal) {
    const double power = double_of(bits_of_double(value) & 0x7ffull << 52);
    return power < least_normal ? least_normal : power;
}

/* Strictly between 0 and 1, so that a residual of zero has a count of zero. */
INLINE int32_t grid_dither_bits(uint32_t key, uint32_t entry) { return (int32_t)(dither_at(key, entry) >> 1 | 1); }
INLINE double grid_dither(uint32_t key, uint32_t entry) { return grid_dither_bits(key, entry) * 0x1p-31; }

INLINE float from_bfloat16(uint16_t code) { return float_of((uint32_t)code << 16); }

INLINE float from_float16(uint16_t code) {
    uint32_t size = code & 0x7fffu, subnormal = size < 0x400u ? 113u << 23 : 0;
    uint32_t bias = size < 0x400u ? 113u << 23 : size >= 0x7c00u ? 224u << 23 : 112u << 23;
    float magnitude = float_of((size << 13) + bias) - float_of(subnormal);
    return float_of(bits_of_float(magnitude) | (uint32_t)(code & 0x8000u) << 16);
}

/* For a value that float32 holds. */
INLINE int is_bfloat16(double value) { return !(bits_of_float((float)value) & 0xffff); }
INLINE int is_float16(double value) {
    if (!(fabs(value) < BEYOND[F16]) || bits_of_float((float)value) & 0x1fff) return 0;
    return value * 0x1p24 == (double)(int64_t)(value * 0x1p24);
}

INLINE int has_any(const double *values, Size count) {
    for (Size i = 0; i < count; i++)
        if (values[i]) return 1;
    return 0;
}

/* The code of value + change in a format with these widths. Noise is added below the last place and the rest cut
   off, so the chance of going up is the fraction cut, and a value that the format holds never moves. A finite value
   stays finite. Masks stand in for branches, so that loops over this become vector code. */
INLINE uint32_t dithered(double value, double change, uint32_t noise, int exponent_bits, int fraction_bits) {
    const int cut = 52 - fraction_bits, bias = (1 << (exponent_bits - 1)) - 1;
    const uint64_t least_normal = (uint64_t)(1024 - bias) << 52;
    const uint32_t infinite_code = ((1u << exponent_bits) - 1) << fraction_bits;
    /* Doubles are compared by their upper words, which twice as many fit in a vector. */
    const int32_t infinite = 0x7ff << 20, overflow = (1024 + bias) << 20;

    uint64_t sum = bits_of_double(value - (0.0 - change)); /* Unlike a plain sum, this leaves -0 as it is. */
    uint64_t size = sum & INT64_MAX;
    /* Subnormals are spaced like the lowest normal numbers, so they are rounded there and moved back. */
    uint64_t lift = -((size - least_normal) >> 63) & least_normal;
    uint64_t lifted = bits_of_double(double_of(size) + double_of(lift));
    uint32_t code = (uint32_t)((lifted + ((uint64_t)noise << 32 >> (64 - cut))) >> cut);
    int32_t upper = (int32_t)(sum >> 32) & INT32_MAX, given = (int32_t)(bits_of_double(value) >> 32) & INT32_MAX;
    code -= ((uint32_t)(1023 - bias) + (upper < (int32_t)(least_normal >> 32))) << fraction_bits;

    code |= -(uint32_t)(upper >= overflow);
    code = code < infinite_code - 1 ? code : infinite_code - 1;
    code += (given >= infinite) | (uint32_t)((given >= infinite) & (upper > infinite)) << (fraction_bits - 1);
    return code | ((uint32_t)(sum >> 32) >> 31) << (exponent_bits + fraction_bits);
}
