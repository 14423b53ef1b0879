/* One tile of an upload's factor as symbols and raw bits, and back: losslessly, or rounded. */
#pragma once

#include "../../arithmetic/native/dither.h"
#include "plan.h"

enum { SAME, ZERO, ESCAPE, FIRST_OFFSET }; /* As the start; +0; 32 raw bits; then offsets from the prediction. */
#define OFFSETS (SYMBOLS - FIRST_OFFSET)
#define PADDING (2 * CLASSES) /* The context past a component's end. */
#define CONTEXTS (PADDING + 1)
#define MOST_DROP 24 /* Octaves by which a value can lie under its step. */

typedef struct {
    Plan plan;
    Components values, start;  /* The decoder writes the values. */
    uint32_t fraction_bits;    /* That any of the values uses, in a lossless code. */
    uint32_t seed;             /* Of the dither. */
    const float *units;        /* Of each component's counts, if the code has those. */
    float *surprises;          /* (rank, TILE) */
    uint32_t *starts;          /* likewise */
    uint32_t *tiles;           /* likewise: the decoder's values */
    uint32_t sums[TILE];       /* Of all that the decoder gets, as a check that it had the same start. */
    uint32_t tables[CONTEXTS]; /* Where each context's counts or slots begin. */
} Change;

typedef struct {
    uint32_t guess[TILE], value[TILE], raw[TILE], widths[TILE], dither[TILE], tables[TILE], symbols[TILE];
    size_t component, first, count;
    const Row *row;
    const uint32_t *start;
} __attribute__((aligned(64))) Tile;

INLINE void predict(const Change *change, size_t component, size_t first, Tile *restrict tile) {
    tile->component = component, tile->first = first, tile->count = tile_count(&change->start, first);
    tile->row = &change->plan.rows[component], tile->start = change->starts + component * TILE;
    const float *weights = change->plan.weights + component * change->plan.rank;
    float change_of[TILE] __attribute__((aligned(64)));
    BY_WIDTH(weigh_tiles, weights, change->surprises, tile->row->reach, change_of); /* Past the reach, weights are 0. */
    EACH(i) {
        uint32_t guess = as_bits(as_float(tile->start[i]) + change_of[i]);
        tile->guess[i] = choose((int32_t)(guess & INT32_MAX) < 254 << 23, guess, 0); /* A NaN's bits vary by processor. */
    }
}

INLINE void finish_tile(Change *restrict change, Tile *restrict tile) {
    for (size_t i = tile->count; i < TILE; i++) tile->value[i] = tile->guess[i] = 0;
    float *restrict surprises = change->surprises + tile->component * TILE;
    EACH(i) surprises[i] = as_float(tile->value[i]) - as_float(tile->guess[i]);
    EACH(i) change->sums[i] += tile->value[i];
}

/* Two values at a time, which is what a word holds. */
INLINE void put_raw(Writer *writer, const Tile *tile) {
    uint32_t any = 0;
    EACH(i) any |= tile->widths[i];
    Writer local = *writer;
    for (int i = 0; any && i < TILE; i += 2)
        put_bits(&local, tile->raw[i] | (uint64_t)tile->raw[i + 1] << tile->widths[i],
                 tile->widths[i] + tile->widths[i + 1]);
    *writer = local;
}

INLINE void get_raw(Reader *reader, Tile *tile) {
    uint32_t any = 0;
    EACH(i) any |= tile->widths[i];
    const bool is_near_the_end = reader->position / 8 + TILE_RAW_BYTES > reader->last_load;
    if (any) (is_near_the_end ? unpack_portably : unpack_tile)(reader, tile->widths, tile->raw);
    EACH(i) tile->raw[i] &= (1u << tile->widths[i]) - 1;
}

/* One bit for each byte, which is 0 or 1. */
INLINE uint64_t mask_of(const uint8_t *flags) {
    uint64_t mask = 0, eight;
    for (int i = 0; i < TILE; i += 8) memcpy(&eight, flags + i, 8), mask |= (eight * 0x0102040810204080u >> 56) << i;
    return mask;
}

#define EACH_FLAGGED(i, flags) \
    for (uint64_t mask = mask_of(flags), i; mask && (i = __builtin_ctzll(mask), 1); mask &= mask - 1)

/* Lossless. The line is cut into cells of one step, a power of two, or of one value where values are further apart.
   Every cell but the two at zero lies within an octave, so raw bits pick a value in it with nothing wasted. */

INLINE uint32_t exponent_of_step(const Row *row) { return MAX(row->step >> (23 - STEP_SHIFT), 1); }

INLINE uint32_t cell_of(uint32_t bits, uint32_t step, uint32_t fraction_bits) {
    const uint32_t size = bits & INT32_MAX;
    const int32_t above = (int32_t)(size >> 23) - (int32_t)step;
    const uint32_t fine = (size - ((step + fraction_bits - 1) << 23)) >> (23 - fraction_bits);
    const uint32_t even = ((size & 0x7FFFFF) | 0x800000) >> CLAMP(23 - above, 0, 31);
    return choose(above >= (int32_t)fraction_bits, fine, even) ^ (uint32_t)((int32_t)bits >> 31);
}

