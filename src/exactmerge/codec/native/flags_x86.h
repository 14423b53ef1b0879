/* The loops of flags.h for a full stretch, with the states in registers and no branch on the data. Same bytes. */
#pragma once

#include <immintrin.h>

#include "flags.h"

#define V3 __attribute__((target("arch=x86-64-v3")))
#define V4 __attribute__((target("arch=x86-64-v4")))
/* A reciprocal is made this much too small, so a quotient by it is right or else one short. */
#define NEARLY_ONE (1 - 0x1p-20f)

/* By a mask of eight lanes: shuffles that deal words out to those lanes, and that gather theirs at the upper end. */
static __m128i deal_words[256], gather_words[256];

static void fill_word_shuffles(void) {
    for (int mask = 0; mask < 256; mask++) {
        uint16_t deal[8], gather[8] = {0};
        for (int lane = 0, word = 0; lane < 8; lane++) {
            deal[lane] = 0x8080;
            if (!(mask >> lane & 1)) continue;
            deal[lane] = 0x0100 + 0x0202 * word;
            gather[8 - __builtin_popcount(mask) + word++] = 0x0100 + 0x0202 * lane;
        }
        memcpy(deal_words + mask, deal, sizeof deal);
        memcpy(gather_words + mask, gather, sizeof gather);
    }
}

V3 INLINE __m256i load_eight(const void *cells, const int width, size_t first) {
    if (width == 1) return _mm256_cvtepi8_epi32(_mm_loadl_epi64((const __m128i *)((const int8_t *)cells + first)));
    if (width == 2) return _mm256_cvtepi16_epi32(_mm_loadu_si128((const __m128i *)((const int16_t *)cells + first)));
    return _mm256_loadu_si256((const __m256i *)((const int32_t *)cells + first));
}

V3 INLINE __m256 magnitudes(__m256 values) { return _mm256_andnot_ps(_mm256_set1_ps(-0.0f), values); }

