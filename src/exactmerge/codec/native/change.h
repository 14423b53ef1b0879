/* The code for one factor of an upload, against its start. codec/README.md has the format.

       the fields, the plan, the count of words, the tables | rANS words | raw bits | final states | check

   It runs tile by tile, and within a tile component by component, so the surprises that a prediction needs are in the
   first-level cache. */
#pragma once

#include "tiles.h"

/* The stream's parts, in one allocation that the caller frees. */
typedef struct {
    uint8_t *memory;
    struct {
        const void *data;
        size_t size;
    } parts[4];
    Lanes lanes;
    uint32_t sum;
} Encoded;

INLINE size_t tiles_of(const Plan *plan) { return (plan->length + TILE - 1) / TILE * plan->rank; }

/* Each lane wastes about three bytes. */
INLINE size_t lanes_of(const Plan *plan) { return plan->rank * plan->length < 1 << 15 ? MOST_LANES / 2 : MOST_LANES; }

INLINE void begin_tile(const Change *change, size_t component, size_t first, Tile *restrict tile) {
    predict(change, component, first, tile);
    change->plan.rounds ? classify_rounded(change, tile) : classify_exact(change, tile);
    for (size_t i = tile->count; i < TILE; i++) tile->tables[i] = change->tables[PADDING];
}

INLINE void note_misses(Change *change, Tile *restrict tile, const FloatBits *exact, FloatBits *restrict misses) {
    if (!change->units) {
        EACH(i) misses[i] = as_bits(as_float(tile->value[i]) - as_float(exact[i]));
        return;
    }
    int8_t counts[TILE];
    count_tile(change, tile, counts);
    EACH(i) misses[i] = as_bits(as_float(tile->value[i]) - (as_float(exact[i]) - as_float(tile->start[i])));
}

/* Counts go straight to the output, and values to the tiles that `store_tiles` takes. */
INLINE void keep_tile(Change *change, Tile *restrict tile) {
    int8_t counts[TILE];
    if (change->units) count_tile(change, tile, counts);
    if (change->values.kind == COUNTS) {
        uint8_t *out = change->values.data + tile->component * change->plan.length + tile->first;
        tile->count == TILE ? memcpy(out, counts, TILE) : memcpy(out, counts, tile->count);
        return;
    }
    if (change->units)
        EACH(i) tile->value[i] = as_bits(as_float(tile->start[i]) + as_float(tile->value[i]));
    memcpy(change->tiles + tile->component * TILE, tile->value, sizeof tile->value);
}

/* Counts every value's context and symbol, keeps the two as its entry, and writes the raw bits.
   A rounded code also adds up its misses: how what the decoder gets differs from the values. */
WIDE void split_all(Change *change, uint16_t *restrict entries, uint32_t *restrict counts, Writer *raw, Grams *misses) {
    const size_t rank = change->plan.rank, stride = misses ? GRAM_STRIDE : TILE;
    for (size_t first = 0; first < change->plan.length; first += TILE) {
        FloatBits *restrict exact = misses ? misses->start + misses->run : change->tiles;
        load_tiles(&change->start, first, rank, change->starts, TILE);
        load_tiles(&change->values, first, rank, exact, stride);
        for (size_t j = 0; j < rank; j++, entries += TILE, exact += stride) {
            Tile tile;
            begin_tile(change, j, first, &tile);
            memcpy(tile.value, exact, sizeof tile.value);
            misses ? split_rounded(change, &tile, raw) : split_exact(change, &tile, raw);
            finish_tile(change, &tile);
            if (misses) note_misses(change, &tile, exact, misses->change + j * GRAM_STRIDE + misses->run);
            EACH(i) entries[i] = tile.tables[i] + tile.symbols[i];
        }
#pragma GCC unroll 8
        for (const uint16_t *entry = entries - rank * TILE; entry < entries; entry++) counts[*entry]++;
        if (misses) add_tiles(misses, first + TILE >= change->plan.length);
    }
}