INLINE uint32_t guessed_cell(uint32_t guess, uint32_t step, uint32_t fraction_bits) {
    return cell_of(guess + (0x400000u >> fraction_bits), step, fraction_bits);
}

INLINE void classify_exact(const Change *change, Tile *restrict tile) {
    const int32_t level = MIN(tile->row->level, CLASSES - 1);
    const int32_t widest = exponent_of_step(tile->row) + change->fraction_bits;
    EACH(i) tile->tables[i] = change->tables[level];
    /* Each octave by which a start's cell is wider than a step takes an octave off its level. */
    for (int32_t octaves = 1; widest < 127 && octaves <= 4; octaves++) {
        const uint32_t table = change->tables[MAX(level - 4 * octaves, 0)];
        EACH(i)
            tile->tables[i] = choose((int32_t)(tile->start[i] >> 23 & 255) >= widest + octaves, table, tile->tables[i]);
    }
}

INLINE void split_exact(const Change *change, Tile *restrict tile, Writer *raw) {
    const uint32_t step = exponent_of_step(tile->row), fraction_bits = change->fraction_bits, count = tile->count;
    uint8_t flags[TILE];
    EACH(i) {
        const uint32_t value = tile->value[i];
        const int32_t above = (int32_t)(value >> 23 & 255) - (int32_t)step;
        const uint32_t offset =
            zigzag(cell_of(value, step, fraction_bits) - guessed_cell(tile->guess[i], step, fraction_bits));
        const uint32_t width = fraction_bits - CLAMP(above, 0, (int32_t)fraction_bits);
        uint32_t symbol = choose((offset < OFFSETS) & (above >= -MOST_DROP), offset + FIRST_OFFSET, ESCAPE);
        symbol = choose(!value, ZERO, symbol);
        symbol = choose(((value == tile->start[i]) & (width > 4)) | ((uint32_t)i >= count), SAME, symbol);
        tile->widths[i] = choose(symbol >= FIRST_OFFSET, width, 0);
        tile->raw[i] = value >> (23 - fraction_bits) & ((1u << tile->widths[i]) - 1);
        flags[i] = (symbol == ESCAPE) | ((symbol >= FIRST_OFFSET) & (above < 0));
        tile->symbols[i] = symbol;
    }
    put_raw(raw, tile);
    EACH_FLAGGED(i, flags) {
        const uint32_t drop = step - (tile->value[i] >> 23 & 255);
        if (tile->symbols[i] == ESCAPE)
            put_bits(raw, tile->value[i], 32);
        else /* Each octave nearer to zero is half as likely, so unary is the ideal code. */
            put_bits(raw, 1u << (drop - 1), drop);
    }
}

INLINE void join_exact(const Change *change, Tile *restrict tile, Reader *raw) {
    const uint32_t step = exponent_of_step(tile->row), fraction_bits = change->fraction_bits;
    uint8_t flags[TILE];
    EACH(i) {
        const uint32_t symbol = tile->symbols[i];
        const uint32_t signed_cell =
            guessed_cell(tile->guess[i], step, fraction_bits) + unzigzag(symbol - FIRST_OFFSET);
        const uint32_t cell = signed_cell ^ (uint32_t)((int32_t)signed_cell >> 31);
        const uint32_t in_steps = choose(cell, as_bits((float)(int32_t)cell), 127u << 23);
        const uint32_t fine = (cell << (23 - fraction_bits)) + ((step + fraction_bits - 1) << 23);
        const uint32_t size = choose(cell >> fraction_bits, fine, in_steps + ((step - 127) << 23));
        const uint32_t other = choose(symbol == SAME, tile->start[i], 0), above = (in_steps >> 23) - 127;
        tile->value[i] = choose(symbol >= FIRST_OFFSET, size | (signed_cell & 0x80000000u), other);
        tile->widths[i] = choose(symbol >= FIRST_OFFSET, fraction_bits - MIN(above, fraction_bits), 0);
        flags[i] = (symbol == ESCAPE) | ((symbol >= FIRST_OFFSET) & !cell);
    }
    get_raw(raw, tile);
    EACH(i) tile->value[i] |= tile->raw[i] << (23 - fraction_bits);
    EACH_FLAGGED(i, flags) {
        if (tile->symbols[i] == ESCAPE) {
            tile->value[i] = get_bits(raw, 32);
        } else {
            const uint32_t drop = 1 + __builtin_ctzll(peek_bits(raw) | 1 << MOST_DROP);
            raw->position += drop, tile->value[i] -= drop << 23;
        }
    }
}

/* Rounded. The surprise is rounded to the nearest point of a grid that a dither has shifted, so its error is uniform
   whatever it was. A shift and its mirror image give mirrored odds, so they share a context. */

INLINE uint32_t tile_key(const Change *change, const Tile *tile) { return dither_at(change->seed, tile->component); }

/* Bits 9 to 30 and a half, over 2^23. Placed in the fraction of 0.5, they need no conversion. */
INLINE float shift_of(uint32_t dither) { return as_float((dither >> 8 & 0x7FFFFF) | as_bits(0.5f) | 1) - 0.5f; }

