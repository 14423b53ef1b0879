/* A grid's cells, given the cells before them: a flag for each that says whether it moved, then the moves.

   Few cells move, so the flags are nearly all of the work. They have a binary rANS of their own whose 32 lanes the
   compiler turns into vector code. A cell's context is its freshness, and how far its nearest edge is from a residual
   of zero: while the residual is far below a step, only cells with such an edge can move at all.

       the number of moves, 256 roots of probabilities | 32 final states | 16-bit words */
#pragma once

#include <math.h>

#include "../arithmetic/cells.h"
#include "../arithmetic/dither.h"
#include "integers.h"

#define FLAG_LANES 32
#define CONTEXTS 256
#define LEAST_STATE (1 << 15) /* Between flags, a state is in [2^15, 2^31). */
#define LARGEST_ROOT 181
#define FLAG_FIELD_BYTES (16 + 3 * CONTEXTS)

#define FOUR_BITS(from) 1u << (from), 2u << (from), 4u << (from), 8u << (from)
static const uint32_t LANE_BITS[FLAG_LANES] = {FOUR_BITS(0),  FOUR_BITS(4),  FOUR_BITS(8),  FOUR_BITS(12),
                                               FOUR_BITS(16), FOUR_BITS(20), FOUR_BITS(24), FOUR_BITS(28)};

typedef struct {
    Cells old, new; /* With no old cells, a move is the whole of a new cell, history and all. */
    size_t entries, count;
    uint32_t key;
    uint32_t *positions; /* These four have an item for each move. The encoder keeps only the contexts. */
    uint8_t *contexts;
    int32_t *values, *cells;
    uint16_t frequencies[CONTEXTS]; /* Of a move, in SLOTS. */
} Moves;

typedef struct {
    int32_t cells[BLOCK], frequencies[BLOCK];
    uint8_t contexts[BLOCK];
    uint32_t flags[BLOCK / FLAG_LANES]; /* A bit for each lane. */
    size_t first, count;
} __attribute__((aligned(64))) Stretch;

WIDE void classify_cells(const Moves *moves, size_t first, Stretch *restrict at) {
    const uint32_t key = moves->key, count = (uint32_t)MIN(BLOCK, moves->entries - first);
    at->first = first, at->count = count;
    load_cells(moves->old, first, count, at->cells);
    for (uint32_t i = 0; i < count; i++) {
        int32_t cell = at->cells[i], dither = (int32_t)(dither_at(key, (uint32_t)first + i) >> 16), bits;
        /* Exact wherever an edge is within a step. The top bits of a float count half octaves. */
        float middle = (float)count_of(cell) * 65536 + (float)(32768 - dither);
        float distance = fabsf(fabsf(middle) - 32768) + 1;
        memcpy(&bits, &distance, sizeof bits);
        int32_t half_octaves = (bits >> 22) - 254, nearness = MIN(half_octaves, 31);
        at->contexts[i] = (uint8_t)((cell & FRESH) * 32 + nearness);
    }
}

/* The last stretch is filled up with cells that stay. */
static void look_up_frequencies(const Moves *restrict moves, Stretch *restrict at) {
#pragma GCC unroll 8
    for (size_t i = 0; i < at->count; i++) at->frequencies[i] = moves->frequencies[at->contexts[i]];
    for (size_t i = at->count; i % FLAG_LANES; i++) at->frequencies[i] = 1;
}

/* Adds the stretch's flagged cells to the list of moves, which has room for them. */
WIDE void list_moves(Moves *restrict moves, Stretch *restrict at) {
    uint32_t *restrict positions = moves->positions + moves->count, *end = positions;
    for (uint32_t first = 0; first < at->count; first += FLAG_LANES) {
        uint64_t flags = at->flags[first / FLAG_LANES] & ((1ull << MIN(at->count - first, FLAG_LANES)) - 1);
        const int count = __builtin_popcountll(flags);
        /* Four at a time, flagged or not, so that the processor can foresee the loop. */
        uint32_t *next = end;
        do {
            for (int i = 0; i < 4; i++, flags &= flags - 1) *next++ = first + __builtin_ctzll(flags | 1ull << 63);
        } while (flags);
        end += count;
    }
    uint8_t *restrict contexts = moves->contexts + moves->count;
    int32_t *restrict cells = moves->cells + moves->count;
    for (ptrdiff_t i = 0; i < end - positions; i++) {
        contexts[i] = at->contexts[positions[i]], cells[i] = at->cells[positions[i]];
        positions[i] += (uint32_t)at->first;
    }
    moves->count += end - positions;
}

