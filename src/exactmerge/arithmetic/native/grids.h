/* The residual on its grid: putting it there, and making weights of it. Part of loops.h. */

/* One panel of rows by one strip of columns of a head's product, from component `rank` on. There may be none. */
TARGET INLINE void OWN(head_strip)(const Panels *head, Size rank, int precise, Size row, Size first, double *product) {
    const Size depth = head->capacity - rank;
    if (!depth) {
        memset(product, 0, PANEL_ROWS * STRIP * sizeof *product);
    } else if (!precise) {
        Panels tail = *head;
        tail.left = (float *)head->left + rank * PANEL_ROWS;
        tail.right = (float *)head->right + rank * PANEL_COLUMNS;
        OWN(strip)(&tail, depth, row, first, product, STRIP);
    } else {
        const double *left = (double *)head->left + rank * PANEL_ROWS;
        const double *right = (double *)head->right + rank * PANEL_COLUMNS;
        double tile[PANEL_ROWS][PANEL_COLUMNS] __attribute__((aligned(64)));
        for (Size column = 0; column < least(STRIP, head->columns - first); column += PANEL_COLUMNS) {
            OWN(wide_tile)(left + row * head->capacity, right + (first + column) * head->capacity, depth, tile, NULL);
            for (int i = 0; i < PANEL_ROWS; i++) memcpy(product + i * STRIP + column, tile[i], sizeof tile[i]);
        }
    }
}

TARGET INLINE void OWN(add_grid)(const Grid *grid, Size row, Size first, int count, double *restrict line) {
    int32_t cells[STRIP];
    const Size entry = row * grid->columns + first;
    const double *restrict steps = grid->column_steps + first, step = grid->row_steps[row];
    const uint32_t key = grid->key;
    load_cells(grid->cells, entry, count, cells);
    prefetch((char *)grid->cells.values + (entry + 2 * STRIP) * grid->cells.width, count / 16 * 16 * grid->cells.width);
    if (grid->centred) {
        for (int i = 0; i < count; i++)
            line[i] += (count_of(cells[i]) - grid_dither(key, (uint32_t)entry + i) + 0.5) * (step * steps[i]);
    } else {
        for (int i = 0; i < count; i++) line[i] += count_of(cells[i]) * (step * steps[i]);
    }
}

/* Grid and tail are added in float32, and the sum is rounded from both ends of what that can have missed. If the two
   agree for every entry, as they do in 24 lines of 25, then `narrow` would give the same. Returns whether they did. */
TARGET INLINE int OWN(fold_bfloat16)(const Grid *grid, const Narrowing *job, const float *restrict tail,
                                     const float *restrict steps, Size row, Size first, const int centred) {
    int32_t cells[STRIP] __attribute__((aligned(64)));
    const Size entry = row * grid->columns + first;
    const AnyU16 *restrict base = (const AnyU16 *)job->values + entry;
    AnyU16 *restrict out = (AnyU16 *)job->out + entry;
    const float row_step = grid->cells.values ? (float)grid->row_steps[row] : 0;
    uint32_t grid_key = dither_from(grid->key, (uint32_t)entry), key = dither_from(job->key, (uint32_t)entry);
    uint32_t differences = 0, largest = 0;
    prefetch((const char *)(base + STRIP), STRIP * sizeof *base);
    prefetch((const char *)(out + STRIP), STRIP * sizeof *out);
    if (grid->cells.values)
        prefetch((char *)grid->cells.values + (entry + STRIP) * grid->cells.width, STRIP * grid->cells.width);
    load_cells(grid->cells, entry, STRIP, cells);
    float weights[STRIP] __attribute__((aligned(64)));
    for (int i = 0; i < STRIP; i++) weights[i] = from_bfloat16(base[i]);
    for (int i = 0; i < STRIP; i++, grid_key = dither_from(grid_key, 1), key = dither_from(key, 1)) {
        const float step = row_step * steps[i];
        float count = (float)count_of(cells[i]);
        if (centred) count -= (int32_t)(dither_at(grid_key, 0) ^ 1u << 31) * 0x1p-32f;
        const float on_grid = count * step, sum = weights[i] + (tail[i] + on_grid);
        /* The grid's value is rounded seven times, the tail once and the sum twice. The last term is for underflow. */
        const float doubt = 0x1p-21f * (fabsf(on_grid) + step) + 0x1.1p-23f * (fabsf(tail[i]) + fabsf(sum)) + 0x1p-110f;
        const uint32_t noise = dither_at(key, 0) >> 16;
        const uint32_t low = bits_of_float(fabsf(sum) - doubt), high = bits_of_float(fabsf(sum) + doubt);
        differences |= (low + noise) ^ (high + noise);
        largest = largest > high ? largest : high;
        cells[i] = (int32_t)((high + noise) | (bits_of_float(sum) & 1u << 31));
    }
    for (int i = 0; i < STRIP; i++) out[i] = (uint16_t)((uint32_t)cells[i] >> 16);
    return !(differences >> 16) && largest < bits_of_float(0x1p127f);
}

