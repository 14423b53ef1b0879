/* One matrix as one stream. A model turns each entry into a context, a symbol and some raw bits; this file codes them.

       the model's fields, a bit for hints, the count of words, the tables | raw bits | 32-bit rANS words | 8 final
   states

   Work goes block by block, so that contexts and symbols never leave the first-level cache. */
#pragma once

#include "rans.h"

#define BLOCK 2048

/* Entries that are consecutive in one row. */
typedef struct {
    size_t row, column, first, count;
} Span;

/* A model's own struct begins with this one. */
typedef struct Model Model;
struct Model {
    size_t rows, columns;
    uint32_t classes;
    int hint_bits; /* A context is a class and this many bits of a hint. The stream drops hints that tell nothing. */
    size_t entry_bytes; /* An entry has no more raw bits than this holds. */
    const void *known;  /* The entries that `classify` reads, if any. */
    /* From what the decoder knows too. Every class is below `classes`, whatever the fields were. */
    void (*classify)(const Model *, Span, uint16_t *contexts);
    void (*split)(const Model *, Span, uint8_t *symbols, Writer *raw);
    /* Takes any symbols below SYMBOLS, and any bits. */
    void (*join)(const Model *, Span, const uint8_t *symbols, Reader *raw);
    size_t enough; /* If not 0, the decoder may stop after so many entries. It then cannot tell a damaged stream. */
};

typedef struct {
    size_t first, count, padded;
    uint16_t contexts[BLOCK];
    uint8_t symbols[BLOCK];
} Block;

/* The stream's three parts, in one allocation that the caller frees. */
typedef struct {
    uint8_t *memory;
    Writer fields, raw;
    uint8_t *raw_start, *words, *end;
} Encoded;

INLINE uint32_t contexts_of(const Model *model) { return model->classes << model->hint_bits; }

INLINE Span span_at(const Model *model, const Block *block, size_t offset) {
    size_t first = block->first + offset, column = first % model->columns;
    return (Span){first / model->columns, column, first, MIN(model->columns - column, block->count - offset)};
}

#define EACH_SPAN(span, offset, model, block)                                                        \
    for (size_t offset = 0; offset < (block)->count && (span = span_at(model, block, offset), true); \
         offset += span.count)

INLINE Ahead ahead_at(const Model *model, size_t first) {
    if (!model->known) return (Ahead){(uintptr_t)model, 0};
    return (Ahead){(uintptr_t)model->known + first * model->entry_bytes, GROUP * model->entry_bytes};
}

/* The last entry is repeated to fill the last group. */
static void classify_block(const Model *model, Block *block, size_t first) {
    block->first = first;
    block->count = MIN(BLOCK, model->rows * model->columns - first);
    block->padded = (block->count + GROUP - 1) / GROUP * GROUP;
    Span span;
    EACH_SPAN(span, offset, model, block) model->classify(model, span, block->contexts + offset);
    for (size_t i = block->count; i < block->padded; i++) block->contexts[i] = block->contexts[i - 1];
}

/* Room for the worst case, with so many bytes of the model's own fields. A limit on data counts all of it. */
static bool reserve_stream(Encoded *out, const Model *model, size_t own_bytes) {
    size_t entries = model->rows * model->columns + GROUP;
    size_t field_bytes = 64 + own_bytes + (size_t)contexts_of(model) * TABLE_BYTES;
    size_t size = field_bytes + entries * model->entry_bytes + entries * 2 + 2 * STATE_BYTES;
    if (!(out->memory = malloc(size))) return false;
    out->fields = (Writer){.next = out->memory};
    out->raw = (Writer){.next = out->raw_start = out->memory + field_bytes};
    out->words = out->end = out->memory + size;
    return true;
}

/* Keeps every entry's symbol for the second pass, and writes the raw bits. */
static void count_symbols(const Model *model, uint8_t *symbols, uint32_t *counts, Writer *raw) {
    Block block;
    for (size_t first = 0; first < model->rows * model->columns; first += BLOCK, symbols += BLOCK) {
        classify_block(model, &block, first);
        Span span;
        EACH_SPAN(span, offset, model, &block) model->split(model, span, symbols + offset, raw);
        for (size_t i = block.count; i < block.padded; i++) symbols[i] = symbols[i - 1];
#pragma GCC unroll 8
        for (size_t i = 0; i < block.padded; i++) counts[block.contexts[i] * SYMBOLS + symbols[i]]++;
    }
}

static void weigh_hints(Model *model, uint32_t *counts, Table *scratch) {
    const size_t hints = (size_t)1 << model->hint_bits;
    bool useless = true;
    for (size_t i = 0; i < model->classes; i++) useless &= pool_if_alike(scratch, counts + i * hints * SYMBOLS, hints);
    if (!useless) return;
    for (size_t i = 1; i < model->classes; i++)
        memcpy(counts + i * SYMBOLS, counts + i * hints * SYMBOLS, SYMBOLS * sizeof *counts);
    model->hint_bits = 0;
}