/* A cell that has moved most likely moves back, and any other across its nearer edge. */
INLINE uint32_t expects_down(const Moves *moves, uint32_t position, int32_t old) {
    uint32_t has_moved = ((uint32_t)(old & FRESH) + FRESH) / DOWN;
    return (((uint32_t)old / DOWN & has_moved) | (dither_at(moves->key, position) >> 31 & ~has_moved)) ^ 1;
}

INLINE int32_t mirrored(int32_t cell, uint32_t down) {
    return (int32_t)(((count_of(cell) ^ -down) + down) << HISTORY_BITS | ((cell & 15) ^ DOWN * down));
}

/* Both signs are turned so that the likelier is positive, and then 1 becomes 0, since no move is 0. */
INLINE int32_t measure_move(const Moves *moves, uint32_t position) {
    int32_t old, new;
    load_cells(moves->old, position, 1, &old);
    load_cells(moves->new, position, 1, &new);
    int32_t down = expects_down(moves, position, old);
    int32_t move = ((count_of(new) - count_of(old)) ^ -down) + down;
    return moves->old.values ? move - (move > 0) : mirrored(new, down);
}

WIDE void make_moves(const Moves moves) {
    int32_t *restrict cells = moves.cells;
    const int32_t are_whole = -!moves.old.values;
    for (size_t i = 0; i < moves.count; i++) {
        const int32_t old = cells[i], value = moves.values[i];
        const uint32_t down = expects_down(&moves, moves.positions[i], old);
        const uint32_t move = (((uint32_t)value + (value >= 0)) ^ -down) + down;
        cells[i] = (mirrored(value, down) & are_whole) | (moved_to(count_of(old) + move, move >> 31) & ~are_whole);
    }
    for (size_t i = 0; i < moves.count; i++) store_cells(moves.new, moves.positions[i], 1, cells + i);
}

WIDE void flag_moves(const Moves *moves, Stretch *restrict at) {
    int32_t new[BLOCK];
    const int ignored = moves->old.values ? HISTORY_BITS : 0;
    load_cells(moves->new, at->first, at->count, new);
    for (size_t i = at->count; i % FLAG_LANES; i++) new[i] = at->cells[i] = 0;
    for (size_t first = 0; first < at->count; first += FLAG_LANES) {
        uint32_t flags = 0;
        for (int lane = 0; lane < FLAG_LANES; lane++)
            flags |= -(uint32_t)((new[first + lane] ^ at->cells[first + lane]) >> ignored != 0) & LANE_BITS[lane];
        at->flags[first / FLAG_LANES] = flags;
    }
}

/* At most a block. The new cells may be the old ones themselves, since ageing changes nothing that a move depends on. */
WIDE void age_cells(Cells old, Cells new, size_t first, size_t count) {
    if (old.values && old.width == 1 && new.width == 1) {
        const int8_t *from = (const int8_t *)old.values + first;
        int8_t *to = (int8_t *)new.values + first;
#pragma GCC ivdep
        for (size_t i = 0; i < count; i++) to[i] = (int8_t)aged(from[i]);
        return;
    }
    int32_t cells[BLOCK];
    load_cells(old, first, count, cells);
    for (size_t i = 0; i < count; i++) cells[i] = aged(cells[i]);
    store_cells(new, first, count, cells);
}

