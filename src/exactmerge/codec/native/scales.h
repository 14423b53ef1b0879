/* How large a row's or column's values are beside the mean, in quarter octaves. Training moves some far more than
   others, and a coder that knows which can expect it. */
#pragma once

#include "bits.h"

#define LARGEST_SCALE 24
#define RATIO_BITS 10

/* The sum of one line's sizes in two halves. How far the halves disagree shows how much of the sum is chance. */
typedef struct {
    uint64_t halves[2];
} Sum;

INLINE int64_t ratio(uint64_t sum, uint64_t mean) { return (int64_t)MIN((sum << RATIO_BITS) / mean, 1 << 17); }

/* Leaves all scales at 0 unless they save more than they take to send. Returns whether they do. */
static bool fit_scales(int16_t *scales, const Sum *sums, size_t lines) {
    const int64_t one = 1 << RATIO_BITS;
    uint64_t totals[2] = {0}, spread = 0, noise = 1, bits = 0;
    memset(scales, 0, lines * sizeof *scales);
    for (size_t line = 0; line < lines; line++) totals[0] += sums[line].halves[0], totals[1] += sums[line].halves[1];
    if (totals[0] < lines || totals[1] < lines) return false;
    uint64_t means[2] = {totals[0] / lines, totals[1] / lines};
    for (size_t line = 0; line < lines; line++) {
        int64_t first = ratio(sums[line].halves[0], means[0]), second = ratio(sums[line].halves[1], means[1]);
        spread += (first + second - 2 * one) * (first + second - 2 * one);
        noise += (first - second) * (first - second);
    }
    if (spread <= 2 * noise) return false;
    int64_t signal = one - (int64_t)(noise / (spread / one + 1));
    for (size_t line = 0; line < lines; line++) {
        int64_t found = ratio(sums[line].halves[0] + sums[line].halves[1], means[0] + means[1]);
        int32_t scale = quarters(MAX(one + (found - one) * signal / one, 1), one);
        scales[line] = CLAMP(scale, -LARGEST_SCALE, LARGEST_SCALE);
        bits += number_bits(zigzag(scales[line]));
    }
    /* A mean that is z standard errors off costs z^2 / 2 nats to ignore. */
    if (bits > lines && spread / noise * lines * 72 / 100 > bits) return true;
    memset(scales, 0, lines * sizeof *scales);
    return false;
}

static void put_scales(Writer *writer, const int16_t *scales, size_t lines, bool used) {
    put_bits(writer, used, 1);
    for (size_t line = 0; used && line < lines; line++) put_number(writer, zigzag(scales[line]));
}

static void get_scales(Reader *reader, int16_t *scales, size_t lines) {
    bool used = get_bits(reader, 1);
    for (size_t line = 0; line < lines; line++) {
        int32_t scale = used ? unzigzag(get_number(reader)) : 0;
        scales[line] = CLAMP(scale, -LARGEST_SCALE, LARGEST_SCALE);
    }
}
