/* The loops of a guided patch: each count is guessed from the old one and the round's spill. See codec/README.md.

   There are only products and one cut to a whole number, so every processor makes the same guesses. */
#pragma once

#include "../../arithmetic/native/cells.h"
#include "stream.h"

#define SHARES 16 /* of a step, in which a shift is counted */
#define LARGEST_SHIFT 0x1p24f

/* For at most a block of one row. A shift is `sums[i] * by_row * by_column[i]`. */
WIDE void guess_counts(Cells old, size_t first, size_t count, const float *restrict sums, float by_row,
                       const float *restrict by_column, int32_t *restrict guesses, uint8_t *restrict contexts) {
    int32_t cells[BLOCK];
    load_cells(old, first, count, cells);
    for (size_t i = 0; i < count; i++) {
        const float shift = sums[i] * by_row * by_column[i];
        const float above = shift > -LARGEST_SHIFT ? shift : -LARGEST_SHIFT;
        const int32_t shares = (int32_t)(above < LARGEST_SHIFT ? above : LARGEST_SHIFT) + SHARES / 2;
        const int32_t steps = shares >> 4, way = (steps >= 0) + (steps > 0);
        guesses[i] = count_of(cells[i]) + steps;
        contexts[i] = (uint8_t)((cells[i] & DOWN) * 8 + way * SHARES + (shares & (SHARES - 1)));
    }
}

/* Gives at most a block of cells these counts, and lists those that move. The new cells may be the old ones. */
WIDE size_t take_counts(Cells old, Cells new, size_t first, size_t count, const int32_t *restrict counts,
                        uint32_t *restrict positions) {
    int32_t cells[BLOCK];
    uint8_t flags[BLOCK];
    load_cells(old, first, count, cells);
    for (size_t i = 0; i < count; i++) {
        const int32_t before = count_of(cells[i]), moved = -(counts[i] != before);
        cells[i] = (moved_to(counts[i], counts[i] < before) & moved) | (aged(cells[i]) & ~moved);
        flags[i] = moved & 1;
    }
    store_cells(new, first, count, cells);
    size_t moves = 0;
    for (size_t i = 0; i < count; i++) {
        positions[moves] = (uint32_t)(first + i);
        moves += flags[i];
    }
    return moves;
}
