/* How a factor's change is predicted, and how finely each component is coded.

   Training moves all of a factor's components by the same few activations or gradients, so their changes are
   correlated. Each is predicted from the surprises of those before it: what their own predictions missed. */
#pragma once

#include <math.h>

#include "components.h"

#define STEP_SHIFT 19 /* A step is a float32 with four bits of fraction. */
#define LEVEL_SHIFT 21
#define LOWEST_LEVEL (123 << 2) /* A level is a spread in steps, in quarter octaves from 1/16. */
#define MOST_LEVEL 95
#define CLASSES 28      /* Higher levels send their lowest bits raw. */
#define CENTRED_LEVEL 4 /* Below it, subtracting the dither would add more noise than it takes away. */
#define MOST_WEIGHT (1 << 20)

typedef struct {
    uint32_t step, level;
    uint32_t reach; /* How many components take part in its prediction. */
    uint32_t order; /* Of the code for its weights. */
    float size;     /* The RMS of its surprise, roughly, as the decoder has it. */
} Row;

typedef struct {
    size_t rank, length;
    bool rounds;
    Row rows[MOST_RANK];
    int32_t *codes; /* (rank, rank), below the diagonal */
    float *weights; /* likewise: what the codes stand for */
} Plan;

INLINE float step_of(const Row *row) { return as_float(row->step << STEP_SHIFT); }

static void set_size(Row *row, bool rounds) {
    float spread = as_float((row->level + LOWEST_LEVEL) << LEVEL_SHIFT);
    row->size = step_of(row) * sqrtf(spread * spread + (rounds ? 1.0f / 12 : 0));
}

/* At this unit a weight's last bit costs as much as it saves. */
static float weight_unit(const Plan *plan, size_t row, size_t from) {
    if (!plan->rows[from].size) return 0;
    return sqrtf(12.0f / (float)plan->length) * plan->rows[row].size / plan->rows[from].size;
}

static bool reserve_plan(Plan *plan) {
    plan->codes = calloc(plan->rank * plan->rank, sizeof *plan->codes + sizeof *plan->weights);
    if (plan->codes) plan->weights = (float *)(plan->codes + plan->rank * plan->rank);
    return plan->codes;
}

/* Sets the step and level for a surprise of this variance, and returns the variance that rounding adds.

   A value costs about log2(1 + variance / noise) / 2 bits. The noise is where that has the slope that `water` gives it
   in a component far above the noise. */
static double choose_step(Row *row, bool rounds, double variance, double water) {
    *row = (Row){0};
    if (!(variance > 1e-60)) return 0;
    const double spread = sqrt(variance), noise = 2 * water / (1 + sqrt(1 + 4 * water / variance));
    if (rounds) {
        double step = CLAMP(sqrt(12 * noise), spread * 0x1p-19, spread * 256);
        row->step = (as_bits((float)step) + (1 << (STEP_SHIFT - 1))) >> STEP_SHIFT;
    } else {
        row->step = as_bits((float)(spread / 3)) >> 23 << (23 - STEP_SHIFT);
    }
    const double step = step_of(row);
    int32_t level = (int32_t)(as_bits((float)(spread / step)) >> LEVEL_SHIFT) - LOWEST_LEVEL;
    row->level = CLAMP(level, 0, MOST_LEVEL);
    set_size(row, rounds);
    return !rounds ? 0 : row->level >= CENTRED_LEVEL ? step * step / 12 : 0.8 * step * spread - variance;
}

INLINE int code_bits(int32_t code, uint32_t order) { return number_bits(zigzag(code) >> order) + order; }

/* Rounds a row's weights from the last to the first, each making up for those after it. `target` is the part of the
   row's change that earlier rows can explain, and becomes what they leave. Rows of `surprises` are in the same basis.
 */
