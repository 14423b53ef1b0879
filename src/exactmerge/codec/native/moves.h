/* A grid's cells, given the cells before them: a flag for each that says whether it moved, then the moves.

       the number of moves, 256 roots of probabilities | 32 final states | 16-bit words

   With float32 starts nearly every cell moves, and lists of the moves would take more memory than the rest of a merge.
   So only their flags and contexts are kept, and each is measured or made as the coder of integers comes to it. */
#pragma once

#include "flags.h"
#include "integers.h"

#ifdef WIDE_CLONES
#include "flags_x86.h"
#endif

#define LARGEST_ROOT 181
#define FLAG_FIELD_BYTES (16 + 3 * CONTEXTS)
#define COUNTED_CELLS (1 << 21)
#define FEW_MOVES 16 /* Up to one cell in so many, finding each move is quicker than looking at each eight cells. */

typedef struct {
    Cells old, new; /* With no old cells, a move is the whole of a new cell, history and all. */
    size_t entries, count;
    uint32_t key;
    uint32_t *flags;     /* a bit for each cell */
    uint8_t *contexts;   /* of each move */
    uint32_t *positions; /* likewise, but only in the decoder of a patch */
    uint8_t roots[CONTEXTS];
} Moves;

static const FlagLoops *full_stretch = &ANY_STRETCH;
static uint32_t set_bits[256][8] __attribute__((aligned(32))); /* of each byte, from the lowest */

static void prepare_moves(void) {
    for (int byte = 0; byte < 256; byte++)
        for (int left = byte, i = 0; left; left &= left - 1) set_bits[byte][i++] = __builtin_ctz(left);
#ifdef WIDE_CLONES
    fill_word_shuffles();
    if (__builtin_cpu_supports("x86-64-v3")) full_stretch = &FULL_STRETCH_V3;
    if (__builtin_cpu_supports("x86-64-v4")) full_stretch = &FULL_STRETCH_V4;
#endif
}

INLINE const FlagLoops *loops_for(const Stretch *at) { return at->count == BLOCK ? full_stretch : &ANY_STRETCH; }

INLINE Stretch stretch_at(const Moves *moves, size_t first, uint8_t *contexts) {
    const size_t count = MIN(BLOCK, moves->entries - first);
    return (Stretch){moves->old, moves->key, first, count, contexts, moves->flags + first / FLAG_LANES, moves->roots};
}

INLINE void fetch_next_stretch(Cells cells, size_t first) {
    for (size_t offset = 0; cells.values && offset < (size_t)BLOCK * cells.width; offset += 64)
        __builtin_prefetch((const void *)((uintptr_t)cells.values + (first + BLOCK) * cells.width + offset));
}

/* Lists the flagged cells among so many, numbered from `first`, and returns how many. It may write eight more. */
WIDE size_t list_flagged(const uint32_t *restrict flags, size_t cells, uint32_t first, uint32_t *restrict positions) {
    size_t count = 0;
    for (size_t word = 0; word < flag_words(cells); word++) count += __builtin_popcount(flags[word]);
    if (count * FEW_MOVES > cells) {
        typedef uint32_t Eight __attribute__((vector_size(32), aligned(4), may_alias));
        Eight firsts = first + (Eight){0};
#pragma GCC unroll 4
        for (size_t i = 0; i < 4 * flag_words(cells); i++, firsts += 8) {
            const uint8_t byte = ((const uint8_t *)flags)[i];
            *(Eight *)positions = *(const Eight *)set_bits[byte] + firsts;
            positions += __builtin_popcount(byte);
        }
        return count;
    }
    for (size_t word = 0; word < flag_words(cells); word += 2, first += 64) {
        uint64_t left = flags[word] | (word + 1 < flag_words(cells) ? (uint64_t)flags[word + 1] << 32 : 0);
        /* Four at a time, flagged or not, so that the processor can foresee the loop. */
        uint32_t *next = positions;
        positions += __builtin_popcountll(left);
        do {
            for (int i = 0; i < 4; i++, left &= left - 1) *next++ = first + __builtin_ctzll(left | 1ull << 63);
        } while (left);
    }
    return count;
}

/* Appends the contexts of the stretch's moves. */
static void keep_contexts(Moves *moves, const Stretch *at) {
    uint32_t positions[BLOCK + 8];
    const size_t count = list_flagged(at->flags, at->count, 0, positions);
    const uint8_t *contexts = at->contexts;
    uint8_t *kept = moves->contexts + moves->count;
#pragma GCC unroll 4
    for (size_t i = 0; i < count; i++) kept[i] = contexts[positions[i]];
    moves->count += count;
}

