/* libspanclock's calls, one for one. A handle is a capsule, which closes it when the last
 * reference goes, so that no thread can close a handle under another's wait. */

#define Py_LIMITED_API 0x03090000 /* NOLINT(readability-identifier-naming): Python's name */
#include <Python.h>
#include <spanclock/spanclock.h>
#include <string.h>
#include <sys/queue.h>
#include <time.h>

static const char kClock[] = "spanclock.Clock";
static const char kQueue[] = "spanclock.Queue";
static const char kRemote[] = "spanclock.RemoteClock";

/* Each interpreter has its own. */
typedef struct {
  /* From `bind`: five named tuples, the members of Scope, the function that makes an exception from
   * a code and a text, and the constructor of plain tuples. */
  PyObject* span_class;
  PyObject* id_class;
  PyObject* utc_class;
  PyObject* reading_class;
  PyObject* token_class;
  PyObject* scopes[SPANCLOCK_SCOPES];
  PyObject* make_error;
  newfunc new_tuple;
  PyObject* f_code; /* these two names, of a frame's attributes */
  PyObject* f_lasti;
  /* The last timescale that was read in each scope, and its text. */
  spanclock_timescale timescales[SPANCLOCK_SCOPES];
  PyObject* texts[SPANCLOCK_SCOPES];
} State;

static State* state_of(PyObject* module) { return PyModule_GetState(module); }

/* From the headers of Python 3.12 on, Py_RETURN_NONE takes no reference, which older ones need. */
static PyObject* none(void) {
  Py_IncRef(Py_None);
  return Py_None;
}

static PyObject* raise_with(PyObject* module, int error, const char* reason) {
  PyObject* exception = PyObject_CallFunction(state_of(module)->make_error, "iy", error, reason);
  if (exception != NULL) PyErr_SetObject((PyObject*)Py_TYPE(exception), exception);
  Py_XDECREF(exception);
  return NULL;
}

static PyObject* raise_error(PyObject* module, int error) {
  return raise_with(module, error, spanclock_strerror(error));
}

/* A named tuple from a plain one, whose reference it takes. This spares the class's own
 * constructor, which is Python code. */
static PyObject* named_tuple(PyObject* module, PyObject* type, PyObject* items) {
  PyObject* arguments = items != NULL ? PyTuple_Pack(1, items) : NULL;
  PyObject* result =
      arguments != NULL ? state_of(module)->new_tuple((PyTypeObject*)type, arguments, NULL) : NULL;
  Py_XDECREF(arguments);
  Py_XDECREF(items);
  return result;
}

/* The same, from two numbers. */
static PyObject* pair(PyObject* module, PyObject* type, PyObject* first, PyObject* second) {
  PyObject* items = first != NULL && second != NULL ? PyTuple_Pack(2, first, second) : NULL;
  Py_XDECREF(first);
  Py_XDECREF(second);
  return named_tuple(module, type, items);
}

static PyObject* span_or_raise(PyObject* module, int error, const spanclock_span* span) {
  if (error != SPANCLOCK_OK) return raise_error(module, error);
  return pair(module, state_of(module)->span_class, PyLong_FromLongLong(span->earliest_ns),
              PyLong_FromLongLong(span->latest_ns));
}

