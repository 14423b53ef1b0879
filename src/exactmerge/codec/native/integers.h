/* The model of a list of 32-bit integers, each with a context that the caller supplies. */
#pragma once

#include "stream.h"

#define DIRECT 128 /* -64 to 63 are symbols. Larger ones are their length and 3 leading bits, with the rest raw. */

typedef struct {
    Model model;
    const uint8_t *contexts;
    int32_t *values;
} Integers;

WIDE void classify_integers(const Model *model, Span span, uint16_t *restrict contexts) {
    const uint8_t *given = ((const Integers *)model)->contexts + span.first;
    for (size_t i = 0; i < span.count; i++) contexts[i] = given[i];
}

WIDE void split_values(const int32_t *values, Span span, uint8_t *restrict symbols, Writer *raw) {
    uint32_t all = 0;
    for (size_t i = 0; i < span.count; i++) symbols[i] = (uint8_t)zigzag(values[i]), all |= zigzag(values[i]);
    for (size_t i = 0; all >= DIRECT && i < span.count; i++) {
        uint32_t code = zigzag(values[i]);
        if (code < DIRECT) continue;
        int raw_bits = bit_length(code) - 3;
        symbols[i] = (uint8_t)(DIRECT + 4 * (raw_bits - 6) + (code >> raw_bits));
        put_bits(raw, code & ((1u << raw_bits) - 1), raw_bits);
    }
}

static void split_integers(const Model *model, Span span, uint8_t *symbols, Writer *raw) {
    split_values(((const Integers *)model)->values + span.first, span, symbols, raw);
}

WIDE void join_values(int32_t *restrict values, Span span, const uint8_t *symbols, Reader *raw) {
    uint8_t all = 0;
    for (size_t i = 0; i < span.count; i++) values[i] = unzigzag(symbols[i]), all |= symbols[i];
    for (size_t i = 0; all >= DIRECT && i < span.count; i++) {
        if (symbols[i] < DIRECT) continue;
        int raw_bits = MIN((symbols[i] - DIRECT) / 4 + 5, 29);
        values[i] = unzigzag((4u + symbols[i] % 4) << raw_bits | get_bits(raw, raw_bits));
    }
}

static void join_integers(const Model *model, Span span, const uint8_t *symbols, Reader *raw) {
    join_values(((const Integers *)model)->values + span.first, span, symbols, raw);
}

static Integers integers_of(const uint8_t *contexts, int32_t *values, size_t count) {
    Model model = {1, count, 256, 0, sizeof *values, NULL, classify_integers, split_integers, join_integers};
    return (Integers){model, contexts, values};
}

/* Both take at least one integer. */
static Outcome encode_integers(const uint8_t *contexts, int32_t *values, size_t count, Encoded *out) {
    Integers list = integers_of(contexts, values, count);
    return reserve_stream(out, &list.model, 0) ? encode_stream(&list.model, out) : NO_MEMORY;
}

static Outcome decode_integers(const uint8_t *data, size_t size, const uint8_t *contexts, int32_t *values,
                               size_t count) {
    Integers list = integers_of(contexts, values, count);
    Reader reader;
    return open_stream(&reader, data, size) ? decode_stream(&list.model, &reader) : DAMAGED;
}
