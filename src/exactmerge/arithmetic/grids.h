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
        OWN(strip)(&tail, depth, row, first, product, STRIP, 0);
    } else {
        const double *left = (double *)head->left + rank * PANEL_ROWS;
        const double *right = (double *)head->right + rank * PANEL_COLUMNS;
        double tile[PANEL_ROWS][PANEL_COLUMNS] __attribute__((aligned(64)));
        for (Size column = 0; column < least(STRIP, head->columns - first); column += PANEL_COLUMNS) {
            OWN(wide_tile)(left + row * head->capacity, right + (first + column) * head->capacity, depth, tile);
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

TARGET static int OWN(fold)(const Panels *tail, int precise, const Grid *grid, const Narrowing *job) {
    double product[PANEL_ROWS * STRIP] __attribute__((aligned(64)));
    const Size columns = tail->columns;
    int clipped = 0;
    for (Size row = 0; row < tail->rows; row += PANEL_ROWS)
        for (Size first = 0; first < columns; first += STRIP) {
            const int count = (int)least(STRIP, columns - first);
            OWN(head_strip)(tail, 0, precise, row, first, product);
            for (Size i = 0; i < least(PANEL_ROWS, tail->rows - row); i++) {
                if (grid->cells.values) OWN(add_grid)(grid, row + i, first, count, product + i * STRIP);
                clipped |= OWN(narrow)(job, (char *)(product + i * STRIP), (row + i) * columns + first, count);
            }
        }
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

/* Sums are kept for each position in a strip, since the compiler may not reorder a sum of floats. */
TARGET static void OWN(survey)(const Panels *head, Survey *job) {
    double product[PANEL_ROWS * STRIP] __attribute__((aligned(64))), wide[STRIP], squares[STRIP] = {0},
                                                                                  fourths[STRIP] = {0};
    const Size columns = head->columns;
    const double least_normal = job->least_normal;
    for (Size row = 0; row < head->rows; row += PANEL_ROWS) {
        const Size rows = least(PANEL_ROWS, head->rows - row);
        float roots[PANEL_ROWS][STRIP] = {{0}};
        for (Size first = 0; first < columns; first += STRIP) {
            const int count = (int)least(STRIP, columns - first);
            float *restrict by_column = job->by_column + first;
            OWN(head_strip)(head, 0, 0, row, first, product);
            for (Size line = 0; line < rows; line++) {
                const Size entry = (row + line) * columns + first;
                const AnyDouble *restrict residual = (const AnyDouble *)job->residual + entry;
                OWN(widen)(job->original + entry * ITEM_BYTES[job->kind], job->kind, count, wide);
                prefetch((const char *)(residual + STRIP), STRIP * sizeof(double));
                for (int i = 0; i < count; i++) {
                    double size = fabs(wide[i] + residual[i] + product[line * STRIP + i]);
                    double power = power_of(size, least_normal);
                    squares[i] += power * power, fourths[i] += power * power * (power * power);
                    float root = float_of((bits_of_float((float)size) >> 1) + 0x1fbd1df5); /* Within 4%. */
                    roots[line][i] += root, by_column[i] += root;
                }
            }
        }
        for (Size line = 0; line < rows; line++)
            for (int i = 0; i < STRIP; i++) job->by_row[row + line] += roots[line][i];
    }
    for (int i = 0; i < STRIP; i++) job->squares += squares[i], job->fourths += fourths[i];
}

TARGET static void OWN(place)(const char *residual, Size rows, Cells old, const Grid *grid, Placing *found) {
    double plain[STRIP] = {0}, centred[STRIP] = {0};
    int32_t cells[STRIP], counts[STRIP], extent = 0;
    const uint32_t key = grid->key;
    for (Size row = 0; row < rows; row++)
        for (Size first = 0; first < grid->columns; first += STRIP) {
            const int count = (int)least(STRIP, grid->columns - first);
            const Size entry = row * grid->columns + first;
            const AnyDouble *restrict values = (const AnyDouble *)residual + entry;
            const double *restrict steps = grid->column_steps + first, row_step = grid->row_steps[row];
            prefetch((const char *)(values + 2 * STRIP), STRIP * sizeof(double));
            for (int i = 0; i < count; i++) {
                double step = row_step * steps[i], dither = grid_dither(key, (uint32_t)entry + i);
                double position = values[i] / step + dither, lifted = position + 0x1.8p52;
                /* A count beyond the range wraps, and so shows as a huge error. */
                int32_t whole = (int32_t)bits_of_double(lifted) - (lifted - 0x1.8p52 > position);
                counts[i] = whole = count_of((int32_t)((uint32_t)whole << HISTORY_BITS));
                double missed = whole * step - values[i], shifted = missed + (0.5 - dither) * step;
                plain[i] += missed * missed, centred[i] += shifted * shifted;
            }
            load_cells(old, entry, count, cells);
            int32_t moves = 0;
            for (int i = 0; i < count; i++) {
                int32_t before = count_of(cells[i]), moved = -(counts[i] != before);
                cells[i] = (moved_to(counts[i], counts[i] < before) & moved) | (aged(cells[i]) & ~moved);
                moves -= moved, extent |= cells[i] ^ cells[i] >> 31;
            }
            store_cells(grid->cells, entry, count, cells);
            found->moves += moves;
        }
    found->extent = extent;
    for (int i = 0; i < STRIP; i++) found->plain += plain[i], found->centred += centred[i];
}
