/* The arithmetic's hot loops, for Python. Each function checks its buffers' sizes and then lets go of the GIL. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdlib.h>

#include "../_runs.h"
#include "native/arguments.h"

#define SET portable
#define TARGET
#define LANES 2
#define LARGER(a, b) ((Doubles)(((Longs)(a) & ((a) > (b))) | ((Longs)(b) & ~((a) > (b)))))
#define FROM_INTS(v) __builtin_convertvector(v, Doubles)
#define WIDEN(v) __builtin_convertvector(v, Doubles)
#ifdef __aarch64__
#include <arm_neon.h>
#define TILE_ROWS 8
#define FMA(a, b, c) ((Floats)vfmaq_f32((float32x4_t)(c), (float32x4_t)(a), (float32x4_t)(b)))
#define WIDE_FMA(a, b, c) ((Doubles)vfmaq_f64((float64x2_t)(c), (float64x2_t)(a), (float64x2_t)(b)))
#else
#define TILE_ROWS 4
#define FMA(a, b, c) ((a) * (b) + (c))
#define WIDE_FMA FMA
#endif
#include "native/loops.h"

#ifdef __x86_64__
#include <immintrin.h>

#include "native/spill_vnni.h"

#define SET avx2
#define TARGET __attribute__((target("avx2,fma")))
#define LANES 4
#define TILE_ROWS 4
#define FMA _mm256_fmadd_ps
#define WIDE_FMA _mm256_fmadd_pd
#define WIDEN _mm256_cvtps_pd
#define LARGER _mm256_max_pd
#define FROM_INTS(v) _mm256_cvtepi32_pd((__m128i)(v))
#include "native/loops.h"

#define SET avx512
#define TARGET __attribute__((target("avx2,fma,avx512f,avx512bw,avx512dq,avx512vl")))
#define LANES 8
#define TILE_ROWS 8
#define FMA _mm512_fmadd_ps
#define WIDE_FMA _mm512_fmadd_pd
#define WIDEN _mm512_cvtps_pd
#define LARGER _mm512_max_pd
#define FROM_INTS(v) _mm512_cvtepi32_pd((__m256i)(v))
#include "native/loops.h"
#endif

/* Getting the GIL back can take milliseconds, so a pass of a few microseconds keeps it. */
#define SHORT_PASS_BYTES (1 << 19)
#define LARGEST_RANK ((Size)1 << 16)

static const Kernels *available[3], *kernels;
static int available_count;

static PyObject *finish_narrowing(Py_buffer *buffers, int count, int fits, int clipped) {
    if (clipped) PyErr_SetNone(PyExc_OverflowError);
    return finish(buffers, count, fits);
}

static int take_panels(Panels *panels, const Py_buffer *left, const Py_buffer *right, Kind kind) {
    panels->left = left->buf;
    panels->right = right->buf;
    return within(panels->rows, 1, LONGEST_SIDE) && within(panels->columns, 1, LONGEST_SIDE) &&
           within(panels->capacity, 0, LARGEST_RANK) &&
           holds(left, padded(panels->rows, PANEL_ROWS) * panels->capacity, kind) &&
           holds(right, padded(panels->columns, PANEL_COLUMNS) * panels->capacity, kind);
}

/* Panels arrive as the tuple (left, right, rows, columns, capacity). */
#define PANELS "(w*w*nnn)"
#define PANELS_INTO(panels, buffers) &buffers[0], &buffers[1], &panels.rows, &panels.columns, &panels.capacity

static PyObject *squares(PyObject *self, PyObject *args) {
    Py_buffer values;
    int kind;
    Size count;
    if (!PyArg_ParseTuple(args, "y*in", &values, &kind, &count)) return NULL;
    if (!holds(&values, count, kind)) return finish(&values, 1, 0);
    PyThreadState *thread = values.len > SHORT_PASS_BYTES ? PyEval_SaveThread() : NULL;
    double sum = kernels->squares(values.buf, kind, count);
    if (thread) PyEval_RestoreThread(thread);
    PyBuffer_Release(&values);
    return PyFloat_FromDouble(sum);
}

typedef struct {
    Py_buffer buffers[4];
    Movement movement;
    Squares found;
    int is_only_decayed, lacks_memory;
} Measuring;

