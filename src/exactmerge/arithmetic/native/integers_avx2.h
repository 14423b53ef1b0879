/* The kernel of integers.h without VNNI. journal/integer-products.md has the ways that were slower.

   vpmaddubsw multiplies 32 pairs, but widening its sums to int32 takes as long again. So a chain's products are summed
   in 16 bits and widened once, wherever the Cauchy-Schwarz inequality shows that the sums fit. They may wrap around on
   the way. The other chains are widened word by word. Both ways are exact.

   A lane is the first or the last two components of each of a chain's words, at one row or column. It holds one run,
   whose multiplier costs nothing, since widening is a multiplication anyway. */

enum { BAND_ROWS = 4 };

#define UNBOUNDED INT32_MAX

AVX2 INLINE int32_t largest_of(__m256i values) {
    const __m128i larger = _mm_max_epu16(_mm256_castsi256_si128(values), _mm256_extracti128_si256(values, 1));
    return (uint16_t)~_mm_cvtsi128_si32(_mm_minpos_epu16(~larger));
}

/* `squares` exceeds the sum of any lane's squares. A peak is the size of a pair's sum on the left, and a raised value on
   the right. */
AVX2 INLINE void describe_half(Chain *chain, int half, const bool is_left) {
    __m256i most_squares = {0}, peaks = {0};
    for (int at = half * HALF_SIDE; at < (half + 1) * HALF_SIDE; at += 8) {
        __m256i squares = {0}, sums = {0};
        for (int word = 0; word < CHAIN_WORDS; word++) {
            int8_t *place = chain->words + 4 * (word * SIDE + at);
            const __m256i values = LOAD(place), sizes = _mm256_abs_epi8(values);
            squares = _mm256_adds_epu16(squares, _mm256_maddubs_epi16(sizes, sizes));
            if (is_left) {
                const __m256i pairs = _mm256_maddubs_epi16(_mm256_set1_epi8(1), values);
                peaks = _mm256_max_epu16(peaks, _mm256_abs_epi16(pairs));
                sums = _mm256_add_epi16(sums, pairs);
            } else {
                const __m256i raised = values ^ _mm256_set1_epi8(-128);
                peaks = _mm256_max_epu8(peaks, raised);
                STORE(place, raised);
            }
        }
        if (is_left) STORE(chain->offsets + at, _mm256_mullo_epi16(sums, _mm256_set1_epi16(-128)));
        most_squares = _mm256_max_epu16(most_squares, squares);
    }
    if (!is_left) peaks = _mm256_srli_epi16(_mm256_max_epu8(peaks, _mm256_slli_epi16(peaks, 8)), 8);
    const int32_t largest = largest_of(most_squares);
    chain->squares[half] = largest == UINT16_MAX || chain->excess ? UNBOUNDED : largest + 1;
    chain->peaks[half] = largest_of(peaks);
}

AVX2 static void describe_for_avx2(Chain *chain, const int16_t *multipliers, bool is_left) {
    for (int half = 0; half < 2; half++) {
        if (is_left) describe_half(chain, half, true);
        else describe_half(chain, half, false);
    }
}

/* As a float, since that is only a load on every processor. */
AVX2 INLINE __m256i broadcast(const void *word) {
    float value;
    memcpy(&value, word, sizeof value);
    return _mm256_castps_si256(_mm256_set1_ps(value));
}

/* In assembly, since GCC 12 reorders the additions and then runs out of registers. */
#define ADD_16(sum, part) __asm__("vpaddw %1, %0, %0" : "+x"(sum) : "x"(part))
#define ADD_32(sum, part) __asm__("vpaddd %1, %0, %0" : "+x"(sum) : "x"(part))