/* Codes from the last flag to the first, writes words downwards from `words`, and returns the lowest. */
WIDE uint8_t *push_flags(int32_t *restrict states, uint8_t *restrict words, const Stretch *restrict at) {
    for (size_t group = (at->count + FLAG_LANES - 1) / FLAG_LANES; group--;) {
        int32_t frequencies[FLAG_LANES], starts[FLAG_LANES];
        uint32_t full = 0;
        for (int lane = 0; lane < FLAG_LANES; lane++) {
            int32_t moving = at->frequencies[group * FLAG_LANES + lane];
            int32_t flag = -((at->flags[group] & LANE_BITS[lane]) != 0);
            frequencies[lane] = (moving & flag) | ((SLOTS - moving) & ~flag), starts[lane] = moving & ~flag;
            full |= -(uint32_t)(states[lane] >> 16 >= frequencies[lane]) & LANE_BITS[lane];
        }
        for (int lane; full; full ^= 1u << lane) {
            lane = 31 - __builtin_clz(full);
            memcpy(words -= 2, &states[lane], 2);
            states[lane] >>= 16;
        }
        for (int lane = 0; lane < FLAG_LANES; lane++) {
            int32_t quotient = (int32_t)((double)states[lane] / frequencies[lane]); /* Exact at these sizes. */
            states[lane] += starts[lane] + quotient * ((int32_t)SLOTS - frequencies[lane]);
        }
    }
    return words;
}

/* Returns the number of words used, which is above `size` if they ran out. */
WIDE size_t pop_flags(const Moves *moves, uint32_t *restrict states, const uint8_t *restrict words, size_t used,
                      size_t size, Stretch *restrict at) {
    look_up_frequencies(moves, at);
    for (size_t first = 0; first < at->count; first += FLAG_LANES) {
        uint32_t low = 0, flags = 0;
        for (int lane = 0; lane < FLAG_LANES; lane++) {
            uint32_t moving = at->frequencies[first + lane], state = states[lane], slot = state & (SLOTS - 1);
            uint32_t moved = (state >> PRECISION) * moving, flag = (int32_t)slot < (int32_t)moving;
            states[lane] = state = flag ? moved + slot : state - moved - moving;
            flags |= -flag & LANE_BITS[lane], low |= -(uint32_t)(state < LEAST_STATE) & LANE_BITS[lane];
        }
        at->flags[first / FLAG_LANES] = flags;
        for (; low; low &= low - 1, used++) {
            if (used >= size) return size + 1;
            uint16_t word;
            memcpy(&word, words + 2 * used, 2);
            states[__builtin_ctz(low)] = states[__builtin_ctz(low)] << 16 | word;
        }
    }
    return used;
}

#ifdef WIDE_CLONES
#include <immintrin.h>

/* The same for a full stretch, with the states and the whole table in registers. */
__attribute__((target("arch=x86-64-v4"))) static size_t pop_in_registers(
    const Moves *moves, uint32_t *states, const uint8_t *words, size_t used, size_t size, Stretch *restrict at) {
    __m512i halves[2] = {_mm512_loadu_si512(states), _mm512_loadu_si512(states + 16)}, table[8], found[4];
    memcpy(table, moves->frequencies, sizeof table);
    for (size_t first = 0; first < at->count; first += FLAG_LANES) {
        const __m512i contexts = _mm512_cvtepu8_epi16(_mm256_load_si256((const __m256i *)(at->contexts + first)));
        const __mmask32 odd = _mm512_test_epi16_mask(contexts, _mm512_set1_epi16(64));
        const __mmask32 upper = _mm512_test_epi16_mask(contexts, _mm512_set1_epi16(128));
        for (int k = 0; k < 4; k++) found[k] = _mm512_permutex2var_epi16(table[2 * k], contexts, table[2 * k + 1]);
        const __m512i both = _mm512_mask_blend_epi16(upper, _mm512_mask_blend_epi16(odd, found[0], found[1]),
                                                     _mm512_mask_blend_epi16(odd, found[2], found[3]));
        __mmask16 flags[2], low[2];
        for (int half = 0; half < 2; half++) {
            const __m256i narrow = half ? _mm512_extracti64x4_epi64(both, 1) : _mm512_castsi512_si256(both);
            const __m512i moving = _mm512_cvtepu16_epi32(narrow), state = halves[half];
            const __m512i slot = state & _mm512_set1_epi32(SLOTS - 1);
            const __m512i moved = _mm512_mullo_epi32(_mm512_srli_epi32(state, PRECISION), moving);
            flags[half] = _mm512_cmplt_epi32_mask(slot, moving);
            const __m512i stayed = _mm512_sub_epi32(_mm512_sub_epi32(state, moving), moved);
            halves[half] = _mm512_mask_add_epi32(stayed, flags[half], moved, slot);
            low[half] = _mm512_cmplt_epu32_mask(halves[half], _mm512_set1_epi32(LEAST_STATE));
        }
        at->flags[first / FLAG_LANES] = _mm512_kunpackw(flags[1], flags[0]);
        if (_kortestz_mask16_u8(low[0], low[1])) continue;
        for (int half = 0; half < 2; half++) {
            const size_t count = __builtin_popcount(low[half]);
            if (used + count > size) return size + 1;
            const __m512i next = _mm512_cvtepu16_epi32(_mm256_maskz_loadu_epi16((1u << count) - 1, words + 2 * used));
            halves[half] = _mm512_mask_slli_epi32(halves[half], low[half], halves[half], 16) |
                           _mm512_maskz_expand_epi32(low[half], next);
            used += count;
        }
    }
    _mm512_storeu_si512(states, halves[0]), _mm512_storeu_si512(states + 16, halves[1]);
    return used;
}
#define POP_FLAGS(count) (count == BLOCK && __builtin_cpu_supports("x86-64-v4") ? pop_in_registers : pop_flags)
#else
#define POP_FLAGS(count) pop_flags
#endif