static int take_measuring(PyObject *args, void *into) {
    Measuring *measuring = into;
    Py_buffer *b = measuring->buffers, *a = b + 1, *head_b = b + 2, *head_a = b + 3;
    Movement *job = &measuring->movement;
    int kind;
    if (!PyArg_ParseTuple(args, "y*y*y*y*innnnnndd", b, a, head_b, head_a, &kind, &job->rows, &job->columns, &job->rank,
                          &job->start_rank, &job->head_rank, &job->first_rows, &job->scale, &job->tolerance))
        return 0;
    const int fits = within(job->rows, 1, LONGEST_SIDE) && within(job->columns, 1, LONGEST_SIDE) &&
                     within(job->rank, 1, LARGEST_RANK) && within(job->head_rank, 0, LARGEST_RANK) &&
                     within(job->start_rank, 0, job->head_rank) && holds(b, job->rows * job->rank, kind) &&
                     holds(a, job->rank * job->columns, kind) && holds(head_b, job->rows * job->head_rank, BF16) &&
                     holds(head_a, job->head_rank * job->columns, BF16);
    if (!fits) return finish(measuring->buffers, 4, 0) != NULL;
    job->b = b->buf;
    job->a = a->buf;
    job->head_b = head_b->buf;
    job->head_a = head_a->buf;
    job->kind = kind;
    return 1;
}

static void measure_one(void *given) {
    Measuring *measuring = given;
    const Movement *job = &measuring->movement;
    const Size width = padded(job->rank + job->start_rank, PANEL_COLUMNS);
    const Size floats = (2 * width + GRAM_COLUMNS + 16) * width;
    const Size length = padded(job->rows > job->columns ? job->rows : job->columns, 8);
    float *scratch = aligned_alloc(64, floats * sizeof(float) + (2 * length + width) * sizeof(double));
    measuring->lacks_memory = !scratch;
    if (!scratch) return;
    kernels->measure(job, scratch, &measuring->found);
    double *lines = (double *)(scratch + floats);
    measuring->is_only_decayed = kernels->is_only_decayed(&(Decay){job, lines, lines + length, lines + 2 * length});
    free(scratch);
}

static void release_measuring(void *job) { release(((Measuring *)job)->buffers, 4); }

static PyObject *measured(const void *given) {
    const Measuring *job = given;
    if (job->lacks_memory) return PyErr_NoMemory();
    return Py_BuildValue("dddddO", job->found.b, job->found.a, job->found.first_rows, job->found.update,
                         job->found.terms, job->is_only_decayed ? Py_True : Py_False);
}

static PyObject *measure(PyObject *self, PyObject *jobs) {
    return run_jobs(&(JobKind){sizeof(Measuring), take_measuring, measure_one, release_measuring, measured}, jobs);
}

static PyObject *narrow(PyObject *self, PyObject *args) {
    Py_buffer buffers[3], *values = buffers, *change = buffers + 1, *out = buffers + 2;
    int kind, out_kind, clipped = 0;
    unsigned int matrix;
    Size first, count;
    if (!PyArg_ParseTuple(args, "y*iz*w*inIn", values, &kind, change, out, &out_kind, &count, &matrix, &first))
        return NULL;
    int fits = holds(values, count, kind) && holds(out, count, out_kind) && (!change->buf || holds(change, count, F64));
    if (fits) {
        Narrowing job = {values->buf, kind, out->buf, out_kind, dither_key(matrix, DITHER_WEIGHTS), (uint32_t)first};
        Py_BEGIN_ALLOW_THREADS
        clipped = kernels->narrow(&job, change->buf, 0, count);
        Py_END_ALLOW_THREADS
    }
    return finish_narrowing(buffers, 3, fits, clipped);
}

/* A grid arrives as the tuple (cells, row steps, column steps, centred). */
#define GRID_INTO(grid, buffers) &(buffers)[0], &(buffers)[1], &(buffers)[2], &grid.centred

static int take_grid(Grid *grid, const Py_buffer *buffers, Size rows, Size columns, uint32_t matrix) {
    grid->row_steps = buffers[1].buf, grid->column_steps = buffers[2].buf;
    grid->columns = columns, grid->key = dither_key(matrix, DITHER_WEIGHTS);
    return take_cells(&grid->cells, buffers[0].buf, buffers[0].len, rows * columns) &&
           (!buffers[0].buf || (holds(buffers + 1, rows, F64) && holds(buffers + 2, columns, F64)));
}