/* BAND_ROWS rows by half of the columns. */
AVX2 INLINE void add_narrow_band(const Chain *left, const Chain *right, Size row, Size column, __m256i multipliers,
                                 Sums out) {
    const int8_t *factors = left->words + 4 * row, *values = right->words + 4 * column;
    __asm__ volatile("" : "+r"(values)); /* Or GCC copies them to the stack, for the next band. */
    __m256i lanes[BAND_ROWS][2];
#pragma GCC unroll 8
    for (int word = 0; word < CHAIN_WORDS; word++) {
        const __m256i halves[2] = {LOAD(values + 4 * SIDE * word), LOAD(values + 4 * SIDE * word + 32)};
        for (int i = 0; i < BAND_ROWS; i++) {
            const __m256i factor = broadcast(factors + 4 * (SIDE * word + i));
            for (int j = 0; j < 2; j++) {
                const __m256i products = _mm256_maddubs_epi16(halves[j], factor);
                if (word == 0) lanes[i][j] = _mm256_add_epi16(products, broadcast(left->offsets + row + i));
                else ADD_16(lanes[i][j], products);
            }
        }
    }
    for (int i = 0; i < BAND_ROWS; i++)
        for (int j = 0; j < 2; j++) {
            uint32_t *place = &out[row + i][column + 8 * j];
            STORE(place, _mm256_add_epi32(LOAD(place), _mm256_madd_epi16(lanes[i][j], multipliers)));
        }
}

/* The right side's signs move to the left, and then no pair of products saturates. */
AVX2 static void add_wide_words(const int8_t *factors, const int8_t *values, int8_t raised_by, __m256i multipliers,
                                uint32_t *out) {
    for (int column = 0; column < HALF_SIDE; column += 8)
        for (int row = 0; row < HALF_SIDE; row += 8) {
            __m256i sums[8];
#pragma GCC unroll 8
            for (int i = 0; i < 8; i++) sums[i] = LOAD(out + (row + i) * SIDE + column);
#pragma GCC unroll 2
            for (int word = 0; word < CHAIN_WORDS; word++) {
                const __m256i own = LOAD(values + 4 * (word * SIDE + column)) ^ _mm256_set1_epi8(raised_by);
                const __m256i sizes = _mm256_abs_epi8(own);
                const int8_t *words = factors + 4 * (word * SIDE + row);
#pragma GCC unroll 8
                for (int i = 0; i < 8; i++) {
                    const __m256i factor = _mm256_sign_epi8(broadcast(words + 4 * i), own);
                    ADD_32(sums[i], _mm256_madd_epi16(_mm256_maddubs_epi16(sizes, factor), multipliers));
                }
            }
#pragma GCC unroll 8
            for (int i = 0; i < 8; i++) STORE(out + (row + i) * SIDE + column, sums[i]);
        }
}

/* Half of the rows by half of the columns. */
AVX2 __attribute__((noinline)) static void add_wide_chain(const Chain *left, const Chain *right, Size row, Size column,
                                                          __m256i multipliers, Sums out) {
    const int8_t *const of_left[2] = {left->words, left->excess};
    for (int i = 0; i < 2 && of_left[i]; i++) {
        const int8_t *factors = of_left[i] + 4 * row;
        add_wide_words(factors, right->words + 4 * column, INT8_MIN, multipliers, &out[row][column]);
        if (right->excess) add_wide_words(factors, right->excess + 4 * column, 0, multipliers, &out[row][column]);
    }
}

/* No lane's sum leaves 16 bits, and no pair of products saturates. */
INLINE bool fits_16_bits(const Chain *left, int row_half, const Chain *right, int column_half) {
    const bool lanes_fit = (int64_t)left->squares[row_half] * right->squares[column_half] <= 1 << 30;
    return lanes_fit && left->peaks[row_half] * right->peaks[column_half] < 1 << 15;
}

AVX2 static void multiply_avx2(const Chain *left, const Chain *right, Runs runs, uintptr_t ahead, Sums out) {
    const int bands = 2 * SIDE / BAND_ROWS;
    memset(out, 0, sizeof(Sums));
    for (Size chain = 0; chain < runs.chains; chain++, left++, right++) {
        const __m256i multipliers = broadcast(runs.multipliers + 2 * chain);
#pragma GCC unroll 1
        for (int quarter = 0; quarter < 4; quarter++) {
            const Size first = quarter / 2 * HALF_SIDE, column = quarter % 2 * HALF_SIDE;
            if (!fits_16_bits(left, quarter / 2, right, quarter % 2)) {
                add_wide_chain(left, right, first, column, multipliers, out);
                continue;
            }
#pragma GCC unroll 1
            for (Size row = first; row < first + HALF_SIDE; row += BAND_ROWS, ahead += sizeof(Chain) / 2 / bands) {
                __builtin_prefetch((const void *)ahead, 0, 2);
                add_narrow_band(left, right, row, column, multipliers, out);
            }
        }
    }
}

