/* rANS in 16 or 32 lanes of 32 bits, which take turns along a tile and share one stream of 16-bit words.

   It is coarser than rans.h, whose symbols can be far rarer, so that a symbol takes one lookup and a vector unit can
   do 16 at once. All the forms below give the same bytes. */
#pragma once

#define PRECISION 12
#include "tables.h"

#define TILE 64 /* Values of one component that are worked on together. */
#define MOST_LANES 32
#define LOWEST_STATE (1u << 16)
#define TILE_WORD_BYTES (2 * TILE) /* The most that a tile reads or writes. */
#define TILE_RAW_BYTES (4 * TILE)  /* The most that the vector forms look at of its raw bits. */

typedef struct {
    uint32_t states[MOST_LANES];
    size_t count;
    uint8_t *words; /* The encoder writes downwards from it, and the decoder reads upwards. */
} Lanes;

typedef uint16_t AnyU16 __attribute__((aligned(1), may_alias));

static void fill_codings(const Table *table, uint32_t *codings) {
    Range ranges[SYMBOLS];
    share_slots(table, ranges);
    for (uint32_t symbol = 0; symbol < table->symbols; symbol++)
        codings[symbol] = (uint32_t)ranges[symbol].start << 16 | ranges[symbol].frequency;
}

/* For each slot: its place in its symbol's range (12 bits), that range's size less one (12), and the symbol (8). */
WIDE void fill_slots(const Table *table, uint32_t *slots) {
    Range ranges[SYMBOLS];
    share_slots(table, ranges);
    for (uint32_t symbol = 0; symbol < table->symbols; symbol++) {
        const uint32_t frequency = ranges[symbol].frequency;
        uint32_t *range = slots + ranges[symbol].start;
        for (uint32_t place = 0; place < frequency; place++) range[place] = place << 20 | (frequency - 1) << 8 | symbol;
    }
}

/* `entries` index `codings`. */
static void push_portably(Lanes *lanes, const uint32_t *codings, const uint16_t *entries) {
    uint8_t *words = lanes->words;
    for (size_t i = TILE, last = lanes->count - 1; i--;) {
        const uint32_t coding = codings[entries[i]], frequency = coding & 0xFFFF, state = lanes->states[i & last];
        const uint32_t full = state >> (32 - PRECISION) >= frequency, kept = state >> 16 * full;
        *(AnyU16 *)(words - 2) = (uint16_t)state, words -= 2 * full;
        lanes->states[i & last] = (kept / frequency << PRECISION) + kept % frequency + (coding >> 16);
    }
    lanes->words = words;
}

/* `tables` holds where each symbol's table begins in `slots`. */
static void pop_portably(Lanes *lanes, const uint32_t *slots, const uint32_t *tables, uint32_t *symbols) {
    uint8_t *words = lanes->words;
    for (size_t i = 0, last = lanes->count - 1; i < TILE; i++) {
        const uint32_t state = lanes->states[i & last], slot = slots[tables[i] + (state & (SLOTS - 1))];
        const uint32_t left = (state >> PRECISION) * ((slot >> 8 & (SLOTS - 1)) + 1) + (slot >> 20);
        const uint32_t low = left < LOWEST_STATE;
        lanes->states[i & last] = left << 16 * low | (*(const AnyU16 *)words & -low), words += 2 * low;
        symbols[i] = slot & 255;
    }
    lanes->words = words;
}

/* Reads a tile's raw fields, each of up to 28 bits. The bits above a field's width are left to the caller to clear. */
static void unpack_portably(Reader *reader, const uint32_t *restrict widths, uint32_t *restrict raw) {
    Reader local = *reader;
    for (int i = 0; i < TILE; i += 2) {
        const uint64_t word = peek_bits(&local);
        raw[i] = (uint32_t)word, raw[i + 1] = (uint32_t)(word >> widths[i]);
        local.position += widths[i] + widths[i + 1];
    }
    *reader = local;
}

static void (*unpack_tile)(Reader *, const uint32_t *, uint32_t *) = unpack_portably;
static void (*push_tile)(Lanes *, const uint32_t *, const uint16_t *) = push_portably;
static void (*pop_tile)(Lanes *, const uint32_t *, const uint32_t *, uint32_t *) = pop_portably;