/* A float32 sum of the tail would itself be off by a few units of float32. */
static int needs_precise_tail(Kind out_kind) { return out_kind >= F32; }

static int multiplies_bytes(void) {
#ifdef __x86_64__
    return kernels == &kernels_avx512 && __builtin_cpu_supports("avx512vnni");
#else
    return 0;
#endif
}

static PyObject *has_byte_products(PyObject *self, PyObject *unused) { return PyBool_FromLong(multiplies_bytes()); }

static PyObject *fold(PyObject *self, PyObject *args) {
    Py_buffer buffers[9], *base = buffers + 5, *out = buffers + 6, *spilled = buffers + 7;
    Panels tail;
    Spill spill;
    Grid grid;
    int kind, out_kind, clipped = 0;
    unsigned int matrix;
    if (!PyArg_ParseTuple(args, PANELS "(" PANELS "f)(z*z*z*p)y*iw*iI", PANELS_INTO(tail, buffers),
                          PANELS_INTO(spill.factors, spilled), &spill.step, GRID_INTO(grid, buffers + 2), base, &kind,
                          out, &out_kind, &matrix))
        return NULL;
    const int precise = needs_precise_tail(out_kind);
    int fits = take_panels(&tail, buffers, buffers + 1, precise ? F64 : F32) &&
               take_panels(&spill.factors, spilled, spilled + 1, F32) && spill.factors.rows == tail.rows &&
               spill.factors.columns == tail.columns && (!spill.step || multiplies_bytes()) &&
               take_grid(&grid, buffers + 2, tail.rows, tail.columns, matrix) &&
               holds(base, tail.rows * tail.columns, kind) && holds(out, tail.rows * tail.columns, out_kind);
    if (fits) {
        Narrowing job = {base->buf, kind, out->buf, out_kind, dither_key(matrix, DITHER_TAIL), 0};
        Py_BEGIN_ALLOW_THREADS
        clipped = kernels->fold(&tail, &spill, precise, &grid, &job);
        Py_END_ALLOW_THREADS
    }
    return finish_narrowing(buffers, 9, fits, clipped);
}

static int are_all_below(const Py_buffer *numbers, Size end) {
    const int64_t *values = numbers->buf;
    for (size_t i = 0; i < numbers->len / sizeof *values; i++)
        if (!within(values[i], 0, end - 1)) return 0;
    return 1;
}

static PyObject *fold_at(PyObject *self, PyObject *args) {
    Py_buffer buffers[6], *positions = buffers + 3, *base = buffers + 4, *out = buffers + 5;
    Grid grid;
    int kind, out_kind, clipped = 0;
    unsigned int matrix;
    if (!PyArg_ParseTuple(args, "(y*y*y*p)y*y*iw*iI", GRID_INTO(grid, buffers), positions, base, &kind, out, &out_kind,
                          &matrix))
        return NULL;
    const Size rows = buffers[1].len / sizeof(double), columns = buffers[2].len / sizeof(double);
    const Size count = positions->len / sizeof(int64_t);
    const int64_t *at = positions->buf;
    int fits = take_grid(&grid, buffers, rows, columns, matrix) && holds(base, rows * columns, kind) &&
               holds(out, count, out_kind) && are_all_below(positions, rows * columns);
    if (fits) {
        Narrowing job = {base->buf, kind, out->buf, out_kind, dither_key(matrix, DITHER_TAIL), 0};
        Py_BEGIN_ALLOW_THREADS
        clipped = kernels->fold_at(&grid, &job, at, count);
        Py_END_ALLOW_THREADS
    }
    return finish_narrowing(buffers, 6, fits, clipped);
}

