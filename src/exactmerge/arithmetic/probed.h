/* Float32 products that meet a tile's float64 values and the probes while they are in the cache. Part of loops.h. */

TARGET INLINE void OWN(add_probes)(const Probing *job, size_t column, Doubles values, Doubles *sums) {
    const AnyDouble *probes = job->probes + (column - column % PANEL_COLUMNS) * PROBES + column % PANEL_COLUMNS;
    for (int p = 0; p < PROBES; p++) sums[p] = WIDE_FMA(values, AT(Doubles, probes + p * PANEL_COLUMNS), sums[p]);
}

/* Adds the product to one row's values, from column `first` on, and probes the product. */
TARGET INLINE void OWN(move_line)(const Probing *job, const float *product, Size row, Size first, Size columns,
                                  Doubles *sums) {
    const Size at = row * columns + first, width = least(STRIP, columns - first);
    const AnyDouble *update = job->update ? job->update + at : ZEROS;
    const AnyDouble *residual = job->residual ? job->residual + at : ZEROS;
    const double scale = job->scale, lift = 0x1.8p52 * job->step; /* A sum with this has its last place at `step`. */
    AnyDouble *out = job->out + at;
    for (Size j = 0; j < width; j += LANES) {
        __builtin_prefetch(out + columns + j, 1);
        if (job->update) __builtin_prefetch(update + 2 * columns + j);
        const Doubles value = WIDEN(AT(HalfFloats, product + j));
        OWN(add_probes)(job, first + j, value, sums);
        if (j + LANES > width) break;
        AT(Doubles, out + j) = value * scale + AT(Doubles, update + j) + AT(Doubles, residual + j) + lift - lift;
    }
    for (Size j = width - width % LANES; j < width; j++)
        out[j] = product[j] * scale + update[j] + residual[j] + lift - lift;
}

/* Scales the values and probes them. The last of `sums` gains the squares that they would have with the product. */
TARGET INLINE void OWN(measure_line)(const Probing *job, const float *product, Size row, Size first, Size columns,
                                     Doubles *sums) {
    const Size at = row * columns + first, width = least(STRIP, columns - first);
    const double scale = job->scale;
    AnyDouble *out = job->out + at;
    for (Size j = 0; j < width; j += LANES) {
        __builtin_prefetch(out + 2 * columns + j, 1);
        Doubles value;
        if (j + LANES <= width) {
            value = AT(Doubles, out + j) *= scale;
        } else {
            double last[LANES] = {0};
            for (Size lane = 0; j + lane < width; lane++) last[lane] = out[j + lane] *= scale;
            value = AT(Doubles, last);
        }
        OWN(add_probes)(job, first + j, value, sums);
        value += WIDEN(AT(HalfFloats, product + j));
        sums[PROBES] = WIDE_FMA(value, value, sums[PROBES]);
    }
}

/* A band of rows by a strip of columns. Each panel of the right factor is read from memory once for all of the rows. */
TARGET static __attribute__((noinline)) void OWN(multiply_band)(const Panels *factors, Size band, Size first,
                                                                float *lines) {
    const Size columns = factors->columns, depth = factors->capacity, height = least(BAND, factors->rows - band);
    const float *left = (const float *)factors->left + band * depth, *right = factors->right;
    for (Size column = first; column < least(first + STRIP, columns); column += PANEL_COLUMNS)
        for (Size row = 0; row < height; row += PANEL_ROWS) {
            const float *next = right + (column + PANEL_COLUMNS + row / PANEL_ROWS * AHEAD_FLOATS) * depth;
            float *tile = lines + row * STRIP + column - first;
            OWN(tile)(left + row * depth, right + column * depth, depth, tile, STRIP, next);
        }
}

TARGET static double OWN(probe)(const Panels *factors, const Probing *job) {
    float lines[BAND * STRIP] __attribute__((aligned(64))) = {0};
    double squares = 0;
    for (Size band = 0; band < factors->rows; band += BAND)
        for (Size first = 0; first < factors->columns; first += STRIP) {
            OWN(multiply_band)(factors, band, first, lines);
            for (Size row = band; row < least(band + BAND, factors->rows); row++) {
                Doubles sums[PROBES + 1] = {0};
                if (job->moves) OWN(move_line)(job, lines + (row - band) * STRIP, row, first, factors->columns, sums);
                else OWN(measure_line)(job, lines + (row - band) * STRIP, row, first, factors->columns, sums);
                for (int p = 0; p < PROBES; p++) job->images[row * PROBES + p] += OWN(sum_of)(sums[p]);
                squares += OWN(sum_of)(sums[PROBES]);
            }
        }
    return squares;
}