/* The decoder pops what was pushed last, so the blocks go in from the end. */
static void push_symbols(const Model *model, const uint8_t *symbols, const Coding *const *by_context, Encoded *out) {
    uint64_t states[LANES];
    for (int lane = 0; lane < LANES; lane++) states[lane] = LOWEST_STATE;
    Block block;
    out->words -= STATE_BYTES;
    for (size_t blocks = (model->rows * model->columns + BLOCK - 1) / BLOCK; blocks--;) {
        classify_block(model, &block, blocks * BLOCK);
        out->words = push_groups(states, out->words, by_context, block.contexts, symbols + block.first, block.padded,
                                 ahead_at(model, block.first - BLOCK));
    }
    memcpy(out->end - STATE_BYTES, states, STATE_BYTES);
}

/* Follows the fields that the model has written. The matrix has at least one entry. */
static Outcome encode_stream(Model *model, Encoded *out) {
    uint8_t *symbols = malloc(model->rows * model->columns + GROUP);
    uint32_t *counts = calloc((size_t)contexts_of(model) * SYMBOLS, sizeof *counts);
    Table *tables = malloc(contexts_of(model) * sizeof *tables);
    const Coding **by_context = malloc(contexts_of(model) * sizeof *by_context);
    Coding *codings = NULL;
    if (symbols && counts && tables && by_context) {
        count_symbols(model, symbols, counts, &out->raw);
        if (model->hint_bits) weigh_hints(model, counts, tables);
        put_bits(&out->fields, model->hint_bits > 0, 1);
        uint32_t fitted = fit_tables(tables, counts, contexts_of(model), &(int64_t){0}), coded = 0;
        for (uint32_t i = 0; i < fitted; i++) coded += tables[i].symbols;
        /* With room to spare, so that even an array that changes between the passes leads to no bad read. */
        if ((codings = calloc(coded + SYMBOLS, sizeof *codings))) {
            for (uint32_t i = 0, context = 0, at = 0; i < fitted; at += tables[i++].symbols) {
                fill_codings(&tables[i], codings + at);
                for (uint32_t shared = 0; shared < tables[i].contexts; shared++) by_context[context++] = codings + at;
            }
            push_symbols(model, symbols, by_context, out);
            put_number(&out->fields, (uint32_t)((out->end - STATE_BYTES - out->words) / 4));
            for (uint32_t i = 0; i < fitted; i++) put_table(&out->fields, &tables[i]);
        }
    }
    Outcome outcome = codings ? DONE : NO_MEMORY;
    free(symbols), free(counts), free(tables), free(by_context), free(codings);
    return outcome;
}

static size_t stream_size(const Encoded *out) {
    return (writer_end(&out->fields) - out->memory) + (writer_end(&out->raw) - out->raw_start) +
           (out->end - out->words);
}

static void copy_stream(uint8_t *to, const Encoded *out) {
    size_t fields = writer_end(&out->fields) - out->memory, raw = writer_end(&out->raw) - out->raw_start;
    memcpy(to, out->memory, fields);
    memcpy(to + fields, out->raw_start, raw);
    memcpy(to + fields + raw, out->words, out->end - out->words);
}

static bool open_stream(Reader *reader, const uint8_t *data, size_t size) {
    *reader = (Reader){data, size - 8, 0};
    return size > STATE_BYTES;
}

static bool get_lookups(Reader *reader, uint32_t contexts, Lookup *lookups, const Lookup **by_context) {
    for (uint32_t context = 0; context < contexts; lookups++) {
        Table table;
        if (!get_table(reader, &table) || table.contexts > contexts - context) return false;
        fill_lookup(&table, lookups);
        while (table.contexts--) by_context[context++] = lookups;
    }
    return true;
}

static bool pop_symbols(const Model *model, Reader *reader, size_t word_count, const Lookup *const *by_context) {
    size_t before_states = reader->last_load + 8 - STATE_BYTES;
    if (word_count > before_states / 4) return false;
    const uint8_t *end = reader->data + before_states, *words = end - 4 * word_count;
    uint64_t states[LANES];
    memcpy(states, end, STATE_BYTES);
    reader->position = (reader->position + 7) / 8 * 8;
    Block block;
    for (size_t first = 0; first < model->rows * model->columns; first += BLOCK) {
        if (model->enough && first >= model->enough) return true;
        classify_block(model, &block, first);
        words = pop_groups(states, words, end, by_context, block.contexts, block.symbols, block.padded,
                           ahead_at(model, first + BLOCK));
        if (words > end) return false;
        Span span;
        EACH_SPAN(span, offset, model, &block) model->join(model, span, block.symbols + offset, reader);
    }
    /* A whole stream is used up exactly, and leaves the states where the encoder began. */
    bool whole = words == end && (reader->position + 7) / 8 == before_states - 4 * word_count;
    for (int lane = 0; lane < LANES; lane++) whole &= states[lane] == LOWEST_STATE;
    return whole;
}

/* Follows the fields that the model has read. */
static Outcome decode_stream(Model *model, Reader *reader) {
    if (!get_bits(reader, 1)) model->hint_bits = 0;
    Lookup *lookups = malloc(contexts_of(model) * sizeof *lookups);
    const Lookup **by_context = malloc(contexts_of(model) * sizeof *by_context);
    Outcome outcome = NO_MEMORY;
    if (lookups && by_context) {
        size_t word_count = get_number(reader);
        bool whole = get_lookups(reader, contexts_of(model), lookups, by_context) &&
                     pop_symbols(model, reader, word_count, by_context);
        outcome = whole ? DONE : DAMAGED;
    }
    free(lookups), free(by_context);
    return outcome;
}
