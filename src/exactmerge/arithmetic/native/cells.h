/* A cell is one entry of a grid: its count of steps times 16, plus its history in the low four bits.

   The history is 0 until the count first moves. Then it holds the direction of the last move, and a freshness that
   falls from 7 to 1 over the following versions. An entry that has just moved is near an edge, which the coder uses.
   Sites and stored versions depend on these functions, so they must never change. */

#pragma once

#include <stddef.h>
#include <stdint.h>

enum { HISTORY_BITS = 4, FRESH = 7, DOWN = 8 };

/* An array of signed integers of 1, 2 or 4 bytes. With no `values`, every cell is 0. */
typedef struct {
    void *values;
    int width;
} Cells;

#define CELL_INLINE static inline __attribute__((always_inline))

CELL_INLINE int32_t count_of(int32_t cell) { return cell >> HISTORY_BITS; }
CELL_INLINE int32_t aged(int32_t cell) { return cell - ((cell & FRESH) > 1); }
CELL_INLINE int32_t moved_to(uint32_t count, int down) { return (int32_t)(count << HISTORY_BITS | down * DOWN | FRESH); }

/* What `aged` takes off a cell in so many versions, by the cell's low byte. */
CELL_INLINE uint8_t ageing(uint8_t cell, uint8_t versions) {
    const uint8_t fresh = cell & FRESH, spare = (fresh > 1 ? fresh : 1) - 1;
    return spare < versions ? spare : versions;
}

CELL_INLINE void load_cells(Cells cells, size_t first, size_t count, int32_t *restrict out) {
    if (!cells.values) {
        for (size_t i = 0; i < count; i++) out[i] = 0;
    } else if (cells.width == 1) {
        for (size_t i = 0; i < count; i++) out[i] = ((const int8_t *)cells.values)[first + i];
    } else if (cells.width == 2) {
        for (size_t i = 0; i < count; i++) out[i] = ((const int16_t *)cells.values)[first + i];
    } else {
        for (size_t i = 0; i < count; i++) out[i] = ((const int32_t *)cells.values)[first + i];
    }
}

CELL_INLINE void store_cells(Cells cells, size_t first, size_t count, const int32_t *restrict in) {
    if (cells.width == 1) {
        for (size_t i = 0; i < count; i++) ((int8_t *)cells.values)[first + i] = (int8_t)in[i];
    } else if (cells.width == 2) {
        for (size_t i = 0; i < count; i++) ((int16_t *)cells.values)[first + i] = (int16_t)in[i];
    } else {
        for (size_t i = 0; i < count; i++) ((int32_t *)cells.values)[first + i] = in[i];
    }
}

/* Takes a buffer of so many aligned cells, and returns whether it is one. */
CELL_INLINE int take_cells(Cells *cells, void *values, size_t bytes, size_t count) {
    size_t width = count && bytes % count == 0 ? bytes / count : 0;
    *cells = (Cells){values, (int)width};
    return !values || ((width == 1 || width == 2 || width == 4) && (uintptr_t)values % width == 0);
}
