/* One factor of an upload, seen as `rank` components of `length` values, beside the start that it was trained from.

   All that is computed here and in change.h is IEEE arithmetic in a fixed order, without contraction. So it has the
   same bits on every processor, as a resend's bytes and a decoder's predictions must. */
#pragma once

#include "lanes.h"

#define MOST_RANK 256
#define GRAM_RUN 512

/* The floats are in the order of FLOATS in types.py. Only a decoder's output can be COUNTS, which are int8. */
typedef enum { BF16, F16, F32, COUNTS } Kind;

/* Value i of component j is entry j * across + i * along. Components from `rank` on are zero. */
typedef struct {
    uint8_t *data;
    Kind kind;
    size_t rank, length, across, along;
    float divisor; /* Of each value as it is loaded. */
} Components;

typedef uint32_t AnyU32 __attribute__((aligned(1), may_alias));
typedef uint16_t FourU16 __attribute__((vector_size(8), aligned(1), may_alias));
typedef uint32_t FourU32 __attribute__((vector_size(16), aligned(1), may_alias));
typedef uint32_t FloatBits __attribute__((may_alias));

INLINE float as_float(uint32_t bits) {
    float value;
    memcpy(&value, &bits, 4);
    return value;
}

INLINE uint32_t as_bits(float value) {
    uint32_t bits;
    memcpy(&bits, &value, 4);
    return bits;
}

/* Masks stand in for branches, so that loops become vector code. */
INLINE uint32_t choose(bool condition, uint32_t yes, uint32_t no) { return no ^ ((yes ^ no) & -(uint32_t)condition); }

INLINE uint32_t widened_half(uint32_t code) {
    uint32_t size = code & 0x7FFF, subnormal = as_bits((float)(int32_t)size * 0x1p-24f);
    uint32_t normal = (size << 13) + choose(size >= 0x7C00, 224u << 23, 112u << 23);
    return choose(size < 0x400, subnormal, normal) | (code & 0x8000) << 16;
}

/* Exact for a value that float16 holds. */
INLINE uint32_t narrowed_half(uint32_t bits) {
    uint32_t size = MIN(bits & INT32_MAX, 143u << 23), subnormal = as_bits(as_float(size) + 0.5f) & 0x3FF;
    return choose(size < 113u << 23, subnormal, (size >> 13) - (112u << 10)) | (bits >> 16 & 0x8000);
}

INLINE size_t tile_count(const Components *factor, size_t first) { return MIN(TILE, factor->length - first); }

#define EACH(i) for (int i = 0; i < TILE; i++)

INLINE void transpose(FourU32 *rows) {
    const FourU32 even = __builtin_shufflevector(rows[0], rows[1], 0, 4, 1, 5);
    const FourU32 odd = __builtin_shufflevector(rows[0], rows[1], 2, 6, 3, 7);
    const FourU32 later_even = __builtin_shufflevector(rows[2], rows[3], 0, 4, 1, 5);
    const FourU32 later_odd = __builtin_shufflevector(rows[2], rows[3], 2, 6, 3, 7);
    rows[0] = __builtin_shufflevector(even, later_even, 0, 1, 4, 5);
    rows[1] = __builtin_shufflevector(even, later_even, 2, 3, 6, 7);
    rows[2] = __builtin_shufflevector(odd, later_odd, 0, 1, 4, 5);
    rows[3] = __builtin_shufflevector(odd, later_odd, 2, 3, 6, 7);
}

/* Moves codes between a factor and tiles that are `stride` apart. `wide` and `stores` are constants where it is used.
 */