/* One row of a strip, whose tail is in `change`. Returns whether a value was clipped. */
TARGET static int OWN(fold_line)(const Grid *grid, const Narrowing *job, Size row, Size first, double *change) {
    const int count = (int)least(STRIP, grid->columns - first);
    if (grid->cells.values) OWN(add_grid)(grid, row, first, count, change);
    return OWN(narrow)(job, (char *)change, row * grid->columns + first, count);
}

/* Adds one panel of rows by one strip of columns of a spill. Its own sums are exact, whatever their order. */
TARGET static void OWN(add_spill)(const Spill *spill, Size row, Size first, float lines[][STRIP]) {
#if LANES == 8
    if (spill->step) {
        add_spill_vnni(spill, row, first, lines);
        return;
    }
#endif
    float tile[PANEL_ROWS][PANEL_COLUMNS] __attribute__((aligned(64)));
    const Size depth = spill->factors.capacity;
    for (Size column = 0; column < least(STRIP, spill->factors.columns - first); column += PANEL_COLUMNS) {
        const float *right = (float *)spill->factors.right + (first + column) * depth;
        OWN(tile)((float *)spill->factors.left + row * depth, right, depth, (float *)tile, PANEL_COLUMNS);
        for (int i = 0; i < PANEL_ROWS; i++)
            for (int j = 0; j < PANEL_COLUMNS; j++) lines[i][column + j] += tile[i][j];
    }
}

/* One panel of rows by one full strip of columns, from bfloat16 to bfloat16. */
TARGET static int OWN(fold_in_float32)(const Panels *tail, const Spill *spill, const Grid *grid, const Narrowing *job,
                                       Size row, Size first) {
    float lines[PANEL_ROWS][STRIP] __attribute__((aligned(64))), steps[STRIP] __attribute__((aligned(64))) = {0};
    const Size depth = tail->capacity;
    for (Size column = 0; depth && column < STRIP; column += PANEL_COLUMNS) {
        const float *right = (float *)tail->right + (first + column) * depth;
        OWN(tile)((float *)tail->left + row * depth, right, depth, (float *)lines + column, STRIP);
    }
    if (!depth) memset(lines, 0, spill->factors.capacity ? sizeof lines : sizeof lines[0]);
    if (spill->factors.capacity) OWN(add_spill)(spill, row, first, lines);
    if (grid->cells.values)
        for (int i = 0; i < STRIP; i++) steps[i] = (float)grid->column_steps[first + i];
    int clipped = 0;
    for (Size i = 0; i < least(PANEL_ROWS, tail->rows - row); i++) {
        const float *line = lines[depth || spill->factors.capacity ? i : 0];
        if (grid->centred && OWN(fold_bfloat16)(grid, job, line, steps, row + i, first, 1)) continue;
        if (!grid->centred && OWN(fold_bfloat16)(grid, job, line, steps, row + i, first, 0)) continue;
        double change[STRIP] __attribute__((aligned(64)));
        OWN(widen)((const char *)line, F32, STRIP, change);
        clipped |= OWN(fold_line)(grid, job, row + i, first, change);
    }
    return clipped;
}