WIDE bool join_all(Change *change, Lanes *lanes, const uint8_t *end, const uint32_t *slots, Reader *raw) {
    const size_t rank = change->plan.rank;
    uint8_t last_words[2 * TILE_WORD_BYTES] = {0};
    for (size_t first = 0; first < change->plan.length; first += TILE) {
        load_tiles(&change->start, first, rank, change->starts, TILE);
        for (size_t j = 0; j < rank; j++) {
            Tile tile;
            begin_tile(change, j, first, &tile);
            const size_t left = end - lanes->words;
            if (left < TILE_WORD_BYTES) /* A tile reads before it knows how much it needs. */
                lanes->words = memmove(last_words, lanes->words, left), end = last_words + left;
            pop_tile(lanes, slots, tile.tables, tile.symbols);
            if (lanes->words > end) return false;
            change->plan.rounds ? join_rounded(change, &tile, raw) : join_exact(change, &tile, raw);
            finish_tile(change, &tile);
            keep_tile(change, &tile);
        }
        if (change->values.kind != COUNTS) store_tiles(&change->values, first, change->tiles);
    }
    return lanes->words == end;
}

/* The caller has set the components. */
static bool begin_change(Change *change, size_t rank, bool rounds) {
    change->plan.rank = rank, change->plan.length = change->start.length, change->plan.rounds = rounds;
    const size_t values = rank * TILE;
    if (!(change->surprises = aligned_alloc(64, 3 * values * sizeof(float)))) return false;
    memset(change->surprises, 0, values * sizeof(float));
    change->starts = (uint32_t *)change->surprises + values, change->tiles = change->starts + values;
    return reserve_plan(&change->plan);
}

static uint32_t end_change(Change *change) {
    uint32_t sum = 0;
    EACH(i) sum = sum * 0x9E3779B1u + change->sums[i];
    free(change->surprises), free(change->plan.codes);
    return sum;
}

static Outcome put_change(Change *change, Encoded *out, Grams *misses) {
    const Plan *plan = &change->plan;
    /* Room for the worst case. Pages that are never written cost nothing. */
    const size_t values = tiles_of(plan) * TILE, count_bytes = CONTEXTS * SYMBOLS * sizeof(uint32_t);
    const size_t field_bytes = 64 + 32 * plan->rank + 8 * plan->rank * plan->rank + CONTEXTS * TABLE_BYTES;
    if (!(out->memory = malloc(count_bytes + 2 * values + field_bytes + 2 * values + 6 * values + 8))) return NO_MEMORY;
    uint32_t *counts = memset(out->memory, 0, count_bytes);
    uint16_t *entries = (uint16_t *)(out->memory + count_bytes);
    uint8_t *field_start = (uint8_t *)(entries + values), *raw_start = field_start + field_bytes + 2 * values;
    Writer fields = {.next = field_start}, raw = {.next = raw_start};

    for (uint32_t context = 0; context < CONTEXTS; context++) change->tables[context] = context * SYMBOLS;
    split_all(change, entries, counts, &raw, misses);
    Table tables[CONTEXTS];
    const uint32_t fitted = fit_tables(tables, counts, CONTEXTS, &(int64_t){0});
    uint32_t *codings = counts;
    for (uint32_t i = 0; i < fitted; codings += tables[i++].contexts * SYMBOLS) {
        fill_codings(&tables[i], codings);
        for (uint32_t shared = 1; shared < tables[i].contexts; shared++)
            memcpy(codings + shared * SYMBOLS, codings, tables[i].symbols * sizeof *codings);
    }
    /* The decoder pops what was pushed last, so the tiles go in from the end. */
    Lanes *lanes = &out->lanes;
    *lanes = (Lanes){.count = lanes_of(plan), .words = raw_start};
    for (size_t lane = 0; lane < lanes->count; lane++) lanes->states[lane] = LOWEST_STATE;
    for (size_t at = values; at;) push_tile(lanes, counts, entries + (at -= TILE));

    put_bits(&fields, plan->rounds ? change->seed : change->fraction_bits, plan->rounds ? 32 : 5);
    put_plan(&fields, plan);
    put_number(&fields, (uint32_t)(raw_start - lanes->words) / 2);
    for (uint32_t i = 0; i < fitted; i++) put_table(&fields, &tables[i]);
    out->parts[0].data = field_start, out->parts[0].size = writer_end(&fields) - field_start;
    out->parts[1].data = lanes->words, out->parts[1].size = writer_end(&raw) - lanes->words;
    out->parts[2].data = lanes->states, out->parts[2].size = lanes->count * sizeof *lanes->states;
    return DONE;
}

