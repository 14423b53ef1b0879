/* Integer products, for Python. Each function checks its buffers' sizes and then lets go of the GIL. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "arguments.h"

static int level; /* of the kernel in use */

#ifdef __x86_64__
#include "integers.h"
#include "integers_avx2.h"
#include "integers_linear.h"
#include "integers_vnni.h"

#define MOST_WORDS 8192 /* No sum of so many products leaves int32. */

typedef struct {
    Multiply *multiply;
    Size strip;
} Kernel;

/* By their level less one. Processors without VNNI have less cache. */
static const Kernel KERNELS[] = {{multiply_avx2, STRIP / 2}, {multiply_vnni, STRIP}};

/* It asks for each set that a kernel is compiled for, since a hypervisor can hide any one of them. */
static int best_level(void) {
    if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma")) return 0;
    if (!__builtin_cpu_supports("avx512f") || !__builtin_cpu_supports("avx512vnni")) return 1;
    return 2;
}

static PyObject *use(PyObject *self, PyObject *args) {
    int wanted;
    if (!PyArg_ParseTuple(args, "i", &wanted)) return NULL;
    if (!within(wanted, 1, best_level())) return PyErr_Format(PyExc_ValueError, "this processor has no level %d", wanted);
    level = wanted;
    return Py_NewRef(Py_None);
}

static int are_within(const Py_buffer *numbers, Size low, Size high) {
    const int32_t *values = numbers->buf;
    for (Size i = 0; i < numbers->len / 4; i++)
        if (!within(values[i], low, high)) return 0;
    return 1;
}

/* Classes arrive as the tuple (ends, sizes, scale). */
static int take_classes(Classes *classes, const Py_buffer *ends, const Py_buffer *sizes) {
    classes->ends = ends->buf;
    classes->sizes = sizes->buf;
    classes->count = ends->len / 4;
    if (!classes->count || sizes->len != ends->len || !are_within(ends, 1, MOST_WORDS)) return 0;
    classes->words = classes->chains = 0;
    for (Size class = 0; class < classes->count; class++) {
        const Size words = classes->ends[class] - classes->words;
        if (words <= 0) return 0;
        classes->words += words;
        classes->chains += padded(words, CHAIN_WORDS) / CHAIN_WORDS;
    }
    return 1;
}

static PyObject *depths(PyObject *self, PyObject *args) {
    Py_buffer buffers[2];
    Classes classes;
    if (!PyArg_ParseTuple(args, "(y*y*d)", buffers, buffers + 1, &classes.scale)) return NULL;
    if (!take_classes(&classes, buffers, buffers + 1)) return finish(buffers, 2, 0);
    release(buffers, 2);
    return Py_BuildValue("nn", left_depth(&classes), right_depth(&classes));
}

static int holds_panels(const Py_buffer *left, const Py_buffer *right, const Classes *classes, Size rows, Size columns) {
    return within(rows, 1, LONGEST_SIDE) && within(columns, 1, LONGEST_SIDE) &&
           holds(left, padded(rows, LINE) * left_depth(classes), F32) &&
           holds(right, padded(columns, PANEL_COLUMNS) * right_depth(classes), F32);
}

static PyObject *pack(PyObject *self, PyObject *args) {
    Py_buffer buffers[7], *b = buffers, *a = buffers + 1, *order = buffers + 2, *left = buffers + 5, *right = buffers + 6;
    Rows rows, columns;
    Classes classes;
    if (!PyArg_ParseTuple(args, "y*ny*ny*(y*y*d)w*w*", b, &rows.length, a, &columns.length, order, buffers + 3,
                          buffers + 4, &classes.scale, left, right))
        return NULL;
    const int fits = take_classes(&classes, buffers + 3, buffers + 4) &&
                     holds_panels(left, right, &classes, rows.length, columns.length) &&
                     holds(order, 4 * classes.words, F32) &&
                     are_within(order, 0, least(b->len / rows.length, a->len / columns.length) - 1);
    if (!fits) return finish(buffers, 7, 0);
    rows.values = b->buf;
    columns.values = a->buf;
    Py_BEGIN_ALLOW_THREADS
    pack_left(&rows, order->buf, &classes, left->buf);
    pack_right(&columns, order->buf, &classes, right->buf);
    Py_END_ALLOW_THREADS
    return finish(buffers, 7, 1);
}

static PyObject *multiply(PyObject *self, PyObject *args) {
    Py_buffer buffers[5], *left = buffers, *right = buffers + 1, *total = buffers + 4;
    Classes classes;
    Size rows, columns, first, last;
    int keep;
    if (!PyArg_ParseTuple(args, "y*y*(y*y*d)nnnnw*p", left, right, buffers + 2, buffers + 3, &classes.scale, &rows,
                          &columns, &first, &last, total, &keep))
        return NULL;
    const int fits = take_classes(&classes, buffers + 2, buffers + 3) &&
                     holds_panels(left, right, &classes, rows, columns) && within(last, 0, rows) &&
                     within(first, 0, last) && first % PANEL_ROWS == 0 && holds(total, rows * columns, F64);
    if (!fits) return finish(buffers, 5, 0);
    const Product job = {left->buf, right->buf, &classes, first, last, columns, total->buf, keep};
    const Kernel kernel = KERNELS[level - 1];
    Py_BEGIN_ALLOW_THREADS
    multiply_integers(&job, kernel.multiply, kernel.strip);
    Py_END_ALLOW_THREADS
    return finish(buffers, 5, 1);
}

static PyObject *add_sums(PyObject *self, PyObject *args) {
    Py_buffer buffers[6], *values = buffers, *places = buffers + 1, *weights = buffers + 2, *drift = buffers + 3,
                          *probes = buffers + 4, *projections = buffers + 5;
    Rows rows;
    int is_left;
    if (!PyArg_ParseTuple(args, "y*ny*y*w*w*w*p", values, &rows.length, places, weights, drift, probes, projections,
                          &is_left))
        return NULL;
    const Size count = places->len / 4;
    const int fits = within(rows.length, 1, LONGEST_SIDE) && count <= values->len / rows.length &&
                     are_within(places, 0, drift->len / 8 / rows.length - 1) && holds(weights, count, F64) &&
                     holds(probes, PROBES * rows.length, F64) && holds(projections, count * PROBES, F64);
    if (!fits) return finish(buffers, 6, 0);
    rows.values = values->buf;
    const Linear job = {count, places->buf, weights->buf, drift->buf, probes->buf, projections->buf};
    Py_BEGIN_ALLOW_THREADS
    is_left ? add_left(&rows, &job) : add_right(&rows, &job);
    Py_END_ALLOW_THREADS
    return finish(buffers, 6, 1);
}

static PyMethodDef methods[] = {
    {"use", use, METH_VARARGS, NULL},
    {"depths", depths, METH_VARARGS, NULL},
    {"pack", pack, METH_VARARGS, NULL},
    {"multiply", multiply, METH_VARARGS, NULL},
    {"add_sums", add_sums, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
#else
#define methods NULL
static int best_level(void) { return 0; }
#endif

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_integers", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__integers(void) {
    PyObject *module = PyModule_Create(&definition);
    level = best_level();
    if (module && PyModule_AddIntConstant(module, "IS_AVAILABLE", level) < 0) Py_CLEAR(module);
    return module;
}
