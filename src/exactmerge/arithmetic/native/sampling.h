/* A random sample of the entries of every rank's start. sampling.py has the argument. Part of loops.h. */

TARGET INLINE void OWN(magnitudes)(const char *restrict values, Kind kind, int count, float *restrict out) {
    if (kind == BF16) {
        for (int i = 0; i < count; i++) out[i] = from_bfloat16(((const AnyU16 *)values)[i] & 0x7fff);
    } else if (kind == F16) {
        for (int i = 0; i < count; i++) out[i] = from_float16(((const AnyU16 *)values)[i] & 0x7fff);
    } else if (kind == F32) {
        for (int i = 0; i < count; i++) out[i] = fabsf(float_of(((const AnyU32 *)values)[i]));
    } else {
        for (int i = 0; i < count; i++) out[i] = fabsf((float)((const AnyDouble *)values)[i]);
    }
}

/* For each entry of a lot, no less than the size of its term at any rank. The rest of the lot gets zeros. */
TARGET INLINE void OWN(bound_entries)(const Bounding *job, Size row, Size first, int count, float *restrict bounds) {
    int32_t cells[LOT];
    const Size entry = row * job->columns + first;
    const float *restrict steps = job->by_column + first, *restrict reaches = steps + job->columns;
    const float more = 1 + 0x1p-10f; /* than float32 loses, here and in a site's sum of the tail */
    const float row_step = job->by_row[2 * row] * more, row_reach = job->by_row[2 * row + 1] * more;
    const float scale = job->scale * more, most_missed = job->most_missed;
    const float unit = 1.25f * job->unit; /* The quarter covers the rounding of the sums, the tail's above all. */
    const int32_t least_power = bits_of_float(job->least_power);
    OWN(magnitudes)(job->base + entry * ITEM_BYTES[job->kind], job->kind, count, bounds);
    load_cells(job->cells, entry, (unsigned)count, cells);
    for (int i = 0; i < count; i++) {
        const float step = row_step * steps[i];
        const float size = bounds[i] * scale + (abs(count_of(cells[i])) + 1) * step + row_reach * reaches[i];
        const int32_t power = bits_of_float(size) & 0xff << 23;
        const float rounding = unit * float_of(power > least_power ? power : least_power);
        bounds[i] = 2 * rounding * (most_missed * step + rounding);
    }
    for (int i = count; i < LOT; i++) bounds[i] = 0;
}

TARGET INLINE void OWN(bound_lot)(const Bounding *job, Size row, Size first, float *bounds) {
    if (job->columns - first >= LOT) {
        OWN(bound_entries)(job, row, first, LOT, bounds);
    } else {
        OWN(bound_entries)(job, row, first, (job->columns - first) & (LOT - 1), bounds);
    }
}

TARGET INLINE void OWN(fetch_lot)(const Bounding *job, Size entry) {
    prefetch(job->base + entry * ITEM_BYTES[job->kind], LOT * ITEM_BYTES[job->kind]);
    prefetch((const char *)job->cells.values + entry * job->cells.width, LOT * job->cells.width);
}

TARGET static void OWN(bound_lots)(const Bounding *job, double *sums) {
    float bounds[LOT] __attribute__((aligned(64)));
    for (Size row = 0; row < job->rows; row++)
        for (Size first = 0; first < job->columns; first += LOT) {
            OWN(fetch_lot)(job, row * job->columns + first + 8 * LOT);
            OWN(bound_lot)(job, row, first, bounds);
            Floats sum = {0};
            for (int i = 0; i < LOT; i += 4 * LANES) sum += AT(Floats, bounds + i) + AT(Floats, bounds + i + 2 * LANES);
            *sums++ = OWN(sum_of)(WIDEN(((HalfFloats *)&sum)[0] + ((HalfFloats *)&sum)[1]));
        }
}

/* Replaces each lot by the entry that lies so far into the lot's bounds, and that distance by the entry's bound. */
TARGET static void OWN(pick)(const Bounding *job, int64_t *places, double *sizes, Size count) {
    float bounds[LOT] __attribute__((aligned(64)));
    const Size lots_in_row = padded(job->columns, LOT) / LOT;
    for (Size i = 0; i < count; i++) {
        const Size row = places[i] / lots_in_row, first = places[i] % lots_in_row * LOT;
        const Size later = places[least(i + 4, count - 1)], last = least(LOT, job->columns - first) - 1;
        OWN(fetch_lot)(job, later / lots_in_row * job->columns + later % lots_in_row * LOT);
        OWN(bound_lot)(job, row, first, bounds);
        int at = 0;
        for (double left = sizes[i]; at < last && left >= bounds[at]; at++) left -= bounds[at];
        places[i] = row * job->columns + first + at;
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

/* What `dithered` gives, as float64, if every sum is normal in the starts' kind and far from its end. Returns whether
   that held. */
TARGET INLINE int OWN(round_normal)(const Sampling *job, double base, const double *restrict changes, Size count,
                                    uint32_t noise, double *restrict rounded) {
    const int cut = (int)(bits_of_double(job->unit) >> 52) - 1023 + 52;
    const uint64_t added = (uint64_t)noise << 32 >> (64 - cut), kept = -(1ull << cut);
    const uint64_t low = bits_of_double(job->least_normal), high = bits_of_double(BEYOND[job->out_kind] / 2);
    uint64_t outside = 0;
    for (Size i = 0; i < count; i++) {
        const uint64_t sum = bits_of_double(base + changes[i]), size = sum & INT64_MAX;
        outside |= (size - low) | (high - size);
        rounded[i] = double_of((sum + added) & kept);
    }
    return !(outside >> 63);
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
    for (Size k = 0; k < starts; k++) changes[k] += on_grid;
    const uint32_t noise = dither_at(job->key, (uint32_t)entry);
    if (!OWN(round_normal)(job, base, changes, starts, noise, rounded))
        OWN(round_each)(base, memcpy(rounded, changes, starts * sizeof *rounded), starts, noise, job->out_kind);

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
    for (Size i = 0; i < job->count; i++) {
        const Size later = job->positions[least(i + 2, job->count - 1)];
        __builtin_prefetch(job->base + later * ITEM_BYTES[job->kind]);
        __builtin_prefetch((const char *)grid->cells.values + later * grid->cells.width);
        prefetch((const char *)(job->a + later % grid->columns * job->ranks), 2 * job->ranks);
        OWN(sample_entry)(grid, job, job->positions[i], job->residuals[i], job->bounds[i]);
    }
}
