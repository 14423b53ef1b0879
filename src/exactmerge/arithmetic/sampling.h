/* A random sample of the entries of every rank's start. sampling.py has the argument. Part of loops.h. */

/* For each entry of a lot, no less than the size of its term at any rank. The rest of the lot gets zeros. */
TARGET INLINE void OWN(bound_lot)(const Grid *grid, const Bounding *job, Size row, Size first, int count,
                                  double *restrict bounds) {
    int32_t cells[LOT];
    const Size entry = row * grid->columns + first;
    const double *restrict steps = grid->column_steps + first, *restrict reaches = job->column_reach + first;
    const double row_step = grid->row_steps[row] * (1 + 0x1p-10), row_reach = job->row_reach[row] * (1 + 0x1p-10);
    const double least_normal = job->least_normal, most_missed = grid->centred ? 0.5 : 1.0;
    const double unit = 1.25 * job->unit; /* The quarter covers the rounding of the sums, the tail's above all. */
    OWN(widen)(job->base + entry * ITEM_BYTES[job->kind], job->kind, count, bounds);
    load_cells(grid->cells, entry, count, cells);
    for (int i = 0; i < count; i++) {
        const double step = row_step * steps[i];
        const double size = fabs(bounds[i]) + (abs(count_of(cells[i])) + 1) * step + row_reach * reaches[i];
        const double rounding = unit * power_of(size, least_normal);
        bounds[i] = 2 * rounding * (most_missed * step + rounding);
    }
    for (int i = count; i < LOT; i++) bounds[i] = 0;
}

TARGET static void OWN(bound_lots)(const Grid *grid, const Bounding *job, Size rows, double *sums) {
    double bounds[LOT] __attribute__((aligned(64)));
    for (Size row = 0; row < rows; row++)
        for (Size first = 0; first < grid->columns; first += LOT) {
            const Size left = grid->columns - first;
            if (left >= LOT) {
                OWN(bound_lot)(grid, job, row, first, LOT, bounds);
            } else {
                OWN(bound_lot)(grid, job, row, first, (int)left, bounds);
            }
            Doubles parts[4] = {0};
            for (int i = 0; i < LOT; i += 4 * LANES)
                for (int part = 0; part < 4; part++) parts[part] += AT(Doubles, bounds + i + part * LANES);
            *sums++ = OWN(sum_of)(parts[0] + parts[1] + parts[2] + parts[3]);
        }
}

/* Replaces each lot by the entry that lies so far into the lot's bounds, and that distance by the entry's bound. */
TARGET static void OWN(pick)(const Grid *grid, const Bounding *job, int64_t *places, double *sizes, Size count) {
    double bounds[LOT] __attribute__((aligned(64)));
    const Size lots_in_row = padded(grid->columns, LOT) / LOT;
    for (Size i = 0; i < count; i++) {
        const Size row = places[i] / lots_in_row, first = places[i] % lots_in_row * LOT;
        const int length = (int)least(LOT, grid->columns - first);
        OWN(bound_lot)(grid, job, row, first, length, bounds);
        int at = 0;
        for (double left = sizes[i]; at < length - 1 && left >= bounds[at]; at++) left -= bounds[at];
        places[i] = row * grid->columns + first + at;
        sizes[i] = bounds[at];
    }
}

/* The sum of the terms from each rank on, in the order of `tile`. Zeros follow the terms. */
TARGET INLINE void OWN(tails)(const float *terms, Size ranks, double *tails) {
    for (Size rank = 0; rank <= ranks; rank += 8 * LANES) {
        Floats totals[4] = {0};
        for (Size first = rank; first < ranks; first += CHAIN) {
            Floats sums[4] = {0};
            for (Size k = first; k < least(first + CHAIN, ranks); k++)
                for (int part = 0; part < 4; part++) sums[part] += AT(Floats, terms + k + part * 2 * LANES);
            for (int part = 0; part < 4; part++) totals[part] += sums[part];
        }
        for (int i = 0; i < 8 * LANES; i++) tails[rank + i] = ((const float *)totals)[i];
    }
}