/* The sign with which each of the seven products goes into each quarter of the result. */
static const int8_t RESULTS[7][4] = {
    {1, 0, 0, 1}, {0, 0, 1, -1}, {0, 1, 0, 1}, {1, 0, 1, 0}, {-1, 1, 0, 0}, {0, 0, 0, 1}, {1, 0, 0, 0},
};

AVX2 INLINE void add_signed(Sums product, int sign, Sums out) {
    for (int i = 0; i < SIDE; i++)
        for (int j = 0; j < SIDE; j += 8) {
            const __m256i term = _mm256_sign_epi32(LOAD(&product[i][j]), _mm256_set1_epi32(sign));
            STORE(&out[i][j], _mm256_add_epi32(LOAD(&out[i][j]), term));
        }
}

INLINE Sums *parts_at(const Product *job, const Block *block, Size row_panel, Size column_panel) {
    return block->parts + ((row_panel * BLOCK_PANELS + column_panel) << 2 * job->halved);
}

/* A block's panels stay in the second-level cache, and the tiles of row `i` share the fetching of what follows them.
   With each chain, tile `j` fetches half a chain's bytes from here on. */
INLINE uintptr_t ahead_of(const Chain *left, const Chain *right, Size chains, Size i, Size j) {
    const Size half_panels = 2 * (BLOCK_PANELS + i) + j % 2;
    return (uintptr_t)(j < 2 ? left : right) + half_panels * chains * sizeof(Chain) / 2;
}

AVX2 static void multiply_block(const Product *job, const Block *block) {
    const Size step = SIDE << job->halved, chains = job->runs.chains;
    for (Size number = 0; number < products_of(job); number++)
        for (Size i = 0; i * step < block->rows; i++)
            for (Size j = 0; j * step < block->columns; j++) {
                const Chain *left = block->left + number * BLOCK_PANELS * chains;
                const Chain *right = block->right + number * BLOCK_PANELS * chains;
                Sums product;
                multiply_avx2(left + i * chains, right + j * chains, job->runs, ahead_of(left, right, chains, i, j), product);
                Sums *parts = parts_at(job, block, i, j);
                for (int part = 0; part < 1 << 2 * job->halved; part++)
                    if (RESULTS[number][part]) add_signed(product, RESULTS[number][part], parts[part]);
            }
}

/* Takes one row of a tile, and leaves zeros. */
AVX2 INLINE void move_row(const Product *job, uint32_t *sums, Size width, double *out) {
    const __m256d scale = _mm256_set1_pd(job->scale);
    Size j = 0;
    for (; j + 4 <= width; j += 4) {
        const __m256d product = _mm256_cvtepi32_pd(_mm_load_si128((const __m128i *)(sums + j)));
        const __m256d before = job->keep ? _mm256_loadu_pd(out + j) : _mm256_setzero_pd();
        _mm256_storeu_pd(out + j, _mm256_fmadd_pd(product, scale, before));
    }
    for (; j < width; j++) out[j] = __builtin_fma((int32_t)sums[j], job->scale, job->keep ? out[j] : 0);
    for (j = 0; j < SIDE; j += 8) STORE(sums + j, _mm256_setzero_si256());
}

AVX2 static void move_to_total(const Product *job, const Block *block) {
    const Size step = SIDE << job->halved;
    for (Size row = 0; row < block->rows; row++)
        for (Size column = 0; column < block->columns; column += SIDE) {
            const int down = (row & (step - 1)) / SIDE, across = (column & (step - 1)) / SIDE;
            const int part = (down & 2) << 2 | (across & 2) << 1 | (down & 1) << 1 | (across & 1);
            Sums *parts = parts_at(job, block, row / SIDE >> job->halved, column / SIDE >> job->halved);
            double *out = block->total + row * job->stride + column;
            prefetch((const char *)((uintptr_t)out + job->stride * sizeof *out), SIDE * sizeof *out);
            move_row(job, parts[part][row % SIDE], least(SIDE, block->columns - column), out);
        }
}

static void add_block_avx2(const Product *job, const Block *block) {
    multiply_block(job, block);
    move_to_total(job, block);
}

static const Kernel AVX2_KERNEL = {1, describe_for_avx2, add_block_avx2};