static void choose_weights(Plan *plan, size_t j, const double *surprises, double *target, double variance) {
    const size_t rank = plan->rank;
    Row *row = &plan->rows[j];
    int32_t *codes = plan->codes + j * rank;
    float *weights = plan->weights + j * rank;
    double left[MOST_RANK], before = variance, after = variance;
    memcpy(left, target, j * sizeof *left);
    for (size_t i = j; i--;) {
        const float unit = weight_unit(plan, j, i);
        const double *surprise = surprises + i * rank, exact = left[i] / (surprise[i] * unit);
        if (!(fabs(exact) > 0.6 && fabs(exact) < MOST_WEIGHT)) continue;
        weights[i] = (float)(codes[i] = (int32_t)(exact + copysign(0.42, exact))) * unit;
        for (size_t at = 0; at <= i; at++) left[at] -= weights[i] * surprise[at];
        row->reach = MAX(row->reach, i + 1);
    }
    for (size_t i = 0; i < j; i++) before += target[i] * target[i], after += left[i] * left[i];
    int64_t fewest = INT64_MAX;
    for (uint32_t order = 0; order < 8 && row->reach; order++) {
        int64_t bits = 0;
        for (size_t i = 0; i < row->reach; i++) bits += code_bits(codes[i], order);
        if (bits >= fewest) break;
        fewest = bits, row->order = order;
    }
    if (row->reach && 1.44 * plan->length * (before - after) / (before + after) > fewest + 8)
        memcpy(target, left, j * sizeof *left);
    else
        row->reach = 0, memset(weights, 0, j * sizeof *weights);
}

/* A Cholesky factorisation of the change's covariance, with each row's noise added once it is chosen.
   `waters` is null for a lossless code. Weights are chosen only if the plan has room for them.
   `noises` takes the variance that rounding adds to each row, and then each row's step. */
WIDE Outcome make_plan(Plan *plan, const double *gram, const double *waters, double *noises) {
    const size_t rank = plan->rank;
    double *columns = calloc(2 * rank * rank, sizeof *columns), *surprises = columns + rank * rank;
    if (!columns) return NO_MEMORY;
    for (size_t j = 0; j < rank; j++) {
        double *target = surprises + j * rank, whole = gram[j * rank + j] / plan->length, variance = whole;
        for (size_t i = 0; i < j; i++) target[i] = gram[j * rank + i] / plan->length;
        for (size_t i = 0; i < j; i++) {
            double *column = columns + i * rank;
            const double part = column[j] = target[i] = column[i] > 0 ? target[i] / column[i] : 0;
            for (size_t later = i + 1; later < j; later++) target[later] -= part * column[later];
            variance -= part * part;
        }
        /* The sums were float32, and a short component is always explained by enough others. */
        variance = MAX(variance, whole * (j + 8 < plan->length ? 1e-5 : 1));
        const double noise = choose_step(&plan->rows[j], plan->rounds, variance, waters ? waters[j] : 0);
        if (noises) noises[j] = noise, noises[rank + j] = step_of(&plan->rows[j]);
        if (plan->codes) choose_weights(plan, j, surprises, target, variance + noise);
        columns[j * rank + j] = target[j] = plan->rows[j].step ? sqrt(variance + noise) : 0;
    }
    free(columns);
    return DONE;
}

static void put_plan(Writer *writer, const Plan *plan) {
    const int unused = plan->rounds ? 0 : 23 - STEP_SHIFT;
    Row last = {0};
    for (size_t j = 0; j < plan->rank; last = plan->rows[j++]) {
        const Row *row = &plan->rows[j];
        put_number(writer, zigzag((int32_t)(row->step - last.step) >> unused));
        put_number(writer, zigzag(row->level - last.level));
        put_number(writer, row->reach ? 1 + j - row->reach : 0);
        if (row->reach) put_bits(writer, row->order, 3);
        for (size_t i = 0; i < row->reach; i++) {
            uint32_t code = zigzag(plan->codes[j * plan->rank + i]);
            put_number(writer, code >> row->order);
            put_bits(writer, code & ((1u << row->order) - 1), row->order);
        }
    }
}

static bool get_plan(Reader *reader, Plan *plan) {
    const int unused = plan->rounds ? 0 : 23 - STEP_SHIFT;
    Row last = {0};
    for (size_t j = 0; j < plan->rank; last = plan->rows[j++]) {
        Row *row = &plan->rows[j];
        row->step = last.step + ((uint32_t)unzigzag(get_number(reader)) << unused);
        row->level = last.level + unzigzag(get_number(reader));
        const uint32_t reach = get_number(reader);
        if (row->step >= 224u << (23 - STEP_SHIFT) || row->level > MOST_LEVEL || reach > j) return false;
        set_size(row, plan->rounds);
        row->reach = reach ? 1 + j - reach : 0;
        row->order = reach ? get_bits(reader, 3) : 0;
        for (size_t i = 0; i < row->reach; i++) {
            uint32_t high = get_number(reader) << row->order;
            int32_t code = unzigzag(high | get_bits(reader, row->order));
            plan->weights[j * plan->rank + i] = code ? (float)code * weight_unit(plan, j, i) : 0;
        }
    }
    return true;
}
