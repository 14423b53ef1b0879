/* One site's factors into a batch. Part of loops.h. */

/* Adds one component's drift, as differences.py defines it, and says whether its row is near its start. */
TARGET INLINE int OWN(add_drift)(const Site *site, const double *row, const double *start, Size width, double *drift) {
    const double weight = site->weight;
    Doubles moved = {0};
    for (Size i = 0; row && i < width; i += LANES) {
        Doubles step = AT(Doubles, row + i) - AT(Doubles, start + i);
        moved += step * step;
    }
    int near = row && OWN(sum_of)(moved) < site->near * site->near;
    if (near) {
        for (Size i = 0; i < width; i++) drift[i] += weight * (row[i] - start[i]);
    } else {
        for (Size i = 0; i < width; i++) drift[i] -= weight * start[i];
    }
    return near;
}

TARGET INLINE void OWN(stack_right)(const Panels *panels, const Site *site, double *near, double *projections) {
    const Size columns = panels->columns, width = padded(columns, PANEL_COLUMNS), capacity = panels->capacity;
    const Size item_bytes = ITEM_BYTES[site->kind];
    double *row = site->scratch, *start = row + width;
    for (Size j = 0; j < site->rank || j < site->start_rank; j++) {
        int trained = j < site->rank;
        if (trained) OWN(widen)(site->a + j * columns * item_bytes, site->kind, columns, row);
        if (j < site->start_rank) {
            OWN(widen)(site->head_a + j * columns * ITEM_BYTES[BF16], BF16, columns, start);
            if (OWN(add_drift)(site, trained ? row : NULL, start, width, site->drift + j * width)) near[j] = 1;
        }
        if (!trained) continue;

        const double *probes = site->probes, *next_drift = site->drift + least(j + 1, site->start_rank) * width;
        const char *next_row = site->a + (j + 1) * columns * item_bytes;
        double *right = (double *)panels->right + (site->position + j) * PANEL_COLUMNS;
        Doubles sums[PROBES] = {0};
        for (Size i = 0; i < width; i += PANEL_COLUMNS)
            for (int part = 0; part < PANEL_COLUMNS; part += LANES) {
                /* A merger turns from matrix to matrix, so what the next component needs has left the caches. */
                __builtin_prefetch(right + i * capacity + part + PANEL_COLUMNS, 1);
                __builtin_prefetch(next_row + (i + part) * item_bytes);
                __builtin_prefetch(next_drift + i + part, 1);
                Doubles value = AT(Doubles, row + i + part);
                AT(Doubles, right + i * capacity + part) = value;
                for (int p = 0; p < PROBES; p++) sums[p] += value * AT(Doubles, probes + p * width + i + part);
            }
        for (int p = 0; p < PROBES; p++) projections[j * PROBES + p] = OWN(sum_of)(sums[p]);
    }
}

/* Puts a site's differences into the float64 panels, and adds the probes' images under their product. */
TARGET static void OWN(stack)(const Panels *panels, const Site *site) {
    const Size rank = site->rank;
    const double scale = site->scale, weight = site->weight;
    double *block = site->scratch + 2 * padded(panels->columns, PANEL_COLUMNS);
    double *projections = block + PANEL_ROWS * rank, *near = projections + PROBES * rank;
    OWN(stack_right)(panels, site, near, projections);

    for (Size row = 0; row < panels->rows; row += PANEL_ROWS) {
        Size count = least(PANEL_ROWS, panels->rows - row) * rank;
        OWN(widen)(site->b + row * rank * ITEM_BYTES[site->kind], site->kind, count, block);
        while (count < PANEL_ROWS * rank) block[count++] = 0;
        for (int part = 0; part < PANEL_ROWS; part += LANES) {
            const float *head = site->head_b + row * site->head_rank + part;
            double *left = (double *)panels->left + row * panels->capacity + site->position * PANEL_ROWS + part;
            double *images = site->images + row * PROBES + part;
            Doubles sums[PROBES] = {0};
            for (Size j = 0; j < rank; j++) {
                __builtin_prefetch(left + AHEAD * panels->capacity + j * PANEL_ROWS, 1);
                __builtin_prefetch(head + AHEAD * site->head_rank + j * PANEL_ROWS);
                __builtin_prefetch(site->b + ((row + AHEAD) * rank + j * PANEL_ROWS) * ITEM_BYTES[site->kind]);
                Doubles value = {0};
                for (int lane = 0; lane < LANES; lane++) value[lane] = block[(part + lane) * rank + j];
                value *= scale;
                if (near[j] != 0) value -= WIDEN(AT(HalfFloats, head + j * PANEL_ROWS));
                value *= weight;
                AT(Doubles, left + j * PANEL_ROWS) = value;
                for (int p = 0; p < PROBES; p++) sums[p] += value * projections[j * PROBES + p];
            }
            for (int p = 0; p < PROBES; p++) AT(Doubles, images + p * PANEL_ROWS) += sums[p];
        }
    }
}
