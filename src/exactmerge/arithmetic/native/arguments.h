/* Checks of what Python passes, for the arithmetic's modules. */

#include "kernels.h"

#define LONGEST_SIDE ((Size)1 << 30)

static void release(Py_buffer *buffers, int count) {
    while (count--) PyBuffer_Release(&buffers[count]);
}

/* Releases the buffers, and returns None if the call went well. */
static PyObject *finish(Py_buffer *buffers, int count, int fits) {
    release(buffers, count);
    if (!fits) PyErr_SetString(PyExc_ValueError, "the arrays' shapes do not fit each other");
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static int within(Size value, Size low, Size high) { return low <= value && value <= high; }

static int holds(const Py_buffer *buffer, Size count, int kind) {
    return within(kind, 0, KINDS - 1) && buffer->len % ITEM_BYTES[kind] == 0 && buffer->len / ITEM_BYTES[kind] == count;
}