/* The positions of the moves, for a coder that asks for them once and in order. */
typedef struct {
    size_t next_cell, listed, taken;
    uint32_t positions[2 * BLOCK + 8];
} Queue;

typedef struct {
    Integers list;
    const Moves *moves;
    Queue *queue;
} Flagged;

static const uint32_t *take_positions(const Flagged *flagged, size_t count) {
    const Moves *moves = flagged->moves;
    Queue *queue = flagged->queue;
    queue->listed -= queue->taken;
    memmove(queue->positions, queue->positions + queue->taken, queue->listed * sizeof *queue->positions);
    for (; queue->listed < count; queue->next_cell += BLOCK) {
        const Stretch at = stretch_at(moves, queue->next_cell, NULL);
        queue->listed += list_flagged(at.flags, at.count, (uint32_t)at.first, queue->positions + queue->listed);
    }
    queue->taken = count;
    return queue->positions;
}

#define BY_WIDTH(cells, STATEMENT)                           \
    switch ((cells).width) {                                 \
        case 1: STATEMENT(((int8_t *)(cells).values)); break;  \
        case 2: STATEMENT(((int16_t *)(cells).values)); break; \
        default: STATEMENT(((int32_t *)(cells).values));       \
    }

static void gather_cells(Cells cells, const uint32_t *positions, size_t count, int32_t *out) {
#define GATHER(values) _Pragma("GCC unroll 4") for (size_t i = 0; i < count; i++) out[i] = values[positions[i]]
    BY_WIDTH(cells, GATHER)
}

static void scatter_cells(Cells cells, const uint32_t *positions, size_t count, const int32_t *in) {
#define SCATTER(values) _Pragma("GCC unroll 4") for (size_t i = 0; i < count; i++) values[positions[i]] = in[i]
    BY_WIDTH(cells, SCATTER)
}

/* A cell that has moved most likely moves back, and any other across its nearer edge. */
INLINE uint32_t expects_down(uint32_t key, uint32_t position, int32_t old) {
    uint32_t has_moved = ((uint32_t)(old & FRESH) + FRESH) / DOWN;
    return (((uint32_t)old / DOWN & has_moved) | (dither_at(key, position) >> 31 & ~has_moved)) ^ 1;
}

INLINE int32_t mirrored(int32_t cell, uint32_t down) {
    return (int32_t)(((count_of(cell) ^ -down) + down) << HISTORY_BITS | ((cell & 15) ^ DOWN * down));
}

/* Both signs are turned so that the likelier is positive, and then 1 becomes 0, since no move is 0. */
WIDE void measure_moves(const Model *model, Span span, uint8_t *symbols, Writer *raw) {
    const Moves *moves = ((const Flagged *)model)->moves;
    const uint32_t *positions = take_positions((const Flagged *)model, span.count), key = moves->key;
    int32_t old[BLOCK], values[BLOCK];
    gather_cells(moves->new, positions, span.count, values);
    if (moves->old.values) {
        gather_cells(moves->old, positions, span.count, old);
        for (size_t i = 0; i < span.count; i++) {
            const int32_t down = expects_down(key, positions[i], old[i]);
            const int32_t move = ((count_of(values[i]) - count_of(old[i])) ^ -down) + down;
            values[i] = move - (move > 0);
        }
    } else {
        for (size_t i = 0; i < span.count; i++) values[i] = mirrored(values[i], expects_down(key, positions[i], 0));
    }
    split_values(values, span, symbols, raw);
}

/* The old cells may be the new ones, aged already, since ageing changes nothing that a move depends on. */
WIDE void make_moves(const Model *model, Span span, const uint8_t *symbols, Reader *raw) {
    const Moves *moves = ((const Flagged *)model)->moves;
    const uint32_t *positions = take_positions((const Flagged *)model, span.count), key = moves->key;
    int32_t old[BLOCK], values[BLOCK];
    join_values(values, span, symbols, raw);
    if (moves->old.values) {
        gather_cells(moves->old, positions, span.count, old);
        for (size_t i = 0; i < span.count; i++) {
            const uint32_t down = expects_down(key, positions[i], old[i]);
            const uint32_t move = (((uint32_t)values[i] + (values[i] >= 0)) ^ -down) + down;
            values[i] = moved_to(count_of(old[i]) + move, move >> 31);
        }
        memcpy(moves->positions + span.first, positions, span.count * sizeof *positions);
    } else {
        for (size_t i = 0; i < span.count; i++) values[i] = mirrored(values[i], expects_down(key, positions[i], 0));
    }
    scatter_cells(moves->new, positions, span.count, values);
}

