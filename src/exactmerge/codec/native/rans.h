/* Interleaved rANS over symbols that each have a context.

   Eight 64-bit states keep the processor's pipelines full. Each takes two symbols between refills, so a group of
   16 symbols needs eight conditional loads and no branch for them. */
#pragma once

#include "tables.h"

#define LANES 8
#define GROUP (2 * LANES)
#define LOWEST_STATE ((uint64_t)1 << 31) /* Between groups, a state is in [2^31, 2^63). */
#define STATE_BYTES (LANES * 8)
#define GUESS_SHIFT 6

/* Divides by a multiplication, which is exact for states below 2^63. */
typedef struct {
    uint64_t reciprocal;
    uint16_t frequency, bias, complement, shift;
} Coding;

typedef struct {
    uint8_t guesses[SLOTS >> GUESS_SHIFT]; /* The first symbol in each stretch of slots: nearly always the only one. */
    Range ranges[SYMBOLS];
} Lookup;

/* Memory that the next block reads. Fetching it group by group hides the wait behind this block's arithmetic. */
typedef struct {
    uintptr_t address, stride;
} Ahead;

INLINE void fetch_ahead(Ahead *ahead) {
    __builtin_prefetch((const void *)ahead->address, 0, 2);
    ahead->address += ahead->stride;
}

static void fill_codings(const Table *table, Coding *codings) {
    Range ranges[SYMBOLS];
    share_slots(table, ranges);
    for (uint32_t symbol = 0; symbol < table->symbols; symbol++) {
        uint16_t frequency = ranges[symbol].frequency, start = ranges[symbol].start;
        if (frequency < 2) { /* 2^64 does not fit. With one less, the quotient is one short, and the bias mends it. */
            codings[symbol] = (Coding){UINT64_MAX, frequency, start + SLOTS - 1, SLOTS - 1, 0};
        } else {
            int shift = bit_length(frequency - 1) - 1;
            uint64_t reciprocal = (((__uint128_t)1 << (64 + shift)) + frequency - 1) / frequency;
            codings[symbol] = (Coding){reciprocal, frequency, start, SLOTS - frequency, shift};
        }
    }
}

static void fill_lookup(const Table *table, Lookup *lookup) {
    share_slots(table, lookup->ranges);
    for (uint32_t stretch = 0, symbol = 0; stretch < sizeof lookup->guesses; stretch++) {
        while (stretch << GUESS_SHIFT >= (uint32_t)lookup->ranges[symbol].start + lookup->ranges[symbol].frequency)
            symbol++;
        lookup->guesses[stretch] = symbol;
    }
}

INLINE uint64_t push_symbol(uint64_t state, const Coding *coding) {
    uint64_t quotient = (uint64_t)((__uint128_t)state * coding->reciprocal >> 64) >> coding->shift;
    return state + coding->bias + quotient * coding->complement;
}

/* Codes from the last group to the first, writes words downwards from `words`, and returns the lowest. */
WIDE uint8_t *push_groups(uint64_t *states, uint8_t *words, const Coding *const *by_context, const uint16_t *contexts,
                          const uint8_t *symbols, size_t count, Ahead ahead) {
    uint64_t lanes[LANES];
    memcpy(lanes, states, sizeof lanes);
    for (; count; count -= GROUP) {
        fetch_ahead(&ahead);
#pragma GCC unroll 8
        for (int lane = LANES - 1; lane >= 0; lane--) {
            size_t at = count - GROUP + lane;
            const Coding *first = &by_context[contexts[at]][symbols[at]];
            const Coding *second = &by_context[contexts[at + LANES]][symbols[at + LANES]];
            uint64_t state = lanes[lane];
            uint64_t full = state >> (63 - 2 * PRECISION) >= (uint64_t)first->frequency * second->frequency;
            memcpy(words - 4, &state, 4);
            words -= 4 * full;
            lanes[lane] = push_symbol(push_symbol(state >> 32 * full, second), first);
        }
    }
    memcpy(states, lanes, sizeof lanes);
    return words;
}

INLINE uint64_t pop_symbol(uint64_t state, const Lookup *lookup, uint8_t *out) {
    uint64_t slot = state & (SLOTS - 1), symbol = lookup->guesses[slot >> GUESS_SHIFT];
    uint64_t offset = slot - lookup->ranges[symbol].start, frequency = lookup->ranges[symbol].frequency;
    /* The ranges cover every slot, so this ends inside the table whatever the state holds. */
    for (; UNLIKELY(offset >= frequency); frequency = lookup->ranges[++symbol].frequency) offset -= frequency;
    *out = (uint8_t)symbol;
    return (state >> PRECISION) * frequency + offset;
}

/* Returns the next unread word, which is past `end` if the words ran out. The states follow, so a group can
   read its words before it checks. */
WIDE const uint8_t *pop_groups(uint64_t *states, const uint8_t *words, const uint8_t *end,
                               const Lookup *const *by_context, const uint16_t *contexts, uint8_t *restrict symbols,
                               size_t count, Ahead ahead) {
    uint64_t lanes[LANES];
    memcpy(lanes, states, sizeof lanes);
    for (size_t at = 0; at < count && words <= end; at += GROUP) {
        fetch_ahead(&ahead);
#pragma GCC unroll 16
        for (int i = 0; i < GROUP; i++)
            lanes[i % LANES] = pop_symbol(lanes[i % LANES], by_context[contexts[at + i]], &symbols[at + i]);
#pragma GCC unroll 8
        for (int lane = 0; lane < LANES; lane++) {
            uint32_t word;
            memcpy(&word, words, 4);
            uint64_t low = lanes[lane] < LOWEST_STATE;
            lanes[lane] = lanes[lane] << 32 * low | (word & -low);
            words += 4 * low;
        }
    }
    memcpy(states, lanes, sizeof lanes);
    return words;
}
