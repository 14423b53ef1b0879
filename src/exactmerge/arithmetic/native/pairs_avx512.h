/* The product of float64 panels by Winograd's inner product, for cores that add in other units than they multiply in.
   Of every three components the first two are *paired*. With l on the left and r on the right,

       l0 r0 + l1 r1  =  (l0 + r1) (l1 + r0)  -  l0 l1  -  r0 r1

   The last two terms are a row's offset and a column's. The sums l + r would drown the smaller side, so the panels are
   *balanced* first, by powers of two: each component's sides get about the same norm, and then each row and each column
   a norm from 1 to 2. The terms of an entry are then at most 3.5 times its row's norm times its column's. They are
   summed in chains of a third of the depth, so the bound on the error's norm is under that of `multiply`.
   journal/paired-products.md has the steps. */

#define PAIRS __attribute__((target("avx2,fma,avx512f,avx512bw,avx512dq,avx512vl")))
#define UNROLLED(i, count) _Pragma("GCC unroll 16") for (int i = 0; i < (count); i++)

enum { TRIPLE = 3, PAIRED_CHAIN = 29 * TRIPLE, VECTOR = 8 };

/* Of eight rows or columns of balanced panels. */
typedef struct {
    AnyDouble sizes[VECTOR]; /* that undo their scaling */
    AnyDouble offsets[VECTOR];
} Terms;

/* One side's panels, each of which is (capacity, width). */
typedef struct {
    double *values;
    Size panels, capacity, width;
} PanelSide;

PAIRS INLINE void add_component_squares(PanelSide side, Size depth, __m512d *sums) {
    for (Size panel = 0; panel < side.panels; panel++)
        for (Size k = 0; k < depth; k++)
            for (Size at = 0; at < side.width; at += VECTOR) {
                const __m512d value = _mm512_loadu_pd(side.values + (panel * side.capacity + k) * side.width + at);
                sums[k] = _mm512_fmadd_pd(value, value, sums[k]);
            }
}

/* Eight positions of one panel. Where all values are zero so is the size, and the product stays exactly zero. */
PAIRS INLINE void balance_positions(double *values, Size width, Size depth, const double *scales, Terms *terms) {
    __m512d squares[2] = {0}, offsets = {0};
    for (Size k = 0; k < depth; k += 2)
        UNROLLED(own, 2) {
            if (k + own == depth) break;
            const __m512d value = _mm512_loadu_pd(values + (k + own) * width) * scales[k + own];
            squares[own] = _mm512_fmadd_pd(value, value, squares[own]);
        }
    const __m512d norms = _mm512_sqrt_pd(squares[0] + squares[1]);
    const __m512d sizes = (__m512d)((__m512i)norms & _mm512_set1_epi64(0x7ffll << 52));
    const __m512d inverses = _mm512_maskz_div_pd(_mm512_cmpneq_pd_mask(sizes, (__m512d){0}), _mm512_set1_pd(1), sizes);
    for (Size k = 0; k < depth; k++)
        _mm512_storeu_pd(values + k * width, _mm512_loadu_pd(values + k * width) * scales[k] * inverses);
    for (Size first = 0; first < depth; first += PAIRED_CHAIN) {
        __m512d chain = {0};
        for (Size k = first; k + TRIPLE <= least(first + PAIRED_CHAIN, depth); k += TRIPLE)
            chain = _mm512_fmadd_pd(_mm512_loadu_pd(values + k * width), _mm512_loadu_pd(values + (k + 1) * width), chain);
        offsets += chain;
    }
    _mm512_storeu_pd(terms->sizes, sizes);
    _mm512_storeu_pd(terms->offsets, offsets);
}

PAIRS INLINE void balance_side(PanelSide side, Size depth, const double *scales, Terms *terms) {
    for (Size panel = 0; panel < side.panels; panel++)
        for (Size at = 0; at < side.width; at += VECTOR)
            balance_positions(side.values + panel * side.capacity * side.width + at, side.width, depth, scales, terms++);
}

/* Returns false if there is no memory. */
PAIRS static bool balance_panels(const Panels *panels, Size depth, Terms *of_rows, Terms *of_columns) {
    const PanelSide left = {panels->left, padded(panels->rows, PANEL_ROWS) / PANEL_ROWS, panels->capacity, PANEL_ROWS};
    const PanelSide right = {panels->right, padded(panels->columns, PANEL_COLUMNS) / PANEL_COLUMNS, panels->capacity,
                             PANEL_COLUMNS};
    __m512d *squares = aligned_alloc(64, 3 * depth * sizeof *squares);
    if (!squares) return false;
    memset(squares, 0, 2 * depth * sizeof *squares);
    add_component_squares(right, depth, squares + depth);
    add_component_squares(left, depth, squares);
    double *left_scales = (double *)(squares + 2 * depth), *right_scales = left_scales + depth;
    for (Size k = 0; k < depth; k++) {
        const double of_left = _mm512_reduce_add_pd(squares[k]), of_right = _mm512_reduce_add_pd(squares[depth + k]);
        const bool is_zero = of_left == 0 || of_right == 0;
        left_scales[k] = is_zero ? 0 : exp2(rint((log2(of_right) - log2(of_left)) / 4));
        right_scales[k] = is_zero ? 0 : 1 / left_scales[k];
    }
    balance_side(left, depth, left_scales, of_rows);
    balance_side(right, depth, right_scales, of_columns);
    free(squares);
    return true;
}

