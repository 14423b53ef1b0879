/* Symbol frequencies, fitted to one matrix and sent with it.

   Neighbouring contexts share a table unless one of their own pays for itself. So a model may offer far more contexts
   than a small matrix can fill, or a context that turns out to tell nothing, at almost no cost. */
#pragma once

#include "bits.h"

#define SYMBOLS 248
#ifndef PRECISION
#define PRECISION 15
#endif
#define SLOTS (1u << PRECISION)
#define TABLE_BYTES (SYMBOLS * 5) /* The most that one table takes in the stream. */

typedef struct {
    uint16_t start, frequency;
} Range;

/* A count n is known only to about sqrt(n), so what is sent is its rounded square root. */
typedef struct {
    uint32_t contexts; /* How many consecutive contexts use this table. */
    uint32_t symbols;  /* One more than the last symbol that occurs. */
    uint16_t roots[SYMBOLS];
} Table;

INLINE uint32_t rounded_root(uint32_t count) {
    uint32_t root = 0;
    for (uint32_t bit = 1u << (bit_length(count) + 1) / 2 >> 1; bit; bit >>= 1)
        root |= (root | bit) * (root | bit) <= count ? bit : 0;
    return root + (count - root * root > root);
}

static uint32_t symbols_used(const uint32_t *counts) {
    uint32_t symbols = SYMBOLS;
    for (; symbols; symbols -= 8) {
        uint32_t any = 0;
        for (int i = 1; i <= 8; i++) any |= counts[symbols - i];
        if (any) break;
    }
    while (symbols && !counts[symbols - 1]) symbols--;
    return symbols;
}

/* Roughly the bits of a table and of the symbols that it codes, in units of 2^-LOG_BITS. */
static int64_t coded_size(const uint32_t *counts, uint32_t symbols) {
    int64_t total = 0, size = 0, table_bits = 16 + symbols;
    for (uint32_t symbol = 0; symbol < symbols; symbol++) {
        if (!counts[symbol]) continue;
        total += counts[symbol];
        size -= counts[symbol] * log2_fixed(counts[symbol]);
        table_bits += 2 + bit_length(counts[symbol]) / 2;
    }
    return total ? size + total * log2_fixed(total) + (table_bits << LOG_BITS) : 0;
}

static void fit_table(Table *table, const uint32_t *counts, uint32_t symbols, uint32_t contexts) {
    table->contexts = contexts;
    table->symbols = symbols;
    for (uint32_t symbol = 0; symbol < symbols; symbol++) table->roots[symbol] = rounded_root(counts[symbol]);
}

/* Groups the contexts from first to last and returns the number of tables. Adds their coded size to `total`. */
static uint32_t fit_tables(Table *tables, const uint32_t *counts, uint32_t contexts, int64_t *total) {
    uint32_t group[SYMBOLS] = {0}, joined[SYMBOLS], group_symbols = 0, first = 0, fitted = 0;
    int64_t group_size = 0;
    for (uint32_t context = 0; context < contexts; context++, counts += SYMBOLS) {
        uint32_t symbols = symbols_used(counts), joined_symbols = MAX(symbols, group_symbols);
        if (!symbols) continue;
        for (uint32_t symbol = 0; symbol < joined_symbols; symbol++) joined[symbol] = group[symbol] + counts[symbol];
        int64_t size = coded_size(counts, symbols), joined_size = coded_size(joined, joined_symbols);
        if (joined_size <= group_size + size) {
            memcpy(group, joined, joined_symbols * sizeof *group);
            group_symbols = joined_symbols, group_size = joined_size;
        } else {
            fit_table(&tables[fitted++], group, group_symbols, context - first);
            *total += group_size;
            memcpy(group, counts, sizeof group);
            group_symbols = symbols, group_size = size, first = context;
        }
    }
    fit_table(&tables[fitted++], group, group_symbols, contexts - first);
    *total += group_size;
    return fitted;
}

/* Moves the counts of some contexts into the first, unless they code better apart. Returns whether it did.
   Left to `fit_tables`, the small contexts at either end would join whatever came before them. */
static bool pool_if_alike(Table *scratch, uint32_t *counts, uint32_t contexts) {
    uint32_t pooled[SYMBOLS] = {0};
    for (uint32_t context = 0; context < contexts; context++)
        for (uint32_t symbol = 0; symbol < SYMBOLS; symbol++) pooled[symbol] += counts[context * SYMBOLS + symbol];
    uint32_t symbols = symbols_used(pooled);
    if (!symbols) return true;
    int64_t apart = 0;
    fit_tables(scratch, counts, contexts, &apart);
    if (apart < coded_size(pooled, symbols)) return false;
    memset(counts, 0, contexts * sizeof pooled);
    memcpy(counts, pooled, sizeof pooled);
    return true;
}

static void put_table(Writer *writer, const Table *table) {
    put_number(writer, table->contexts - 1);
    put_number(writer, table->symbols - 1);
    int32_t previous = 0;
    for (uint32_t symbol = 0; symbol < table->symbols; previous = table->roots[symbol++])
        put_number(writer, zigzag(table->roots[symbol] - previous));
}

static bool get_table(Reader *reader, Table *table) {
    table->contexts = get_number(reader) + 1;
    table->symbols = get_number(reader) + 1;
    if (table->symbols > SYMBOLS) return false;
    int32_t root = 0;
    for (uint32_t symbol = 0; symbol < table->symbols; symbol++) {
        root += unzigzag(get_number(reader));
        if (root < 0 || root > UINT16_MAX) return false;
        table->roots[symbol] = root;
    }
    return root > 0;
}

/* Shares out all the slots. Every symbol that occurs gets at least one, and the commonest takes what is left. */
static void share_slots(const Table *table, Range *ranges) {
    uint64_t total = 0;
    uint32_t present = 0, commonest = 0, given = 0;
    for (uint32_t symbol = 0; symbol < table->symbols; symbol++) {
        uint64_t root = table->roots[symbol];
        total += root * root;
        present += root > 0;
        if (root > table->roots[commonest]) commonest = symbol;
    }
    for (uint32_t symbol = 0; symbol < table->symbols; symbol++) {
        uint64_t root = table->roots[symbol];
        given += ranges[symbol].frequency = root ? 1 + root * root * (SLOTS - present) / total : 0;
    }
    ranges[commonest].frequency += SLOTS - given;
    for (uint32_t symbol = 0, start = 0; symbol < table->symbols; start += ranges[symbol++].frequency)
        ranges[symbol].start = start;
}