/* A width of 0 stands for no old cells. */
V3 INLINE void classify_by_width(const Stretch at, const int width) {
    typedef uint32_t Eight __attribute__((vector_size(32)));
    Eight keys = (Eight){0, 1, 2, 3, 4, 5, 6, 7} * dither_from(0, 1) + dither_from(at.key, (uint32_t)at.first);
    for (size_t first = 0; first < BLOCK; first += 32) {
        __m256i octaves[4], fresh[4] = {0};
        for (int part = 0; part < 4; part++, keys += dither_from(0, 8)) {
            Eight dither = keys;
            MIX_DITHER(dither);
            const __m256i offset = (__m256i)(32768 - (dither >> 16));
            __m256 distance = _mm256_cvtepi32_ps(_mm256_sub_epi32(_mm256_set1_epi32(32769), _mm256_abs_epi32(offset)));
            if (width) {
                const __m256i cells = load_eight(at.old.values, width, at.first + first + 8 * part);
                const __m256 counts = _mm256_cvtepi32_ps(_mm256_srai_epi32(cells, HISTORY_BITS));
                const __m256 middle = _mm256_fmadd_ps(counts, _mm256_set1_ps(65536), _mm256_cvtepi32_ps(offset));
                distance = magnitudes(magnitudes(middle) - 32768) + 1;
                fresh[part] = cells & _mm256_set1_epi32(FRESH);
            }
            octaves[part] = _mm256_srli_epi32((__m256i)distance, 22);
        }
        __m256i halves[2];
        for (int half = 0; half < 2; half++) {
            __m256i nearness = _mm256_packs_epi32(octaves[2 * half], octaves[2 * half + 1]);
            nearness = _mm256_min_epi16(_mm256_sub_epi16(nearness, _mm256_set1_epi16(254)), _mm256_set1_epi16(31));
            const __m256i freshness = _mm256_slli_epi16(_mm256_packs_epi32(fresh[2 * half], fresh[2 * half + 1]), 5);
            if (width) nearness |= freshness;
            halves[half] = nearness;
        }
        const __m256i shuffled = _mm256_packus_epi16(halves[0], halves[1]);
        const __m256i contexts = _mm256_permutevar8x32_epi32(shuffled, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
        _mm256_storeu_si256((__m256i *)(at.contexts + first), contexts);
    }
}

#define FOR_OLD_WIDTH(loop, at)                       \
    switch ((at)->old.values ? (at)->old.width : 0) { \
        case 0: loop(*(at), 0); break;                \
        case 1: loop(*(at), 1); break;                \
        case 2: loop(*(at), 2); break;                \
        default: loop(*(at), 4);                      \
    }

V3 static void classify_v3(const Stretch *at) { FOR_OLD_WIDTH(classify_by_width, at) }

V3 static void flag_v3(const Stretch *given, Cells cells) {
    const Stretch at = *given;
    if (cells.width != 1 || (at.old.values && at.old.width != 1)) return flag_moves(given, cells);
    for (size_t group = 0; group < BLOCK / 32; group++) {
        const size_t first = at.first + 32 * group;
        __m256i change = _mm256_loadu_si256((const __m256i *)((const int8_t *)cells.values + first));
        if (at.old.values) {
            change ^= _mm256_loadu_si256((const __m256i *)((const int8_t *)at.old.values + first));
            change &= _mm256_set1_epi8(-(1 << HISTORY_BITS));
        }
        at.flags[group] = ~_mm256_movemask_epi8(_mm256_cmpeq_epi8(change, _mm256_setzero_si256()));
    }
}

/* A shuffle looks up 16 bytes, and gives 0 for a negative index. So each 16 roots are kept as their difference from the
   16 before, and a context collects those up to its own. The upper 128 begin anew. */
V3 INLINE void split_roots(const uint8_t *roots, __m256i *tables) {
    for (int i = 0; i < 16; i++) tables[i] = _mm256_broadcastsi128_si256(_mm_loadu_si128((const __m128i *)roots + i));
    for (int i = 15; i > 0; i--)
        if (i != 8) tables[i] ^= tables[i - 1];
}

V3 INLINE __m256i look_up_roots(const Stretch *at, const __m256i *tables, size_t first) {
    __m256i lower = _mm256_loadu_si256((const __m256i *)(at->contexts + first)), roots = {0};
    __m256i upper = lower ^ _mm256_set1_epi8(-128);
    const __m256i sixteen = _mm256_set1_epi8(16);
    if (!at->old.values)
        return _mm256_shuffle_epi8(tables[0], lower) ^ _mm256_shuffle_epi8(tables[1], _mm256_subs_epi8(lower, sixteen));
    for (int i = 0; i < 8; i++) {
        roots ^= _mm256_shuffle_epi8(tables[i], lower) ^ _mm256_shuffle_epi8(tables[8 + i], upper);
        lower = _mm256_subs_epi8(lower, sixteen);
        upper = _mm256_subs_epi8(upper, sixteen);
    }
    return roots;
}

V3 static uint8_t *push_v3(const Stretch *given, uint32_t *states, uint8_t *words) {
    const Stretch at = *given;
    __m256i lanes[4], tables[16], roots[BLOCK / 32];
    split_roots(at.roots, tables);
    for (size_t group = 0; group < BLOCK / 32; group++) roots[group] = look_up_roots(&at, tables, 32 * group);
    for (int part = 0; part < 4; part++) lanes[part] = _mm256_loadu_si256((const __m256i *)states + part);
    const __m256i slots = _mm256_set1_epi32(SLOTS), low_words = _mm256_set1_epi64x(0x0d0c090805040100);
    for (size_t group = BLOCK / 32; group--;) {
        const __m256i flags = _mm256_set1_epi32(at.flags[group]);
#pragma GCC unroll 4
        for (int part = 3; part >= 0; part--) {
            const __m128i bytes = _mm_loadl_epi64((const __m128i *)((const uint8_t *)(roots + group) + 8 * part));
            const __m256i root = _mm256_cvtepu8_epi32(bytes), moving = _mm256_mullo_epi16(root, root);
            const __m256i bits = _mm256_loadu_si256((const __m256i *)LANE_BITS + part);
            const __m256i stays = _mm256_cmpeq_epi32(flags & bits, _mm256_setzero_si256());
            const __m256i frequency = _mm256_abs_epi32(_mm256_sub_epi32(stays & slots, moving));
            const __m256 inverse = NEARLY_ONE / _mm256_cvtepi32_ps(frequency);

            const __m256i has_room = _mm256_cmpgt_epi32(frequency, _mm256_srli_epi32(lanes[part], 16));
            const int full = _mm256_movemask_ps((__m256)has_room) ^ 255;
            const __m256i low = _mm256_permute4x64_epi64(_mm256_shuffle_epi8(lanes[part], low_words), 8);
            _mm_storeu_si128((__m128i *)(words - 16), _mm_shuffle_epi8(_mm256_castsi256_si128(low), gather_words[full]));
            words -= 2 * __builtin_popcount(full);
            const __m256i state = _mm256_srlv_epi32(lanes[part], _mm256_andnot_si256(has_room, _mm256_set1_epi32(16)));

            const __m256i quotient = _mm256_cvttps_epi32(_mm256_cvtepi32_ps(state) * inverse);
            /* It is below twice the frequency, so its low 16 bits are all of it. */
            const __m256i rest =
                _mm256_sub_epi16(state & _mm256_set1_epi32(0xffff), _mm256_mullo_epi16(quotient, frequency));
            const __m256i carry =
                _mm256_andnot_si256(_mm256_cmpgt_epi32(frequency, rest), _mm256_sub_epi32(slots, frequency));
            const __m256i start = _mm256_add_epi32(_mm256_slli_epi32(quotient, PRECISION), stays & moving);
            lanes[part] = _mm256_add_epi32(_mm256_add_epi32(start, rest), carry);
        }
    }
    for (int part = 0; part < 4; part++) _mm256_storeu_si256((__m256i *)states + part, lanes[part]);
    return words;
}

/* Where a lane lies in two vectors of 16 bits that were unpacked from one of bytes. */
INLINE int unpacked_place(int lane) { return (lane & 7) | (lane & 8) << 1 | (lane & 16) >> 1; }

/* A state is kept as its slot and the 16 bits above that, so a vector holds 16 lanes. */
V3 static void pop_v3(const Stretch *given, uint32_t *states, Words *words) {
    const Stretch at = *given;
    const uint8_t *next = words->data + 2 * words->used;
    uint8_t last[2 * BLOCK]; /* A stretch may read so much before anything is checked. */
    if (words->size - words->used < BLOCK)
        next = memcpy(memset(last, 0, sizeof last), next, 2 * (words->size - words->used));
    const uint8_t *const start = next;
    const __m256i zero = {0}, slot_bits = _mm256_set1_epi16(SLOTS - 1);
    uint16_t split[2][FLAG_LANES];
    for (int lane = 0; lane < FLAG_LANES; lane++) {
        split[0][unpacked_place(lane)] = states[lane] & (SLOTS - 1);
        split[1][unpacked_place(lane)] = states[lane] >> PRECISION;
    }
    __m256i slots[2], uppers[2], tables[16];
    for (int half = 0; half < 2; half++) {
        slots[half] = _mm256_loadu_si256((const __m256i *)split[0] + half);
        uppers[half] = _mm256_loadu_si256((const __m256i *)split[1] + half);
    }
    split_roots(at.roots, tables);
    for (size_t group = 0; group < BLOCK / 32; group++) {
        const __m256i roots = look_up_roots(&at, tables, 32 * group);
        __m256i moved[2], low[2];
        for (int half = 0; half < 2; half++) {
            const __m256i root = half ? _mm256_unpackhi_epi8(roots, zero) : _mm256_unpacklo_epi8(roots, zero);
            const __m256i moving = _mm256_mullo_epi16(root, root);
            moved[half] = _mm256_cmpgt_epi16(moving, slots[half]);
            const __m256i frequency = _mm256_abs_epi16(_mm256_andnot_si256(moved[half], ~slot_bits) | moving);
            const __m256i offset = _mm256_sub_epi16(slots[half], _mm256_andnot_si256(moved[half], moving));
            const __m256i product = _mm256_mullo_epi16(uppers[half], frequency);
            const __m256i sum = _mm256_add_epi16(product & slot_bits, offset);
            const __m256i carry = _mm256_add_epi16(_mm256_srli_epi16(product, 15), _mm256_srli_epi16(sum, 15));
            uppers[half] = _mm256_add_epi16(_mm256_slli_epi16(_mm256_mulhi_epu16(uppers[half], frequency), 1), carry);
            slots[half] = sum & slot_bits;
            low[half] = _mm256_cmpeq_epi16(uppers[half], zero);
        }
        at.flags[group] = _mm256_movemask_epi8(_mm256_packs_epi16(moved[0], moved[1]));
        const uint32_t wanting = _mm256_movemask_epi8(_mm256_packs_epi16(low[0], low[1]));
        __m128i dealt[4];
        for (int part = 0; part < 4; part++) {
            const uint8_t mask = wanting >> 8 * part;
            dealt[part] = _mm_shuffle_epi8(_mm_loadu_si128((const __m128i *)next), deal_words[mask]);
            next += 2 * __builtin_popcount(mask);
        }
        for (int half = 0; half < 2; half++) {
            const __m256i word = _mm256_set_m128i(dealt[half + 2], dealt[half]);
            uppers[half] |= _mm256_slli_epi16(slots[half] & low[half], 1) | _mm256_srli_epi16(word, 15);
            slots[half] = _mm256_andnot_si256(low[half], slots[half]) | (word & slot_bits);
        }
    }
    words->used += (next - start) / 2;
    for (int half = 0; half < 2; half++) {
        _mm256_storeu_si256((__m256i *)split[0] + half, slots[half]);
        _mm256_storeu_si256((__m256i *)split[1] + half, uppers[half]);
    }
    for (int lane = 0; lane < FLAG_LANES; lane++)
        states[lane] = (uint32_t)split[1][unpacked_place(lane)] << PRECISION | split[0][unpacked_place(lane)];
}

V4 INLINE __m512i load_sixteen(const void *cells, const int width, size_t first) {
    if (width == 1) return _mm512_cvtepi8_epi32(_mm_loadu_si128((const __m128i *)((const int8_t *)cells + first)));
    if (width == 2) return _mm512_cvtepi16_epi32(_mm256_loadu_si256((const __m256i *)((const int16_t *)cells + first)));
    return _mm512_loadu_si512((const int32_t *)cells + first);
}

V4 INLINE void classify_sixteens(const Stretch at, const int width) {
    typedef uint32_t Sixteen __attribute__((vector_size(64)));
    Sixteen keys;
    for (int lane = 0; lane < 16; lane++) keys[lane] = dither_from(at.key, (uint32_t)at.first + lane);
#pragma GCC unroll 2
    for (size_t first = 0; first < BLOCK; first += 16, keys += dither_from(0, 16)) {
        Sixteen dither = keys, cells = {0};
        MIX_DITHER(dither);
        __m512 middle = _mm512_cvtepi32_ps((__m512i)(32768 - (dither >> 16)));
        if (width) {
            cells = (Sixteen)load_sixteen(at.old.values, width, at.first + first);
            const __m512 counts = _mm512_cvtepi32_ps(_mm512_srai_epi32((__m512i)cells, HISTORY_BITS));
            middle = _mm512_fmadd_ps(counts, _mm512_set1_ps(65536), middle);
        }
        const __m512 distance = _mm512_abs_ps(_mm512_abs_ps(middle) - 32768) + 1;
        const __m512i nearness = _mm512_min_epi32((__m512i)(((Sixteen)distance >> 22) - 254), _mm512_set1_epi32(31));
        _mm_storeu_si128((__m128i *)(at.contexts + first), _mm512_cvtepi32_epi8(nearness | (__m512i)(cells << 5)));
    }
}

V4 static void classify_v4(const Stretch *at) { FOR_OLD_WIDTH(classify_sixteens, at) }

V4 INLINE void load_frequencies(const uint8_t *roots, __m512i *table) {
    for (int k = 0; k < 8; k++) {
        const __m512i wide = _mm512_cvtepu8_epi16(_mm256_loadu_si256((const __m256i *)roots + k));
        table[k] = _mm512_mullo_epi16(wide, wide);
    }
}

/* The frequencies of a move for 32 cells. */
V4 INLINE void look_up_v4(const uint8_t *bytes, const __m512i *table, __m512i *halves) {
    const __m512i contexts = _mm512_cvtepu8_epi16(_mm256_loadu_si256((const __m256i *)bytes));
    const __mmask32 odd = _mm512_test_epi16_mask(contexts, _mm512_set1_epi16(64));
    const __mmask32 upper = _mm512_test_epi16_mask(contexts, _mm512_set1_epi16(128));
    __m512i found[4];
    for (int k = 0; k < 4; k++) found[k] = _mm512_permutex2var_epi16(table[2 * k], contexts, table[2 * k + 1]);
    const __m512i both = _mm512_mask_blend_epi16(upper, _mm512_mask_blend_epi16(odd, found[0], found[1]),
                                                 _mm512_mask_blend_epi16(odd, found[2], found[3]));
    halves[0] = _mm512_cvtepu16_epi32(_mm512_castsi512_si256(both));
    halves[1] = _mm512_cvtepu16_epi32(_mm512_extracti64x4_epi64(both, 1));
}

V4 static uint8_t *push_v4(const Stretch *given, uint32_t *states, uint8_t *words) {
    const Stretch at = *given;
    const __m512i slots = _mm512_set1_epi32(SLOTS);
    __m512i halves[2] = {_mm512_loadu_si512(states), _mm512_loadu_si512(states + 16)}, table[8], moving[2];
    load_frequencies(at.roots, table);
    for (size_t group = BLOCK / 32; group--;) {
        look_up_v4(at.contexts + 32 * group, table, moving);
#pragma GCC unroll 2
        for (int half = 1; half >= 0; half--) {
            const __mmask16 stays = ~at.flags[group] >> 16 * half;
            const __m512i frequency = _mm512_mask_sub_epi32(moving[half], stays, slots, moving[half]);
            const __m512 inverse = NEARLY_ONE / _mm512_cvtepi32_ps(frequency);

            const __m512i upper = _mm512_srli_epi32(halves[half], 16);
            const __mmask16 full = _mm512_cmpge_epi32_mask(upper, frequency);
            const __m256i low = _mm512_cvtepi32_epi16(_mm512_mask_compress_epi32(upper, full, halves[half]));
            words -= 2 * __builtin_popcount(full);
            _mm256_mask_storeu_epi16(words, (1u << __builtin_popcount(full)) - 1, low);
            const __m512i state = _mm512_mask_mov_epi32(halves[half], full, upper);

            const __m512i quotient = _mm512_cvttps_epi32(_mm512_cvtepi32_ps(state) * inverse);
            const __m512i rest = _mm512_maskz_sub_epi16(0x55555555, state, _mm512_mullo_epi16(quotient, frequency));
            __m512i next = _mm512_add_epi32(_mm512_slli_epi32(quotient, PRECISION), rest);
            next = _mm512_mask_add_epi32(next, stays, next, moving[half]);
            const __mmask16 is_short = _mm512_cmpge_epi32_mask(rest, frequency);
            halves[half] = _mm512_mask_add_epi32(next, is_short, next, _mm512_sub_epi32(slots, frequency));
        }
    }
    _mm512_storeu_si512(states, halves[0]);
    _mm512_storeu_si512(states + 16, halves[1]);
    return words;
}

V4 static void pop_v4(const Stretch *given, uint32_t *states, Words *words) {
    const Stretch at = *given;
    Words left = *words;
    __m512i halves[2] = {_mm512_loadu_si512(states), _mm512_loadu_si512(states + 16)}, table[8], of_moves[2];
    load_frequencies(at.roots, table);
    for (size_t first = 0; first < BLOCK && left.used <= left.size; first += FLAG_LANES) {
        look_up_v4(at.contexts + first, table, of_moves);
        __mmask16 flags[2], low[2];
        for (int half = 0; half < 2; half++) {
            const __m512i moving = of_moves[half], state = halves[half];
            const __m512i slot = state & _mm512_set1_epi32(SLOTS - 1);
            const __m512i moved = _mm512_mullo_epi32(_mm512_srli_epi32(state, PRECISION), moving);
            flags[half] = _mm512_cmplt_epi32_mask(slot, moving);
            const __m512i stayed = _mm512_sub_epi32(_mm512_sub_epi32(state, moving), moved);
            halves[half] = _mm512_mask_add_epi32(stayed, flags[half], moved, slot);
            low[half] = _mm512_cmplt_epu32_mask(halves[half], _mm512_set1_epi32(LEAST_STATE));
        }
        at.flags[first / FLAG_LANES] = _mm512_kunpackw(flags[1], flags[0]);
        if (_kortestz_mask16_u8(low[0], low[1])) continue;
        for (int half = 0; half < 2; half++) {
            const size_t count = __builtin_popcount(low[half]);
            const uint8_t *from = left.data + 2 * left.used;
            if ((left.used += count) > left.size) break;
            const __m512i next = _mm512_cvtepu16_epi32(_mm256_maskz_loadu_epi16((1u << count) - 1, from));
            halves[half] = _mm512_mask_slli_epi32(halves[half], low[half], halves[half], 16) |
                           _mm512_maskz_expand_epi32(low[half], next);
        }
    }
    _mm512_storeu_si512(states, halves[0]);
    _mm512_storeu_si512(states + 16, halves[1]);
    *words = left;
}

static const FlagLoops FULL_STRETCH_V3 = {classify_v3, flag_v3, push_v3, pop_v3};
static const FlagLoops FULL_STRETCH_V4 = {classify_v4, flag_v3, push_v4, pop_v4};
