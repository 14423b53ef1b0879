/* setup.py puts this before every native module, so that a wheel runs on Python 3.11 whichever Python built it.

   From 3.12 on, None and its like are immortal, and some releases' headers return them without a new reference even
   under Py_LIMITED_API. On 3.11 each such call takes one reference away, and the process aborts when none is left. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#undef Py_RETURN_NONE
#undef Py_RETURN_TRUE
#undef Py_RETURN_FALSE
#undef Py_RETURN_NOTIMPLEMENTED
#define Py_RETURN_NONE return Py_NewRef(Py_None)
#define Py_RETURN_TRUE return Py_NewRef(Py_True)
#define Py_RETURN_FALSE return Py_NewRef(Py_False)
#define Py_RETURN_NOTIMPLEMENTED return Py_NewRef(Py_NotImplemented)

/* A free-threaded Python turns its GIL back on for a module that does not say otherwise. None of ours needs it: each
   fills its tables when it is imported, and only the event loop's thread calls a pump, apart from `run`. */
#ifdef Py_GIL_DISABLED
static inline PyObject *create_without_gil(PyModuleDef *definition) {
    PyObject *module = PyModule_Create(definition);
    if (module && PyUnstable_Module_SetGIL(module, Py_MOD_GIL_NOT_USED) < 0) Py_CLEAR(module);
    return module;
}
#undef PyModule_Create
#define PyModule_Create create_without_gil
#endif