/* Room for so many moves and a stretch more. */
static bool reserve_moves(Moves *moves, size_t count) {
    moves->positions = malloc((count + BLOCK + 4) * sizeof *moves->positions);
    moves->values = malloc((count + BLOCK) * sizeof *moves->values);
    moves->cells = malloc((count + BLOCK) * sizeof *moves->cells);
    moves->contexts = malloc(count + BLOCK);
    return moves->positions && moves->values && moves->cells && moves->contexts;
}

static void free_moves(Moves *moves) {
    free(moves->positions), free(moves->values), free(moves->cells), free(moves->contexts);
}

INLINE size_t flag_words(size_t cells) { return (cells + FLAG_LANES - 1) / FLAG_LANES; }

/* Sets a bit for each cell that moved, lists the contexts of those, and writes how likely a move is in each context. */
static void fit_flags(Moves *moves, uint32_t *bits, Writer *fields) {
    uint32_t totals[8][CONTEXTS] = {{0}}, moved[CONTEXTS] = {0}; /* Eight, or each count would wait for the last. */
    Stretch at;
    for (size_t first = 0; first < moves->entries; first += BLOCK) {
        classify_cells(moves, first, &at), flag_moves(moves, &at);
        for (size_t word = 0; word < flag_words(at.count); word++)
            for (uint32_t left = *bits++ = at.flags[word]; left; left &= left - 1)
                moves->contexts[moves->count++] = at.contexts[word * FLAG_LANES + __builtin_ctz(left)];
#pragma GCC unroll 8
        for (size_t i = 0; i < at.count; i++) totals[i % 8][at.contexts[i]]++;
    }
    for (size_t i = 0; i < moves->count; i++) moved[moves->contexts[i]]++;
    put_number(fields, (uint32_t)moves->count);
    for (int32_t context = 0, last = 1; context < CONTEXTS; context++) {
        uint64_t total = 0;
        for (int part = 0; part < 8; part++) total += totals[part][context];
        int32_t root = total ? (int32_t)rounded_root((uint32_t)((uint64_t)moved[context] * SLOTS / total)) : last;
        root = CLAMP(root, 1, LARGEST_ROOT);
        put_number(fields, zigzag(root - last));
        moves->frequencies[context] = root * root, last = root;
    }
}

/* Leaves `out` with no more memory than its bytes take. */
static bool encode_flags(Moves *moves, uint32_t *bits, Encoded *out) {
    const size_t room = FLAG_FIELD_BYTES + 4 * FLAG_LANES + 2 * (moves->entries + 2 * FLAG_LANES);
    uint8_t *const memory = malloc(room);
    if (!memory) return false;
    Encoded flags = {memory, {memory}, {memory}, memory, memory + room, memory + room};
    fit_flags(moves, bits, &flags.fields);

    int32_t states[FLAG_LANES];
    for (int lane = 0; lane < FLAG_LANES; lane++) states[lane] = LEAST_STATE;
    Stretch at;
    for (size_t block = (moves->entries + BLOCK - 1) / BLOCK; block--;) {
        classify_cells(moves, block * BLOCK, &at), look_up_frequencies(moves, &at);
        memcpy(at.flags, bits + flag_words(at.first), flag_words(at.count) * sizeof *bits);
        flags.words = push_flags(states, flags.words, &at);
    }
    memcpy(flags.words -= sizeof states, states, sizeof states);

    uint8_t *const kept = malloc(stream_size(&flags));
    if (kept) {
        copy_stream(kept, &flags);
        *out = (Encoded){kept, {kept}, {kept}, kept, kept, kept + stream_size(&flags)};
    }
    free(memory);
    return kept != NULL;
}

