/* libspanclock's calls, one for one. A handle is a capsule, which closes it when the last
 * reference goes, so that no thread can close a handle under another's wait. */

#define Py_LIMITED_API 0x03090000 /* NOLINT(readability-identifier-naming): Python's name */
#include <Python.h>
#include <spanclock/spanclock.h>

static const char kClock[] = "spanclock.Clock";
static const char kRemote[] = "spanclock.RemoteClock";

/* From `bind`: the Span class, and the function that makes an exception from a code and a text. */
static PyObject* span_class;
static PyObject* make_error;

static PyObject* raise_with(int error, const char* reason) {
  PyObject* exception = PyObject_CallFunction(make_error, "iy", error, reason);
  if (exception != NULL) PyErr_SetObject((PyObject*)Py_TYPE(exception), exception);
  Py_XDECREF(exception);
  return NULL;
}

static PyObject* raise_error(int error) { return raise_with(error, spanclock_strerror(error)); }

/* Span is a named tuple. Filling one directly spares its constructor, which is Python code. */
static PyObject* span_or_raise(int error, const spanclock_span* span) {
  if (error != SPANCLOCK_OK) return raise_error(error);
  PyObject* result = PyType_GenericAlloc((PyTypeObject*)span_class, 2);
  if (result == NULL) return NULL;
  PyTuple_SetItem(result, 0, PyLong_FromLongLong(span->earliest_ns));
  PyTuple_SetItem(result, 1, PyLong_FromLongLong(span->latest_ns));
  if (PyErr_Occurred() != NULL) Py_CLEAR(result);
  return result;
}

static void* unwrap(PyObject* capsule, const char* kind) {
  if (capsule != Py_None) return PyCapsule_GetPointer(capsule, kind);
  PyErr_SetString(PyExc_ValueError, "the clock is closed");
  return NULL;
}

static void close_clock(PyObject* capsule) { spanclock_close(unwrap(capsule, kClock)); }
static void close_remote(PyObject* capsule) { spanclock_remote_close(unwrap(capsule, kRemote)); }

/* A path as bytes, or None for the default. */
static int to_path(PyObject* argument, char** path) {
  return argument == Py_None ? 0 : PyBytes_AsStringAndSize(argument, path, NULL);
}

static PyObject* bind(PyObject* Py_UNUSED(module), PyObject* arguments) {
  if (!PyArg_ParseTuple(arguments, "OO", &span_class, &make_error)) return NULL;
  Py_INCREF(span_class);
  Py_INCREF(make_error);
  Py_RETURN_NONE;
}

static PyObject* open_clock(PyObject* Py_UNUSED(module), PyObject* page) {
  char* path = NULL;
  if (to_path(page, &path) != 0) return NULL;
  spanclock* clock = NULL;
  const int error = spanclock_open(path, &clock);
  return error != SPANCLOCK_OK ? raise_error(error) : PyCapsule_New(clock, kClock, close_clock);
}

static PyObject* read_with(int (*read)(spanclock*, spanclock_span*), PyObject* handle) {
  spanclock* clock = unwrap(handle, kClock);
  spanclock_span span;
  return clock == NULL ? NULL : span_or_raise(read(clock, &span), &span);
}

static PyObject* now(PyObject* Py_UNUSED(module), PyObject* handle) {
  return read_with(spanclock_now, handle);
}

static PyObject* now_monotonic(PyObject* Py_UNUSED(module), PyObject* handle) {
  return read_with(spanclock_now_monotonic, handle);
}

/* The arguments (handle, number), with an optional second number. */
static void* handle_and(PyObject* arguments, const char* kind, long long numbers[2]) {
  PyObject* handle = NULL;
  if (!PyArg_ParseTuple(arguments, "OL|L", &handle, &numbers[0], &numbers[1])) return NULL;
  return unwrap(handle, kind);
}