INLINE void move_codes(const Components *factor, size_t first, uint32_t *restrict tiles, size_t stride, bool wide,
                       bool stores) {
    const size_t rank = factor->rank, across = factor->across, along = factor->along, count = tile_count(factor, first);
    const size_t item = wide ? 4 : 2;
    uint8_t *restrict data = factor->data + first * along * item;
    size_t j = 0;
#define MOVE(tile, at)                                                                  \
    if (stores)                                                                         \
        wide ? (((AnyU32 *)data)[at] = tile) : (((AnyU16 *)data)[at] = (uint16_t)tile); \
    else                                                                                \
        tile = wide ? ((AnyU32 *)data)[at] : ((AnyU16 *)data)[at]
    for (; count == TILE && along == 1 && j < rank; j++) {
        /* The processor cannot follow so many rows by itself. */
        for (size_t byte = 0; byte < TILE * item; byte += 64)
            __builtin_prefetch(data + (j * across + TILE) * item + byte);
        EACH(i) {
            MOVE(tiles[j * stride + i], j * across + i);
        }
    }
    if (count == TILE && along > 1) {
        for (size_t i = 0; i < TILE; i += 4)
            for (j = 0; j + 4 <= rank; j += 4) {
                __builtin_prefetch(data + ((i + TILE + j / 4 % 4) * along + j) * item);
                FourU32 block[4];
                uint8_t *at = data + (i * along + j) * item;
                for (int row = 0; row < 4; row++)
                    block[row] = stores ? *(FourU32 *)(tiles + (j + row) * stride + i)
                                 : wide ? *(FourU32 *)(at + row * along * item)
                                        : __builtin_convertvector(*(FourU16 *)(at + row * along * item), FourU32);
                transpose(block);
                for (int row = 0; row < 4; row++)
                    if (!stores)
                        *(FourU32 *)(tiles + (j + row) * stride + i) = block[row];
                    else if (wide)
                        *(FourU32 *)(at + row * along * item) = block[row];
                    else
                        *(FourU16 *)(at + row * along * item) = __builtin_convertvector(block[row], FourU16);
            }
    }
    for (; j < rank; j++)
        for (size_t i = 0; i < count; i++) {
            MOVE(tiles[j * stride + i], j * across + i * along);
        }
}

/* A tile of each of `rank` components, as the bits of float32s, with zeros past the end. */
WIDE void load_tiles(const Components *from, size_t first, size_t rank, uint32_t *restrict tiles, size_t stride) {
    for (size_t j = tile_count(from, first) < TILE ? 0 : from->rank; j < rank; j++)
        EACH(i) tiles[j * stride + i] = 0;
    from->kind == F32 ? move_codes(from, first, tiles, stride, true, false)
                      : move_codes(from, first, tiles, stride, false, false);
    const float divisor = from->divisor, inverse = 1 / divisor;
    const bool is_power_of_two = !(as_bits(divisor) << 9);
    for (uint32_t *tile = tiles; tile < tiles + from->rank * stride; tile += stride) {
        if (from->kind == BF16)
            EACH(i) tile[i] <<= 16;
        if (from->kind == F16)
            EACH(i) tile[i] = widened_half(tile[i]);
        if (divisor == 1) continue;
        if (is_power_of_two)
            EACH(i) tile[i] = as_bits(as_float(tile[i]) * inverse);
        else
            EACH(i) tile[i] = as_bits(as_float(tile[i]) / divisor);
    }
}

/* Overwrites the tiles, which lie end to end. */
WIDE void store_tiles(const Components *to, size_t first, uint32_t *restrict tiles) {
    for (uint32_t *tile = tiles; tile < tiles + to->rank * TILE; tile += TILE) {
        if (to->kind == BF16)
            EACH(i) tile[i] >>= 16;
        if (to->kind == F16)
            EACH(i) tile[i] = narrowed_half(tile[i]);
    }
    to->kind == F32 ? move_codes(to, first, tiles, TILE, true, true) : move_codes(to, first, tiles, TILE, false, true);
}

#define GRAM_STRIDE (GRAM_RUN + 16) /* Rows a power of two apart would share their cache sets. */

#define WIDTH 4
#define OWN(name) name##_4
#include "products.h"
#define WIDTH 8
#define OWN(name) name##_8
#include "products.h"
#define WIDTH 16
#define OWN(name) name##_16
#include "products.h"

