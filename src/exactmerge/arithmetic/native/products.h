/* Products of panels, in float32 and in float64. Part of loops.h.

   BLAS would need a temporary as large as the result, and a second pass to add that to a float64 sum or round it. */

/* In assembly on x86-64, since GCC 12 copies and spills the sums of an unrolled loop around the intrinsic. */
TARGET INLINE Floats OWN(accumulate)(Floats sum, Floats one, Floats other) {
#if LANES > 2
    __asm__("vfmadd231ps %2, %1, %0" : "+v"(sum) : "v"(one), "v"(other));
    return sum;
#else
    return FMA(one, other, sum);
#endif
}

TARGET INLINE Doubles OWN(accumulate_wide)(Doubles sum, Doubles one, Doubles other) {
#if LANES > 2
    __asm__("vfmadd231pd %2, %1, %0" : "+v"(sum) : "v"(one), "v"(other));
    return sum;
#else
    return WIDE_FMA(one, other, sum);
#endif
}

/* Some rows of a tile by some vectors of its columns. Both counts are constants, so the sums stay in registers. */
TARGET INLINE void OWN(block)(const float *left, const float *right, Size depth, float *tile, Size stride, const int rows,
                              const int vectors) {
    for (Size first = 0; first < depth; first += CHAIN) {
        Floats sums[PANEL_ROWS][4];
        for (int i = 0; i < rows; i++)
            for (int v = 0; v < vectors; v++) sums[i][v] = (Floats){0};
        const Size last = least(first + CHAIN, depth);
        Size k = first;
#pragma GCC unroll 4
        do {
            for (int i = 0; i < rows; i++) {
                const Floats factor = left[k * PANEL_ROWS + i] - (Floats){0};
                for (int v = 0; v < vectors; v++)
                    sums[i][v] = OWN(accumulate)(sums[i][v], factor, AT(Floats, right + k * PANEL_COLUMNS + v * 2 * LANES));
            }
        } while (++k < last);
#pragma GCC unroll 8
        for (int i = 0; i < rows; i++)
#pragma GCC unroll 4
            for (int v = 0; v < vectors; v++) {
                Floats *place = (Floats *)(tile + i * stride + v * 2 * LANES);
                if (first) sums[i][v] += *place;
                *place = sums[i][v];
            }
    }
}

/* The product of two panels. Every entry is summed in the same order, whatever the instruction set. */
TARGET INLINE void OWN(tile)(const float *left, const float *right, Size depth, float *tile, Size stride) {
    /* AVX2 has the registers for twelve sums, and eight would barely cover the time that each takes. */
    const int rows = LANES == 4 ? 6 : TILE_ROWS;
    for (int row = 0; row + rows <= PANEL_ROWS; row += rows)
        for (int column = 0; column < PANEL_COLUMNS; column += 4 * LANES)
            OWN(block)(left + row, right + column, depth, tile + row * stride + column, stride, rows, 2);
    if (LANES == 4) OWN(block)(left + rows, right, depth, tile + rows * stride, stride, 2, 4);
}

/* One panel of rows by one strip of columns, widened into `out`. */
TARGET INLINE void OWN(strip)(const Panels *panels, Size depth, Size row, Size first, double *out, Size stride) {
    const Size rows = least(PANEL_ROWS, panels->rows - row), columns = least(STRIP, panels->columns - first);
    const float *left = (float *)panels->left + row * panels->capacity;
    float tile[PANEL_ROWS][PANEL_COLUMNS] __attribute__((aligned(64)));
    for (Size column = 0; column < columns; column += PANEL_COLUMNS) {
        const Size width = least(PANEL_COLUMNS, columns - column);
        /* The next panel of rows, a slice with each tile. */
        for (Size k = column * depth / columns; k < (column + width) * depth / columns; k += 2)
            __builtin_prefetch(left + (panels->capacity + k) * PANEL_ROWS);
        OWN(tile)(left, (float *)panels->right + (first + column) * panels->capacity, depth, (float *)tile,
                  PANEL_COLUMNS);
        for (Size i = 0; i < rows; i++) {
            double *line = out + i * stride + column;
            if (width < PANEL_COLUMNS) {
                for (Size j = 0; j < width; j++) line[j] = tile[i][j];
                continue;
            }
            for (int j = 0; j < PANEL_COLUMNS; j += LANES) AT(Doubles, line + j) = WIDEN(AT(HalfFloats, &tile[i][j]));
        }
    }
}

typedef Doubles OWN(WideSums)[TILE_ROWS][2];

TARGET INLINE void OWN(add_component)(OWN(WideSums) sums, const double *left, const double *right) {
    const Doubles low = AT(Doubles, right), high = AT(Doubles, right + LANES);
#pragma GCC unroll 8
    for (int i = 0; i < TILE_ROWS; i++) {
        const Doubles factor = left[i] - (Doubles){0};
        sums[i][0] = OWN(accumulate_wide)(sums[i][0], factor, low);
        sums[i][1] = OWN(accumulate_wide)(sums[i][1], factor, high);
    }
}