static PyObject* id_or_raise(PyObject* module, int error, const spanclock_id* id) {
  if (error != SPANCLOCK_OK) return raise_error(module, error);
  return pair(module, state_of(module)->id_class, PyLong_FromLongLong(id->time_ns),
              PyLong_FromUnsignedLongLong(id->unique));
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

/* `plain` is a subclass of tuple with no constructor of its own. Python 3.9 gives out the slots
 * only of such classes, and not of tuple itself. */
static PyObject* bind(PyObject* module, PyObject* arguments) {
  State fresh = {0};
  PyTypeObject* plain = NULL;
  if (!PyArg_ParseTuple(arguments, "OOOOO(OOO)OO", &fresh.span_class, &fresh.id_class,
                        &fresh.utc_class, &fresh.reading_class, &fresh.token_class,
                        &fresh.scopes[0], &fresh.scopes[1], &fresh.scopes[2], &fresh.make_error,
                        &plain))
    return NULL;
  fresh.new_tuple = (newfunc)PyType_GetSlot(plain, Py_tp_new);
  fresh.f_code = PyUnicode_InternFromString("f_code");
  fresh.f_lasti = PyUnicode_InternFromString("f_lasti");
  if (fresh.f_code == NULL || fresh.f_lasti == NULL) return NULL;
  Py_INCREF(arguments); /* for good, since calls may come until the interpreter ends */
  *state_of(module) = fresh;
  return none();
}

static PyObject* open_clock(PyObject* module, PyObject* arguments) {
  PyObject* page = NULL;
  char* path = NULL;
  const char* scope = NULL;
  if (!PyArg_ParseTuple(arguments, "Oz", &page, &scope) || to_path(page, &path) != 0) return NULL;
  spanclock* clock = NULL;
  const int error = spanclock_open_scope(path, scope, &clock);
  return error != SPANCLOCK_OK ? raise_error(module, error)
                               : PyCapsule_New(clock, kClock, close_clock);
}

static PyObject* read_with(PyObject* module, int (*read)(spanclock*, spanclock_span*),
                           PyObject* handle) {
  spanclock* clock = unwrap(handle, kClock);
  spanclock_span span;
  return clock == NULL ? NULL : span_or_raise(module, read(clock, &span), &span);
}

static PyObject* now(PyObject* module, PyObject* handle) {
  return read_with(module, spanclock_now, handle);
}

static PyObject* now_monotonic(PyObject* module, PyObject* handle) {
  return read_with(module, spanclock_now_monotonic, handle);
}

static PyObject* utc_or_raise(PyObject* module, int error, const spanclock_utc* utc) {
  if (error != SPANCLOCK_OK) return raise_error(module, error);
  return pair(module, state_of(module)->utc_class, PyLong_FromLongLong(utc->earliest_ns),
              PyLong_FromLongLong(utc->latest_ns));
}

static PyObject* now_utc(PyObject* module, PyObject* handle) {
  spanclock* clock = unwrap(handle, kClock);
  spanclock_utc utc;
  return clock == NULL ? NULL : utc_or_raise(module, spanclock_now_utc(clock, &utc), &utc);
}

/* The arguments (handle, number), with an optional second number. */
static void* handle_and(PyObject* arguments, const char* kind, long long numbers[2]) {
  PyObject* handle = NULL;
  if (!PyArg_ParseTuple(arguments, "OL|L", &handle, &numbers[0], &numbers[1])) return NULL;
  return unwrap(handle, kind);
}

static PyObject* next_id(PyObject* module, PyObject* handle) {
  spanclock* clock = unwrap(handle, kClock);
  spanclock_id id;
  return clock == NULL ? NULL : id_or_raise(module, spanclock_next_id(clock, &id), &id);
}

static PyObject* next_id_span(PyObject* module, PyObject* handle) {
  spanclock* clock = unwrap(handle, kClock);
  if (clock == NULL) return NULL;
  spanclock_id id;
  spanclock_span span;
  const int error = spanclock_next_id_span(clock, &id, &span);
  if (error != SPANCLOCK_OK) return raise_error(module, error);
  return Py_BuildValue("NN", id_or_raise(module, error, &id), span_or_raise(module, error, &span));
}

static PyObject* next_ids(PyObject* module, PyObject* arguments) {
  long long numbers[2] = {0, 0};
  spanclock* clock = handle_and(arguments, kClock, numbers);
  if (clock == NULL) return NULL;
  const Py_ssize_t count = numbers[0];
  if (count < 0 || count > SPANCLOCK_LARGEST_BATCH)
    return raise_error(module, SPANCLOCK_ERR_ARGUMENT);
  spanclock_id* ids = PyMem_New(spanclock_id, count);
  if (ids == NULL) return PyErr_NoMemory();
  const int error = spanclock_next_ids(clock, ids, count);
  PyObject* list = error != SPANCLOCK_OK ? raise_error(module, error) : PyList_New(count);
  for (Py_ssize_t i = 0; list != NULL && i < count; ++i) {
    PyObject* id = id_or_raise(module, SPANCLOCK_OK, &ids[i]);
    if (id == NULL || PyList_SetItem(list, i, id) != 0) Py_CLEAR(list);
  }
  PyMem_Free(ids);
  return list;
}

/* The arguments (time_ns, unique). */
static int to_id(PyObject* arguments, spanclock_id* id) {
  long long numbers[2] = {0, 0};
  if (!PyArg_ParseTuple(arguments, "LL", &numbers[0], &numbers[1])) return -1;
  *id = (spanclock_id){numbers[0], numbers[1]};
  return 0;
}

static PyObject* id_to_text(PyObject* module, PyObject* arguments) {
  spanclock_id id;
  char text[SPANCLOCK_ID_TEXT_SIZE];
  if (to_id(arguments, &id) != 0) return NULL;
  const int error = spanclock_id_to_text(id, text);
  return error != SPANCLOCK_OK ? raise_error(module, error) : PyUnicode_FromString(text);
}

static PyObject* id_to_uuid(PyObject* module, PyObject* arguments) {
  spanclock_id id;
  uint8_t uuid[SPANCLOCK_UUID_SIZE];
  if (to_id(arguments, &id) != 0) return NULL;
  const int error = spanclock_id_to_uuid(id, uuid);
  return error != SPANCLOCK_OK ? raise_error(module, error)
                               : PyBytes_FromStringAndSize((const char*)uuid, sizeof uuid);
}

static PyObject* id_from_text(PyObject* module, PyObject* arguments) {
  const char* text = NULL;
  spanclock_id id;
  if (!PyArg_ParseTuple(arguments, "s", &text)) return NULL;
  return id_or_raise(module, spanclock_id_from_text(text, &id), &id);
}

static PyObject* id_from_uuid(PyObject* module, PyObject* bytes) {
  char* uuid = NULL;
  Py_ssize_t size = 0;
  spanclock_id id;
  if (PyBytes_AsStringAndSize(bytes, &uuid, &size) != 0) return NULL;
  if (size != SPANCLOCK_UUID_SIZE) return raise_error(module, SPANCLOCK_ERR_ARGUMENT);
  return id_or_raise(module, spanclock_id_from_uuid((const uint8_t*)uuid, &id), &id);
}

static PyObject* text_of(State* state, const spanclock_timescale* timescale) {
  const size_t scope = timescale->scope;
  if (state->texts[scope] == NULL ||
      memcmp(timescale, &state->timescales[scope], sizeof *timescale) != 0) {
    char text[SPANCLOCK_NAME_SIZE];
    spanclock_timescale_to_text(timescale, text);
    Py_XDECREF(state->texts[scope]);
    state->texts[scope] = PyUnicode_FromString(text);
    state->timescales[scope] = *timescale;
  }
  Py_XINCREF(state->texts[scope]);
  return state->texts[scope];
}

static PyObject* reading_or_raise(PyObject* module, int error, const spanclock_reading* reading) {
  if (error != SPANCLOCK_OK) return raise_error(module, error);
  State* state = state_of(module);
  return named_tuple(
      module, state->reading_class,
      Py_BuildValue("NON", span_or_raise(module, error, &reading->span),
                    state->scopes[reading->timescale.scope], text_of(state, &reading->timescale)));
}

static PyObject* read_named(PyObject* module, PyObject* handle) {
  spanclock* clock = unwrap(handle, kClock);
  spanclock_reading reading;
  return clock == NULL ? NULL : reading_or_raise(module, spanclock_read(clock, &reading), &reading);
}

static PyObject* read_all(PyObject* module, PyObject* handle) {
  spanclock* clock = unwrap(handle, kClock);
  if (clock == NULL) return NULL;
  spanclock_reading all[SPANCLOCK_SCOPES];
  const int error = spanclock_read_all(clock, all);
  if (error != SPANCLOCK_OK) return raise_error(module, error);
  PyObject* by_scope = PyDict_New();
  for (size_t scope = 0; by_scope != NULL && scope < SPANCLOCK_SCOPES; ++scope) {
    if (all[scope].timescale.scope_id == 0) continue;
    PyObject* reading = reading_or_raise(module, error, &all[scope]);
    if (reading == NULL || PyDict_SetItem(by_scope, state_of(module)->scopes[scope], reading) != 0)
      Py_CLEAR(by_scope);
    Py_XDECREF(reading);
  }
  return by_scope;
}

/* The text of a token, or NULL with an exception. One with a zero or a surrogate in it becomes an
 * empty one, which the library refuses. */
static const char* to_token(PyObject* text) {
  const char* token = NULL;
  if (PyArg_Parse(text, "s", &token)) return token;
  if (!PyErr_ExceptionMatches(PyExc_ValueError)) return NULL;
  PyErr_Clear();
  return "";
}

static PyObject* token_or_raise(PyObject* module, int error, const spanclock_id* id,
                                const char* token) {
  if (error != SPANCLOCK_OK) return raise_error(module, error);
  return pair(module, state_of(module)->token_class, id_or_raise(module, error, id),
              PyUnicode_FromString(token));
}

static PyObject* next_token(PyObject* module, PyObject* arguments) {
  PyObject* handle = NULL;
  PyObject* text = NULL;
  if (!PyArg_ParseTuple(arguments, "OO", &handle, &text)) return NULL;
  spanclock* clock = unwrap(handle, kClock);
  if (clock == NULL) return NULL;
  const char* after = text != Py_None ? to_token(text) : NULL;
  if (text != Py_None && after == NULL) return NULL;
  spanclock_id id;
  char token[SPANCLOCK_TOKEN_SIZE];
  return token_or_raise(module, spanclock_next_token(clock, after, 0, &id, token), &id, token);
}

static PyObject* convert(PyObject* module, PyObject* arguments) {
  PyObject* handle = NULL;
  PyObject* text = NULL;
  if (!PyArg_ParseTuple(arguments, "OO", &handle, &text)) return NULL;
  spanclock* clock = unwrap(handle, kClock);
  const char* token = clock != NULL ? to_token(text) : NULL;
  if (token == NULL) return NULL;
  spanclock_span bounds;
  return span_or_raise(module, spanclock_convert(clock, token, &bounds), &bounds);
}

static PyObject* scope_name(PyObject* module, PyObject* arguments) {
  long long numbers[2] = {0, 0};
  spanclock* clock = handle_and(arguments, kClock, numbers);
  if (clock == NULL) return NULL;
  char name[SPANCLOCK_NAME_SIZE];
  const int error = spanclock_scope_name(clock, (int)numbers[0], name);
  return error != SPANCLOCK_OK ? raise_error(module, error) : PyUnicode_FromString(name);
}

/* False on a timeout. */
static PyObject* wait_past(PyObject* module, PyObject* arguments) {
  long long numbers[2] = {0, 0};
  spanclock* clock = handle_and(arguments, kClock, numbers);
  if (clock == NULL) return NULL;
  PyThreadState* thread = PyEval_SaveThread();
  const int error = spanclock_wait_past(clock, numbers[0], numbers[1]);
  PyEval_RestoreThread(thread);
  if (error != SPANCLOCK_OK && error != SPANCLOCK_ERR_TIMEOUT) return raise_error(module, error);
  return PyBool_FromLong(error == SPANCLOCK_OK);
}

/* As time.monotonic, which a program's tests may have frozen. */
static PyObject* monotonic(PyObject* Py_UNUSED(module), PyObject* Py_UNUSED(nothing)) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return PyFloat_FromDouble((double)now.tv_sec + ((double)now.tv_nsec / 1e9));
}

