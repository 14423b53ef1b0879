/* The kernel of integers.h with AVX-512 VNNI, which multiplies sixteen words at once. It is never halved.

   A run is four words. The runs' multipliers are powers of two and fall, so the sums are doubled on the way from each to
   the next, as in Horner's scheme. */

#define VNNI __attribute__((target("avx2,fma,avx512f,avx512vnni")))

enum { RUN_WORDS = CHAIN_WORDS / 2, VNNI_ROWS = 8 };

/* In assembly, since GCC 12 copies the sums around the intrinsic. */
#define ADD_PRODUCTS(sum, unsigned_side, signed_side) \
    __asm__("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(unsigned_side), "v"(signed_side))
#define SHIFT_UP(sum, bits) __asm__("vpsllvd %1, %0, %0" : "+v"(sum) : "v"(bits))

VNNI static void describe_for_vnni(Chain *chain, const int16_t *multipliers, bool is_left) {
    __m512i *words = (__m512i *)chain->words;
    const __m512i raise = _mm512_set1_epi32(0x80808080);
    if (!is_left) {
        for (int i = 0; i < 2 * CHAIN_WORDS; i++) words[i] ^= raise;
        return;
    }
    for (int half = 0; half < 2; half++) {
        __m512i offsets = {0};
        for (int run = 0; run < 2; run++) {
            __m512i sums = {0};
            for (int word = run * RUN_WORDS; word < (run + 1) * RUN_WORDS; word++)
                ADD_PRODUCTS(sums, raise, words[2 * word + half]);
            offsets = _mm512_sub_epi32(offsets, _mm512_mullo_epi32(sums, _mm512_set1_epi32(multipliers[run])));
        }
        _mm512_store_si512(chain->offsets + half * HALF_SIDE, offsets);
    }
    /* On the left, each band's words go side by side. */
    Words by_word;
    memcpy(by_word, chain->words, sizeof by_word);
    for (int band = 0; band < SIDE / VNNI_ROWS; band++)
        for (int word = 0; word < CHAIN_WORDS; word++) {
            const __m256i own = LOAD(by_word + 4 * (word * SIDE + band * VNNI_ROWS));
            STORE(chain->words + 4 * (band * CHAIN_WORDS + word) * VNNI_ROWS, own);
        }
}

/* VNNI_ROWS rows by all of the columns. */
VNNI INLINE void multiply_band(const Chain *left, const Chain *right, Runs runs, Size row, uintptr_t ahead,
                               const uint32_t *offsets, Sums out) {
    __m512i sums[VNNI_ROWS][2];
#pragma GCC unroll 8
    for (int i = 0; i < VNNI_ROWS; i++) sums[i][0] = sums[i][1] = _mm512_setzero_si512();
    for (size_t run = 0; run < 2 * (size_t)runs.chains; run++, ahead += sizeof(Chain) * VNNI_ROWS / (4 * SIDE)) {
        const int8_t *factors = left[run / 2].words + 4 * (row * CHAIN_WORDS + run % 2 * RUN_WORDS * VNNI_ROWS);
        const __m512i *values = (const __m512i *)right[run / 2].words + run % 2 * 2 * RUN_WORDS;
        __builtin_prefetch((const void *)ahead, 0, 2);
        prefetch((const char *)factors + sizeof(Chain), 4 * RUN_WORDS * VNNI_ROWS);
#pragma GCC unroll 4
        for (int word = 0; word < RUN_WORDS; word++)
#pragma GCC unroll 8
            for (int i = 0; i < VNNI_ROWS; i++) {
                const __m512i factor = _mm512_set1_epi32(((const AnyU32 *)factors)[word * VNNI_ROWS + i]);
                ADD_PRODUCTS(sums[i][0], values[2 * word], factor);
                ADD_PRODUCTS(sums[i][1], values[2 * word + 1], factor);
            }
        const int next = run + 1 < 2 * (size_t)runs.chains ? runs.multipliers[run + 1] : 1;
        if (next == runs.multipliers[run]) continue;
        const __m512i bits = _mm512_set1_epi32(__builtin_ctz(runs.multipliers[run]) - __builtin_ctz(next));
#pragma GCC unroll 16
        for (int at = 0; at < 2 * VNNI_ROWS; at++) SHIFT_UP(sums[at / 2][at % 2], bits);
    }
#pragma GCC unroll 16
    for (int at = 0; at < 2 * VNNI_ROWS; at++) {
        const __m512i sum = _mm512_add_epi32(sums[at / 2][at % 2], _mm512_set1_epi32(offsets[row + at / 2]));
        _mm512_store_si512(&out[row + at / 2][at % 2 * HALF_SIDE], sum);
    }
}

VNNI static void multiply_vnni(const Chain *left, const Chain *right, Runs runs, uintptr_t ahead, Sums out) {
    uint32_t offsets[SIDE] = {0};
    for (Size chain = 0; chain < runs.chains; chain++)
        for (int i = 0; i < SIDE; i++) offsets[i] += left[chain].offsets[i];
#pragma GCC unroll 1
    for (Size row = 0; row < SIDE; row += VNNI_ROWS)
        multiply_band(left, right, runs, row, ahead + row * runs.chains * sizeof(Chain) / (2 * SIDE), offsets, out);
}

static const Kernel VNNI_KERNEL = {4, describe_for_vnni, multiply_vnni};