TARGET static int OWN(fold_strip)(const Panels *tail, const Spill *spill, int precise, const Grid *grid,
                                  const Narrowing *job, Size row, Size first) {
    if (job->kind == BF16 && job->out_kind == BF16 && first + STRIP <= tail->columns)
        return OWN(fold_in_float32)(tail, spill, grid, job, row, first);
    double product[PANEL_ROWS * STRIP] __attribute__((aligned(64)));
    int clipped = 0;
    OWN(head_strip)(tail, 0, precise, row, first, product);
    if (spill->factors.capacity) {
        float spilled[PANEL_ROWS][STRIP] __attribute__((aligned(64))) = {{0}};
        OWN(add_spill)(spill, row, first, spilled);
        for (Size i = 0; i < least(PANEL_ROWS, tail->rows - row); i++)
            for (Size j = 0; j < least(STRIP, tail->columns - first); j++) {
                const double sum = product[i * STRIP + j];
                product[i * STRIP + j] = precise ? sum + spilled[i][j] : (float)sum + spilled[i][j];
            }
    }
    for (Size i = 0; i < least(PANEL_ROWS, tail->rows - row); i++)
        clipped |= OWN(fold_line)(grid, job, row + i, first, product + i * STRIP);
    return clipped;
}

TARGET static int OWN(fold)(const Panels *tail, const Spill *spill, int precise, const Grid *grid, const Narrowing *job) {
    const Size band = 8 * STRIP; /* of columns, whose part of the right factor stays in the second-level cache */
    int clipped = 0;
    for (Size left = 0; left < tail->columns; left += band)
        for (Size row = 0; row < tail->rows; row += PANEL_ROWS)
            for (Size first = left; first < least(left + band, tail->columns); first += STRIP)
                clipped |= OWN(fold_strip)(tail, spill, precise, grid, job, row, first);
    return clipped;
}

/* Like `fold` with no tail, for some entries only. They go to `job->out` side by side. */
TARGET static int OWN(fold_at)(const Grid *grid, const Narrowing *job, const int64_t *positions, Size count) {
    int clipped = 0;
    for (Size i = 0; i < count; i++) {
        const uint32_t at = (uint32_t)positions[i], columns = (uint32_t)grid->columns;
        const int64_t ahead = positions[least(i + 16, count - 1)];
        __builtin_prefetch(job->values + ahead * ITEM_BYTES[job->kind]);
        __builtin_prefetch((char *)grid->cells.values + ahead * grid->cells.width);
        double change = 0;
        Narrowing one = *job;
        one.values += at * ITEM_BYTES[job->kind], one.out += i * ITEM_BYTES[job->out_kind], one.first = at;
        OWN(add_grid)(grid, at / columns, at % columns, 1, &change);
        clipped |= OWN(narrow_run)(&one, (char *)&change, 0, 1);
    }
    return clipped;
}

/* The squared distance from `exact` of the values plus the change, once they are rounded as in `fold`. */
TARGET INLINE double OWN(squares_off)(const Narrowing *job, const double *change, const double *exact, int count) {
    double missed[STRIP] __attribute__((aligned(64)));
    /* No site gets a weight beyond its dtype, so those cannot be off. */
    const double beyond = BEYOND[job->out_kind];
    const int clipped = OWN(narrow_run)(job, (const char *)change, 0, count);
    OWN(widen)(job->out, job->out_kind, count, missed);
    for (int i = 0; i < count; i++) missed[i] -= exact[i];
    for (int i = 0; clipped && i < count; i++)
        if (fabs(((const double *)job->values)[i] + change[i]) >= beyond) missed[i] = 0;
    while (count % (2 * LANES)) missed[count++] = 0;
    Doubles even = {0}, odd = {0};
    for (int i = 0; i < count; i += 2 * LANES) {
        even += AT(Doubles, missed + i) * AT(Doubles, missed + i);
        odd += AT(Doubles, missed + i + LANES) * AT(Doubles, missed + i + LANES);
    }
    return OWN(sum_of)(even + odd);
}

