/* Components of small integers, packed for their products. batches.py says what they are for.

   Components are rows of int8, from -127 to 127. Four of them make a word. Components of one class share a power of
   two, so their products are summed exactly, in int32. A class is cut into chains of a few words, for integers_avx2.h.

   A panel of rows holds, for each class, the word that takes the other side's 128 off again and then its own words. A
   `LeftChain` for each chain follows. A panel of columns holds its words, and then a `RightChain` for each chain. */

#include <immintrin.h>

#define AVX2 __attribute__((target("avx2,fma")))
#define LOAD(from) _mm256_loadu_si256((const __m256i *)(from))
#define STORE(to, words) _mm256_storeu_si256((__m256i *)(to), words)

enum {
    LINE = 64, /* int8 values in a cache line */
    CHAIN_WORDS = 8,
};

typedef struct {
    const int8_t *values;
    Size length;
} Rows;

typedef struct {
    const int32_t *ends; /* of each class, in words */
    const float *sizes;  /* of each class's products, over `scale` */
    Size count;
    double scale;
    Size words, chains; /* of all classes */
} Classes;

/* A lane is the first or the last two components of each of a chain's words, at one row or column. `squares` bounds
   the sum of any lane's squares, in each half of the panel. */
typedef struct {
    int16_t offsets[PANEL_ROWS][2]; /* -128 times each lane's sum, wrapped around */
    float squares[2], unused[PANEL_ROWS - 2];
} __attribute__((may_alias)) LeftChain;

typedef struct {
    float squares[2];
} __attribute__((may_alias)) RightChain;

typedef float Products[PANEL_ROWS][PANEL_COLUMNS] __attribute__((aligned(64)));

INLINE Size left_depth(const Classes *classes) { return classes->words + classes->count + 2 * classes->chains; }

INLINE Size right_depth(const Classes *classes) {
    return classes->words + padded(2 * classes->chains, PANEL_COLUMNS) / PANEL_COLUMNS;
}

INLINE LeftChain *left_chains(const int32_t *panel, const Classes *classes) {
    return (LeftChain *)(panel + (classes->words + classes->count) * PANEL_ROWS);
}

INLINE RightChain *right_chains(const int32_t *panel, const Classes *classes) {
    return (RightChain *)(panel + classes->words * PANEL_COLUMNS);
}

/* Eight values, of which only `count` are there. The others are zero. */
AVX2 INLINE __m128i load_eight(const int8_t *values, Size count) {
    int64_t bytes = 0;
    if (count >= 8) memcpy(&bytes, values, 8);
    else if (count > 0) memcpy(&bytes, values, count);
    return _mm_cvtsi64_si128(bytes);
}

/* Eight positions of four components, as words. */
AVX2 INLINE __m256i interleave(const Rows *rows, const int32_t *order, Size first) {
    __m256i words = _mm256_setzero_si256();
    for (int part = 0; part < 4; part++) {
        const __m128i bytes = load_eight(rows->values + order[part] * rows->length + first, rows->length - first);
        words |= _mm256_slli_epi32(_mm256_cvtepu8_epi32(bytes), 8 * part);
    }
    return words;
}

/* Rows lie a power of two apart, which the processor's own prefetching does not follow. */
INLINE void prefetch_word(const Rows *rows, const int32_t *order, Size first) {
    for (int part = 0; part < 4; part++) __builtin_prefetch(rows->values + order[part] * rows->length + first);
}

AVX2 INLINE __m256i pair_sums(__m256i words) { return _mm256_maddubs_epi16(_mm256_set1_epi8(1), words); }

/* The sums stop at UINT16_MAX. */
AVX2 INLINE __m256i add_squares(__m256i squares, __m256i words) {
    const __m256i sizes = _mm256_abs_epi8(words);
    return _mm256_adds_epu16(squares, _mm256_maddubs_epi16(sizes, sizes));
}

AVX2 INLINE float largest_lane(__m128i squares) {
    const uint16_t largest = (uint16_t)~_mm_cvtsi128_si32(_mm_minpos_epu16(~squares));
    return largest == UINT16_MAX ? INFINITY : largest;
}

AVX2 INLINE void describe_right(const int32_t *words, Size count, RightChain *chain) {
    for (int half = 0; half < 2; half++) {
        __m256i squares[2] = {0};
        for (Size word = 0; word < count; word++)
            for (int part = 0; part < 2; part++) {
                const __m256i raised = LOAD(words + word * PANEL_COLUMNS + 16 * half + 8 * part);
                squares[part] = add_squares(squares[part], raised ^ _mm256_set1_epi8(-128));
            }
        const __m256i larger = _mm256_max_epu16(squares[0], squares[1]);
        chain->squares[half] = largest_lane(_mm_max_epu16(_mm256_castsi256_si128(larger), _mm256_extracti128_si256(larger, 1)));
    }
}

/* A pair whose sum is over 128 could saturate as it is multiplied, so it counts as infinite. */
AVX2 INLINE void describe_left(const int32_t *words, Size count, LeftChain *chain) {
    __m256i squares = _mm256_setzero_si256(), sums = _mm256_setzero_si256();
    for (Size word = 0; word < count; word++) {
        const __m256i values = LOAD(words + word * PANEL_ROWS), pairs = pair_sums(values);
        squares = add_squares(squares, values);
        squares |= _mm256_cmpgt_epi16(_mm256_abs_epi16(pairs), _mm256_set1_epi16(128));
        sums = _mm256_add_epi16(sums, pairs);
    }
    STORE(chain->offsets, _mm256_mullo_epi16(sums, _mm256_set1_epi16(-128)));
    chain->squares[0] = largest_lane(_mm256_castsi256_si128(squares));
    chain->squares[1] = largest_lane(_mm256_extracti128_si256(squares, 1));
}

