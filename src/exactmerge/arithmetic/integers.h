/* Sums of products of small integers, with AVX-512 VNNI. batches.py says what they are for.

   Components are rows of int8. Four of them make a word, of which the processor multiplies sixteen at once. Components
   of one class share a power of two, so their products are summed exactly, in int32. */

#include <immintrin.h>

#define TARGET __attribute__((target("avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")))

enum { LINE = 64 }; /* int8 values in a cache line */

typedef struct {
    const int8_t *values;
    Size length;
} Rows;

typedef struct {
    const int32_t *ends; /* of each class, in words */
    const float *sizes;  /* of each class's products, over `scale` */
    Size count;
    double scale;
} Classes;

INLINE Size words_of(const Classes *classes) { return classes->ends[classes->count - 1]; }

/* A panel of rows has one more word before each class. */
INLINE Size left_depth(const Classes *classes) { return words_of(classes) + classes->count; }

INLINE uint64_t first_bits(Size count) { return count >= 64 ? ~0ull : count <= 0 ? 0 : (1ull << count) - 1; }

/* Sixteen positions of four components, as words. */
TARGET INLINE __m512i interleave(const Rows *rows, const int32_t *order, Size first) {
    const __mmask16 inside = (__mmask16)first_bits(rows->length - first);
    __m512i words = _mm512_setzero_si512();
    for (int part = 0; part < 4; part++) {
        const __m128i bytes = _mm_maskz_loadu_epi8(inside, rows->values + order[part] * rows->length + first);
        words |= _mm512_slli_epi32(_mm512_cvtepu8_epi32(bytes), 8 * part);
    }
    return words;
}

/* Rows lie a power of two apart, which the processor's own prefetching does not follow. */
INLINE void prefetch_word(const Rows *rows, const int32_t *order, Size first) {
    for (int part = 0; part < 4; part++) __builtin_prefetch(rows->values + order[part] * rows->length + first);
}

/* VNNI takes one side unsigned, so this one gains 128. `out` is (panels, words, PANEL_COLUMNS). */
TARGET static void pack_right(const Rows *rows, const int32_t *order, Size words, int32_t *out) {
    const Size width = padded(rows->length, PANEL_COLUMNS);
    for (Size line = 0; line < width; line += LINE)
        for (Size word = 0; word < words; word++) {
            prefetch_word(rows, order + 4 * least(word + 8, words - 1), line);
            for (Size at = line; at < least(line + LINE, width); at += 16) {
                int32_t *to = out + (at / PANEL_COLUMNS * words + word) * PANEL_COLUMNS + at % PANEL_COLUMNS;
                _mm512_storeu_si512(to, interleave(rows, order + 4 * word, at) ^ _mm512_set1_epi8(-128));
            }
        }
}

TARGET INLINE void store_two_panels(int32_t *to, Size depth, __m512i words) {
    _mm256_storeu_si256((__m256i *)to, _mm512_castsi512_si256(words));
    _mm256_storeu_si256((__m256i *)(to + depth * PANEL_ROWS), _mm512_extracti64x4_epi64(words, 1));
}

/* The word before each class holds what takes the other side's 128 off again.
   `out` is (panels of a multiple of LINE rows, left_depth, PANEL_ROWS). */
TARGET static void pack_left(const Rows *rows, const int32_t *order, const Classes *classes, int32_t *out) {
    const Size depth = left_depth(classes), words = words_of(classes);
    for (Size line = 0; line < rows->length; line += LINE)
        for (Size class = 0, word = 0; class < classes->count; class++) {
            int32_t *panels = out + line * depth + class * PANEL_ROWS, *offsets = panels + word * PANEL_ROWS;
            __m512i gains[LINE / 16] = {0};
            for (; word < classes->ends[class]; word++) {
                prefetch_word(rows, order + 4 * least(word + 8, words - 1), line);
                for (int part = 0; part < LINE / 16; part++) {
                    const __m512i packed = interleave(rows, order + 4 * word, line + 16 * part);
                    gains[part] = _mm512_dpbusd_epi32(gains[part], _mm512_set1_epi8(-128), packed);
                    store_two_panels(panels + 16 * part * depth + (word + 1) * PANEL_ROWS, depth, packed);
                }
            }
            for (int part = 0; part < LINE / 16; part++) {
                const __m512i offset = _mm512_sub_epi32(_mm512_setzero_si512(), gains[part]);
                store_two_panels(offsets + 16 * part * depth, depth, offset);
            }
        }
}

