/* Bit streams, least significant bit first, and the integer helpers that the other files share. */
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "Checkpoints, patches and heads are little-endian, and so must the processor be."
#endif

#define INLINE static inline __attribute__((always_inline))
#define UNLIKELY(condition) __builtin_expect(!!(condition), 0)
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define CLAMP(value, low, high) MIN(MAX(value, low), high)

/* Compiles a function once for each vector width. No sum is reordered or fused, so all give the same bytes. */
#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12 && !defined(PORTABLE)
#define WIDE_CLONES
#define WIDE static __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define WIDE static
#endif

typedef enum { DONE, DAMAGED, NO_MEMORY } Outcome;

INLINE int bit_length(uint64_t value) { return value ? 64 - __builtin_clzll(value) : 0; }
INLINE uint32_t zigzag(int32_t value) { return (uint32_t)value << 1 ^ (uint32_t)(value >> 31); }
INLINE int32_t unzigzag(uint32_t value) { return (int32_t)(value >> 1 ^ -(value & 1)); }

#define LOG_BITS 24
static uint32_t log_table[257];

/* Squaring a number doubles its logarithm, which gives up one bit at a time. */
static void fill_log_table(void) {
    for (int i = 0; i < 256; i++) {
        uint64_t value = (uint64_t)(256 + i) << 23;
        uint32_t result = 0;
        for (int bit = 0; bit < LOG_BITS; bit++) {
            value = value * value >> 31;
            result = result << 1 | (uint32_t)(value >> 32);
            value >>= value >> 32;
        }
        log_table[i] = result;
    }
    log_table[256] = 1 << LOG_BITS;
}

/* log2 of a positive value, in units of 2^-LOG_BITS. */
INLINE int64_t log2_fixed(uint64_t value) {
    int whole = bit_length(value) - 1;
    uint64_t normal = value << (63 - whole);
    uint64_t index = normal >> 55 & 255, between = normal >> 39 & 0xFFFF;
    uint64_t fraction = log_table[index] + ((log_table[index + 1] - log_table[index]) * between >> 16);
    return ((int64_t)whole << LOG_BITS) + (int64_t)fraction;
}

/* log2(above / below) in quarter octaves, rounded. */
INLINE int32_t quarters(uint64_t above, uint64_t below) {
    return (int32_t)((log2_fixed(above) - log2_fixed(below) + (1 << (LOG_BITS - 3))) >> (LOG_BITS - 2));
}

/* Stores 8 bytes at a time, so its buffer needs that much room past the last bit. */
typedef struct {
    uint8_t *next;
    uint64_t pending;
    int pending_bits;
} Writer;

INLINE void put_bits(Writer *writer, uint64_t value, int bits) {
    uint64_t pending = writer->pending | value << writer->pending_bits;
    bits += writer->pending_bits;
    uint8_t *next = writer->next;
    memcpy(next, &pending, 8);
    *writer = (Writer){next + (bits >> 3), pending >> (bits & ~7), bits & 7};
}

INLINE uint8_t *writer_end(const Writer *writer) { return writer->next + (writer->pending_bits > 0); }

/* An exponential Golomb code: 1 bit for 0, 3 for 1 and 2, 5 for 3 to 6, and so on. */
INLINE int number_bits(uint32_t value) { return 2 * bit_length((uint64_t)value + 1) - 1; }

static void put_number(Writer *writer, uint32_t value) {
    int zeros = number_bits(value) / 2;
    put_bits(writer, (uint64_t)1 << zeros, zeros + 1);
    put_bits(writer, (uint64_t)value + 1 - ((uint64_t)1 << zeros), zeros);
}

/* Never reads outside its buffer, which has 8 bytes or more. Past the end it gives wrong bits, while `position`
   runs on for the caller to notice. */
typedef struct {
    const uint8_t *data;
    size_t last_load;
    uint64_t position;
} Reader;

INLINE uint64_t peek_bits(const Reader *reader) {
    uint64_t word;
    memcpy(&word, reader->data + MIN(reader->position >> 3, reader->last_load), 8);
    return word >> (reader->position & 7);
}

INLINE uint32_t get_bits(Reader *reader, int bits) {
    uint64_t word = peek_bits(reader);
    reader->position += bits;
    return (uint32_t)(word & (((uint64_t)1 << bits) - 1));
}

/* Always below 2^31 - 1. */
static uint32_t get_number(Reader *reader) {
    int zeros = __builtin_ctzll(peek_bits(reader) | 1 << 30);
    reader->position += zeros + 1;
    return get_bits(reader, zeros) + (1u << zeros) - 1;
}