/* The processor takes one side unsigned, so this one gains 128. `out` is (panels, right_depth, PANEL_COLUMNS). */
AVX2 static void pack_right(const Rows *rows, const int32_t *order, const Classes *classes, int32_t *out) {
    const Size width = padded(rows->length, PANEL_COLUMNS), depth = right_depth(classes);
    for (Size line = 0; line < width; line += LINE) {
        const Size line_end = least(line + LINE, width);
        for (Size word = 0; word < classes->words; word++) {
            prefetch_word(rows, order + 4 * least(word + 8, classes->words - 1), line);
            for (Size at = line; at < line_end; at += 8) {
                int32_t *to = out + (at / PANEL_COLUMNS * depth + word) * PANEL_COLUMNS + at % PANEL_COLUMNS;
                STORE(to, interleave(rows, order + 4 * word, at) ^ _mm256_set1_epi8(-128));
            }
        }
        for (Size at = line; at < line_end; at += PANEL_COLUMNS) {
            const int32_t *panel = out + at * depth;
            RightChain *chain = right_chains(panel, classes);
            for (Size class = 0, first = 0; class < classes->count; first = classes->ends[class++])
                for (Size word = first; word < classes->ends[class]; word += CHAIN_WORDS)
                    describe_right(panel + word * PANEL_COLUMNS, least(CHAIN_WORDS, classes->ends[class] - word), chain++);
        }
    }
}

/* All that a panel of rows holds besides its words. */
AVX2 INLINE void describe_panel(int32_t *panel, const Classes *classes) {
    LeftChain *chain = left_chains(panel, classes);
    for (Size class = 0, first = 0; class < classes->count; first = classes->ends[class++]) {
        const Size count = classes->ends[class] - first;
        int32_t *words = panel + (first + class + 1) * PANEL_ROWS;
        __m256i offsets = _mm256_setzero_si256();
        for (Size word = 0; word < count; word++) {
            const __m256i pairs = pair_sums(LOAD(words + word * PANEL_ROWS));
            offsets = _mm256_add_epi32(offsets, _mm256_madd_epi16(pairs, _mm256_set1_epi16(-128)));
        }
        STORE(words - PANEL_ROWS, offsets);
        for (Size word = 0; word < count; word += CHAIN_WORDS)
            describe_left(words + word * PANEL_ROWS, least(CHAIN_WORDS, count - word), chain++);
    }
}

/* `out` is (panels of a multiple of LINE rows, left_depth, PANEL_ROWS). */
AVX2 static void pack_left(const Rows *rows, const int32_t *order, const Classes *classes, int32_t *out) {
    const Size depth = left_depth(classes);
    for (Size line = 0; line < rows->length; line += LINE) {
        for (Size class = 0, word = 0; class < classes->count; class++)
            for (; word < classes->ends[class]; word++) {
                prefetch_word(rows, order + 4 * least(word + 8, classes->words - 1), line);
                for (Size at = line; at < line + LINE; at += PANEL_ROWS)
                    STORE(out + at * depth + (word + class + 1) * PANEL_ROWS, interleave(rows, order + 4 * word, at));
            }
        for (Size at = line; at < line + LINE; at += PANEL_ROWS) describe_panel(out + at * depth, classes);
    }
}

/* Some rows of a product of packed panels. They are added to `total` if `keep`, and else stored there. */
typedef struct {
    const int32_t *left, *right;
    const Classes *classes;
    Size first_row, last_row, columns;
    double *total;
    int keep;
} Product;

/* The product of two panels. Classes come smallest first, so the float32 sum of them is rounded about once. */
typedef void Multiply(const int32_t *left, const int32_t *right, const Classes *classes, Products out);

AVX2 INLINE void add_row(const float *products, double scale, Size width, int keep, double *out) {
    if (width < PANEL_COLUMNS) {
        for (Size j = 0; j < width; j++) out[j] = __builtin_fma(products[j], scale, keep ? out[j] : 0);
        return;
    }
    for (int j = 0; j < PANEL_COLUMNS; j += 4) {
        const __m256d product = _mm256_cvtps_pd(_mm_load_ps(products + j));
        const __m256d before = keep ? _mm256_loadu_pd(out + j) : _mm256_setzero_pd();
        _mm256_storeu_pd(out + j, _mm256_fmadd_pd(product, _mm256_set1_pd(scale), before));
    }
}

/* The panels of `strip` columns stay in the second-level cache. */
AVX2 static void multiply_integers(const Product *job, Multiply *multiply, Size strip) {
    const Size depth = left_depth(job->classes), columns = job->columns;
    const Size slice = depth * PANEL_ROWS * PANEL_COLUMNS / strip;
    Products products;
    for (Size first = 0; first < columns; first += strip)
        for (Size row = job->first_row; row < job->last_row; row += PANEL_ROWS)
            for (Size column = first; column < least(first + strip, columns); column += PANEL_COLUMNS) {
                const Size rows = least(PANEL_ROWS, job->last_row - row);
                double *out = job->total + row * columns + column;
                for (Size i = 0; i < rows; i++) prefetch((char *)(out + i * columns), PANEL_COLUMNS * sizeof *out);
                /* The next panel of rows, a slice with each panel of columns. */
                const int32_t *next = job->left + (row + PANEL_ROWS) * depth + (column - first) / PANEL_COLUMNS * slice;
                prefetch((const char *)next, slice * sizeof *next);
                multiply(job->left + row * depth, job->right + column * right_depth(job->classes), job->classes, products);
                for (Size i = 0; i < rows; i++)
                    add_row(products[i], job->classes->scale, columns - column, job->keep, out + i * columns);
            }
}