static PyObject* until_past(PyObject* module, PyObject* arguments) {
  long long numbers[2] = {0, 0};
  spanclock* clock = handle_and(arguments, kClock, numbers);
  if (clock == NULL) return NULL;
  int64_t left = 0;
  const int error = spanclock_until_past(clock, numbers[0], &left);
  return error != SPANCLOCK_OK ? raise_error(module, error) : PyLong_FromLongLong(left);
}

static PyObject* none_or_raise(PyObject* module, int error) {
  if (error != SPANCLOCK_OK) return raise_error(module, error);
  return none();
}

/* A queue's capsule holds a reference to its clock's. */
static void close_queue(PyObject* capsule) {
  spanclock_queue_close(unwrap(capsule, kQueue));
  Py_DecRef(PyCapsule_GetContext(capsule));
}

/* As (queue, its file descriptor). */
static PyObject* open_queue(PyObject* module, PyObject* handle) {
  spanclock* clock = unwrap(handle, kClock);
  if (clock == NULL) return NULL;
  spanclock_queue* queue = NULL;
  const int error = spanclock_queue_open(clock, &queue);
  if (error != SPANCLOCK_OK) return raise_error(module, error);
  PyObject* capsule = PyCapsule_New(queue, kQueue, close_queue);
  if (capsule != NULL && PyCapsule_SetContext(capsule, handle) == 0) Py_IncRef(handle);
  return Py_BuildValue("Ni", capsule, spanclock_queue_fd(queue));
}

