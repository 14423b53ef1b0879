/* Float64 products of a long factor, as it lies in memory. Part of loops.h.

   BLAS would copy the factor first, and wait for memory while it does. It lost: see journal/spill.md. */

/* Adds TILE_ROWS rows by two vectors of columns to `out`, and meanwhile fetches as many cache lines as it is deep. */
TARGET INLINE void OWN(thin_tile)(const ThinProduct *job, Size row, Size first, Size depth, const double *right,
                                  double *out, const char *ahead) {
    const Size stride = padded(job->columns, THIN_COLUMNS), step = job->is_transposed ? job->rows : 1;
    const double *lines[TILE_ROWS];
    Doubles sums[TILE_ROWS][2];
    for (int i = 0; i < TILE_ROWS; i++) {
        lines[i] = job->left + first * step + least(row + i, job->rows - 1) * (job->is_transposed ? 1 : job->depth);
        for (int half = 0; half < 2; half++) sums[i][half] = AT(Doubles, out + i * stride + half * LANES);
    }
#pragma GCC unroll 2
    for (Size k = 0; k < depth; k++) {
        const Doubles low = AT(Doubles, right + 2 * k * LANES), high = AT(Doubles, right + (2 * k + 1) * LANES);
        __builtin_prefetch(ahead + 64 * k, 0, 2);
        for (int i = 0; i < TILE_ROWS; i++) {
            const Doubles factor = lines[i][k * step] - (Doubles){0};
            sums[i][0] = WIDE_FMA(factor, low, sums[i][0]);
            sums[i][1] = WIDE_FMA(factor, high, sums[i][1]);
        }
    }
    for (int i = 0; i < TILE_ROWS; i++)
        for (int half = 0; half < 2; half++) AT(Doubles, out + i * stride + half * LANES) = sums[i][half];
}

/* Some rows of the product, from some of its terms. `next` are the two stretches of memory that the next call reads. */
TARGET INLINE void OWN(thin_block)(const ThinProduct *job, Size first_row, Size last_row, Size first, Size depth,
                                   const char *next[2][2]) {
    double right[THIN_DEPTH * 2 * LANES] __attribute__((aligned(64)));
    for (Size column = 0; column < job->columns; column += 2 * LANES) {
        const Size width = least(2 * LANES, job->columns - column);
        if (width < 2 * LANES) memset(right, 0, sizeof right);
        for (Size k = 0; k < depth; k++) {
            const double *from = job->right + (first + k) * job->columns + column;
            if (width == 2 * LANES) memcpy(right + 2 * k * LANES, from, 2 * LANES * sizeof *from);
            else memcpy(right + 2 * k * LANES, from, width * sizeof *from);
        }
        const Size end = job->is_gram ? least(last_row, column + 2 * LANES) : last_row;
        for (Size row = first_row; row < end; row += TILE_ROWS) {
            const char **ahead = next[next[0][0] >= next[0][1]];
            double *out = job->out + row * padded(job->columns, THIN_COLUMNS) + column;
            OWN(thin_tile)(job, row, first, depth, right, out, ahead[0] < ahead[1] ? ahead[0] : (const char *)right);
            ahead[0] += 64 * depth;
        }
    }
}

TARGET static void OWN(add_thin_product)(const ThinProduct *job) {
    const Size height = job->is_transposed ? job->rows : THIN_DEPTH;
    for (Size row = 0; row < job->rows; row += height) {
        const double *below = job->left + (row + height) * job->depth;
        const char *next[2][2] = {{(const char *)below, (const char *)(below + height * job->depth)}};
        for (Size first = 0; first < job->depth; first += THIN_DEPTH) {
            for (int end = 0; job->is_transposed && end < 2; end++) {
                next[0][end] = (const char *)(job->left + (first + (1 + end) * THIN_DEPTH) * job->rows);
                next[1][end] = (const char *)(job->right + (first + (1 + end) * THIN_DEPTH) * job->columns);
            }
            OWN(thin_block)(job, row, least(row + height, job->rows), first, least(THIN_DEPTH, job->depth - first), next);
        }
    }
}