static PyObject *judge(PyObject *self, PyObject *args) {
    Py_buffer buffers[10], *base = buffers + 5, *residual = buffers + 6, *b = buffers + 7, *a = buffers + 8,
                           *errors = buffers + 9;
    Panels head;
    Grid grid;
    int kind, out_kind;
    unsigned int matrix, first;
    double least_normal;
    if (!PyArg_ParseTuple(args, PANELS "(y*y*y*p)y*iy*y*y*idw*II", PANELS_INTO(head, buffers), GRID_INTO(grid, buffers + 2),
                          base, &kind, residual, b, a, &out_kind, &least_normal, errors, &matrix, &first))
        return NULL;
    const int precise = needs_precise_tail(out_kind);
    const int fits = within(out_kind, 0, KINDS - 1) && take_panels(&head, buffers, buffers + 1, precise ? F64 : F32) &&
                     take_grid(&grid, buffers + 2, head.rows, head.columns, matrix) &&
                     holds(base, head.rows * head.columns, kind) && holds(residual, head.rows * head.columns, F64) &&
                     holds(b, head.rows * head.capacity, F64) && holds(a, head.capacity * head.columns, F64) &&
                     holds(errors, head.capacity + 1, F64);
    if (!fits) return finish(buffers, 10, 0);
    Judging job = {.base = base->buf, .kind = kind, .out_kind = out_kind, .key = dither_key(matrix, DITHER_TAIL),
                   .residual = residual->buf, .b = b->buf, .a = a->buf, .least_normal = least_normal,
                   .errors = errors->buf};
    grid.key = dither_from(grid.key, first);
    job.key = dither_from(job.key, first);
    Py_BEGIN_ALLOW_THREADS
    kernels->judge(&head, precise, &grid, &job);
    Py_END_ALLOW_THREADS
    release(buffers, 10);
    return PyFloat_FromDouble(job.squares);
}

static PyObject *survey(PyObject *self, PyObject *args) {
    Py_buffer buffers[6], *original = buffers + 2, *residual = buffers + 3, *by_row = buffers + 4,
                          *by_column = buffers + 5;
    Panels head;
    Survey job = {0};
    int kind;
    if (!PyArg_ParseTuple(args, PANELS "y*iy*dw*w*", PANELS_INTO(head, buffers), original, &kind, residual,
                          &job.least_normal, by_row, by_column))
        return NULL;
    if (!take_panels(&head, buffers, buffers + 1, F32) || !holds(original, head.rows * head.columns, kind) ||
        !holds(residual, head.rows * head.columns, F64) || !holds(by_row, head.rows, F32) ||
        !holds(by_column, head.columns, F32))
        return finish(buffers, 6, 0);
    job.original = original->buf, job.kind = kind, job.residual = residual->buf;
    job.by_row = by_row->buf, job.by_column = by_column->buf;
    Py_BEGIN_ALLOW_THREADS
    kernels->survey(&head, &job);
    Py_END_ALLOW_THREADS
    release(buffers, 6);
    return Py_BuildValue("dd", job.squares, job.fourths);
}

static PyObject *place(PyObject *self, PyObject *args) {
    Py_buffer buffers[5], *residual = buffers + 3, *old = buffers + 4;
    Grid grid;
    Cells before;
    Placing found = {0};
    unsigned int matrix, first;
    double margin;
    if (!PyArg_ParseTuple(args, "(w*y*y*p)y*z*dII", GRID_INTO(grid, buffers), residual, old, &margin, &matrix, &first))
        return NULL;
    Size rows = buffers[1].len / sizeof(double), columns = buffers[2].len / sizeof(double);
    if (!take_grid(&grid, buffers, rows, columns, matrix) || !holds(residual, rows * columns, F64) ||
        !take_cells(&before, old->buf, old->len, rows * columns))
        return finish(buffers, 5, 0);
    grid.key = dither_from(grid.key, first);
    Py_BEGIN_ALLOW_THREADS
    kernels->place(residual->buf, rows, before, margin, &grid, &found);
    Py_END_ALLOW_THREADS
    release(buffers, 5);
    return Py_BuildValue("nidd", found.moves, found.extent, found.plain, found.centred);
}

#define BOUNDING "(y*y*iy*y*ffff)"
#define BOUNDING_INTO(job, kind, buffers) \
    &buffers[0], &buffers[1], &kind, &buffers[2], &buffers[3], &job.scale, &job.unit, &job.least_power, &job.most_missed

