/* The model of one bfloat16 factor of the head, with a component in each row.

   Each component has a grid: a power of two that its values are multiples of. A value's key counts the bfloat16
   numbers on that grid below its magnitude. So a head that was rounded coarsely costs only the bits that it kept.
   The context is the expected size in grid steps, from the component's scale and the column's. */
#pragma once

#include "scales.h"
#include "stream.h"

#define FACTOR_CLASSES 96
#define UNIT_CLASS 16    /* Of values whose mean size is one grid step. */
#define COARSE_OCTAVES 6 /* A grid finer than this, below the unit in the last place of the mean, saves nothing... */
#define FINE_OCTAVES 12  /* ...so this one is taken, at which all components can share their tables. */
#define LARGEST_GRID 262

/* Keys below 16 are symbols. Then come 4 symbols for each octave, with the rest of the key and the sign raw. */
enum { PLUS_ZERO, MINUS_ZERO, OFF_GRID, FIRST_KEY };
#define FLOATING 28 /* The first bucket of keys from 128 on, which have all 8 significant bits. */
#define LAST_KEY (128 + 32 * (SYMBOLS - OFF_GRID - FLOATING) - 1)

typedef struct {
    Model model;
    uint16_t *values;
    int16_t *grids; /* As the exponent field of the values whose unit in the last place is one grid step. */
    int16_t *sizes; /* The class of each component. */
    int16_t *column_scales;
} Factor;

INLINE int32_t binade(uint16_t value) { return MAX(value >> 7 & 255, 1); }
INLINE uint32_t digits_of(uint16_t value) { return (value & 0x7FFF) - 128 * (binade(value) - 1); }

WIDE void classify_factor(const Model *model, Span span, uint16_t *restrict contexts) {
    const Factor *factor = (const Factor *)model;
    const int16_t size = factor->sizes[span.row], *column_scales = factor->column_scales + span.column;
    for (size_t i = 0; i < span.count; i++)
        contexts[i] = CLAMP((int16_t)(size + column_scales[i]), 0, FACTOR_CLASSES - 1);
}

WIDE void split_factor(const Model *model, Span span, uint8_t *restrict symbols, Writer *raw) {
    const Factor *factor = (const Factor *)model;
    const uint16_t *values = factor->values + span.first;
    const int32_t grid = factor->grids[span.row];
    uint16_t rests[BLOCK];
    uint8_t widths[BLOCK];
    for (size_t i = 0; i < span.count; i++) {
        uint32_t value = values[i], sign = value >> 15, digits = digits_of(value);
        int32_t below = CLAMP(grid - binade(value), 0, 8), above = MAX(binade(value) - grid, 0);
        uint32_t key = (digits >> below) + 128 * above;
        uint32_t width = (key >= 16) * 2 + (key >= 32) + (key >= 64) + (key >= 128);
        uint32_t symbol = OFF_GRID + (key >> width) + (key >= 16) * (4 * width + 4);
        uint32_t off_grid = -(uint32_t)((digits >> below << below != digits) | (key > LAST_KEY));
        uint32_t zero = -(uint32_t)!digits, plain = ~(off_grid | zero);
        symbols[i] = (uint8_t)((symbol & plain) | (OFF_GRID & off_grid) | (sign & zero));
        rests[i] = (uint16_t)((((key - (key >> width << width)) << 1 | sign) & plain) | (value & off_grid));
        widths[i] = (uint8_t)(((width + 1) & plain) | (16 & off_grid));
    }
    Writer writer = *raw;
    for (size_t i = 0; i < span.count; i++) put_bits(&writer, rests[i], widths[i]);
    *raw = writer;
}

INLINE uint32_t key_width(int32_t bucket) { return bucket < 16 ? 0 : MIN(bucket / 4 - 2, 5); }

WIDE void join_factor(const Model *model, Span span, const uint8_t *symbols, Reader *raw) {
    const Factor *factor = (const Factor *)model;
    uint16_t *restrict values = factor->values + span.first, rests[BLOCK];
    const int32_t grid = factor->grids[span.row];
    uint8_t widths[BLOCK];
    for (size_t i = 0; i < span.count; i++)
        widths[i] = symbols[i] > OFF_GRID ? key_width(symbols[i] - OFF_GRID) + 1 : symbols[i] == OFF_GRID ? 16 : 0;
    Reader reader = *raw;
    for (size_t i = 0; i < span.count; i++) rests[i] = (uint16_t)get_bits(&reader, widths[i]);
    *raw = reader;
    for (size_t i = 0; i < span.count; i++) {
        int32_t symbol = symbols[i], bucket = MAX(symbol - OFF_GRID, 1);
        uint32_t rest = rests[i], width = key_width(bucket);
        uint32_t key = (bucket - (bucket >= 16) * (4 * width + 4)) << width | rest >> 1;
        int32_t below = (key < 128) + (key < 64) + (key < 32) + (key < 16) + (key < 8) + (key < 4) + (key < 2);
        below = MIN(below, grid - 1); /* Denormal numbers stay as they are. */
        uint32_t value = rest << 15 | ((key << below) + 128 * (grid - below - 1));
        uint32_t off_grid = -(uint32_t)(symbol == OFF_GRID), zero = -(uint32_t)(symbol < OFF_GRID);
        values[i] = (uint16_t)((value & ~(off_grid | zero)) | (rest & off_grid) | (symbol << 15 & zero));
    }
}

