/* The norm of a site's update from two small Gram matrices, in float32. See movement.py. Part of loops.h. */

TARGET INLINE void OWN(as_floats)(const char *restrict values, Kind kind, Size count, float *restrict out) {
    if (kind == BF16) {
        for (Size i = 0; i < count; i++) out[i] = from_bfloat16(((const AnyU16 *)values)[i]);
    } else if (kind == F16) {
        for (Size i = 0; i < count; i++) out[i] = from_float16(((const AnyU16 *)values)[i]);
    } else if (kind == F32) {
        for (Size i = 0; i < count; i++) out[i] = float_of(((const AnyU32 *)values)[i]);
    } else {
        for (Size i = 0; i < count; i++) out[i] = (float)((const AnyDouble *)values)[i];
    }
}

/* `count` rows of [s B - HB | HB]. Where it is used, the kind and the common ranks are constants. */
TARGET INLINE void OWN(fill_left)(const Movement *job, Kind kind, Size rank, Size start_rank, Size first, Size count,
                                  float *block) {
    const Size width = padded(rank + start_rank, PANEL_COLUMNS), shared = least(rank, start_rank);
    const float scale = (float)job->scale;
    for (Size i = 0; i < count; i++) {
        float *restrict row = block + i * width, *restrict head = row + rank;
        const char *b = job->b + (first + i) * rank * ITEM_BYTES[kind];
        const char *head_b = job->head_b + (first + i) * job->head_rank * ITEM_BYTES[BF16];
        prefetch(b + GRAM_ROWS * rank * ITEM_BYTES[kind], rank * ITEM_BYTES[kind]);
        prefetch(head_b + GRAM_ROWS * job->head_rank * ITEM_BYTES[BF16], start_rank * ITEM_BYTES[BF16]);
        OWN(as_floats)(b, kind, rank, row);
        OWN(as_floats)(head_b, BF16, start_rank, head);
        for (Size j = 0; j < shared; j++) row[j] = scale * row[j] - head[j];
        for (Size j = shared; j < rank; j++) row[j] *= scale;
    }
}

/* TILE_ROWS rows of the outer products from row j on, by one or two vectors of columns from k on. */
TARGET INLINE void OWN(add_outer_tile)(const float *block, Size count, Size width, Size j, Size k, int parts,
                                       float *gram) {
    Floats sums[TILE_ROWS][2];
    for (int t = 0; t < TILE_ROWS; t++) sums[t][0] = sums[t][1] = (Floats){0};
    const float *row = block;
#pragma GCC unroll 4
    do {
        for (int t = 0; t < TILE_ROWS; t++)
            for (int part = 0; part < parts; part++)
                sums[t][part] = OWN(accumulate)(sums[t][part], row[j + t] - (Floats){0}, ((Floats *)(row + k))[part]);
    } while ((row += width) < block + count * width);
#pragma GCC unroll 8
    for (int t = 0; t < TILE_ROWS; t++)
        for (int part = 0; part < parts; part++) ((Floats *)(gram + (j + t) * width + k))[part] += sums[t][part];
}

/* Adds the outer products of `count` such rows to the upper triangle of `gram`. */
TARGET static void OWN(add_left_gram)(const Movement *job, Size first, Size count, float *block, float *gram) {
    const Size rank = job->rank, used = rank + job->start_rank, width = padded(used, PANEL_COLUMNS);
    const Size usual = job->kind == F32 && job->start_rank == rank ? rank : 0;
    if (usual == 4) OWN(fill_left)(job, F32, 4, 4, first, count, block);
    else if (usual == 8) OWN(fill_left)(job, F32, 8, 8, first, count, block);
    else if (usual == 16) OWN(fill_left)(job, F32, 16, 16, first, count, block);
    else OWN(fill_left)(job, job->kind, rank, job->start_rank, first, count, block);
    for (Size j = 0; j < used; j += TILE_ROWS) {
        Size k = j - j % (2 * LANES);
        for (; k + 2 * LANES < used; k += 4 * LANES) OWN(add_outer_tile)(block, count, width, j, k, 2, gram);
        if (k < used) OWN(add_outer_tile)(block, count, width, j, k, 1, gram);
    }
}