/* Returns the number of lots, or 0 if the arrays do not fit each other. */
static Size take_bounding(Bounding *job, int kind, const Py_buffer *buffers) {
    job->base = buffers[1].buf;
    job->kind = kind;
    job->by_row = buffers[2].buf;
    job->by_column = buffers[3].buf;
    job->rows = buffers[2].len / (2 * sizeof(float));
    job->columns = buffers[3].len / (2 * sizeof(float));
    if (!take_cells(&job->cells, buffers[0].buf, buffers[0].len, job->rows * job->columns)) return 0;
    if (!holds(buffers + 1, job->rows * job->columns, kind)) return 0;
    return job->rows * padded(job->columns, LOT) / LOT;
}

static PyObject *bound_lots(PyObject *self, PyObject *args) {
    Py_buffer buffers[5], *sums = buffers + 4;
    Bounding job;
    int kind;
    if (!PyArg_ParseTuple(args, BOUNDING "w*", BOUNDING_INTO(job, kind, buffers), sums)) return NULL;
    const Size lots = take_bounding(&job, kind, buffers);
    if (!lots || !holds(sums, lots, F64)) return finish(buffers, 5, 0);
    Py_BEGIN_ALLOW_THREADS
    kernels->bound_lots(&job, sums->buf);
    Py_END_ALLOW_THREADS
    return finish(buffers, 5, 1);
}

static PyObject *pick(PyObject *self, PyObject *args) {
    Py_buffer buffers[6], *places = buffers + 4, *sizes = buffers + 5;
    Bounding job;
    int kind;
    if (!PyArg_ParseTuple(args, BOUNDING "w*w*", BOUNDING_INTO(job, kind, buffers), places, sizes)) return NULL;
    const Size lots = take_bounding(&job, kind, buffers);
    if (!lots || places->len != sizes->len || !are_all_below(places, lots)) return finish(buffers, 6, 0);
    Py_BEGIN_ALLOW_THREADS
    kernels->pick(&job, places->buf, sizes->buf, sizes->len / sizeof(double));
    Py_END_ALLOW_THREADS
    return finish(buffers, 6, 1);
}

static PyObject *sample(PyObject *self, PyObject *args) {
    Py_buffer buffers[11], *base = buffers + 3, *b = buffers + 4, *a = buffers + 5, *positions = buffers + 6,
                           *residuals = buffers + 7, *bounds = buffers + 8, *shares = buffers + 9, *sums = buffers + 10;
    Grid grid;
    Sampling job;
    int kind, out_kind;
    unsigned int matrix;
    if (!PyArg_ParseTuple(args, "(y*y*y*p)(y*iy*y*)(iddI)(y*y*y*)py*w*", GRID_INTO(grid, buffers), base, &kind, b, a,
                          &out_kind, &job.unit, &job.least_normal, &matrix, positions, residuals, bounds,
                          &job.surveyed_head, shares, sums))
        return NULL;
    const Size rows = buffers[1].len / sizeof(double), columns = buffers[2].len / sizeof(double);
    job.ranks = shares->len / (Size)sizeof(double) - 1;
    job.count = positions->len / sizeof(int64_t);
    const int fits = within(out_kind, BF16, F32) && within(job.ranks, 0, LARGEST_RANK) &&
                     take_grid(&grid, buffers, rows, columns, matrix) && holds(base, rows * columns, kind) &&
                     holds(b, rows * job.ranks, BF16) && holds(a, columns * job.ranks, BF16) &&
                     are_all_below(positions, rows * columns) && holds(residuals, job.count, F64) &&
                     holds(bounds, job.count, F64) && holds(sums, 2 * (job.ranks + 1), F64);
    if (!fits) return finish(buffers, 11, 0);
    job.base = base->buf;
    job.kind = kind;
    job.out_kind = out_kind;
    job.b = b->buf;
    job.a = a->buf;
    job.key = dither_key(matrix, DITHER_TAIL);
    job.shares = shares->buf;
    job.positions = positions->buf;
    job.residuals = residuals->buf;
    job.bounds = bounds->buf;
    job.sums = sums->buf;
    job.scratch = calloc(5 * sampling_room(job.ranks), sizeof(double));
    if (!job.scratch) {
        release(buffers, 11);
        return PyErr_NoMemory();
    }
    Py_BEGIN_ALLOW_THREADS
    kernels->sample(&grid, &job);
    Py_END_ALLOW_THREADS
    free(job.scratch);
    return finish(buffers, 11, 1);
}

