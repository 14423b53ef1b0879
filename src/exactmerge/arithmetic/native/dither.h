/* The fixed dither. Sites and stored versions depend on these functions, so they must never change. */

#pragma once

#include <stdint.h>

/* A start is folded from a residual that was rounded once already, so it needs a dither independent of that one. */
typedef enum { DITHER_WEIGHTS = 1, DITHER_TAIL = 2 } DitherStream;

#define DITHER_INLINE static inline __attribute__((always_inline))

DITHER_INLINE uint32_t dither_key(uint32_t matrix, DitherStream stream) { return (2 * matrix + stream) * 0x632BE5ABu; }

/* The key with which entry `first` counts as entry 0. Entries are numbered row by row. */
DITHER_INLINE uint32_t dither_from(uint32_t key, uint32_t first) { return first * 0x9E3779B1u + key; }

/* Turns a key into the dither of its entry 0. It also takes a vector of keys. */
#define MIX_DITHER(key) ((key) = ((key) ^ (key) >> 16) * 0x85EBCA6Bu, (key) = ((key) ^ (key) >> 13) * 0xC2B2AE35u)

/* A fraction of a unit in the last place, times 2^32. */
DITHER_INLINE uint32_t dither_at(uint32_t key, uint32_t entry) {
    uint32_t dither = dither_from(key, entry);
    MIX_DITHER(dither);
    return dither;
}