/* What so many versions do to at most a block of cells whose counts stay. The new may be the old themselves. */
WIDE void age_cells(Cells old, Cells new, size_t first, size_t count, uint8_t versions) {
    if (!old.values) {
        memset((char *)new.values + first * new.width, 0, count * new.width);
    } else if (old.width == 1 && new.width == 1) {
        const uint8_t *from = (const uint8_t *)old.values + first;
        uint8_t *to = (uint8_t *)new.values + first;
#pragma GCC ivdep
        for (size_t i = 0; i < count; i++) to[i] = from[i] - ageing(from[i], versions);
    } else {
        int32_t cells[BLOCK];
        load_cells(old, first, count, cells);
        for (size_t i = 0; i < count; i++) cells[i] -= ageing((uint8_t)cells[i], versions);
        store_cells(new, first, count, cells);
    }
}

/* Eight tables, or each count would wait for the last. */
typedef struct {
    uint32_t parts[8][CONTEXTS + 16];
} Tally;

static void tally(Tally *counts, const uint8_t *contexts, size_t count) {
    for (size_t first = 0; first + 8 <= count; first += 8)
#pragma GCC unroll 8
        for (int i = 0; i < 8; i++) counts->parts[i][contexts[first + i]]++;
    for (size_t i = count / 8 * 8; i < count; i++) counts->parts[0][contexts[i]]++;
}

static uint64_t tallied(const Tally *counts, int context) {
    uint64_t sum = 0;
    for (int part = 0; part < 8; part++) sum += counts->parts[part][context];
    return sum;
}

/* Sets every cell's flag and context, and writes how likely a move is in each context. */
static void fit_flags(Moves *moves, uint8_t *contexts, Writer *fields) {
    /* The cells that stay are counted in one stretch of so many. That is odd, since a row often has 2^n. */
    const size_t stride = moves->entries / COUNTED_CELLS | 1;
    Tally moved = {0}, counted = {0}, counted_moves = {0};
    for (size_t first = 0; first < moves->entries; first += BLOCK) {
        const Stretch at = stretch_at(moves, first, contexts + first);
        const size_t earlier = moves->count;
        fetch_next_stretch(moves->old, first);
        loops_for(&at)->classify(&at);
        loops_for(&at)->flag(&at, moves->new);
        fetch_next_stretch(moves->new, first);
        keep_contexts(moves, &at);
        if (first / BLOCK % stride) continue;
        tally(&counted, at.contexts, at.count);
        tally(&counted_moves, moves->contexts + earlier, moves->count - earlier);
    }
    tally(&moved, moves->contexts, moves->count);
    put_number(fields, (uint32_t)moves->count);
    for (int32_t context = 0, last = 1; context < CONTEXTS; context++) {
        const uint64_t staying = (tallied(&counted, context) - tallied(&counted_moves, context)) * stride;
        const uint64_t moving = tallied(&moved, context), total = moving + staying + (moving ? stride / 2 : 0);
        const int32_t root = total ? (int32_t)rounded_root((uint32_t)(moving * SLOTS / total)) : last;
        moves->roots[context] = CLAMP(root, 1, LARGEST_ROOT);
        put_number(fields, zigzag(moves->roots[context] - last));
        last = moves->roots[context];
    }
}