/* Adds the dot products of the rows of [A ; A - HA], over `count` columns, to the upper triangle of `gram`. */
TARGET static void OWN(add_right_gram)(const Movement *job, Size first, Size count, float *block, float *gram) {
    const Size rank = job->rank, used = rank + job->start_rank, width = padded(used, PANEL_COLUMNS);
    const Size length = padded(count, 2 * LANES), stride = GRAM_COLUMNS + 16;
    for (Size j = 0; j < used; j++) {
        float *restrict row = block + j * stride;
        if (j < rank) {
            OWN(as_floats)(job->a + (j * job->columns + first) * ITEM_BYTES[job->kind], job->kind, count, row);
        } else {
            const float *restrict trained = block + (j - rank) * stride;
            OWN(as_floats)(job->head_a + ((j - rank) * job->columns + first) * ITEM_BYTES[BF16], BF16, count, row);
            for (Size i = 0; i < count; i++) row[i] = (j - rank < rank ? trained[i] : 0) - row[i];
        }
        for (Size i = count; i < length; i++) row[i] = 0;
    }
    for (Size j = used; j < padded(used, 4); j++) memset(block + j * stride, 0, length * sizeof(float));
    for (Size j = 0; j < used; j += 4)
        for (Size k = j; k < used; k += TILE_ROWS / 2) {
            Floats sums[4][TILE_ROWS / 2] = {0};
            for (Size i = 0; i < length; i += 2 * LANES)
                for (int t = 0; t < 4; t++)
                    for (int u = 0; u < TILE_ROWS / 2; u++)
                        sums[t][u] = FMA(AT(Floats, block + (j + t) * stride + i),
                                         AT(Floats, block + (k + u) * stride + i), sums[t][u]);
            for (int t = 0; t < 4; t++)
                for (int u = 0; u < TILE_ROWS / 2; u++) {
                    union { Floats whole; HalfFloats halves[2]; } sum = {sums[t][u]};
                    gram[(j + t) * width + k + u] += (float)OWN(sum_of)(WIDEN(sum.halves[0] + sum.halves[1]));
                }
        }
}

/* `found` is zeroed. */
TARGET static void OWN(measure)(const Movement *job, float *scratch, Squares *found) {
    const Size used = job->rank + job->start_rank, width = padded(used, PANEL_COLUMNS);
    float *left = scratch, *right = left + width * width, *block = right + width * width;
    memset(scratch, 0, (2 * width + GRAM_ROWS) * width * sizeof(float));
    const Size item_bytes = ITEM_BYTES[job->kind];
    for (Size row = 0; row < job->rows; row += GRAM_ROWS) {
        const Size count = least(GRAM_ROWS, job->rows - row);
        OWN(add_left_gram)(job, row, count, block, left);
        found->b += OWN(squares)(job->b + row * job->rank * item_bytes, job->kind, count * job->rank);
    }
    for (Size column = 0; column < job->columns; column += GRAM_COLUMNS) {
        const Size count = least(GRAM_COLUMNS, job->columns - column);
        OWN(add_right_gram)(job, column, count, block, right);
        for (Size j = 0; j < job->rank; j++)
            found->a += OWN(squares)(job->a + (j * job->columns + column) * item_bytes, job->kind, count);
    }
    double across = 0;
    for (Size j = 0; j < used; j++) {
        found->terms += (double)left[j * width + j] * right[j * width + j];
        for (Size k = j + 1; k < used; k++) across += (double)left[j * width + k] * right[j * width + k];
    }
    for (Size j = 0; j < least(job->first_rows, least(job->rank, job->start_rank)); j++)
        found->first_rows += right[(job->rank + j) * (width + 1)];
    found->update = found->terms + 2 * across;
}