INLINE uint32_t low_bits(const Row *row) { return row->level < CLASSES ? 0 : (row->level - CLASSES) / 4 + 1; }

INLINE uint32_t rounded_value(uint32_t guess, int32_t steps, uint32_t dither, float step, float centring) {
    float surprise = ((float)steps - centring * shift_of(dither)) * step;
    return as_bits(as_float(guess) + as_float(as_bits(surprise) ^ (dither & 0x80000000u)));
}

INLINE void classify_rounded(const Change *change, Tile *restrict tile) {
    const uint32_t level = tile->row->level - 4 * low_bits(tile->row), key = tile_key(change, tile),
                   first = tile->first;
    /* From 3 steps on, the shift tells under 0.01 bits. */
    const uint32_t near = change->tables[level], far = change->tables[level + (level < 22) * CLASSES];
    EACH(i) tile->tables[i] = choose((tile->dither[i] = dither_at(key, first + i)) >> 30 & 1, far, near);
}

INLINE void split_rounded(const Change *change, Tile *restrict tile, Writer *raw) {
    const float step = step_of(tile->row), inverse = step ? 1 / step : 0, centring = tile->row->level >= CENTRED_LEVEL;
    const uint32_t low = low_bits(tile->row), count = tile->count;
    uint8_t flags[TILE];
    EACH(i) {
        const uint32_t dither = tile->dither[i];
        const uint32_t surprise = as_bits(as_float(tile->value[i]) - as_float(tile->guess[i])) ^ (dither & 0x80000000u);
        const uint32_t exact = as_bits(as_float(surprise) * inverse + shift_of(dither));
        const bool fits = (exact & INT32_MAX) < 149u << 23;
        /* Adding 1.5 * 2^23 leaves the nearest integer in the lowest bits. */
        const int32_t steps = (int32_t)(as_bits(as_float(exact) + 0x1.8p23f) - as_bits(0x1.8p23f));
        const uint32_t offset = zigzag(steps >> low);
        const bool coded = fits & (offset < OFFSETS), inside = (uint32_t)i < count;
        tile->widths[i] = choose(coded & inside, low, 0);
        tile->raw[i] = (uint32_t)steps & ((1u << tile->widths[i]) - 1);
        tile->value[i] = choose(coded, rounded_value(tile->guess[i], steps, dither, step, centring), tile->value[i]);
        tile->symbols[i] = choose(inside, choose(coded, offset + FIRST_OFFSET, ESCAPE), SAME);
        flags[i] = inside & !coded;
    }
    put_raw(raw, tile);
    EACH_FLAGGED(i, flags) put_bits(raw, tile->value[i], 32);
}

INLINE void join_rounded(const Change *change, Tile *restrict tile, Reader *raw) {
    const float step = step_of(tile->row), centring = tile->row->level >= CENTRED_LEVEL;
    const uint32_t low = low_bits(tile->row);
    uint32_t steps[TILE], escapes = 0;
    EACH(i) {
        steps[i] = (uint32_t)unzigzag(tile->symbols[i] - FIRST_OFFSET);
        escapes |= -(uint32_t)(tile->symbols[i] == ESCAPE);
    }
    if (low) {
        EACH(i) tile->widths[i] = choose(tile->symbols[i] >= FIRST_OFFSET, low, 0);
        EACH(i) tile->raw[i] = 0;
        get_raw(raw, tile);
        EACH(i) steps[i] = steps[i] << low | tile->raw[i];
    }
    EACH(i) tile->value[i] = rounded_value(tile->guess[i], (int32_t)steps[i], tile->dither[i], step, centring);
    if (!escapes) return;
    EACH(i)
        if (tile->symbols[i] == ESCAPE) tile->value[i] = get_bits(raw, 32);
}

/* Counted. A rounded change is rounded once more, at random, to a whole number of units that int8 holds. The lowest
   bits of the dither decide, which the first rounding has not used. */

#define MOST_COUNT 127

/* Leaves the change, and not the values, in the tile. */
INLINE void count_tile(Change *restrict change, Tile *restrict tile, int8_t *restrict counts) {
    const float unit = change->units[tile->component], inverse = 1 / unit;
    const uint32_t *restrict starts = tile->start, highest = as_bits(2 * MOST_COUNT), infinity = 255u << 23;
    EACH(i) {
        /* The nine bits and a half, over 512. */
        const float chance = as_float((tile->dither[i] & 511) | as_bits(0x1p14f)) - (0x1p14f - 0.5f / 512);
        const uint32_t lifted = as_bits((as_float(tile->value[i]) - as_float(starts[i])) * inverse + chance + MOST_COUNT);
        /* Above infinity lie NaN, whose sign varies by processor, and the negative numbers. */
        const uint32_t kept = MIN(lifted, highest) & -(uint32_t)(lifted <= infinity);
        const int32_t count = (int32_t)as_float(kept) - MOST_COUNT;
        counts[i] = (int8_t)count;
        tile->value[i] = as_bits((float)count * unit);
        change->sums[i] += tile->value[i];
    }
}