static PyObject *weigh(PyObject *self, PyObject *args) {
    Py_buffer buffers[9], *base = buffers + 5, *residual = buffers + 6, *points = buffers + 7, *entries = buffers + 8;
    Panels head;
    Grid grid;
    Weighing job = {0};
    int kind;
    unsigned int matrix;
    if (!PyArg_ParseTuple(args, PANELS "(z*z*z*p)(y*iy*)(ddd)z*w*II", PANELS_INTO(head, buffers),
                          GRID_INTO(grid, buffers + 2), base, &kind, residual, &job.unit, &job.least_normal, &job.floor,
                          points, entries, &matrix, &job.first))
        return NULL;
    job.room = entries->len / sizeof(Entry);
    if (!take_panels(&head, buffers, buffers + 1, F32) || !take_grid(&grid, buffers + 2, head.rows, head.columns, matrix) ||
        !holds(base, head.rows * head.columns, kind) || !holds(residual, head.rows * head.columns, F64) ||
        (points->buf && !holds(points, job.room, F64)))
        return finish(buffers, 9, 0);
    job.base = base->buf, job.kind = kind, job.residual = residual->buf;
    job.points = points->buf, job.entries = entries->buf;
    grid.key = dither_from(grid.key, job.first);
    Py_BEGIN_ALLOW_THREADS
    kernels->weigh(&head, &grid, &job);
    Py_END_ALLOW_THREADS
    release(buffers, 9);
    return Py_BuildValue("dddn", job.errors, job.squares, job.bounds, job.drawn);
}

/* Places arrive as the tuple (rows, columns), of a matrix with this shape. */
static int take_places(Places *places, const Py_buffer *buffers, Size rows, Size columns) {
    *places = (Places){buffers[0].buf, buffers[1].buf, buffers[0].len / sizeof(int64_t)};
    return within(rows, 1, LONGEST_SIDE) && within(columns, 1, LONGEST_SIDE) && buffers[0].len == buffers[1].len &&
           are_all_below(buffers, rows) && are_all_below(buffers + 1, columns);
}

static PyObject *add_entries(PyObject *self, PyObject *args) {
    Py_buffer buffers[5], *left = buffers + 2, *right = buffers + 3, *out = buffers + 4;
    Size depth, item_bytes;
    Places places;
    if (!PyArg_ParseTuple(args, "(y*y*)y*y*nnw*", buffers, buffers + 1, left, right, &depth, &item_bytes, out)) return NULL;
    const int fits = within(depth, 1, LARGEST_RANK) && (item_bytes == 1 || item_bytes == 8) &&
                     take_places(&places, buffers, left->len / (depth * item_bytes), right->len / (depth * item_bytes)) &&
                     holds(out, places.count, F64);
    if (fits) {
        Py_BEGIN_ALLOW_THREADS
        kernels->add_entries(left->buf, right->buf, depth, item_bytes, places, out->buf);
        Py_END_ALLOW_THREADS
    }
    return finish(buffers, 5, fits);
}

static PyObject *sample_deferred(PyObject *self, PyObject *args) {
    Py_buffer buffers[6], *draws = buffers + 2, *b = buffers + 3, *a = buffers + 4, *sums = buffers + 5;
    Sampling job = {0};
    Places places;
    Size rows, columns;
    int out_kind;
    unsigned int matrix;
    double tail_weight;
    if (!PyArg_ParseTuple(args, "(y*y*)y*(y*y*nnn)(iddI)dw*", buffers, buffers + 1, draws, b, a, &rows, &columns, &job.ranks,
                          &out_kind, &job.unit, &job.least_normal, &matrix, &tail_weight, sums))
        return NULL;
    const int fits = within(out_kind, BF16, F16) && within(job.ranks, 0, LARGEST_RANK) &&
                     take_places(&places, buffers, rows, columns) && draws->len == places.count * (Size)sizeof(Draw) &&
                     holds(b, rows * job.ranks, BF16) && holds(a, columns * job.ranks, BF16) &&
                     holds(sums, 2 * (job.ranks + 1), F64);
    if (!fits) return finish(buffers, 6, 0);
    const Size room = sampling_room(job.ranks), starts = job.ranks + 1;
    if (!(job.sums = aligned_alloc(64, 6 * room * sizeof(double)))) {
        release(buffers, 6);
        return PyErr_NoMemory();
    }
    memset(job.sums, 0, 6 * room * sizeof(double));
    job.scratch = job.sums + 2 * room;
    job.out_kind = out_kind, job.b = b->buf, job.a = a->buf, job.key = dither_key(matrix, DITHER_TAIL);
    Py_BEGIN_ALLOW_THREADS
    kernels->sample_deferred(&job, places, columns, draws->buf, tail_weight);
    Py_END_ALLOW_THREADS
    for (int side = 0; side < 2; side++) memcpy((double *)sums->buf + side * starts, job.sums + side * room, starts * sizeof(double));
    free(job.sums);
    return finish(buffers, 6, 1);
}

