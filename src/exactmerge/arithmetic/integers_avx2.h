/* The product of two panels of integers.h, without VNNI. journal/integer-products.md has the ways that were slower.

   vpmaddubsw multiplies 32 pairs, but widening its sums to int32 takes as long again. So a chain's products are summed
   in 16 bits and widened once, wherever the Cauchy-Schwarz inequality shows that the sums fit. They may wrap around on
   the way. The other chains are widened word by word. Both ways are exact. */

enum { HALF_ROWS = PANEL_ROWS / 2, HALF_COLUMNS = PANEL_COLUMNS / 2 };

/* A quarter of the product, in int32. */
typedef __m256i Quarter[HALF_ROWS][2];

/* As a float, since that is only a load on every processor. */
AVX2 INLINE __m256i broadcast(const void *word) {
    float value;
    memcpy(&value, word, sizeof value);
    return _mm256_castps_si256(_mm256_set1_ps(value));
}

/* In assembly, since GCC 12 reorders the additions and then runs out of registers. */
#define ADD_16(sum, part) __asm__("vpaddw %1, %0, %0" : "+x"(sum) : "x"(part))
#define ADD_32(sum, part) __asm__("vpaddd %1, %0, %0" : "+x"(sum) : "x"(part))

AVX2 INLINE __m256i widen_pairs(__m256i lanes) { return _mm256_madd_epi16(lanes, _mm256_set1_epi16(1)); }

AVX2 INLINE void add_narrow_chain(const int32_t *left, const int16_t (*offsets)[2], const int32_t *right, Size count,
                                  Quarter sums) {
    Quarter lanes;
    for (int i = 0; i < HALF_ROWS; i++) lanes[i][0] = lanes[i][1] = broadcast(offsets[i]);
#pragma GCC unroll 8
    for (Size word = 0; word < count; word++) {
        const __m256i low = LOAD(right + word * PANEL_COLUMNS), high = LOAD(right + word * PANEL_COLUMNS + 8);
        for (int i = 0; i < HALF_ROWS; i++) {
            const __m256i factor = broadcast(left + word * PANEL_ROWS + i);
            ADD_16(lanes[i][0], _mm256_maddubs_epi16(low, factor));
            ADD_16(lanes[i][1], _mm256_maddubs_epi16(high, factor));
        }
    }
    for (int i = 0; i < HALF_ROWS; i++)
        for (int j = 0; j < 2; j++) sums[i][j] = _mm256_add_epi32(sums[i][j], widen_pairs(lanes[i][j]));
}

/* The right side's signs move to the left, and then no pair of products saturates. */
AVX2 __attribute__((noinline)) static void add_wide_chain(const int32_t *left, const int32_t *right, Size count,
                                                          Quarter sums) {
    for (int j = 0; j < 2; j++) {
        __m256i column[HALF_ROWS];
        for (int i = 0; i < HALF_ROWS; i++) column[i] = sums[i][j];
#pragma GCC unroll 2
        for (Size word = 0; word < count; word++) {
            const __m256i values = LOAD(right + word * PANEL_COLUMNS + 8 * j) ^ _mm256_set1_epi8(-128);
            const __m256i sizes = _mm256_abs_epi8(values);
            for (int i = 0; i < HALF_ROWS; i++) {
                const __m256i factor = _mm256_sign_epi8(broadcast(left + word * PANEL_ROWS + i), values);
                ADD_32(column[i], widen_pairs(_mm256_maddubs_epi16(sizes, factor)));
            }
        }
        for (int i = 0; i < HALF_ROWS; i++) sums[i][j] = column[i];
    }
}

AVX2 INLINE void add_chain(const int32_t *left, const LeftChain *of_left, const int32_t *right,
                           const RightChain *of_right, Size count, Quarter sums[4]) {
#pragma GCC unroll 1
    for (int quarter = 0; quarter < 4; quarter++) {
        const int row = quarter / 2 * HALF_ROWS, column = quarter % 2 * HALF_COLUMNS;
        const int fits = of_left->squares[quarter / 2] * of_right->squares[quarter % 2] < 0x1p30f;
        if (fits) add_narrow_chain(left + row, of_left->offsets + row, right + column, count, sums[quarter]);
        else add_wide_chain(left + row, right + column, count, sums[quarter]);
    }
}

AVX2 __attribute__((noinline)) static void add_class(Quarter sums[4], float size, Products out) {
    for (int quarter = 0; quarter < 4; quarter++)
        for (int i = 0; i < HALF_ROWS; i++)
            for (int j = 0; j < 2; j++) {
                float *place = &out[quarter / 2 * HALF_ROWS + i][quarter % 2 * HALF_COLUMNS + 8 * j];
                const __m256 sum = _mm256_cvtepi32_ps(sums[quarter][i][j]);
                _mm256_store_ps(place, _mm256_fmadd_ps(sum, _mm256_set1_ps(size), _mm256_load_ps(place)));
                sums[quarter][i][j] = _mm256_setzero_si256();
            }
}

AVX2 static void multiply_avx2(const int32_t *left, const int32_t *right, const Classes *classes, Products out) {
    const LeftChain *of_left = left_chains(left, classes);
    const RightChain *of_right = right_chains(right, classes);
    Quarter sums[4] = {0};
    memset(out, 0, sizeof(Products));
    for (Size class = 0, word = 0; class < classes->count; class++) {
        left += PANEL_ROWS;
        while (word < classes->ends[class]) {
            const Size count = least(CHAIN_WORDS, classes->ends[class] - word);
            /* With a constant, the loop over the words is unrolled. */
            if (count == CHAIN_WORDS) add_chain(left, of_left++, right, of_right++, CHAIN_WORDS, sums);
            else add_chain(left, of_left++, right, of_right++, count, sums);
            left += count * PANEL_ROWS;
            right += count * PANEL_COLUMNS;
            word += count;
        }
        add_class(sums, classes->sizes[class], out);
    }
}