/* The same in the order of `wide_tile`. */
TARGET INLINE void OWN(wide_tails)(const double *terms, Size ranks, double *tails) {
    for (Size rank = 0; rank <= ranks; rank += 4 * LANES) {
        Doubles sums[4] = {0};
        for (Size k = rank; k < ranks; k++)
            for (int part = 0; part < 4; part++) sums[part] += AT(Doubles, terms + k + part * LANES);
        memcpy(tails + rank, sums, sizeof sums);
    }
}

/* Replaces each change by the base plus that change, rounded as in `fold`. */
TARGET INLINE void OWN(round_each)(double base, double *restrict changes, Size count, uint32_t noise, Kind kind) {
    if (kind == BF16) {
        for (Size i = 0; i < count; i++) changes[i] = float_of(dithered(base, changes[i], noise, 8, 7) << 16);
    } else if (kind == F16) {
        for (Size i = 0; i < count; i++) changes[i] = from_float16(dithered(base, changes[i], noise, 5, 10));
    } else {
        for (Size i = 0; i < count; i++) changes[i] = float_of(dithered(base, changes[i], noise, 8, 23));
    }
}

TARGET INLINE void OWN(sample_entry)(const Grid *grid, Sampling *job, Size entry, double residual, double bound) {
    const Size ranks = job->ranks, room = sampling_room(ranks), starts = padded(ranks + 1, 2 * LANES);
    const Size row = entry / grid->columns, column = entry % grid->columns;
    double *restrict wide_terms = job->scratch, *restrict changes = wide_terms + room;
    double *restrict rounded = changes + room, *restrict exact = rounded + room;
    float *restrict terms = (float *)(exact + room);
    const AnyU16 *b = job->b + row * ranks, *a = job->a + column * ranks;
    for (Size k = 0; k < ranks; k++) wide_terms[k] = terms[k] = from_bfloat16(b[k]) * from_bfloat16(a[k]);

    double base, on_grid = 0;
    OWN(widen)(job->base + entry * ITEM_BYTES[job->kind], job->kind, 1, &base);
    OWN(add_grid)(grid, row, column, 1, &on_grid);
    double merged = exact[ranks] = base + residual;
    for (Size k = ranks; k--;) exact[k] = merged += wide_terms[k];

    OWN(tails)(terms, ranks, changes);
    const double surveyed = base + residual + (job->surveyed_head ? changes[0] : 0);
    if (job->out_kind == F32) OWN(wide_tails)(wide_terms, ranks, changes);
    for (Size k = 0; k < starts; k++) rounded[k] = changes[k] += on_grid;
    OWN(round_each)(base, rounded, starts, dither_at(job->key, (uint32_t)entry), job->out_kind);

    const double unit = job->unit * power_of(merged, job->least_normal);
    const double guess = job->unit * power_of(surveyed, job->least_normal);
    const double overrated = guess * guess - unit * unit, known = (on_grid - residual) * (on_grid - residual);
    const double beyond = BEYOND[job->out_kind], scale = 1 / bound, *restrict shares = job->shares;
    double *restrict sums = job->sums, *restrict squares = sums + ranks + 1;
    for (Size k = 0; k <= ranks; k++) {
        const uint64_t is_in_range = -(uint64_t)(fabs(base + changes[k]) < beyond);
        const double missed = double_of(bits_of_double(rounded[k] - exact[k]) & is_in_range);
        const double term = (missed * missed - known + shares[k] * overrated) * scale;
        sums[k] += term;
        squares[k] += term * term;
    }
}

TARGET static void OWN(sample)(const Grid *grid, Sampling *job) {
    for (Size i = 0; i < job->count; i++)
        OWN(sample_entry)(grid, job, job->positions[i], job->residuals[i], job->bounds[i]);
}