static PyObject* queue_push(PyObject* module, PyObject* arguments) {
  long long numbers[2] = {0, 0};
  spanclock_queue* queue = handle_and(arguments, kQueue, numbers);
  return queue == NULL ? NULL
                       : none_or_raise(module, spanclock_queue_push(queue, numbers[0], numbers[1]));
}

static PyObject* queue_cancel(PyObject* Py_UNUSED(module), PyObject* arguments) {
  long long numbers[2] = {0, 0};
  spanclock_queue* queue = handle_and(arguments, kQueue, numbers);
  if (queue == NULL) return NULL;
  spanclock_queue_cancel(queue, numbers[0]); /* at worst, a tag comes that nobody waits for */
  return none();
}

/* A list of tags. It doesn't wait. */
static PyObject* queue_take(PyObject* module, PyObject* handle) {
  spanclock_queue* queue = unwrap(handle, kQueue);
  if (queue == NULL) return NULL;
  uint64_t tags[1024];
  size_t count = 0;
  const int error = spanclock_queue_take(queue, tags, sizeof tags / sizeof *tags, 0, &count);
  if (error != SPANCLOCK_OK && error != SPANCLOCK_ERR_TIMEOUT) return raise_error(module, error);
  PyObject* list = PyList_New((Py_ssize_t)count);
  for (size_t i = 0; list != NULL && i < count; ++i) {
    PyObject* tag = PyLong_FromUnsignedLongLong(tags[i]);
    if (tag == NULL || PyList_SetItem(list, (Py_ssize_t)i, tag) != 0) Py_CLEAR(list);
  }
  return list;
}