/* Leaves `out` with no more memory than its bytes take. */
static bool encode_flags(Moves *moves, uint8_t *contexts, Encoded *out) {
    /* Room for the worst case. Pages that are never written cost nothing. */
    const size_t room = FLAG_FIELD_BYTES + 4 * FLAG_LANES + 2 * (moves->entries + 2 * FLAG_LANES);
    uint8_t *const memory = malloc(room);
    if (!memory) return false;
    Encoded flags = {memory, {memory}, {memory}, memory, memory + room, memory + room};
    fit_flags(moves, contexts, &flags.fields);

    uint32_t states[FLAG_LANES];
    for (int lane = 0; lane < FLAG_LANES; lane++) states[lane] = LEAST_STATE;
    for (size_t block = (moves->entries + BLOCK - 1) / BLOCK; block--;) {
        const Stretch at = stretch_at(moves, block * BLOCK, contexts + block * BLOCK);
        fetch_next_stretch((Cells){contexts, 1}, at.first - 2 * BLOCK);
        flags.words = loops_for(&at)->push(&at, states, flags.words);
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

static Flagged flagged_in(const Moves *moves, Queue *queue) {
    Flagged flagged = {integers_of(moves->contexts, NULL, moves->count), moves, queue};
    flagged.list.model.split = measure_moves;
    flagged.list.model.join = make_moves;
    return flagged;
}

static void free_moves(Moves *moves) {
    free(moves->flags);
    free(moves->contexts);
    free(moves->positions);
}

static Outcome encode_reserved(Moves *moves, Encoded *flags, Encoded *values) {
    if (!moves->flags || !moves->contexts) return NO_MEMORY;
    /* By itself, this is small enough for the allocator to use its pages again. */
    uint8_t *const contexts = malloc(moves->entries);
    const bool has_flags = contexts && encode_flags(moves, contexts, flags);
    free(contexts);
    if (!has_flags) return NO_MEMORY;
    if (moves->count == 0) return DONE;
    Flagged flagged = flagged_in(moves, &(Queue){0});
    if (!reserve_stream(values, &flagged.list.model, 0)) return NO_MEMORY;
    return encode_stream(&flagged.list.model, values);
}

/* The caller has set the cells, the entries and the key, and frees both streams. `values` is unused if nothing moved. */
static Outcome encode_moves(Moves *moves, Encoded *flags, Encoded *values) {
    moves->flags = malloc(flag_words(moves->entries) * sizeof *moves->flags);
    moves->contexts = malloc(moves->entries);
    const Outcome outcome = encode_reserved(moves, flags, values);
    free_moves(moves);
    return outcome;
}

/* Decodes the flags, and ages every cell. */
static bool pop_moves(Moves *moves, Reader *reader, size_t size, size_t count) {
    for (int32_t context = 0, root = 1; context < CONTEXTS; context++) {
        root += unzigzag(get_number(reader));
        if (root < 1 || root > LARGEST_ROOT) return false;
        moves->roots[context] = root;
    }
    uint32_t states[FLAG_LANES];
    const size_t start = (reader->position + 7) / 8 + sizeof states;
    if (start > size || (size - start) % 2) return false;
    memcpy(states, reader->data + start - sizeof states, sizeof states);
    for (int lane = 0; lane < FLAG_LANES; lane++)
        if ((int32_t)states[lane] < LEAST_STATE) return false;
    Words words = {reader->data + start, 0, (size - start) / 2};
    uint8_t contexts[BLOCK];
    for (size_t first = 0; first < moves->entries; first += BLOCK) {
        const Stretch at = stretch_at(moves, first, contexts);
        loops_for(&at)->classify(&at);
        fetch_next_stretch(moves->old, first);
        loops_for(&at)->pop(&at, states, &words);
        if (words.used > words.size) return false;
        if (at.count % FLAG_LANES && at.flags[at.count / FLAG_LANES] >> at.count % FLAG_LANES) return false;
        keep_contexts(moves, &at);
        if (moves->count > count) return false;
        age_cells(moves->old, moves->new, first, at.count, 1);
    }
    /* A whole stream is used up exactly, and leaves the states where the encoder began. */
    bool whole = words.used == words.size && moves->count == count;
    for (int lane = 0; lane < FLAG_LANES; lane++) whole &= states[lane] == LEAST_STATE;
    return whole;
}

/* The caller frees the moves. */
static Outcome decode_moves(Moves *moves, const uint8_t *flags, size_t flag_bytes, const uint8_t *values,
                            size_t value_bytes) {
    Reader reader;
    if (!open_stream(&reader, flags, flag_bytes)) return DAMAGED;
    const size_t count = get_number(&reader);
    if (count > moves->entries) return DAMAGED;
    moves->flags = malloc(flag_words(moves->entries) * sizeof *moves->flags);
    moves->contexts = malloc(count + BLOCK);
    moves->positions = malloc((moves->old.values ? count + 1 : 1) * sizeof *moves->positions);
    if (!moves->flags || !moves->contexts || !moves->positions) return NO_MEMORY;
    if (!pop_moves(moves, &reader, flag_bytes, count)) return DAMAGED;
    if (count == 0) return value_bytes == 0 ? DONE : DAMAGED;
    if (!open_stream(&reader, values, value_bytes)) return DAMAGED;
    Flagged flagged = flagged_in(moves, &(Queue){0});
    return decode_stream(&flagged.list.model, &reader);
}
