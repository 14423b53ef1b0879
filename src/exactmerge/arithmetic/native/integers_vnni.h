/* The kernels of integers.h with AVX-512 VNNI, which multiplies sixteen words at once. They are never halved.

   A run is four words. The runs' multipliers are powers of two and fall, so the sums are doubled on the way from each to
   the next, as in Horner's scheme.

   Zen 4 has two units that multiply, and two more that only add. To use those, the first two words of a run can
   be *paired*, by Winograd's inner product. With l on the left and r on the right,

       l0 r0 + l1 r1  =  (l0 + r1 + 128) (l1 + r0)  -  (l0 + 128) l1  -  (r1 + 128) r0

   The last two terms are a row's offset and a column's. See journal/paired-products.md. */

#define VNNI __attribute__((target("avx2,fma,avx512f,avx512bw,avx512vnni")))

enum { RUN_WORDS = CHAIN_WORDS / 2, VNNI_ROWS = 8 };

#define RAISE _mm512_set1_epi8(-128)

/* In assembly, since GCC 12 copies the sums around the intrinsic. */
#define ADD_PRODUCTS(sum, unsigned_side, signed_side) \
    __asm__("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(unsigned_side), "v"(signed_side))
#define SHIFT_UP(sum, bits) __asm__("vpsllvd %1, %0, %0" : "+v"(sum) : "v"(bits))
#define ADD_WORDS(sum, part) __asm__("vpaddd %1, %0, %0" : "+v"(sum) : "v"(part))

VNNI INLINE __m512i dots(__m512i unsigned_side, __m512i signed_side) {
    return _mm512_dpbusd_epi32(_mm512_setzero_si512(), unsigned_side, signed_side);
}

VNNI INLINE __m512i signed_dots(__m512i one, __m512i other) {
    return _mm512_sub_epi32(dots(one ^ RAISE, other), dots(RAISE, other));
}

/* Of the sizes of two words' components, side by side. Each half of the result has those of eight positions. */
VNNI INLINE __m512i peaks_of(__m512i first_sizes, __m512i second_sizes) {
    __m512i peaks = _mm512_max_epu8(_mm512_unpacklo_epi32(first_sizes, second_sizes),
                                    _mm512_unpackhi_epi32(first_sizes, second_sizes));
    peaks = _mm512_max_epu8(peaks, _mm512_shuffle_epi32(peaks, _MM_PERM_BADC));
    return _mm512_max_epu8(peaks, _mm512_shuffle_i32x4(peaks, peaks, _MM_PERM_CDAB));
}

VNNI INLINE void take_off(int32_t *offsets, __m512i terms, int multiplier) {
    const __m512i own = _mm512_mullo_epi32(terms, _mm512_set1_epi32(multiplier));
    _mm512_store_si512(offsets, _mm512_sub_epi32(_mm512_load_si512(offsets), own));
}

/* A run's words are (RUN_WORDS, 2 halves of the panel). */
VNNI INLINE void describe_left_run(Chain *chain, int run, int multiplier, const bool in_pairs) {
    for (int half = 0; half < 2; half++) {
        const __m512i *words = (const __m512i *)chain->words + 2 * RUN_WORDS * run + half;
        __m512i terms = in_pairs ? dots(words[0] ^ RAISE, words[2]) : _mm512_setzero_si512();
        for (int word = 2 * in_pairs; word < RUN_WORDS; word++) ADD_PRODUCTS(terms, RAISE, words[2 * word]);
        take_off(chain->offsets + half * HALF_SIDE, terms, multiplier);
        if (!in_pairs) continue;
        const __m512i peaks = peaks_of(_mm512_abs_epi8(words[0]), _mm512_abs_epi8(words[2]));
        chain->pair_peaks[run][2 * half] = peaks[0];
        chain->pair_peaks[run][2 * half + 1] = peaks[4];
    }
}

VNNI INLINE void describe_right_run(Chain *chain, int run, int multiplier, const bool in_pairs) {
    __m512i *words = (__m512i *)chain->words + 2 * RUN_WORDS * run;
    if (in_pairs) {
        const __m512i peaks = peaks_of(_mm512_max_epu8(_mm512_abs_epi8(words[2]), _mm512_abs_epi8(words[3])),
                                       _mm512_max_epu8(_mm512_abs_epi8(words[0]), _mm512_abs_epi8(words[1])));
        chain->pair_peaks[run][0] = _mm512_max_epu8(peaks, _mm512_shuffle_i32x4(peaks, peaks, _MM_PERM_BADC))[0];
        for (int half = 0; half < 2; half++)
            take_off(chain->offsets + half * HALF_SIDE, dots(words[2 + half] ^ RAISE, words[half]), multiplier);
    }
    for (int i = 2 * in_pairs; i < 2 * RUN_WORDS; i++) words[i] ^= RAISE;
}

VNNI INLINE void describe_runs(Chain *chain, const int16_t *multipliers, bool is_left, const bool in_pairs) {
    memset(chain->offsets, 0, sizeof chain->offsets);
    for (int run = 0; run < 2; run++) {
        if (is_left) describe_left_run(chain, run, multipliers[run], in_pairs);
        else describe_right_run(chain, run, multipliers[run], in_pairs);
    }
    if (!is_left) return;
    /* On the left, each band's words go side by side. */
    Words by_word;
    memcpy(by_word, chain->words, sizeof by_word);
    for (int band = 0; band < SIDE / VNNI_ROWS; band++)
        for (int word = 0; word < CHAIN_WORDS; word++) {
            const __m256i own = LOAD(by_word + 4 * (word * SIDE + band * VNNI_ROWS));
            STORE(chain->words + 4 * (band * CHAIN_WORDS + word) * VNNI_ROWS, own);
        }
}

typedef __m512i Band[VNNI_ROWS][2]; /* the sums of VNNI_ROWS rows by all of a panel's columns */

#define FACTOR(word, row) _mm512_set1_epi32(factors[(word) * VNNI_ROWS + (row)])

VNNI INLINE void add_word(Band sums, const AnyU32 *factors, const __m512i *values, const int word, const int row) {
    const __m512i factor = FACTOR(word, row);
    ADD_PRODUCTS(sums[row][0], values[2 * word], factor);
    ADD_PRODUCTS(sums[row][1], values[2 * word + 1], factor);
}

VNNI INLINE void add_plain_run(Band sums, const AnyU32 *factors, const __m512i *values) {
#pragma GCC unroll 4
    for (int word = 0; word < RUN_WORDS; word++)
#pragma GCC unroll 8
        for (int i = 0; i < VNNI_ROWS; i++) add_word(sums, factors, values, word, i);
}

/* Each row has one pair and two plain words, so that all four units always find work. */
VNNI INLINE void add_paired_run(Band sums, const AnyU32 *factors, const __m512i *values) {
#pragma GCC unroll 8
    for (int i = 0; i < VNNI_ROWS; i++) {
        const __m512i first = FACTOR(0, i), second = FACTOR(1, i);
#pragma GCC unroll 2
        for (int half = 0; half < 2; half++)
            ADD_PRODUCTS(sums[i][half], _mm512_add_epi8(first, values[2 + half]), _mm512_add_epi8(second, values[half]));
        add_word(sums, factors, values, 2, (i + 3) % VNNI_ROWS);
        add_word(sums, factors, values, 3, (i + 6) % VNNI_ROWS);
    }
}

/* Adds the same, where a pair's sums may leave 8 bits. Their product is multiplied out. */
VNNI INLINE void add_wide_paired_run(Band sums, const AnyU32 *factors, const __m512i *values) {
    __asm__ volatile("" : "+r"(factors), "+r"(values)); /* Or GCC loads for both ways before it chooses, and spills. */
    const __m512i of_columns[2] = {signed_dots(values[2] ^ RAISE, values[0]), signed_dots(values[3] ^ RAISE, values[1])};
#pragma GCC unroll 8
    for (int i = 0; i < VNNI_ROWS; i++) {
        const __m512i first = FACTOR(0, i), of_row = signed_dots(first, FACTOR(1, i));
#pragma GCC unroll 2
        for (int half = 0; half < 2; half++) {
            ADD_PRODUCTS(sums[i][half], first ^ RAISE, values[half]);
            ADD_WORDS(sums[i][half], _mm512_add_epi32(of_row, of_columns[half]));
        }
#pragma GCC unroll 3
        for (int word = 1; word < RUN_WORDS; word++) add_word(sums, factors, values, word, i);
    }
}

VNNI INLINE void shift_band(Band sums, int multiplier, int next) {
    const __m512i bits = _mm512_set1_epi32(__builtin_ctz(multiplier) - __builtin_ctz(next));
#pragma GCC unroll 16
    for (int at = 0; at < 2 * VNNI_ROWS; at++) SHIFT_UP(sums[at / 2][at % 2], bits);
}

/* With each chain it fetches a sixteenth of a chain's bytes of the next left panel. */
VNNI INLINE void multiply_band(const Chain *left, const Chain *right, Runs runs, Size band, Ahead ahead, Band out,
                               const bool in_pairs) {
    Band sums;
#pragma GCC unroll 8
    for (int i = 0; i < VNNI_ROWS; i++) sums[i][0] = sums[i][1] = _mm512_setzero_si512();
    int multiplier = runs.multipliers[0];
    for (size_t chain = 0; chain < (size_t)runs.chains; chain++, left++, right++) {
        fetch_total(&ahead, chain);
#pragma GCC unroll 2
        for (int run = 0; run < 2; run++, ahead.panels += sizeof(Chain) / 32) {
            const AnyU32 *factors = (const AnyU32 *)left->words + (band * CHAIN_WORDS + run * RUN_WORDS) * VNNI_ROWS;
            const __m512i *values = (const __m512i *)right->words + 2 * RUN_WORDS * run;
            __builtin_prefetch((const void *)ahead.panels, 0, 2);
            prefetch((const char *)factors + sizeof(Chain), 4 * RUN_WORDS * VNNI_ROWS);
            if (__builtin_expect(runs.multipliers[2 * chain + run] != multiplier, 0)) {
                shift_band(sums, multiplier, runs.multipliers[2 * chain + run]);
                multiplier = runs.multipliers[2 * chain + run];
            }
            if (!in_pairs)
                add_plain_run(sums, factors, values);
            else if (__builtin_expect(!((left->pair_peaks[run][band] + right->pair_peaks[run][0]) & RAISE[0]), 1))
                add_paired_run(sums, factors, values);
            else
                add_wide_paired_run(sums, factors, values);
        }
    }
    shift_band(sums, multiplier, 1);
#pragma GCC unroll 16
    for (int at = 0; at < 2 * VNNI_ROWS; at++) out[at / 2][at % 2] = sums[at / 2][at % 2];
}

/* Into so many of the total's columns. */
VNNI INLINE void add_row(const Product *job, const __m512i *sums, int32_t offset, const __m512i *offsets, Size columns,
                         double *out) {
    const uint32_t inside = columns < SIDE ? (1u << columns) - 1 : ~0u;
    for (int first = 0; first < least(SIDE, columns); first += 8) {
        const __m256i own = _mm256_add_epi32(((const __m256i *)sums)[first / 8], ((const __m256i *)offsets)[first / 8]);
        const __m512d product = _mm512_cvtepi32_pd(_mm256_add_epi32(own, _mm256_set1_epi32(offset)));
        const __mmask8 mask = inside >> first;
        const __m512d before = _mm512_maskz_loadu_pd(job->keep ? mask : 0, out + first);
        _mm512_mask_storeu_pd(out + first, mask, _mm512_fmadd_pd(product, _mm512_set1_pd(job->scale), before));
    }
}

VNNI INLINE void sum_offsets(const Chain *panel, Size chains, __m512i *out) {
    out[0] = out[1] = _mm512_setzero_si512();
    for (const Chain *chain = panel; chain < panel + chains; chain++)
        for (int half = 0; half < 2; half++)
            out[half] = _mm512_add_epi32(out[half], _mm512_load_si512(chain->offsets + half * HALF_SIDE));
}

VNNI INLINE void add_bands(const Product *job, const Block *block, const bool in_pairs) {
    const Size chains = job->runs.chains;
    __m512i of_rows[2], of_columns[BLOCK_PANELS][2];
    for (Size j = 0; j * SIDE < block->columns; j++) sum_offsets(block->right + j * chains, chains, of_columns[j]);
    for (Size i = 0; i * SIDE < block->rows; i++) {
        sum_offsets(block->left + i * chains, chains, of_rows);
        for (Size j = 0; j * SIDE < block->columns; j++)
            for (Size first = 0; first < least(SIDE, block->rows - i * SIDE); first += VNNI_ROWS) {
                const Size rows = least(VNNI_ROWS, block->rows - i * SIDE - first), band = first / VNNI_ROWS;
                double *corner = block->total + (i * SIDE + first) * job->stride + j * SIDE;
                const uintptr_t next_left = (uintptr_t)(block->left + (i + 1) * chains);
                const Ahead ahead = {next_left + (4 * j + band) * chains * sizeof(Chain) / 16, (uintptr_t)corner, 8 * job->stride};
                Band sums;
                multiply_band(block->left + i * chains, block->right + j * chains, job->runs, band, ahead, sums, in_pairs);
                for (Size row = 0; row < rows; row++)
                    add_row(job, sums[row], ((const AnyU32 *)of_rows)[first + row], of_columns[j],
                            block->columns - j * SIDE, corner + row * job->stride);
            }
    }
}

VNNI static void describe_plainly(Chain *chain, const int16_t *multipliers, bool is_left) {
    describe_runs(chain, multipliers, is_left, false);
}

VNNI static void describe_in_pairs(Chain *chain, const int16_t *multipliers, bool is_left) {
    describe_runs(chain, multipliers, is_left, true);
}

VNNI static void add_block_plainly(const Product *job, const Block *block) { add_bands(job, block, false); }
VNNI static void add_block_in_pairs(const Product *job, const Block *block) { add_bands(job, block, true); }

static const Kernel VNNI_KERNEL = {4, describe_plainly, add_block_plainly};
static const Kernel PAIRING_KERNEL = {4, describe_in_pairs, add_block_in_pairs};