static PyObject* queue_shutdown(PyObject* Py_UNUSED(module), PyObject* handle) {
  spanclock_queue* queue = unwrap(handle, kQueue);
  if (queue == NULL) return NULL;
  spanclock_queue_shutdown(queue);
  return none();
}

static PyObject* change_with(PyObject* module, int (*change)(spanclock*, int64_t),
                             PyObject* arguments) {
  long long numbers[2] = {0, 0};
  spanclock* clock = handle_and(arguments, kClock, numbers);
  return clock == NULL ? NULL : none_or_raise(module, change(clock, numbers[0]));
}

static PyObject* set_limit(PyObject* module, PyObject* arguments) {
  return change_with(module, spanclock_set_limit, arguments);
}

static PyObject* doubtful(PyObject* module, PyObject* handle) {
  spanclock* clock = unwrap(handle, kClock);
  if (clock == NULL) return NULL;
  spanclock_doubt doubt = {0, {0, 0}};
  PyObject* window = span_or_raise(module, spanclock_doubtful(clock, &doubt), &doubt.window);
  return Py_BuildValue("KN", (unsigned long long)doubt.count, window);
}

/* A writer is a class and no capsule, because a method in Python around `end` would cost more than
 * the call. No call lets go of the GIL, so none can run beside `close`. */
typedef struct Writer {
  PyObject base;
  PyObject* module;
  PyObject* clock;
  spanclock_writer* handle; /* null unless it is open */
  LIST_ENTRY(Writer) among_open;
} Writer;

static LIST_HEAD(, Writer) open_writers;

/* An instruction in a running function. The pointers are only compared. */
typedef struct {
  const void* frame;
  const void* code;
  long instruction;
} Place;

/* Python runs signal handlers when a call returns. If one raises, it drops the call's result before
 * the program has it. So each thread notes its last id and where it was begun, and an id that is
 * dropped with an exception, at that very place, is ended. Any other may live on as text. */
static _Thread_local struct {
  const void* object;
  const State* state;
  spanclock_id id;
  Place place;
} last_begun;

static Place present_place(const State* state) {
  PyObject* frame = (PyObject*)PyEval_GetFrame();
  PyObject* code = frame != NULL ? PyObject_GetAttr(frame, state->f_code) : NULL;
  PyObject* instruction = code != NULL ? PyObject_GetAttr(frame, state->f_lasti) : NULL;
  const Place place = {frame, code, instruction != NULL ? PyLong_AsLong(instruction) : -1};
  if (instruction == NULL) PyErr_Clear();
  Py_XDECREF(code);
  Py_XDECREF(instruction);
  return place;
}

/* Python 3.9 also runs handlers while it unpacks a call's result, or loads where to store it. This
 * gives the last instruction that does neither. */
static long before_loads(Place place) {
  /* UNPACK_SEQUENCE, EXTENDED_ARG, and LOAD_ CONST, NAME, ATTR, GLOBAL, FAST and DEREF. */
  static const unsigned char kOpcodes[] = {92, 144, 100, 101, 106, 116, 124, 136};
  long at = place.instruction;
  if (at < 0 || strncmp(Py_GetVersion(), "3.9.", 4) != 0) return at;
  PyObject* bytes = PyObject_GetAttrString((PyObject*)place.code, "co_code");
  if (bytes == NULL) return at;
  while (at > 0 && memchr(kOpcodes, PyBytes_AsString(bytes)[at], sizeof kOpcodes) != NULL) at -= 2;
  Py_DECREF(bytes);
  return at;
}

static int is_last_begun_in_its_place(PyObject* stamp) {
  Place here = present_place(last_begun.state);
  here.instruction = before_loads(here);
  return here.instruction >= 0 && memcmp(&here, &last_begun.place, sizeof here) == 0 &&
         PyLong_AsLong(PyTuple_GetItem(stamp, 0)) == last_begun.id.time_ns;
}

static void finalize_id(PyObject* stamp) {
  if (PyErr_Occurred() == NULL || stamp != last_begun.object) return;
  PyObject* exception[3];
  PyErr_Fetch(&exception[0], &exception[1], &exception[2]);
  if (is_last_begun_in_its_place(stamp)) {
    const Writer* writer = NULL;
    LIST_FOREACH(writer, &open_writers, among_open) {
      spanclock_writer_end(writer->handle, last_begun.id); /* only one has it */
    }
  }
  PyErr_Restore(exception[0], exception[1], exception[2]);
}

static Writer* if_open(PyObject* self) {
  if (((Writer*)self)->handle != NULL) return (Writer*)self;
  PyErr_SetString(PyExc_ValueError, "the writer is closed");
  return NULL;
}