typedef struct {
    Py_buffer buffers[9];
    Panels panels;
    Site site;
    int lacks_memory;
} Stacking;

static int take_stacking(PyObject *args, void *into) {
    Stacking *job = into;
    Py_buffer *buffers = job->buffers, *head_b = buffers + 2, *head_a = buffers + 3, *drift = buffers + 4,
              *probes = buffers + 5, *images = buffers + 6, *b = buffers + 7, *a = buffers + 8;
    Panels *panels = &job->panels;
    Site *site = &job->site;
    int kind;
    if (!PyArg_ParseTuple(args, PANELS "n(y*y*nd)w*y*w*y*y*inndd", PANELS_INTO(job->panels, buffers), &site->position,
                          head_b, head_a, &site->head_rank, &site->near, drift, probes, images, b, a, &kind, &site->rank,
                          &site->start_rank, &site->scale, &site->weight))
        return 0;
    if (!take_panels(panels, buffers, buffers + 1, F64)) return finish(buffers, 9, 0) != NULL;
    const Size height = padded(panels->rows, PANEL_ROWS), width = padded(panels->columns, PANEL_COLUMNS);
    const int fits = within(site->position, 0, panels->capacity) &&
                     within(site->rank, 0, panels->capacity - site->position) &&
                     within(site->head_rank, 0, LARGEST_RANK) && within(site->start_rank, 0, site->head_rank) &&
                     holds(head_b, height * site->head_rank, F32) &&
                     holds(head_a, site->head_rank * panels->columns, BF16) &&
                     holds(drift, site->head_rank * width, F64) && holds(probes, PROBES * width, F64) &&
                     holds(images, height * PROBES, F64) && holds(b, panels->rows * site->rank, kind) &&
                     holds(a, site->rank * panels->columns, kind);
    if (!fits) return finish(buffers, 9, 0) != NULL;
    site->b = b->buf;
    site->a = a->buf;
    site->kind = kind;
    site->head_b = head_b->buf;
    site->head_a = head_a->buf;
    site->drift = drift->buf;
    site->probes = probes->buf;
    site->images = images->buf;
    return 1;
}

static void stack_one(void *given) {
    Stacking *job = given;
    const Size width = padded(job->panels.columns, PANEL_COLUMNS);
    char *memory = calloc(2 * width + job->site.rank * (1 + PROBES + PANEL_ROWS) + 8, sizeof(double));
    job->lacks_memory = !memory;
    if (!memory) return;
    job->site.scratch = (double *)(memory + -(uintptr_t)memory % 64);
    kernels->stack(&job->panels, &job->site);
    free(memory);
}

static void release_stacking(void *job) { release(((Stacking *)job)->buffers, 9); }

static PyObject *stacked(const void *job) {
    return ((const Stacking *)job)->lacks_memory ? PyErr_NoMemory() : Py_NewRef(Py_None);
}

static PyObject *stack(PyObject *self, PyObject *jobs) {
    return run_jobs(&(JobKind){sizeof(Stacking), take_stacking, stack_one, release_stacking, stacked}, jobs);
}

