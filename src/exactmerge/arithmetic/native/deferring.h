/* The check of a start that has the last version's grid. spills/checking.py has the argument. Part of loops.h. */

/* One row of a strip, whose head's product is in `units`. Entries are drawn at the points of a Poisson process. */
TARGET INLINE void OWN(weigh_line)(const Grid *grid, Weighing *job, Size row, Size first, const int count,
                                   double *restrict units) {
    double base[STRIP] __attribute__((aligned(64))), missed[STRIP] __attribute__((aligned(64)));
    double on_grid[STRIP] __attribute__((aligned(64))), bounds[STRIP] __attribute__((aligned(64)));
    const Size entry = row * grid->columns + first, bytes = ITEM_BYTES[job->kind], length = padded(count, LANES);
    const AnyDouble *restrict residual = job->residual + entry;
    const double unit = job->unit, least_normal = job->least_normal, scale = 1 / job->floor;
    prefetch(job->base + (entry + STRIP) * bytes, STRIP * bytes);
    prefetch((const char *)(residual + STRIP), STRIP * sizeof *residual);
    OWN(widen)(job->base + entry * bytes, job->kind, count, base);
    for (int i = 0; i < count; i++) on_grid[i] = 0;
    if (grid->cells.values) OWN(add_grid)(grid, row, first, count, on_grid);
    for (int i = 0; i < count; i++) {
        missed[i] = on_grid[i] - residual[i];
        units[i] = unit * power_of(units[i] + base[i] + residual[i], least_normal);
        const double reach = fabs(missed[i]) + unit * (fabs(base[i] + on_grid[i]) + least_normal);
        bounds[i] = (reach * reach + units[i] * units[i] * 0.5) * scale + 1;
    }
    for (int i = count; i < length; i++) missed[i] = units[i] = bounds[i] = 0;
    Doubles errors = {0}, squares = {0}, by_lane = {0};
    for (int i = 0; i < length; i += LANES) {
        errors += AT(Doubles, missed + i) * AT(Doubles, missed + i);
        squares += AT(Doubles, units + i) * AT(Doubles, units + i);
        by_lane += AT(Doubles, bounds + i);
    }
    const double before = job->bounds;
    job->errors += OWN(sum_of)(errors), job->squares += OWN(sum_of)(squares), job->bounds += OWN(sum_of)(by_lane);

    for (int at = 0; job->drawn < job->room; at++) {
        if (job->points) {
            double left = job->points[job->drawn] - before;
            if (!(job->points[job->drawn] < job->bounds)) return;
            for (at = 0; at < least(LANES, count) - 1 && left >= by_lane[at]; at++) left -= by_lane[at];
            for (; at + LANES < count && left >= bounds[at]; at += LANES) left -= bounds[at];
        } else if (at == count) {
            return;
        }
        job->entries[job->drawn++] = (Entry){on_grid[at], job->first + (uint32_t)(entry + at), (float)base[at],
                                             (float)missed[at], (float)units[at], (float)bounds[at]};
    }
}

TARGET static void OWN(weigh)(const Panels *head, const Grid *grid, Weighing *job) {
    double product[PANEL_ROWS * STRIP] __attribute__((aligned(64)));
    for (Size row = 0; row < head->rows; row += PANEL_ROWS)
        for (Size first = 0; first < head->columns; first += STRIP) {
            OWN(head_strip)(head, 0, 0, row, first, product);
            for (Size line = 0; line < least(PANEL_ROWS, head->rows - row); line++) {
                if (first + STRIP <= head->columns) {
                    OWN(weigh_line)(grid, job, row + line, first, STRIP, product + line * STRIP);
                } else {
                    OWN(weigh_line)(grid, job, row + line, first, (head->columns - first) % STRIP, product + line * STRIP);
                }
            }
        }
}

TARGET INLINE double OWN(entry_of)(const char *left, const char *right, Size depth, Size item_bytes) {
    if (item_bytes == 1) {
        int32_t sum = 0;
        for (Size k = 0; k < depth; k++) sum += ((const int8_t *)left)[k] * ((const int8_t *)right)[k];
        return sum;
    }
    const AnyDouble *one = (const AnyDouble *)left, *other = (const AnyDouble *)right;
    Doubles sums[2] = {0};
    Size k = 0;
    for (; k + 2 * LANES <= depth; k += 2 * LANES)
        for (int part = 0; part < 2; part++)
            sums[part] += AT(Doubles, one + k + part * LANES) * AT(Doubles, other + k + part * LANES);
    double sum = OWN(sum_of)(sums[0] + sums[1]);
    for (; k < depth; k++) sum += one[k] * other[k];
    return sum;
}

/* Adds some entries of a product to `out`. Both factors have a row of `depth` int8 or float64 values for each line. */
TARGET static void OWN(add_entries)(const char *left, const char *right, Size depth, Size item_bytes, Places places,
                                    double *out) {
    const Size bytes = depth * item_bytes;
    for (Size i = 0; i < places.count; i++) {
        const Size later = least(i + 3, places.count - 1);
        prefetch(left + places.rows[later] * bytes, bytes);
        prefetch(right + places.columns[later] * bytes, bytes);
        out[i] += OWN(entry_of)(left + places.rows[i] * bytes, right + places.columns[i] * bytes, depth, item_bytes);
    }
}

TARGET INLINE void OWN(sample_deferred_entry)(Sampling *job, const Draw *draw, Size row, Size column, uint32_t noise,
                                              double tail_weight) {
    const Size ranks = job->ranks, room = sampling_room(ranks), starts = padded(ranks + 1, LANES);
    double *restrict tails = job->scratch, *restrict changes = tails + room, *restrict rounded = changes + room;
    float *restrict terms = (float *)(rounded + room);
    const AnyU16 *b = job->b + row * ranks, *a = job->a + column * ranks;
    const Draw own = *draw;
    for (Size k = 0; k < ranks; k++) terms[k] = from_bfloat16(b[k]) * from_bfloat16(a[k]);
    OWN(tails)(terms, ranks, tails);
    for (Size k = 0; k < starts; k++) changes[k] = (double)((float)tails[k] + (float)own.spill) + own.on_grid;
    if (!OWN(round_normal)(job, own.base, changes, starts, noise, rounded))
        OWN(round_each)(own.base, memcpy(rounded, changes, starts * sizeof *rounded), starts, noise, job->out_kind);

    const double beyond = BEYOND[job->out_kind];
    double *restrict sums = job->sums, *restrict squares = sums + room;
    for (Size k = 0; k < starts; k++) {
        const double value = own.base + changes[k];
        const uint64_t is_in_range = -(uint64_t)(fabs(value) < beyond);
        const double missed = own.missed + double_of(bits_of_double(rounded[k] - value) & is_in_range);
        const double term = (missed * missed + own.rest - tail_weight * tails[k] * tails[k]) * own.weight;
        sums[k] += term;
        squares[k] += term * term;
    }
}

TARGET static void OWN(sample_deferred)(Sampling *job, Places places, Size columns, const Draw *draws, double tail_weight) {
    for (Size i = 0; i < places.count; i++) {
        const Size row = places.rows[i], column = places.columns[i], later = least(i + 2, places.count - 1);
        prefetch((const char *)(job->a + places.columns[later] * job->ranks), 2 * job->ranks);
        const uint32_t noise = dither_at(job->key, (uint32_t)(row * columns + column));
        OWN(sample_deferred_entry)(job, draws + i, row, column, noise, tail_weight);
    }
}