static void close_writer(Writer* writer) {
  if (writer->handle != NULL) LIST_REMOVE(writer, among_open);
  spanclock_writer_close(writer->handle);
  writer->handle = NULL;
  Py_CLEAR(writer->clock);
}

/* The arguments (this module, clock). */
static int writer_init(PyObject* self, PyObject* arguments, PyObject* Py_UNUSED(keywords)) {
  Writer* writer = (Writer*)self;
  PyObject* module = NULL;
  PyObject* handle = NULL;
  if (!PyArg_ParseTuple(arguments, "OO", &module, &handle)) return -1;
  spanclock* clock = unwrap(handle, kClock);
  if (clock == NULL) return -1;
  const int error = writer->module != NULL ? SPANCLOCK_ERR_ARGUMENT
                                           : spanclock_writer_open(clock, &writer->handle);
  if (error != SPANCLOCK_OK) {
    raise_error(module, error);
    return -1;
  }
  LIST_INSERT_HEAD(&open_writers, writer, among_open);
  Py_IncRef(writer->module = module);
  Py_IncRef(writer->clock = handle);
  return 0;
}

static void writer_free(PyObject* self) {
  PyTypeObject* type = Py_TYPE(self);
  close_writer((Writer*)self);
  Py_XDECREF(((Writer*)self)->module);
  ((freefunc)PyType_GetSlot(type, Py_tp_free))(self);
  Py_DECREF(type);
}

static PyObject* writer_close(PyObject* self, PyObject* Py_UNUSED(nothing)) {
  close_writer((Writer*)self);
  return none();
}

/* An id, or with `span` the pair of both. */
static PyObject* begin_with(PyObject* self, spanclock_span* span) {
  last_begun.object = NULL;
  const Writer* writer = if_open(self);
  if (writer == NULL) return NULL;
  PyObject* module = writer->module;
  spanclock_id id;
  const int error = spanclock_writer_begin(writer->handle, 0, &id, span);
  if (error != SPANCLOCK_OK) return raise_error(module, error);
  PyObject* stamp = id_or_raise(module, error, &id);
  PyObject* result = stamp == NULL || span == NULL
                         ? stamp
                         : Py_BuildValue("NN", stamp, span_or_raise(module, error, span));
  if (result == NULL) {
    spanclock_writer_end(writer->handle, id);
    return NULL;
  }
  last_begun.place = present_place(state_of(module));
  last_begun.state = state_of(module);
  last_begun.id = id;
  last_begun.object = stamp;
  return result;
}

static PyObject* writer_begin(PyObject* self, PyObject* Py_UNUSED(nothing)) {
  return begin_with(self, NULL);
}

static PyObject* writer_begin_span(PyObject* self, PyObject* Py_UNUSED(nothing)) {
  spanclock_span span;
  return begin_with(self, &span);
}

static PyObject* writer_end(PyObject* self, PyObject* stamp) {
  if (!PyTuple_Check(stamp) || Py_SIZE(stamp) != 2)
    return PyErr_Format(PyExc_TypeError, "end takes an Id, and not %R", stamp);
  /* First, because converting may run Python code, which may close the writer. */
  spanclock_id id = {PyLong_AsLong(PyTuple_GetItem(stamp, 0)), 0};
  if (id.time_ns == -1 && PyErr_Occurred()) return NULL;
  id.unique = PyLong_AsUnsignedLong(PyTuple_GetItem(stamp, 1));
  if (id.unique == UINT64_MAX && PyErr_Occurred()) return NULL;
  const Writer* writer = if_open(self);
  if (writer == NULL) return NULL;
  return none_or_raise(writer->module, spanclock_writer_end(writer->handle, id));
}

static PyObject* writer_watermark(PyObject* self, PyObject* Py_UNUSED(nothing)) {
  const Writer* writer = if_open(self);
  if (writer == NULL) return NULL;
  int64_t mark = 0;
  const int error = spanclock_writer_watermark(writer->handle, &mark);
  return error != SPANCLOCK_OK ? raise_error(writer->module, error) : PyLong_FromLongLong(mark);
}

static int add_class(PyObject* module, PyType_Spec* spec) {
  PyObject* type = PyType_FromSpec(spec);
  const int failed =
      type != NULL ? PyObject_SetAttrString(module, strrchr(spec->name, '.') + 1, type) : -1;
  Py_XDECREF(type);
  return failed;
}

/* A base of Id. A `__del__` in Python could not see the exception. */
static int add_id_base(PyObject* module) {
  static PyType_Slot slots[] = {{Py_tp_finalize, finalize_id}, {0, NULL}};
  static PyType_Spec spec = {"spanclock._native.IdBase", 0, 0,
                             Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE, slots};
  return add_class(module, &spec);
}