/* A magnitude as an integer below 2^24, in a component whose largest binade is `top`. */
INLINE uint32_t magnitude(uint16_t value, int32_t top) {
    return digits_of(value) << 16 >> MIN(top - binade(value), 31);
}

/* Chooses a component's grid and class, and adds its sizes, relative to their mean, to each column's sum. */
WIDE void survey_component(Factor *factor, size_t row, uint64_t *restrict by_column) {
    const size_t columns = factor->model.columns;
    const uint16_t *values = factor->values + row * columns;
    int32_t top = 1, grid = LARGEST_GRID;
    for (size_t i = 0; i < columns; i++) {
        uint32_t digits = digits_of(values[i]), lowest = digits & -digits;
        int32_t zeros = ((lowest & 0xF0) != 0) * 4 + ((lowest & 0xCC) != 0) * 2 + ((lowest & 0xAA) != 0);
        top = MAX(top, binade(values[i]));
        grid = MIN(grid, binade(values[i]) + zeros + (digits == 0) * LARGEST_GRID);
    }
    uint64_t sum = 0;
    for (size_t i = 0; i < columns; i++) sum += magnitude(values[i], top);
    if (!sum) {
        factor->grids[row] = 1, factor->sizes[row] = -LARGEST_SCALE;
        return;
    }
    int32_t mean = quarters(sum, columns) + 4 * (top - 23); /* The mean's exponent field, in quarters. */
    if (grid < mean / 4 - COARSE_OCTAVES) grid = MAX(mean / 4 - FINE_OCTAVES, 1);
    factor->grids[row] = (int16_t)grid;
    factor->sizes[row] = (int16_t)(mean - 4 * (grid - 7) + UNIT_CLASS);
    uint32_t inverse = (uint32_t)MIN(((uint64_t)columns << 32) / sum, UINT32_MAX);
    for (size_t i = 0; i < columns; i++) by_column[i] += (uint64_t)magnitude(values[i], top) * inverse >> 22;
}

static void start_factor(Factor *factor, int16_t *fields) {
    factor->grids = fields;
    factor->sizes = fields + factor->model.rows;
    factor->column_scales = fields + 2 * factor->model.rows;
    factor->model.entry_bytes = 2;
    factor->model.classes = FACTOR_CLASSES;
    factor->model.classify = classify_factor;
    factor->model.split = split_factor;
    factor->model.join = join_factor;
}

static void put_differences(Writer *writer, const int16_t *values, size_t count) {
    for (size_t i = 0; i < count; i++) put_number(writer, zigzag(values[i] - (i ? values[i - 1] : 0)));
}

static void get_differences(Reader *reader, int16_t *values, size_t count, int32_t low, int32_t high) {
    for (size_t i = 0; i < count; i++) {
        int32_t value = unzigzag(get_number(reader)) + (i ? values[i - 1] : 0);
        values[i] = (int16_t)CLAMP(value, low, high);
    }
}

/* The caller has set the shape and the values. */
static Outcome encode_factor(Factor *factor, Encoded *out) {
    const size_t rows = factor->model.rows, columns = factor->model.columns;
    int16_t *fields = malloc((2 * rows + columns) * sizeof *fields);
    Sum *sums = malloc(columns * sizeof *sums);
    uint64_t *by_column = calloc(2 * columns, sizeof *by_column);
    Outcome outcome = NO_MEMORY;
    if (fields && sums && by_column &&
        (start_factor(factor, fields), reserve_stream(out, &factor->model, 16 * (rows + columns)))) {
        for (size_t row = 0; row < rows; row++) survey_component(factor, row, by_column + row % 2 * columns);
        for (size_t i = 0; i < columns; i++) sums[i] = (Sum){{by_column[i], by_column[columns + i]}};
        put_differences(&out->fields, factor->grids, rows);
        put_differences(&out->fields, factor->sizes, rows);
        put_scales(&out->fields, factor->column_scales, columns, fit_scales(factor->column_scales, sums, columns));
        outcome = encode_stream(&factor->model, out);
    }
    free(fields), free(sums), free(by_column);
    return outcome;
}

static Outcome decode_factor(Factor *factor, Reader *reader) {
    const size_t rows = factor->model.rows, columns = factor->model.columns;
    int16_t *fields = malloc((2 * rows + columns) * sizeof *fields);
    if (!fields) return NO_MEMORY;
    start_factor(factor, fields);
    get_differences(reader, factor->grids, rows, 1, LARGEST_GRID);
    get_differences(reader, factor->sizes, rows, -1024, 1024);
    get_scales(reader, factor->column_scales, columns);
    Outcome outcome = decode_stream(&factor->model, reader);
    free(fields);
    return outcome;
}