/* False on a timeout. */
static PyObject* wait_past(PyObject* Py_UNUSED(module), PyObject* arguments) {
  long long numbers[2] = {0, 0};
  spanclock* clock = handle_and(arguments, kClock, numbers);
  if (clock == NULL) return NULL;
  PyThreadState* thread = PyEval_SaveThread();
  const int error = spanclock_wait_past(clock, numbers[0], numbers[1]);
  PyEval_RestoreThread(thread);
  if (error != SPANCLOCK_OK && error != SPANCLOCK_ERR_TIMEOUT) return raise_error(error);
  return PyBool_FromLong(error == SPANCLOCK_OK);
}

static PyObject* until_past(PyObject* Py_UNUSED(module), PyObject* arguments) {
  long long numbers[2] = {0, 0};
  spanclock* clock = handle_and(arguments, kClock, numbers);
  if (clock == NULL) return NULL;
  int64_t left = 0;
  const int error = spanclock_until_past(clock, numbers[0], &left);
  return error != SPANCLOCK_OK ? raise_error(error) : PyLong_FromLongLong(left);
}

static PyObject* set_limit(PyObject* Py_UNUSED(module), PyObject* arguments) {
  long long numbers[2] = {0, 0};
  spanclock* clock = handle_and(arguments, kClock, numbers);
  if (clock == NULL) return NULL;
  const int error = spanclock_set_limit(clock, numbers[0]);
  if (error != SPANCLOCK_OK) return raise_error(error);
  Py_RETURN_NONE;
}

static PyObject* doubtful(PyObject* Py_UNUSED(module), PyObject* handle) {
  spanclock* clock = unwrap(handle, kClock);
  if (clock == NULL) return NULL;
  spanclock_doubt doubt = {0, {0, 0}};
  PyObject* window = span_or_raise(spanclock_doubtful(clock, &doubt), &doubt.window);
  return Py_BuildValue("KN", (unsigned long long)doubt.count, window);
}

static PyObject* open_remote(PyObject* Py_UNUSED(module), PyObject* config) {
  char* path = NULL;
  if (to_path(config, &path) != 0) return NULL;
  spanclock_remote* remote = NULL;
  char reason[512];
  PyThreadState* thread = PyEval_SaveThread();
  const int error = spanclock_remote_open(path, &remote, reason, sizeof reason);
  PyEval_RestoreThread(thread);
  if (error == SPANCLOCK_ERR_CONFIG) return raise_with(error, reason);
  return error != SPANCLOCK_OK ? raise_error(error) : PyCapsule_New(remote, kRemote, close_remote);
}

static PyObject* remote_now(PyObject* Py_UNUSED(module), PyObject* arguments) {
  long long numbers[2] = {0, 0};
  spanclock_remote* remote = handle_and(arguments, kRemote, numbers);
  if (remote == NULL) return NULL;
  spanclock_span span;
  PyThreadState* thread = PyEval_SaveThread();
  const int error = spanclock_remote_now(remote, numbers[0], &span);
  PyEval_RestoreThread(thread);
  return span_or_raise(error, &span);
}

static PyMethodDef methods[] = {
    {"bind", bind, METH_VARARGS, NULL},
    {"open_clock", open_clock, METH_O, NULL},
    {"now", now, METH_O, NULL},
    {"now_monotonic", now_monotonic, METH_O, NULL},
    {"wait_past", wait_past, METH_VARARGS, NULL},
    {"until_past", until_past, METH_VARARGS, NULL},
    {"set_limit", set_limit, METH_VARARGS, NULL},
    {"doubtful", doubtful, METH_O, NULL},
    {"open_remote", open_remote, METH_O, NULL},
    {"remote_now", remote_now, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "spanclock._native", .m_size = -1,
                                 .m_methods = methods};

/* NOLINTNEXTLINE(readability-identifier-naming, misc-use-internal-linkage): Python calls it */
PyMODINIT_FUNC PyInit__native(void) { return PyModule_Create(&definition); }