static int add_writer_class(PyObject* module) {
  static PyMethodDef methods[] = {
      {"begin", writer_begin, METH_NOARGS,
       "An id that holds the watermark back until it is ended."},
      {"begin_span", writer_begin_span, METH_NOARGS,
       "The same, and the span that was read for it."},
      {"end", writer_end, METH_O,
       "Call it once the event is ahead of any later watermark on its way, or won't be sent."},
      {"watermark", writer_watermark, METH_NOARGS, "It never falls, and is certainly past."},
      {"close", writer_close, METH_NOARGS, "Later calls raise ValueError."},
      {NULL, NULL, 0, NULL},
  };
  static PyType_Slot slots[] = {{Py_tp_new, PyType_GenericNew},
                                {Py_tp_init, writer_init},
                                {Py_tp_dealloc, writer_free},
                                {Py_tp_methods, methods},
                                {0, NULL}};
  static PyType_Spec spec = {"spanclock._native.Writer", sizeof(Writer), 0,
                             Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE, slots};
  return add_class(module, &spec);
}

static PyObject* open_fake(PyObject* module, PyObject* arguments) {
  long long numbers[2] = {0, 0};
  if (!PyArg_ParseTuple(arguments, "LL", &numbers[0], &numbers[1])) return NULL;
  spanclock* clock = NULL;
  const int error = spanclock_open_fake(numbers[0], numbers[1], &clock);
  return error != SPANCLOCK_OK ? raise_error(module, error)
                               : PyCapsule_New(clock, kClock, close_clock);
}

static PyObject* fake_set(PyObject* module, PyObject* arguments) {
  return change_with(module, spanclock_fake_set, arguments);
}

static PyObject* fake_advance(PyObject* module, PyObject* arguments) {
  return change_with(module, spanclock_fake_advance, arguments);
}

static PyObject* fake_widen(PyObject* module, PyObject* arguments) {
  return change_with(module, spanclock_fake_widen, arguments);
}

static PyObject* fake_refuse(PyObject* module, PyObject* arguments) {
  PyObject* handle = NULL;
  int error = 0;
  spanclock* clock =
      PyArg_ParseTuple(arguments, "Oi", &handle, &error) ? unwrap(handle, kClock) : NULL;
  return clock == NULL ? NULL : none_or_raise(module, spanclock_fake_refuse(clock, error));
}

static PyObject* fake_begin_era(PyObject* module, PyObject* handle) {
  spanclock* clock = unwrap(handle, kClock);
  return clock == NULL ? NULL : none_or_raise(module, spanclock_fake_begin_era(clock));
}

static PyObject* fake_add_scope(PyObject* module, PyObject* arguments) {
  PyObject* handle = NULL;
  int scope = 0;
  const char* name = NULL;
  long long numbers[2] = {0, 0};
  if (!PyArg_ParseTuple(arguments, "OisLL", &handle, &scope, &name, &numbers[0], &numbers[1]))
    return NULL;
  spanclock* clock = unwrap(handle, kClock);
  if (clock == NULL) return NULL;
  spanclock* added = NULL;
  const int error = spanclock_fake_add_scope(clock, scope, name, numbers[0], numbers[1], &added);
  return error != SPANCLOCK_OK ? raise_error(module, error)
                               : PyCapsule_New(added, kClock, close_clock);
}

static PyObject* open_remote(PyObject* module, PyObject* arguments) {
  PyObject* config = NULL;
  char* path = NULL;
  const char* scope = NULL;
  if (!PyArg_ParseTuple(arguments, "Oz", &config, &scope) || to_path(config, &path) != 0)
    return NULL;
  spanclock_remote* remote = NULL;
  char reason[512];
  PyThreadState* thread = PyEval_SaveThread();
  const int error = spanclock_remote_open_scope(path, scope, &remote, reason, sizeof reason);
  PyEval_RestoreThread(thread);
  if (error == SPANCLOCK_ERR_CONFIG) return raise_with(module, error, reason);
  return error != SPANCLOCK_OK ? raise_error(module, error)
                               : PyCapsule_New(remote, kRemote, close_remote);
}

static PyObject* remote_read(PyObject* module, PyObject* arguments) {
  long long numbers[2] = {0, 0};
  spanclock_remote* remote = handle_and(arguments, kRemote, numbers);
  if (remote == NULL) return NULL;
  spanclock_reading reading;
  PyThreadState* thread = PyEval_SaveThread();
  const int error = spanclock_remote_read(remote, numbers[0], &reading);
  PyEval_RestoreThread(thread);
  return reading_or_raise(module, error, &reading);
}