/* One panel of rows by one strip of columns of every start, from the highest rank down. */
TARGET static void OWN(judge_strip)(const Panels *head, int precise, const Grid *grid, Judging *job, Size row,
                                    Size first) {
    double product[PANEL_ROWS * STRIP] __attribute__((aligned(64))), rounded[STRIP] __attribute__((aligned(64)));
    double base[PANEL_ROWS][STRIP] __attribute__((aligned(64))), exact[PANEL_ROWS][STRIP] __attribute__((aligned(64)));
    double on_grid[PANEL_ROWS][STRIP] __attribute__((aligned(64))) = {{0}};
    const Size rows = least(PANEL_ROWS, head->rows - row), columns = head->columns, ranks = head->capacity;
    const int count = (int)least(STRIP, columns - first);
    for (Size line = 0; line < rows; line++) {
        const Size entry = (row + line) * columns + first;
        OWN(widen)(job->base + entry * ITEM_BYTES[job->kind], job->kind, count, base[line]);
        OWN(add_grid)(grid, row + line, first, count, on_grid[line]);
        for (int i = 0; i < count; i++) exact[line][i] = base[line][i] + job->residual[entry + i];
    }
    for (Size rank = ranks; rank >= 0; rank--) {
        OWN(head_strip)(head, rank, precise, row, first, product);
        for (Size line = 0; line < rows; line++) {
            double *change = product + line * STRIP;
            const uint32_t entry = (uint32_t)((row + line) * columns + first);
            const Narrowing start = {(char *)base[line], F64, (char *)rounded, job->out_kind, job->key, entry};
            for (int i = 0; i < count; i++) change[i] += on_grid[line][i];
            job->errors[rank] += OWN(squares_off)(&start, change, exact[line], count);
            if (!rank) continue;
            const double b = job->b[(row + line) * ranks + rank - 1];
            const AnyDouble *a = job->a + (rank - 1) * columns + first;
            for (int i = 0; i < count; i++) exact[line][i] += b * a[i];
        }
    }
    for (Size line = 0; line < rows; line++) {
        for (int i = 0; i < count; i++) exact[line][i] = power_of(exact[line][i], job->least_normal);
        job->squares += OWN(squares)((char *)exact[line], F64, count);
    }
}

TARGET static void OWN(judge)(const Panels *head, int precise, const Grid *grid, Judging *job) {
    for (Size first = 0; first < head->columns; first += STRIP)
        for (Size row = 0; row < head->rows; row += PANEL_ROWS) OWN(judge_strip)(head, precise, grid, job, row, first);
}

/* The compiler may not reorder a sum of floats, so each sum has this many parts, whatever the instruction set. */
#define PARTS 8
#define VECTORS (PARTS / LANES)

TARGET INLINE double OWN(sum_of_parts)(const Doubles parts[VECTORS]) {
    double sum = 0;
    for (int i = 0; i < PARTS; i++) sum += parts[i / LANES][i % LANES];
    return sum;
}

/* Adds the squares and fourth powers of the values' powers, and sets their magnitudes' roots to within 4%. */
TARGET INLINE void OWN(survey_line)(const double *values, int count, double least_normal, Doubles sums[2][VECTORS],
                                    float *restrict roots, const AnyDouble *next) {
    Doubles squares[VECTORS] = {0}, fourths[VECTORS] = {0};
    for (int first = 0; first + PARTS <= count; first += PARTS)
        for (int part = 0; part < VECTORS; part++) {
            if (!part) __builtin_prefetch(next + first);
            const Longs exponents = AT(Longs, values + first + part * LANES) & 0x7ffll << 52;
            const Doubles powers = LARGER((Doubles)exponents, least_normal - (Doubles){0}), square = powers * powers;
            squares[part] += square;
            fourths[part] += square * square;
        }
    for (int part = 0; part < VECTORS; part++) {
        sums[0][part] += squares[part];
        sums[1][part] += fourths[part];
    }
    for (int i = count / PARTS * PARTS; i < count; i++) {
        const double power = power_of(values[i], least_normal);
        sums[0][0][0] += power * power;
        sums[1][0][0] += power * power * (power * power);
    }
    for (int i = 0; i < count; i++) roots[i] = float_of((bits_of_float(fabsf((float)values[i])) >> 1) + 0x1fbd1df5);
}

