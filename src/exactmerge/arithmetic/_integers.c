/* Integer products, for Python. Each function checks its buffers' sizes and then lets go of the GIL. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "native/arguments.h"

static int kernel_in_use; /* 1 with AVX2, 2 with VNNI, and 3 with AMX */

#ifdef __x86_64__
#include "native/adders.h"
#include "native/integers.h"
#include "native/integers_amx.h"
#include "native/integers_avx2.h"
#include "native/integers_linear.h"
#include "native/integers_linear_avx512.h"
#include "native/integers_vnni.h"

#define MOST_RUNS 1024

/* It asks for each set that a kernel is compiled for, since a hypervisor can hide any one of them. */
static int best_kernel(void) {
    if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma")) return 0;
    if (!__builtin_cpu_supports("avx512f") || !__builtin_cpu_supports("avx512bw")) return 1;
    if (!__builtin_cpu_supports("avx512vnni")) return 1;
    return has_amx() ? 3 : 2;
}

static PyObject *use(PyObject *self, PyObject *args) {
    int wanted;
    if (!PyArg_ParseTuple(args, "i", &wanted)) return NULL;
    if (!within(wanted, 1, best_kernel())) return PyErr_Format(PyExc_ValueError, "this processor has no kernel %d", wanted);
    kernel_in_use = wanted;
    return Py_NewRef(Py_None);
}

static int are_within(const Py_buffer *numbers, Size low, Size high) {
    const int32_t *values = numbers->buf;
    for (Size i = 0; i < numbers->len / 4; i++)
        if (!within(values[i], low, high)) return 0;
    return 1;
}

/* With VNNI, the sums and the packing would take about as long as the product that they save. */
static PyObject *can_halve(PyObject *self, PyObject *args) { return PyBool_FromLong(kernel_in_use == 1); }

static PyObject *gains_by_pairs(PyObject *self, PyObject *args) {
    return PyBool_FromLong(kernel_in_use == 2 && has_idle_adders());
}

static bool take_runs(Runs *runs, const Py_buffer *multipliers) {
    *runs = (Runs){multipliers->buf, multipliers->len / 4};
    if (multipliers->len % 4 || !within(2 * runs->chains, 2, MOST_RUNS)) return false;
    for (Size run = 0; run < 2 * runs->chains; run++) {
        const int own = runs->multipliers[run];
        if (own <= 0 || own & (own - 1) || (run && own > runs->multipliers[run - 1])) return false;
    }
    return true;
}

static bool take_side(Side *side, const Py_buffer *values, const Py_buffer *order) {
    side->rows.values = values->buf;
    if (!within(side->rows.length, 1, LONGEST_SIDE) || !within(side->first, 0, side->rows.length)) return false;
    if (!within(side->count, 1, side->rows.length - side->first)) return false;
    return are_within(order, 0, values->len / side->rows.length - 1);
}

static PyObject *multiply(PyObject *self, PyObject *args) {
    Py_buffer buffers[5], *b = buffers, *a = buffers + 1, *order = buffers + 2, *multipliers = buffers + 3,
                          *total = buffers + 4;
    Side left = {.is_left = true}, right = {.is_left = false};
    Product job = {0};
    int in_pairs = 0;
    if (!PyArg_ParseTuple(args, "(y*nnn)(y*nnn)(y*y*dp)w*p|p", b, &left.rows.length, &left.first, &left.count, a,
                          &right.rows.length, &right.first, &right.count, order, multipliers, &job.scale, &job.halved,
                          total, &job.keep, &in_pairs))
        return NULL;
    const bool fits = take_runs(&job.runs, multipliers) && (!job.halved || kernel_in_use == 1) &&
                      holds(order, 2 * job.runs.chains * SHORT_RUN << job.halved, F32) && take_side(&left, b, order) &&
                      take_side(&right, a, order) && holds(total, left.count * right.rows.length, F64);
    if (!fits) return finish(buffers, 5, 0);
    job.kernel = kernel_in_use == 1 ? &AVX2_KERNEL : in_pairs ? &PAIRING_KERNEL : &VNNI_KERNEL;
    job.order = order->buf;
    job.total = (double *)total->buf + right.first;
    job.stride = right.rows.length;
    bool had_memory;
    Py_BEGIN_ALLOW_THREADS
    const bool has_tiles = kernel_in_use == 3 && may_use_amx();
    had_memory = has_tiles ? multiply_with_amx(&job, left, right) : multiply_integers(&job, left, right);
    Py_END_ALLOW_THREADS
    if (!had_memory) PyErr_NoMemory();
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
    if (kernel_in_use > 1) add_in_bunches(&rows, &job, drift->len / 8 / rows.length, is_left);
    else if (is_left) add_left(&rows, &job);
    else add_right(&rows, &job);
    Py_END_ALLOW_THREADS
    return finish(buffers, 6, 1);
}

static PyMethodDef methods[] = {
    {"use", use, METH_VARARGS, NULL},
    {"can_halve", can_halve, METH_NOARGS, NULL},
    {"gains_by_pairs", gains_by_pairs, METH_NOARGS, NULL},
    {"multiply", multiply, METH_VARARGS, NULL},
    {"add_sums", add_sums, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
#else
#define methods NULL
static int best_kernel(void) { return 0; }
#endif

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_integers", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__integers(void) {
    PyObject *module = PyModule_Create(&definition);
    kernel_in_use = best_kernel();
    if (module && PyModule_AddIntConstant(module, "IS_AVAILABLE", kernel_in_use) < 0) Py_CLEAR(module);
    return module;
}