/* In assembly, since GCC 12 copies the sums around the intrinsic. */
#define ADD_PRODUCTS(sum, unsigned_side, signed_side) \
    __asm__("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(unsigned_side), "v"(signed_side))

/* Classes come smallest first, so the float32 sum of them is rounded about once. */
TARGET INLINE void integer_tile(const int32_t *left, const int32_t *right, const Classes *classes,
                                __m512 tile[PANEL_ROWS][2]) {
    memset(tile, 0, PANEL_ROWS * sizeof *tile);
    for (Size class = 0, word = 0; class < classes->count; class++) {
        __m512i sums[PANEL_ROWS][2];
#pragma GCC unroll 8
        for (int i = 0; i < PANEL_ROWS; i++) sums[i][0] = sums[i][1] = _mm512_set1_epi32(left[i]);
        left += PANEL_ROWS;
        const Size end = classes->ends[class];
        do {
            const __m512i low = _mm512_loadu_si512(right), high = _mm512_loadu_si512(right + 16);
#pragma GCC unroll 8
            for (int i = 0; i < PANEL_ROWS; i++) {
                const __m512i factor = _mm512_set1_epi32(left[i]);
                ADD_PRODUCTS(sums[i][0], low, factor);
                ADD_PRODUCTS(sums[i][1], high, factor);
            }
            left += PANEL_ROWS;
            right += PANEL_COLUMNS;
        } while (++word < end);
        const __m512 size = _mm512_set1_ps(classes->sizes[class]);
#pragma GCC unroll 16
        for (int at = 0; at < 2 * PANEL_ROWS; at++) {
            __m512 *place = &tile[at / 2][at % 2];
            *place = _mm512_fmadd_ps(_mm512_cvtepi32_ps(sums[at / 2][at % 2]), size, *place);
        }
    }
}

TARGET INLINE void add_row(const __m512 *products, double scale, Size width, int keep, double *out) {
    for (int j = 0; j < PANEL_COLUMNS; j += 8) {
        const __mmask8 inside = (__mmask8)first_bits(width - j);
        const __m512d product = _mm512_cvtps_pd(_mm256_loadu_ps((const float *)products + j));
        const __m512d before = _mm512_maskz_loadu_pd(keep ? inside : 0, out + j);
        _mm512_mask_storeu_pd(out + j, inside, _mm512_fmadd_pd(product, _mm512_set1_pd(scale), before));
    }
}

/* Some rows of the product, added to `total` if `keep` and else stored there. */
TARGET static void multiply_integers(const int32_t *left, const int32_t *right, const Classes *classes, Size first_row,
                                     Size last_row, Size columns, double *total, int keep) {
    const Size depth = left_depth(classes), words = words_of(classes);
    __m512 tile[PANEL_ROWS][2];
    for (Size first = 0; first < columns; first += STRIP)
        for (Size row = first_row; row < last_row; row += PANEL_ROWS)
            for (Size column = first; column < least(first + STRIP, columns); column += PANEL_COLUMNS) {
                const Size rows = least(PANEL_ROWS, last_row - row);
                double *out = total + row * columns + column;
                for (Size i = 0; i < rows; i++) prefetch((char *)(out + i * columns), PANEL_COLUMNS * sizeof *out);
                /* The next panel of rows, a slice with each tile. */
                const Size slice = depth * PANEL_ROWS * PANEL_COLUMNS / STRIP;
                const int32_t *next = left + (row + PANEL_ROWS) * depth + (column - first) / PANEL_COLUMNS * slice;
                prefetch((const char *)next, slice * sizeof *next);
                integer_tile(left + row * depth, right + column * words, classes, tile);
                for (Size i = 0; i < rows; i++)
                    add_row(tile[i], classes->scale, columns - column, keep, out + i * columns);
            }
}

/* What is linear in the components, in float64. Each is added to one row of `drift`, and meets the probes. */
typedef struct {
    Size count;
    const int32_t *places; /* each component's row of `drift` */
    const double *weights;
    double *drift;       /* (rows, length) */
    double *probes;      /* (PROBES, length) */
    double *projections; /* (count, PROBES) */
} Linear;

/* On the right side the projections gain the components times the probes. On the left, `probes` are their images, and
   gain the components times the projections. */
TARGET INLINE void add_linear(const Rows *rows, const Linear *job, int is_left) {
    for (Size first = 0; first < rows->length; first += STRIP) {
        const Size width = least(STRIP, rows->length - first);
        __m512d probes[STRIP / 8][PROBES];
        for (Size i = 0; i < width; i += 8)
            for (int p = 0; p < PROBES; p++)
                probes[i / 8][p] = _mm512_maskz_loadu_pd(first_bits(width - i), job->probes + p * rows->length + first + i);
        for (Size k = 0; k < job->count; k++) {
            const int8_t *values = rows->values + k * rows->length + first;
            double *drift = job->drift + job->places[k] * rows->length + first;
            double *projections = job->projections + k * PROBES;
            const __m512d weight = _mm512_set1_pd(job->weights[k]);
            __m512d sums[PROBES];
            for (int p = 0; p < PROBES; p++) sums[p] = _mm512_set1_pd(is_left ? projections[p] : 0);
            prefetch((const char *)values + 4 * rows->length, width);
            for (Size i = 0; i < width; i += 8) {
                const __mmask8 inside = (__mmask8)first_bits(width - i);
                const __m512d value = _mm512_cvtepi64_pd(_mm512_cvtepi8_epi64(_mm_maskz_loadu_epi8(inside, values + i)));
                const __m512d before = _mm512_maskz_loadu_pd(inside, drift + i);
                _mm512_mask_storeu_pd(drift + i, inside, _mm512_fmadd_pd(value, weight, before));
                for (int p = 0; p < PROBES; p++) {
                    if (is_left) probes[i / 8][p] = _mm512_fmadd_pd(value, sums[p], probes[i / 8][p]);
                    else sums[p] = _mm512_fmadd_pd(value, probes[i / 8][p], sums[p]);
                }
            }
            for (int p = 0; !is_left && p < PROBES; p++) projections[p] += _mm512_reduce_add_pd(sums[p]);
        }
        for (Size i = 0; is_left && i < width; i += 8)
            for (int p = 0; p < PROBES; p++)
                _mm512_mask_storeu_pd(job->probes + p * rows->length + first + i, first_bits(width - i), probes[i / 8][p]);
    }
}

TARGET static void add_left(const Rows *rows, const Linear *job) { add_linear(rows, job, 1); }
TARGET static void add_right(const Rows *rows, const Linear *job) { add_linear(rows, job, 0); }
