/* Compares dicts with what they held before, by identity, for trainer/outline.py. See journal/host-work.md.

   Python would write the reference count of each of a model's 100,000 attributes, and so wait for its memory. */

#ifndef Py_GIL_DISABLED
#undef Py_BEGIN_CRITICAL_SECTION
#undef Py_END_CRITICAL_SECTION
#define Py_BEGIN_CRITICAL_SECTION(object) {
#define Py_END_CRITICAL_SECTION() }
#endif

/* Moves `at` past the item, if that is this one. */
static int is_next(PyObject *held, Py_ssize_t size, Py_ssize_t *at, PyObject *object) {
    return *at < size && PyTuple_GetItem(held, (*at)++) == object;
}

static PyObject *have_entries(PyObject *self, PyObject *held) {
    Py_ssize_t size = PyTuple_Size(held), at = 0;
    if (size < 0) return NULL;
    while (at < size) {
        PyObject *table = PyTuple_GetItem(held, at++), *key, *value;
        if (!PyDict_Check(table)) return PyErr_Format(PyExc_TypeError, "item %zd is not a dict", at - 1);
        int is_same = 1;
        Py_BEGIN_CRITICAL_SECTION(table);
        for (Py_ssize_t place = 0; is_same && PyDict_Next(table, &place, &key, &value);) {
            is_same = is_next(held, size, &at, key) && is_next(held, size, &at, value);
        }
        Py_END_CRITICAL_SECTION();
        if (!is_same || !is_next(held, size, &at, table)) Py_RETURN_FALSE;
    }
    Py_RETURN_TRUE;
}

static PyObject *have_states(PyObject *self, PyObject *held) {
    Py_ssize_t size = PyTuple_Size(held), at = 0;
    if (size < 0) return NULL;
    while (at < size) {
        PyObject *owner = PyTuple_GetItem(held, at++), *state = PyObject_GenericGetDict(owner, NULL);
        if (!state) return NULL;
        int is_same = is_next(held, size, &at, (PyObject *)Py_TYPE(owner)) && is_next(held, size, &at, state);
        Py_DECREF(state);
        if (!is_same) Py_RETURN_FALSE;
    }
    Py_RETURN_TRUE;
}

static PyMethodDef methods[] = {
    {"have_entries", have_entries, METH_O, NULL},
    {"have_states", have_states, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_tables", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__tables(void) { return PyModule_Create(&definition); }