static PyObject* remote_now_utc(PyObject* module, PyObject* arguments) {
  long long numbers[2] = {0, 0};
  spanclock_remote* remote = handle_and(arguments, kRemote, numbers);
  if (remote == NULL) return NULL;
  spanclock_utc utc;
  PyThreadState* thread = PyEval_SaveThread();
  const int error = spanclock_remote_now_utc(remote, numbers[0], &utc);
  PyEval_RestoreThread(thread);
  return utc_or_raise(module, error, &utc);
}

static PyObject* remote_next_token(PyObject* module, PyObject* arguments) {
  PyObject* handle = NULL;
  PyObject* text = NULL;
  long long timeout = 0;
  if (!PyArg_ParseTuple(arguments, "OLO", &handle, &timeout, &text)) return NULL;
  spanclock_remote* remote = unwrap(handle, kRemote);
  if (remote == NULL) return NULL;
  const char* after = text != Py_None ? to_token(text) : NULL;
  if (text != Py_None && after == NULL) return NULL;
  spanclock_id id;
  char token[SPANCLOCK_TOKEN_SIZE];
  PyThreadState* thread = PyEval_SaveThread();
  const int error = spanclock_remote_next_token(remote, after, timeout, &id, token);
  PyEval_RestoreThread(thread);
  return token_or_raise(module, error, &id, token);
}

/* The arguments (handle, timeout, time). */
static PyObject* remote_wait_past(PyObject* module, PyObject* arguments) {
  long long numbers[2] = {0, 0};
  spanclock_remote* remote = handle_and(arguments, kRemote, numbers);
  if (remote == NULL) return NULL;
  PyThreadState* thread = PyEval_SaveThread();
  const int error = spanclock_remote_wait_past(remote, numbers[1], numbers[0]);
  PyEval_RestoreThread(thread);
  return none_or_raise(module, error);
}

static PyMethodDef methods[] = {
    {"bind", bind, METH_VARARGS, NULL},
    {"open_clock", open_clock, METH_VARARGS, NULL},
    {"next_id", next_id, METH_O, NULL},
    {"next_id_span", next_id_span, METH_O, NULL},
    {"next_ids", next_ids, METH_VARARGS, NULL},
    {"id_to_text", id_to_text, METH_VARARGS, NULL},
    {"id_to_uuid", id_to_uuid, METH_VARARGS, NULL},
    {"id_from_text", id_from_text, METH_VARARGS, NULL},
    {"id_from_uuid", id_from_uuid, METH_O, NULL},
    {"read_named", read_named, METH_O, NULL},
    {"read_all", read_all, METH_O, NULL},
    {"next_token", next_token, METH_VARARGS, NULL},
    {"convert", convert, METH_VARARGS, NULL},
    {"scope_name", scope_name, METH_VARARGS, NULL},
    {"now", now, METH_O, NULL},
    {"now_monotonic", now_monotonic, METH_O, NULL},
    {"now_utc", now_utc, METH_O, NULL},
    {"wait_past", wait_past, METH_VARARGS, NULL},
    {"monotonic", monotonic, METH_NOARGS, NULL},
    {"until_past", until_past, METH_VARARGS, NULL},
    {"open_queue", open_queue, METH_O, NULL},
    {"queue_push", queue_push, METH_VARARGS, NULL},
    {"queue_cancel", queue_cancel, METH_VARARGS, NULL},
    {"queue_take", queue_take, METH_O, NULL},
    {"queue_shutdown", queue_shutdown, METH_O, NULL},
    {"set_limit", set_limit, METH_VARARGS, NULL},
    {"doubtful", doubtful, METH_O, NULL},
    {"open_fake", open_fake, METH_VARARGS, NULL},
    {"fake_set", fake_set, METH_VARARGS, NULL},
    {"fake_advance", fake_advance, METH_VARARGS, NULL},
    {"fake_widen", fake_widen, METH_VARARGS, NULL},
    {"fake_refuse", fake_refuse, METH_VARARGS, NULL},
    {"fake_begin_era", fake_begin_era, METH_O, NULL},
    {"fake_add_scope", fake_add_scope, METH_VARARGS, NULL},
    {"open_remote", open_remote, METH_VARARGS, NULL},
    {"remote_read", remote_read, METH_VARARGS, NULL},
    {"remote_next_token", remote_next_token, METH_VARARGS, NULL},
    {"remote_wait_past", remote_wait_past, METH_VARARGS, NULL},
    {"remote_now_utc", remote_now_utc, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef_Slot steps[] = {
    {Py_mod_exec, add_id_base}, {Py_mod_exec, add_writer_class}, {0, NULL}};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "spanclock._native",
                                 .m_size = sizeof(State), .m_methods = methods, .m_slots = steps};

/* NOLINTNEXTLINE(readability-identifier-naming, misc-use-internal-linkage): Python calls it */
PyMODINIT_FUNC PyInit__native(void) { return PyModuleDef_Init(&definition); }