static PyObject *multiply(PyObject *self, PyObject *args) {
    Py_buffer buffers[3], *total = buffers + 2;
    Panels panels;
    Size depth, first, last;
    int keep;
    if (!PyArg_ParseTuple(args, PANELS "nnnw*p", PANELS_INTO(panels, buffers), &depth, &first, &last, total, &keep))
        return NULL;
    int fits = take_panels(&panels, buffers, buffers + 1, F64) && within(depth, 1, panels.capacity) &&
               within(last, 0, panels.rows) && within(first, 0, last) && first % PANEL_ROWS == 0 &&
               (last % PANEL_ROWS == 0 || last == panels.rows) && holds(total, panels.rows * panels.columns, F64);
    if (fits) {
        Py_BEGIN_ALLOW_THREADS
        kernels->multiply(&panels, depth, first, last, total->buf, keep);
        Py_END_ALLOW_THREADS
    }
    return finish(buffers, 3, fits);
}

static PyObject *add_product(PyObject *self, PyObject *args) {
    Py_buffer buffers[4], *total = buffers + 2, *plus = buffers + 3;
    Panels factors;
    double scale, step, sum;
    if (!PyArg_ParseTuple(args, PANELS "w*dz*d", PANELS_INTO(factors, buffers), total, &scale, plus, &step))
        return NULL;
    if (!take_panels(&factors, buffers, buffers + 1, F64) || !holds(total, factors.rows * factors.columns, F64) ||
        (plus->buf && plus->len != total->len))
        return finish(buffers, 4, 0);
    Py_BEGIN_ALLOW_THREADS
    sum = kernels->add_product(&factors, total->buf, scale, plus->buf, step);
    Py_END_ALLOW_THREADS
    release(buffers, 4);
    return PyFloat_FromDouble(sum);
}

static PyObject *instruction_sets(PyObject *self, PyObject *unused) {
    PyObject *names = PyList_New(available_count);
    for (int i = 0; names && i < available_count; i++) {
        PyObject *name = PyUnicode_FromString(available[i]->name);
        if (!name || PyList_SetItem(names, i, name) < 0) Py_CLEAR(names);
    }
    return names;
}

static PyObject *use(PyObject *self, PyObject *args) {
    const char *name;
    if (!PyArg_ParseTuple(args, "s", &name)) return NULL;
    for (int i = 0; i < available_count; i++)
        if (!strcmp(name, available[i]->name)) {
            kernels = available[i];
            Py_RETURN_NONE;
        }
    return PyErr_Format(PyExc_ValueError, "this processor has no instruction set named %s", name);
}

static PyMethodDef methods[] = {
    {"squares", squares, METH_VARARGS, NULL},
    {"measure", measure, METH_O, NULL},
    {"narrow", narrow, METH_VARARGS, NULL},
    {"fold", fold, METH_VARARGS, NULL},
    {"fold_at", fold_at, METH_VARARGS, NULL},
    {"judge", judge, METH_VARARGS, NULL},
    {"survey", survey, METH_VARARGS, NULL},
    {"place", place, METH_VARARGS, NULL},
    {"bound_lots", bound_lots, METH_VARARGS, NULL},
    {"pick", pick, METH_VARARGS, NULL},
    {"sample", sample, METH_VARARGS, NULL},
    {"weigh", weigh, METH_VARARGS, NULL},
    {"add_entries", add_entries, METH_VARARGS, NULL},
    {"sample_deferred", sample_deferred, METH_VARARGS, NULL},
    {"stack", stack, METH_O, NULL},
    {"multiply", multiply, METH_VARARGS, NULL},
    {"add_product", add_product, METH_VARARGS, NULL},
    {"instruction_sets", instruction_sets, METH_NOARGS, NULL},
    {"has_byte_products", has_byte_products, METH_NOARGS, NULL},
    {"use", use, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_kernels", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__kernels(void) {
    available_count = 0;
    available[available_count++] = &kernels_portable;
#ifdef __x86_64__
    const int has_avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma");
    if (has_avx2) available[available_count++] = &kernels_avx2;
    if (has_avx2 && __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512bw") &&
        __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl"))
        available[available_count++] = &kernels_avx512;
#endif
    kernels = available[available_count - 1];

    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddIntMacro(module, PANEL_ROWS) < 0 || PyModule_AddIntMacro(module, PANEL_COLUMNS) < 0 ||
                   PyModule_AddIntMacro(module, PROBES) < 0 || PyModule_AddIntMacro(module, LOT) < 0))
        Py_CLEAR(module);
    return module;
}