#ifdef __x86_64__
#include <immintrin.h>

#define AVX512 __attribute__((target("avx512f,avx512bw,avx512vl,popcnt")))
#define ALL _mm512_set1_epi32

AVX512 static void push_by_16(Lanes *lanes, const uint32_t *codings, const uint16_t *entries) {
    uint8_t *words = lanes->words;
    for (size_t i = TILE, last = lanes->count - 1; i;) {
        i -= 16;
        const __m512i entry = _mm512_cvtepu16_epi32(_mm256_loadu_si256((const __m256i *)(entries + i)));
        const __m512i coding = _mm512_i32gather_epi32(entry, codings, 4), frequency = coding & ALL(0xFFFF);
        __m512i state = _mm512_loadu_si512(lanes->states + (i & last));
        const __mmask16 full = _mm512_cmpge_epu32_mask(_mm512_srli_epi32(state, 32 - PRECISION), frequency);
        const int count = __builtin_popcount(full);
        words -= 2 * count;
        _mm256_mask_storeu_epi16(words, (1u << count) - 1,
                                 _mm512_cvtepi32_epi16(_mm512_maskz_compress_epi32(full, state)));
        state = _mm512_mask_srli_epi32(state, full, state, 16);
        /* The quotient is under 2^20, so float32 gets it to within a half: the nearest integer is right or one over. */
        const __m512 inverse = _mm512_div_ps(_mm512_set1_ps(1), _mm512_cvtepi32_ps(frequency));
        __m512i quotient = _mm512_cvtps_epi32(_mm512_mul_ps(_mm512_cvtepu32_ps(state), inverse));
        const __mmask16 over =
            _mm512_cmplt_epi32_mask(_mm512_sub_epi32(state, _mm512_mullo_epi32(quotient, frequency)), ALL(0));
        quotient = _mm512_mask_sub_epi32(quotient, over, quotient, ALL(1));
        const __m512i gain = _mm512_mullo_epi32(quotient, _mm512_sub_epi32(ALL(SLOTS), frequency));
        state = _mm512_add_epi32(_mm512_add_epi32(state, _mm512_srli_epi32(coding, 16)), gain);
        _mm512_storeu_si512(lanes->states + (i & last), state);
    }
    lanes->words = words;
}

/* `vectors` of lanes take turns. It is a constant where this is used, so that their states stay in registers. */
AVX512 INLINE void pop_vectors(Lanes *lanes, int vectors, const uint32_t *slots, const uint32_t *tables,
                               uint32_t *symbols) {
    uint8_t *words = lanes->words;
    __m512i states[2] = {_mm512_loadu_si512(lanes->states), _mm512_loadu_si512(lanes->states + 16)};
#pragma GCC unroll 4
    for (int i = 0; i < TILE; i += 16) {
        __m512i state = states[i / 16 % vectors];
        const __m512i slot =
            _mm512_i32gather_epi32(_mm512_loadu_si512(tables + i) | (state & ALL(SLOTS - 1)), slots, 4);
        const __m512i frequency = _mm512_add_epi32(_mm512_srli_epi32(slot, 8) & ALL(SLOTS - 1), ALL(1));
        state = _mm512_mullo_epi32(_mm512_srli_epi32(state, PRECISION), frequency);
        state = _mm512_add_epi32(state, _mm512_srli_epi32(slot, 20));
        const __mmask16 low = _mm512_cmplt_epu32_mask(state, ALL(LOWEST_STATE));
        const __m512i next = _mm512_cvtepu16_epi32(_mm256_loadu_si256((const __m256i *)words));
        states[i / 16 % vectors] = _mm512_mask_slli_epi32(state, low, state, 16) | _mm512_maskz_expand_epi32(low, next);
        words += 2 * __builtin_popcount(low);
        _mm512_storeu_si512(symbols + i, slot & ALL(255));
    }
    for (int i = 0; i < vectors; i++) _mm512_storeu_si512(lanes->states + 16 * i, states[i]);
    lanes->words = words;
}

AVX512 static void pop_by_16(Lanes *lanes, const uint32_t *slots, const uint32_t *tables, uint32_t *symbols) {
    if (lanes->count == 16) pop_vectors(lanes, 1, slots, tables, symbols);
    else pop_vectors(lanes, 2, slots, tables, symbols);
}