/* Moves that are measured only as the coder asks for them, which it does once and in order. With float32 starts nearly
   every cell moves, and lists of them would take more memory than the rest of a merge. */
typedef struct {
    Integers list;
    const Moves *moves;
    uint32_t *bits, **next; /* Each bit is cleared as its move is measured. `next` is the first word that may have one. */
} Flagged;

static void split_moves(const Model *model, Span span, uint8_t *symbols, Writer *raw) {
    const Flagged *flagged = (const Flagged *)model;
    uint32_t *word = *flagged->next;
    int32_t values[BLOCK];
    for (size_t i = 0; i < span.count; i++) {
        while (!*word) word++;
        values[i] = measure_move(flagged->moves, (word - flagged->bits) * FLAG_LANES + __builtin_ctz(*word));
        *word &= *word - 1;
    }
    *flagged->next = word;
    split_values(values, span, symbols, raw);
}

static Outcome encode_values(const Moves *moves, uint32_t *bits, Encoded *out) {
    uint32_t *next = bits;
    Flagged flagged = {integers_of(moves->contexts, NULL, moves->count), moves, bits, &next};
    Model *model = &flagged.list.model;
    model->split = split_moves;
    return reserve_stream(out, model, 0) ? encode_stream(model, out) : NO_MEMORY;
}

/* The caller has set the cells, the entries and the key, and frees both streams. `values` is unused if nothing moved. */
static Outcome encode_moves(Moves *moves, Encoded *flags, Encoded *values) {
    uint32_t *bits = malloc(flag_words(moves->entries) * sizeof *bits);
    moves->contexts = malloc(moves->entries);
    Outcome outcome = NO_MEMORY;
    if (bits && moves->contexts && encode_flags(moves, bits, flags))
        outcome = moves->count ? encode_values(moves, bits, values) : DONE;
    free(bits), free(moves->contexts);
    return outcome;
}

static bool pop_moves(Moves *moves, Reader *reader, size_t size, size_t count) {
    for (int32_t context = 0, root = 1; context < CONTEXTS; context++) {
        root += unzigzag(get_number(reader));
        if (root < 1 || root > LARGEST_ROOT) return false;
        moves->frequencies[context] = root * root;
    }
    uint32_t states[FLAG_LANES];
    const size_t start = (reader->position + 7) / 8 + sizeof states;
    if (start > size || (size - start) % 2) return false;
    memcpy(states, reader->data + start - sizeof states, sizeof states);
    size_t used = 0, words = (size - start) / 2;
    Stretch at;
    for (size_t first = 0; first < moves->entries; first += BLOCK) {
        classify_cells(moves, first, &at);
        if ((used = POP_FLAGS(at.count)(moves, states, reader->data + start, used, words, &at)) > words) return false;
        list_moves(moves, &at), age_cells(moves->old, moves->new, first, at.count);
        if (moves->count > count) return false;
    }
    /* A whole stream is used up exactly, and leaves the states where the encoder began. */
    bool whole = used == words && moves->count == count;
    for (int lane = 0; lane < FLAG_LANES; lane++) whole &= states[lane] == LEAST_STATE;
    return whole;
}

/* Leaves the list of moves for the caller to free. */
static Outcome decode_moves(Moves *moves, const uint8_t *flags, size_t flag_bytes, const uint8_t *values,
                            size_t value_bytes) {
    Reader reader;
    size_t count;
    if (!open_stream(&reader, flags, flag_bytes) || (count = get_number(&reader)) > moves->entries) return DAMAGED;
    Outcome outcome = !reserve_moves(moves, count)                   ? NO_MEMORY
                      : !pop_moves(moves, &reader, flag_bytes, count) ? DAMAGED
                      : count       ? decode_integers(values, value_bytes, moves->contexts, moves->values, count)
                      : value_bytes ? DAMAGED
                                    : DONE;
    if (outcome == DONE) make_moves(*moves);
    return outcome;
}