#ifdef WIDE_CLONES
#define BY_WIDTH(name, ...)                                         \
    (__builtin_cpu_supports("x86-64-v4")   ? name##_16(__VA_ARGS__) \
     : __builtin_cpu_supports("x86-64-v3") ? name##_8(__VA_ARGS__)  \
                                           : name##_4(__VA_ARGS__))
#elif defined(__AVX2__)
#define BY_WIDTH(name, ...) name##_8(__VA_ARGS__)
#else
#define BY_WIDTH(name, ...) name##_4(__VA_ARGS__)
#endif

/* Adds the sum of each of four rows of 16 lanes to a double. */
INLINE void add_lanes(float (*lanes)[16], size_t count, double *sums) {
    typedef float Four __attribute__((vector_size(16), may_alias));
    FourU32 rows[4];
    for (int row = 0; row < 4; row++) {
        const Four *parts = (const Four *)lanes[row];
        rows[row] = (FourU32)((parts[0] + parts[2]) + (parts[1] + parts[3]));
    }
    transpose(rows);
    const Four found = ((Four)rows[0] + (Four)rows[2]) + ((Four)rows[1] + (Four)rows[3]);
    if (count >= 4)
        for (int i = 0; i < 4; i++) sums[i] += found[i];
    else
        for (size_t i = 0; i < count; i++) sums[i] += found[i];
}

/* gram[i][j] += left[i] . right[j], in blocks of 4 x 4. If the two are the same, blocks over the diagonal are skipped.
 */
INLINE void add_dots(const float *left, const float *right, size_t rank, size_t run, double *gram) {
    for (size_t i = 0; i < rank; i += 4)
        for (size_t j = 0; j < (left == right ? i + 1 : rank); j += 4) {
            float lanes[4][4][16] __attribute__((aligned(64)));
            BY_WIDTH(block_of_dots, left + i * GRAM_STRIDE, right + j * GRAM_STRIDE, run, lanes);
            for (size_t row = i; row < MIN(i + 4, rank); row++)
                add_lanes(lanes[row - i], rank - j, gram + row * rank + j);
        }
}

/* With S some tiles and D their change: the first `count` of D D', D S' and S S', summed a run of tiles at a time. */
typedef struct {
    size_t rank, count, run;
    double *sums;
    FloatBits *change, *start; /* (rank, GRAM_STRIDE), with rows of zeros up to a multiple of 4 */
} Grams;

static bool begin_grams(Grams *grams, size_t rank, size_t count, double *sums) {
    const size_t rows = (rank + 3) / 4 * 4, row_bytes = GRAM_STRIDE * sizeof(float);
    *grams = (Grams){rank, count, 0, memset(sums, 0, count * rank * rank * sizeof *sums)};
    if (!(grams->change = aligned_alloc(64, 2 * rows * row_bytes))) return false;
    grams->start = grams->change + rows * GRAM_STRIDE;
    memset(grams->change + rank * GRAM_STRIDE, 0, (rows - rank) * row_bytes);
    memset(grams->start + rank * GRAM_STRIDE, 0, (rows - rank) * row_bytes);
    return true;
}

/* The caller has filled in a tile of each component at `run`. */
WIDE void add_tiles(Grams *grams, bool last) {
    const size_t rank = grams->rank, square = rank * rank;
    const float *change = (float *)grams->change, *start = (float *)grams->start;
    if ((grams->run += TILE) < GRAM_RUN && !last) return;
    for (size_t gram = 0; gram < grams->count; gram++)
        add_dots(gram < 2 ? change : start, gram < 1 ? change : start, rank, grams->run, grams->sums + gram * square);
    grams->run = 0;
    for (double *sums = grams->sums; last && sums < grams->sums + grams->count * square; sums += 2 * square)
        for (size_t i = 0; i < rank; i++)
            for (size_t j = 0; j < i; j++) sums[j * rank + i] = sums[i * rank + j];
}

/* Also gives how many fraction bits any of the values uses, and each component's largest change. */
WIDE Outcome fill_grams(const Components *values, const Components *start, size_t count, double *sums,
                        uint32_t *fraction_bits, double *peaks) {
    const size_t rank = values->rank;
    Grams grams;
    if (!begin_grams(&grams, rank, count, sums)) return NO_MEMORY;
    uint32_t seen = 1u << 23, largest[MOST_RANK] = {0};
    for (size_t first = 0; first < values->length; first += TILE) {
        FloatBits *restrict new = grams.change + grams.run, *restrict old = grams.start + grams.run;
        load_tiles(values, first, rank, new, GRAM_STRIDE), load_tiles(start, first, rank, old, GRAM_STRIDE);
        for (size_t j = 0; j < rank; j++, new += GRAM_STRIDE, old += GRAM_STRIDE)
            EACH(i) {
                seen |= new[i];
                new[i] = as_bits(as_float(new[i]) - as_float(old[i]));
                largest[j] = MAX(largest[j], new[i] & INT32_MAX);
            }
        add_tiles(&grams, first + TILE >= values->length);
    }
    *fraction_bits = 23 - __builtin_ctz(seen);
    for (size_t j = 0; j < rank; j++) peaks[j] = as_float(largest[j]);
    free(grams.change);
    return DONE;
}
