/* A flag for each cell of a grid, which says whether it moved.

   Few cells move, so the flags are nearly all of a patch's work. They have a binary rANS of their own, with 32 lanes.
   A cell's context is its freshness, and how far its nearest edge is from a residual of zero: while the residual is far
   below a step, only cells with such an edge can move at all.

   These loops define the code, and take any stretch. flags_x86.h has quicker ones for a full stretch. */
#pragma once

#include <math.h>

#include "../../arithmetic/native/cells.h"
#include "../../arithmetic/native/dither.h"
#include "stream.h"

#define FLAG_LANES 32
#define CONTEXTS 256
#define LEAST_STATE (1 << 15) /* Between flags, a state is in [2^15, 2^31). */

#define FOUR_BITS(from) 1u << (from), 2u << (from), 4u << (from), 8u << (from)
static const uint32_t LANE_BITS[FLAG_LANES] = {FOUR_BITS(0),  FOUR_BITS(4),  FOUR_BITS(8),  FOUR_BITS(12),
                                               FOUR_BITS(16), FOUR_BITS(20), FOUR_BITS(24), FOUR_BITS(28)};

/* Up to a block of cells in a row. */
typedef struct {
    Cells old;
    uint32_t key;
    size_t first, count;
    uint8_t *contexts;
    uint32_t *flags;      /* a bit for each cell */
    const uint8_t *roots; /* for each context, the root of a move's frequency in SLOTS */
} Stretch;

/* The decoder's words. It has run out of them once `used` is above `size`. */
typedef struct {
    const uint8_t *data;
    size_t used, size;
} Words;

typedef struct {
    void (*classify)(const Stretch *at);
    void (*flag)(const Stretch *at, Cells new);
    /* Codes from the last flag to the first, writes words downwards from `words`, and returns the lowest. It may
       overwrite the 16 bytes below that. */
    uint8_t *(*push)(const Stretch *at, uint32_t *states, uint8_t *words);
    void (*pop)(const Stretch *at, uint32_t *states, Words *words);
} FlagLoops;

INLINE size_t flag_words(size_t cells) { return (cells + FLAG_LANES - 1) / FLAG_LANES; }

WIDE void classify_cells(const Stretch *at) {
    const uint32_t key = dither_from(at->key, (uint32_t)at->first), count = (uint32_t)at->count;
    uint8_t *restrict contexts = at->contexts;
    int32_t cells[BLOCK];
    load_cells(at->old, at->first, count, cells);
    for (uint32_t i = 0; i < count; i++) {
        const int32_t dither = (int32_t)(dither_at(key, i) >> 16);
        /* Exact wherever an edge is within a step. The top bits of a float count half octaves. */
        const float middle = (float)count_of(cells[i]) * 65536 + (float)(32768 - dither);
        const float distance = fabsf(fabsf(middle) - 32768) + 1;
        int32_t bits;
        memcpy(&bits, &distance, sizeof bits);
        cells[i] = (cells[i] & FRESH) * 32 + MIN((bits >> 22) - 254, 31);
    }
    for (uint32_t i = 0; i < count; i++) contexts[i] = (uint8_t)cells[i];
}

/* With no old cells, a new one that has only a history has moved too. */
WIDE void flag_moves(const Stretch *at, Cells cells) {
    int32_t old[BLOCK], new[BLOCK];
    const int ignored = at->old.values ? HISTORY_BITS : 0;
    load_cells(at->old, at->first, at->count, old);
    load_cells(cells, at->first, at->count, new);
    for (size_t i = at->count; i % FLAG_LANES; i++) new[i] = old[i] = 0;
    for (size_t first = 0; first < at->count; first += FLAG_LANES) {
        uint32_t flags = 0;
        for (int lane = 0; lane < FLAG_LANES; lane++)
            flags |= -(uint32_t)((new[first + lane] ^ old[first + lane]) >> ignored != 0) & LANE_BITS[lane];
        at->flags[first / FLAG_LANES] = flags;
    }
}

/* The last stretch is filled up with cells that stay. */
static void look_up_frequencies(const Stretch *at, int32_t *restrict frequencies) {
#pragma GCC unroll 8
    for (size_t i = 0; i < at->count; i++) frequencies[i] = at->roots[at->contexts[i]];
    for (size_t i = 0; i < at->count; i++) frequencies[i] *= frequencies[i];
    for (size_t i = at->count; i % FLAG_LANES; i++) frequencies[i] = 1;
}

WIDE uint8_t *push_flags(const Stretch *restrict at, uint32_t *restrict states, uint8_t *restrict words) {
    int32_t of_moves[BLOCK];
    look_up_frequencies(at, of_moves);
    for (size_t group = flag_words(at->count); group--;) {
        int32_t frequencies[FLAG_LANES], starts[FLAG_LANES];
        const uint32_t flags = at->flags[group];
        uint32_t full = 0;
        for (int lane = 0; lane < FLAG_LANES; lane++) {
            const int32_t moving = of_moves[group * FLAG_LANES + lane];
            const int32_t flag = -((flags & LANE_BITS[lane]) != 0);
            frequencies[lane] = (moving & flag) | ((SLOTS - moving) & ~flag);
            starts[lane] = moving & ~flag;
            full |= -(uint32_t)((int32_t)(states[lane] >> 16) >= frequencies[lane]) & LANE_BITS[lane];
        }
        for (int lane; full; full ^= 1u << lane) {
            lane = 31 - __builtin_clz(full);
            memcpy(words -= 2, &states[lane], 2);
            states[lane] >>= 16;
        }
        for (int lane = 0; lane < FLAG_LANES; lane++) {
            int32_t quotient = (int32_t)((double)(int32_t)states[lane] / frequencies[lane]); /* Exact at these sizes. */
            states[lane] += starts[lane] + quotient * ((int32_t)SLOTS - frequencies[lane]);
        }
    }
    return words;
}

WIDE void pop_flags(const Stretch *restrict at, uint32_t *restrict states, Words *restrict words) {
    int32_t of_moves[BLOCK];
    look_up_frequencies(at, of_moves);
    for (size_t first = 0; first < at->count; first += FLAG_LANES) {
        uint32_t low = 0, flags = 0;
        for (int lane = 0; lane < FLAG_LANES; lane++) {
            uint32_t moving = of_moves[first + lane], state = states[lane], slot = state & (SLOTS - 1);
            uint32_t moved = (state >> PRECISION) * moving, flag = (int32_t)slot < (int32_t)moving;
            states[lane] = state = flag ? moved + slot : state - moved - moving;
            flags |= -flag & LANE_BITS[lane];
            low |= -(uint32_t)(state < LEAST_STATE) & LANE_BITS[lane];
        }
        at->flags[first / FLAG_LANES] = flags;
        for (; low; low &= low - 1) {
            if (++words->used > words->size) return;
            uint16_t word;
            memcpy(&word, words->data + 2 * (words->used - 1), 2);
            states[__builtin_ctz(low)] = states[__builtin_ctz(low)] << 16 | word;
        }
    }
}

static const FlagLoops ANY_STRETCH = {classify_cells, flag_moves, push_flags, pop_flags};