/* Sixteen fields lie within one vector. The running sum of their widths says which two words hold each. */
AVX512 static void unpack_by_16(Reader *reader, const uint32_t *widths, uint32_t *raw) {
    uint64_t position = reader->position;
    for (int i = 0; i < TILE; i += 16) {
        const __m512i width = _mm512_loadu_si512(widths + i);
        __m512i ends = _mm512_add_epi32(width, _mm512_alignr_epi32(width, ALL(0), 15));
        ends = _mm512_add_epi32(ends, _mm512_alignr_epi32(ends, ALL(0), 14));
        ends = _mm512_add_epi32(ends, _mm512_alignr_epi32(ends, ALL(0), 12));
        ends = _mm512_add_epi32(ends, _mm512_alignr_epi32(ends, ALL(0), 8));
        const __m512i starts = _mm512_add_epi32(_mm512_sub_epi32(ends, width), ALL(position & 7));
        const __m512i words = _mm512_loadu_si512(reader->data + position / 8);
        const __m512i word = _mm512_srli_epi32(starts, 5), shift = starts & ALL(31);
        const __m512i low = _mm512_permutexvar_epi32(word, words);
        const __m512i high = _mm512_permutexvar_epi32(_mm512_add_epi32(word, ALL(1)), words);
        const __m512i rest = _mm512_sllv_epi32(high, _mm512_sub_epi32(ALL(32), shift));
        _mm512_storeu_si512(raw + i, _mm512_srlv_epi32(low, shift) | rest);
        position += _mm_extract_epi32(_mm512_extracti32x4_epi32(ends, 3), 3);
    }
    reader->position = position;
}

#define AVX2 __attribute__((target("avx2,popcnt")))
#define EIGHT _mm256_set1_epi32

/* By a mask of lanes: the word that each takes in turn, and the lanes whose words end a run of eight. */
static uint8_t takers[256][8], givers[256][8];

AVX2 INLINE __m256i permuted(__m256i values, const uint8_t *order) {
    return _mm256_permutevar8x32_epi32(values, _mm256_cvtepu8_epi32(_mm_loadl_epi64((const __m128i *)order)));
}

AVX2 static void push_by_8(Lanes *lanes, const uint32_t *codings, const uint16_t *entries) {
    uint8_t *words = lanes->words;
    for (size_t i = TILE, last = lanes->count - 1; i;) {
        i -= 8;
        const __m256i entry = _mm256_cvtepu16_epi32(_mm_loadu_si128((const __m128i *)(entries + i)));
        const __m256i coding = _mm256_i32gather_epi32((const int *)codings, entry, 4),
                      frequency = coding & EIGHT(0xFFFF);
        __m256i *stored = (__m256i *)(lanes->states + (i & last)), state = _mm256_loadu_si256(stored);
        const __m256i full = ~_mm256_cmpgt_epi32(frequency, _mm256_srli_epi32(state, 32 - PRECISION));
        const int mask = _mm256_movemask_ps((__m256)full);
        const __m256i given = permuted(state & EIGHT(0xFFFF), givers[mask]);
        _mm_storeu_si128((__m128i *)words - 1,
                         _mm_packus_epi32(_mm256_castsi256_si128(given), _mm256_extracti128_si256(given, 1)));
        words -= 2 * __builtin_popcount(mask);
        state = _mm256_srlv_epi32(state, full & EIGHT(16));
        const __m256 near =
            _mm256_cvtepi32_ps(_mm256_srli_epi32(state, 16)) * 65536 + _mm256_cvtepi32_ps(state & EIGHT(0xFFFF));
        __m256i quotient = _mm256_cvtps_epi32(near / _mm256_cvtepi32_ps(frequency));
        quotient = _mm256_add_epi32(
            quotient, _mm256_srai_epi32(_mm256_sub_epi32(state, _mm256_mullo_epi32(quotient, frequency)), 31));
        const __m256i gain = _mm256_mullo_epi32(quotient, _mm256_sub_epi32(EIGHT(SLOTS), frequency));
        _mm256_storeu_si256(stored, _mm256_add_epi32(_mm256_add_epi32(state, _mm256_srli_epi32(coding, 16)), gain));
    }
    lanes->words = words;
}