/* `waters` and `misses` are null for a lossless code. `misses` takes two Gram matrices. */
static Outcome encode_change(Change *change, const double *gram, const double *waters, double *misses, Encoded *out) {
    const size_t rank = change->values.rank;
    Grams grams = {0};
    Outcome outcome =
        begin_change(change, rank, waters) && (!waters || begin_grams(&grams, rank, 2, misses)) ? DONE : NO_MEMORY;
    if (outcome == DONE) outcome = make_plan(&change->plan, gram, waters, NULL);
    if (outcome == DONE) outcome = put_change(change, out, waters ? &grams : NULL);
    free(grams.change);
    out->sum = end_change(change);
    out->parts[3].data = &out->sum, out->parts[3].size = sizeof out->sum;
    return outcome;
}

static size_t stream_size(const Encoded *out) {
    return out->parts[0].size + out->parts[1].size + out->parts[2].size + out->parts[3].size;
}

static void copy_stream(uint8_t *to, const Encoded *out) {
    for (int i = 0; i < 4; to += out->parts[i++].size) memcpy(to, out->parts[i].data, out->parts[i].size);
}

/* `slots` has room for a table for each context. */
static bool get_change(Change *change, const uint8_t *data, size_t size, uint32_t *slots) {
    Plan *plan = &change->plan;
    Lanes lanes = {.count = lanes_of(plan)};
    const size_t state_bytes = lanes.count * sizeof *lanes.states, before_states = size - state_bytes;
    if (size <= state_bytes) return false;
    Reader reader = {data, size - 8, 0};
    *(plan->rounds ? &change->seed : &change->fraction_bits) = get_bits(&reader, plan->rounds ? 32 : 5);
    if (change->fraction_bits > 23 || !get_plan(&reader, plan)) return false;
    const size_t word_bytes = 2 * (size_t)get_number(&reader);
    for (uint32_t context = 0, at = 0; context < CONTEXTS; at += SLOTS) {
        Table table;
        if (!get_table(&reader, &table) || table.contexts > CONTEXTS - context) return false;
        fill_slots(&table, slots + at);
        while (table.contexts--) change->tables[context++] = at;
    }
    const size_t field_bytes = (reader.position + 7) / 8;
    if (field_bytes + word_bytes > before_states) return false;
    memcpy(lanes.states, data + before_states, state_bytes);
    lanes.words = (uint8_t *)data + field_bytes, reader.position = 8 * (field_bytes + word_bytes);
    /* A whole stream is used up exactly, and leaves the states where the encoder began. */
    bool whole = join_all(change, &lanes, lanes.words + word_bytes, slots, &reader);
    for (size_t lane = 0; lane < lanes.count; lane++) whole &= lanes.states[lane] == LOWEST_STATE;
    return whole && (reader.position + 7) / 8 == before_states;
}

static Outcome decode_change(Change *change, bool rounded, const uint8_t *data, size_t size) {
    if (size < sizeof(uint32_t)) return DAMAGED;
    size -= sizeof(uint32_t);
    uint32_t *slots = malloc(CONTEXTS * SLOTS * sizeof *slots);
    Outcome outcome = !(slots && begin_change(change, change->values.rank, rounded)) ? NO_MEMORY
                      : get_change(change, data, size, slots)                        ? DONE
                                                                                     : DAMAGED;
    free(slots);
    return end_change(change) != *(const AnyU32 *)(data + size) && outcome == DONE ? DAMAGED : outcome;
}