typedef __m512d HalfTile[PANEL_ROWS][2]; /* by half of a panel's columns */

/* In assembly, since GCC 12 would gather the additions at the front, and spill them. */
PAIRS INLINE __m512d plus(__m512d one, __m512d other) {
    __m512d sum;
    __asm__("vaddpd %2, %1, %0" : "=v"(sum) : "v"(one), "v"(other));
    return sum;
}

PAIRS INLINE void add_triple(HalfTile sums, const double *left, const double *right) {
    __m512d values[TRIPLE][2];
    UNROLLED(at, 2 * TRIPLE) values[at / 2][at % 2] = _mm512_loadu_pd(right + at / 2 * PANEL_COLUMNS + at % 2 * VECTOR);
    UNROLLED(i, PANEL_ROWS) {
        const int other = (i + PANEL_ROWS / 2) % PANEL_ROWS; /* No sum then waits for the instruction before it. */
        const __m512d first = _mm512_set1_pd(left[i]), second = _mm512_set1_pd(left[PANEL_ROWS + i]);
        const __m512d third = _mm512_set1_pd(left[2 * PANEL_ROWS + other]);
        UNROLLED(j, 2) {
            sums[i][j] = accumulate_wide_avx512(sums[i][j], plus(first, values[1][j]), plus(second, values[0][j]));
            sums[other][j] = accumulate_wide_avx512(sums[other][j], third, values[2][j]);
        }
    }
}

/* The first half of a tile fetches its place in the total, and the second a quarter of a left panel. */
PAIRS INLINE void add_chains(const double *left, const double *right, Size depth, HalfTile out, const Ahead *ahead,
                             const int half) {
    size_t turn = 0;
    for (Size k = 0; k < depth;) {
        const Size end = least(k + PAIRED_CHAIN, depth);
        HalfTile sums;
        UNROLLED(at, 2 * PANEL_ROWS) sums[at / 2][at % 2] = _mm512_setzero_pd();
        for (; k + TRIPLE <= end; k += TRIPLE, turn++) {
            if (half) __builtin_prefetch((const void *)(ahead->panels + 16 * k), 0, 2);
            else fetch_total(ahead, turn);
            add_triple(sums, left + k * PANEL_ROWS, right + k * PANEL_COLUMNS);
        }
        for (; k < end; k++)
            UNROLLED(at, 2 * PANEL_ROWS) {
                const __m512d value = _mm512_loadu_pd(right + k * PANEL_COLUMNS + at % 2 * VECTOR);
                sums[at / 2][at % 2] = accumulate_wide_avx512(sums[at / 2][at % 2], _mm512_set1_pd(left[k * PANEL_ROWS + at / 2]), value);
            }
        UNROLLED(at, 2 * PANEL_ROWS) out[at / 2][at % 2] += sums[at / 2][at % 2];
    }
}

typedef struct {
    Panels panels;
    Size depth;
    const Terms *of_rows, *of_columns;
    double *total;
    int keep; /* whether the product is added to the total, or stored there */
} PairedProduct;

PAIRS INLINE void add_paired_tile(const PairedProduct *job, Size row, Size column, const Ahead *ahead) {
    const Size columns = job->panels.columns, rows = least(PANEL_ROWS, job->panels.rows - row);
    const double *left = (double *)job->panels.left + row * job->panels.capacity;
    const double *right = (double *)job->panels.right + column * job->panels.capacity;
    const Terms *of_rows = job->of_rows + row / VECTOR, *of_columns = job->of_columns + column / VECTOR;
    HalfTile tile[2];
    UNROLLED(i, PANEL_ROWS)
        UNROLLED(j, 4) tile[j / 2][i][j % 2] = -of_rows->offsets[i] - _mm512_loadu_pd(of_columns[j].offsets);
    add_chains(left, right, job->depth, tile[0], ahead, 0);
    add_chains(left, right + 2 * VECTOR, job->depth, tile[1], ahead, 1);
    for (Size j = 0; j < 4 && column + j * VECTOR < columns; j++) {
        const __mmask8 inside = (1u << least(VECTOR, columns - column - j * VECTOR)) - 1, kept = job->keep ? inside : 0;
        const __m512d sizes = _mm512_loadu_pd(of_columns[j].sizes);
        for (Size i = 0; i < rows; i++) {
            double *out = job->total + (row + i) * columns + column + j * VECTOR;
            const __m512d before = _mm512_maskz_loadu_pd(kept, out);
            _mm512_mask_storeu_pd(out, inside, _mm512_fmadd_pd(tile[j / 2][i][j % 2], sizes * of_rows->sizes[i], before));
        }
    }
}

/* In the order of `multiply`. */
PAIRS static void multiply_balanced(const PairedProduct *job) {
    const Size columns = job->panels.columns, strip = STRIP / 2;
    for (Size first = 0; first < columns; first += strip)
        for (Size row = 0; row < job->panels.rows; row += PANEL_ROWS)
            for (Size column = first; column < least(first + strip, columns); column += PANEL_COLUMNS) {
                const uintptr_t next_left = (uintptr_t)((double *)job->panels.left + (row + PANEL_ROWS) * job->panels.capacity);
                const Ahead ahead = {next_left + (column - first) / PANEL_COLUMNS * 16 * job->depth,
                                     (uintptr_t)(job->total + row * columns + column), 8 * columns};
                add_paired_tile(job, row, column, &ahead);
            }
}