TARGET static void OWN(survey)(const Panels *head, Survey *job) {
    double product[PANEL_ROWS * STRIP] __attribute__((aligned(64))), merged[STRIP] __attribute__((aligned(64)));
    float roots[STRIP] __attribute__((aligned(64)));
    Doubles sums[2][VECTORS] = {0};
    /* With no head, the rows are read one after the other, which the processor foresees. */
    const Size columns = head->columns, height = head->capacity ? PANEL_ROWS : 1;
    for (Size row = 0; row < head->rows; row += height) {
        const Size rows = least(height, head->rows - row);
        float by_row[PANEL_ROWS][PANEL_COLUMNS] = {{0}};
        for (Size first = 0; first < columns; first += STRIP) {
            const int count = (int)least(STRIP, columns - first);
            float *restrict by_column = job->by_column + first;
            if (head->capacity) OWN(head_strip)(head, 0, 0, row, first, product);
            for (Size line = 0; line < rows; line++) {
                const Size entry = (row + line) * columns + first, bytes = ITEM_BYTES[job->kind];
                const AnyDouble *restrict residual = (const AnyDouble *)job->residual + entry;
                prefetch(job->original + (entry + 2 * STRIP) * bytes, STRIP * bytes);
                OWN(widen)(job->original + entry * bytes, job->kind, count, merged);
                for (int i = 0; i < count; i++) merged[i] += residual[i];
                if (head->capacity)
                    for (int i = 0; i < count; i++) merged[i] += product[line * STRIP + i];
                OWN(survey_line)(merged, count, job->least_normal, sums, roots, residual + 2 * STRIP);
                for (int i = 0; i < count; i++) by_column[i] += roots[i];
                for (int i = count; i % PANEL_COLUMNS; i++) roots[i] = 0;
                for (int i = 0; i < count; i += PANEL_COLUMNS)
                    for (int j = 0; j < PANEL_COLUMNS; j += 2 * LANES)
                        AT(Floats, by_row[line] + j) += AT(Floats, roots + i + j);
            }
        }
        for (Size line = 0; line < rows; line++)
            for (int i = 0; i < PANEL_COLUMNS; i++) job->by_row[row + line] += by_row[line][i];
    }
    job->squares = OWN(sum_of_parts)(sums[0]);
    job->fourths = OWN(sum_of_parts)(sums[1]);
}

/* Each value, or the nearer of `limit` and its negative if it lies beyond them. */
TARGET INLINE Doubles OWN(clamped)(Doubles values, double limit) {
    const Longs bits = (Longs)values, signs = bits & INT64_MIN, is_beyond = (Doubles)(bits ^ signs) > limit;
    return (Doubles)((bits & ~is_beyond) | ((signs | (int64_t)bits_of_double(limit)) & is_beyond));
}

/* Sets the counts of a multiple of PARTS values, and adds the squared errors of the two readings. A value is first
   brought up to `margin` steps nearer to the middle of its old count. Returns whether every count is in range. */