AVX2 static void pop_by_8(Lanes *lanes, const uint32_t *slots, const uint32_t *tables, uint32_t *symbols) {
    uint8_t *words = lanes->words;
    for (size_t i = 0, last = lanes->count - 1; i < TILE; i += 8) {
        __m256i *stored = (__m256i *)(lanes->states + (i & last)), state = _mm256_loadu_si256(stored);
        const __m256i at = _mm256_loadu_si256((const __m256i *)(tables + i)) | (state & EIGHT(SLOTS - 1));
        const __m256i slot = _mm256_i32gather_epi32((const int *)slots, at, 4);
        const __m256i frequency = _mm256_add_epi32(_mm256_srli_epi32(slot, 8) & EIGHT(SLOTS - 1), EIGHT(1));
        state = _mm256_mullo_epi32(_mm256_srli_epi32(state, PRECISION), frequency);
        state = _mm256_add_epi32(state, _mm256_srli_epi32(slot, 20));
        const __m256i low = _mm256_cmpeq_epi32(_mm256_srli_epi32(state, 16), EIGHT(0));
        const int mask = _mm256_movemask_ps((__m256)low);
        const __m256i next = permuted(_mm256_cvtepu16_epi32(_mm_loadu_si128((const __m128i *)words)), takers[mask]);
        _mm256_storeu_si256(stored, _mm256_sllv_epi32(state, low & EIGHT(16)) | (next & low));
        words += 2 * __builtin_popcount(mask);
        _mm256_storeu_si256((__m256i *)(symbols + i), slot & EIGHT(255));
    }
    lanes->words = words;
}

AVX2 static void unpack_by_8(Reader *reader, const uint32_t *widths, uint32_t *raw) {
    uint64_t position = reader->position;
    for (int i = 0; i < TILE; i += 8) {
        const __m256i width = _mm256_loadu_si256((const __m256i *)(widths + i));
        __m256i ends = _mm256_add_epi32(width, _mm256_slli_si256(width, 4));
        ends = _mm256_add_epi32(ends, _mm256_slli_si256(ends, 8));
        const __m256i halves = _mm256_shuffle_epi32(ends, 255);
        ends = _mm256_add_epi32(ends, _mm256_permute2x128_si256(halves, halves, 8)); /* The upper gains the lower. */
        const __m256i starts = _mm256_add_epi32(_mm256_sub_epi32(ends, width), EIGHT(position & 7));
        const __m256i words = _mm256_loadu_si256((const __m256i *)(reader->data + position / 8));
        const __m256i word = _mm256_srli_epi32(starts, 5), shift = starts & EIGHT(31);
        const __m256i low = _mm256_permutevar8x32_epi32(words, word);
        const __m256i high = _mm256_permutevar8x32_epi32(words, _mm256_add_epi32(word, EIGHT(1)));
        const __m256i rest = _mm256_sllv_epi32(high, _mm256_sub_epi32(EIGHT(32), shift));
        _mm256_storeu_si256((__m256i *)(raw + i), _mm256_srlv_epi32(low, shift) | rest);
        position += _mm256_extract_epi32(ends, 7);
    }
    reader->position = position;
}

/* The widest form that the processor has, up to `most` lanes at once. */
static void choose_lanes(int most) {
    for (int mask = 0; mask < 256; mask++)
        for (int lane = 0, taken = 0; lane < 8; lane++)
            if (mask >> lane & 1)
                givers[mask][8 - __builtin_popcount(mask) + taken] = lane, takers[mask][lane] = taken++;
    push_tile = push_portably, pop_tile = pop_portably, unpack_tile = unpack_portably;
    if (!__builtin_cpu_supports("popcnt")) return;
    if (most >= 8 && __builtin_cpu_supports("avx2"))
        push_tile = push_by_8, pop_tile = pop_by_8, unpack_tile = unpack_by_8;
    if (most >= 16 && __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512bw") &&
        __builtin_cpu_supports("avx512vl"))
        push_tile = push_by_16, pop_tile = pop_by_16, unpack_tile = unpack_by_16;
}
#else
static void choose_lanes(int most) {}
#endif
