/* A trace: the cells that a patch moved, and the gaps between their positions, with no entropy coding.

       the new cells | a byte for each gap | four bytes for each gap whose byte is LONG_GAP */
#pragma once

#include "moves.h"

#define LONG_GAP 255

INLINE size_t trace_bound(size_t count, int width) { return count * (width + 1 + sizeof(uint32_t)); }

/* Returns the size. The positions are in order, and within the cells. */
static size_t write_trace(Cells cells, const int64_t *positions, size_t count, uint8_t *restrict out) {
    uint8_t *gaps = out + count * cells.width, *end = gaps + count;
    for (size_t i = 0; i < count; i++) {
        const uint32_t gap = (uint32_t)(positions[i] - (i ? positions[i - 1] : 0));
        gaps[i] = (uint8_t)MIN(gap, LONG_GAP);
        memcpy(end, &gap, sizeof gap);
        end += gap < LONG_GAP ? 0 : sizeof gap;
    }
#define COPY(values) \
    for (size_t i = 0; i < count; i++) memcpy(out + i * sizeof *values, values + positions[i], sizeof *values)
    BY_WIDTH(cells, COPY)
    return end - out;
}

INLINE int32_t cell_in(const uint8_t *bytes, int width) {
    if (width == 1) return (int8_t)bytes[0];
    if (width == 2) return (int16_t)(bytes[0] | bytes[1] << 8);
    int32_t cell;
    memcpy(&cell, bytes, sizeof cell);
    return cell;
}

typedef struct {
    const uint8_t *data;
    size_t size, count;
    int width;
    int ageing; /* how far the freshness of its cells has fallen since */
} Trace;

/* Sets the cells and lists their positions. Returns whether the trace is whole, and within so many entries. */
static bool follow_trace(Trace trace, Cells cells, size_t entries, int64_t *restrict positions) {
    if (trace.size < trace.count * (trace.width + 1)) return false;
    const uint8_t *gaps = trace.data + trace.count * trace.width;
    size_t position = 0, used = trace.count * (trace.width + 1);
    for (size_t i = 0; i < trace.count; i++) {
        uint32_t gap = gaps[i];
        if (gap == LONG_GAP) {
            if (trace.size - used < sizeof gap) return false;
            memcpy(&gap, trace.data + used, sizeof gap);
            used += sizeof gap;
        }
        position += gap;
        if (position >= entries) return false;
        __builtin_prefetch((const void *)((uintptr_t)cells.values + position * cells.width + 2048), 1);
        const int32_t cell = (int32_t)((uint32_t)cell_in(trace.data + i * trace.width, trace.width) - trace.ageing);
        store_cells(cells, position, 1, &cell);
        positions[i] = position;
    }
    return used == trace.size;
}