TARGET INLINE int OWN(count_steps)(const AnyDouble *values, const double *steps, double row_step, uint32_t key,
                                   int count, const int32_t *restrict old_cells, double margin,
                                   Doubles errors[2][VECTORS], int32_t *restrict counts) {
    const double lift = 0x1.8p52 + MOST_COUNT; /* A sum with this has a whole number in its low bits. */
    int64_t wholes[STRIP] __attribute__((aligned(64)));
    Doubles plain[VECTORS] = {0}, centred[VECTORS] = {0};
    Longs seen = {0};
    for (int i = 0; i < count; i++, key = dither_from(key, 1)) counts[i] = grid_dither_bits(key, 0);
    for (int first = 0; first < count; first += PARTS)
        for (int part = 0; part < VECTORS; part++) {
            const Size i = (Size)first + part * LANES;
            if (!part) __builtin_prefetch(values + i + 2 * STRIP);
            const Doubles value = AT(Doubles, values + i), step = row_step * AT(Doubles, steps + i);
            const Doubles dither = FROM_INTS(AT(HalfInts, counts + i)) * 0x1p-31;
            const Doubles exact = value / step + dither;
            const Doubles middle = FROM_INTS(AT(HalfInts, old_cells + i) >> HISTORY_BITS) + 0.5;
            const Doubles position = exact - OWN(clamped)(exact - middle, margin), nearest = position + lift;
            const Longs lifted = (Longs)nearest + (nearest - lift > position);
            seen |= AT(Longs, wholes + i) = lifted ^ (int64_t)bits_of_double(0x1.8p52);
            const Doubles missed = ((Doubles)lifted - lift) * step - value, shifted = missed + (0.5 - dither) * step;
            plain[part] += missed * missed;
            centred[part] += shifted * shifted;
        }
    for (int part = 0; part < VECTORS; part++) {
        errors[0][part] += plain[part];
        errors[1][part] += centred[part];
    }
    for (int i = 0; i < count; i++) counts[i] = (int32_t)((uint32_t)wholes[i] - MOST_COUNT);
    uint64_t all = 0;
    for (int lane = 0; lane < LANES; lane++) all |= seen[lane];
    return all < 2 * MOST_COUNT;
}

TARGET static void OWN(place)(const char *residual, Size rows, Cells old, double margin, const Grid *grid,
                              Placing *found) {
    int32_t cells[STRIP] __attribute__((aligned(64))), counts[STRIP] __attribute__((aligned(64)));
    double last_values[STRIP], last_steps[STRIP];
    Doubles errors[2][VECTORS] = {0};
    int32_t extent = 0, is_in_range = 1;
    for (Size row = 0; row < rows; row++)
        for (Size first = 0; first < grid->columns; first += STRIP) {
            const unsigned count = (unsigned)least(STRIP, grid->columns - first), length = padded(count, PARTS);
            const Size entry = row * grid->columns + first;
            const AnyDouble *values = (const AnyDouble *)residual + entry;
            const double *steps = grid->column_steps + first, row_step = grid->row_steps[row];
            if (count < length) { /* Zeros on steps whose square is zero add no error. */
                for (unsigned i = 0; i < length; i++) last_values[i] = i < count ? values[i] : 0;
                for (unsigned i = 0; i < length; i++) last_steps[i] = i < count ? steps[i] : 0x1p-600 / row_step;
                values = last_values;
                steps = last_steps;
            }
            const uint32_t key = dither_from(grid->key, (uint32_t)entry);
            if (old.values) prefetch((const char *)old.values + (entry + 4 * STRIP) * old.width, STRIP * old.width);
            load_cells(old, entry, count, cells);
            for (unsigned i = count; i < length; i++) cells[i] = 0;
            is_in_range &= OWN(count_steps)(values, steps, row_step, key, length, cells, margin, errors, counts);
            int32_t moves = 0;
            for (unsigned i = 0; i < count; i++) {
                const int32_t before = count_of(cells[i]), moved = -(counts[i] != before);
                cells[i] = (moved_to(counts[i], counts[i] < before) & moved) | (aged(cells[i]) & ~moved);
                moves -= moved;
                extent |= cells[i] ^ cells[i] >> 31;
            }
            store_cells(grid->cells, entry, count, cells);
            found->moves += moves;
        }
    found->extent = extent;
    found->plain = is_in_range ? OWN(sum_of_parts)(errors[0]) : INFINITY;
    found->centred = is_in_range ? OWN(sum_of_parts)(errors[1]) : INFINITY;
}