/* Like `tile`, for float64 panels. `ahead` may be NULL. Otherwise a quarter of a left panel's bytes are fetched. */
TARGET INLINE void OWN(wide_tile)(const double *left, const double *right, Size depth, double tile[][PANEL_COLUMNS],
                                  const Ahead *ahead) {
    for (int row = 0; row < PANEL_ROWS; row += TILE_ROWS)
        for (int column = 0; column < PANEL_COLUMNS; column += 2 * LANES) {
            OWN(WideSums) sums;
#pragma GCC unroll 8
            for (int i = 0; i < TILE_ROWS; i++) sums[i][0] = sums[i][1] = (Doubles){0};
            size_t k = 0;
            for (; k + 4 <= (size_t)depth; k += 4) {
                if (ahead && !row && !column) fetch_total(ahead, k / 4);
                if (ahead && !row && column == 2 * LANES) __builtin_prefetch((const void *)(ahead->panels + 16 * k), 0, 2);
#pragma GCC unroll 4
                for (size_t own = k; own < k + 4; own++) {
                    OWN(add_component)(sums, left + own * PANEL_ROWS + row, right + own * PANEL_COLUMNS + column);
                }
            }
            for (; k < (size_t)depth; k++)
                OWN(add_component)(sums, left + k * PANEL_ROWS + row, right + k * PANEL_COLUMNS + column);
#pragma GCC unroll 16
            for (int at = 0; at < 2 * TILE_ROWS; at++) AT(Doubles, &tile[row + at / 2][column + at % 2 * LANES]) = sums[at / 2][at % 2];
        }
}

/* Some rows of the product of float64 panels, added to `total` if `keep` and else stored there. */
TARGET static void OWN(multiply)(const Panels *panels, Size depth, Size first_row, Size last_row, double *total,
                                 int keep) {
    const Size columns = panels->columns, capacity = panels->capacity, strip = STRIP / 2; /* as many bytes as in float32 */
    const double *left = panels->left, *right = panels->right;
    double tile[PANEL_ROWS][PANEL_COLUMNS] __attribute__((aligned(64)));
    for (Size first = 0; first < columns; first += strip)
        for (Size row = first_row; row < last_row; row += PANEL_ROWS)
            for (Size column = first; column < least(first + strip, columns); column += PANEL_COLUMNS) {
                const Size rows = least(PANEL_ROWS, panels->rows - row), width = least(PANEL_COLUMNS, columns - column);
                double *corner = total + row * columns + column;
                const uintptr_t next_left = (uintptr_t)(left + (row + PANEL_ROWS) * capacity);
                const Ahead ahead = {next_left + (column - first) / PANEL_COLUMNS * 16 * depth, (uintptr_t)corner, 8 * columns};
                OWN(wide_tile)(left + row * capacity, right + column * capacity, depth, tile, &ahead);
                for (Size i = 0; i < rows; i++) {
                    double *line = corner + i * columns;
                    for (Size j = 0; j < width; j++) line[j] = keep ? line[j] + tile[i][j] : tile[i][j];
                }
            }
}

/* Returns the squares of the line's new values, lane by lane. */
TARGET INLINE Doubles OWN(add_line)(double *line, const double *product, double scale, const AnyDouble *plus,
                                    double lift, Size width) {
    Doubles squares = {0};
    Size j = 0;
    for (; j + LANES <= width; j += LANES) {
        Doubles value = (AT(Doubles, line + j) + AT(Doubles, product + j)) * scale + AT(Doubles, plus + j);
        value = value + lift - lift;
        AT(Doubles, line + j) = value;
        squares += value * value;
    }
    for (; j < width; j++) {
        line[j] = (line[j] + product[j]) * scale + plus[j] + lift - lift;
        squares[0] += line[j] * line[j];
    }
    return squares;
}

/* total = (total + left right) * scale + plus, in float64 and in one pass. Returns the sum of its squares.
   It is rounded to multiples of `step`, which is a power of two or else 0. */
TARGET static double OWN(add_product)(const Panels *factors, double *total, double scale, const char *plus,
                                      double step) {
    const double lift = 0x1.8p52 * step; /* A sum with this has its last place at `step`. */
    const Size columns = factors->columns, depth = factors->capacity;
    const double *left = factors->left, *right = factors->right;
    double tile[PANEL_ROWS][PANEL_COLUMNS] __attribute__((aligned(64)));
    Doubles squares = {0};
    for (Size first = 0; first < columns; first += STRIP)
        for (Size row = 0; row < factors->rows; row += PANEL_ROWS)
            for (Size column = first; column < least(first + STRIP, columns); column += PANEL_COLUMNS) {
                const Size rows = least(PANEL_ROWS, factors->rows - row), corner = row * columns + column;
                const Size width = least(PANEL_COLUMNS, columns - column);
                for (Size i = 0; i < rows; i++)
                    for (int j = 0; j < PANEL_COLUMNS; j += 8) {
                        __builtin_prefetch(total + corner + i * columns + j, 1);
                        if (plus) __builtin_prefetch((const AnyDouble *)plus + corner + i * columns + j);
                    }
                OWN(wide_tile)(left + row * depth, right + column * depth, depth, tile, NULL);
                for (Size i = 0; i < rows; i++) {
                    const AnyDouble *extra = plus ? (const AnyDouble *)plus + corner + i * columns : ZEROS;
                    squares += OWN(add_line)(total + corner + i * columns, tile[i], scale, extra, lift, width);
                }
            }
    return OWN(sum_of)(squares);
}
