package spanclock

/*
#cgo LDFLAGS: -pthread
#include <spanclock/spanclock.h>
#include <linux/membarrier.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/syscall.h>
#include <unistd.h>
#include "calls.h"

// Hazard pointers. A call stays on its thread while it is in C, so each thread shows which handle it
// is using. Unlike a count of calls, that writes to no memory that readers share.
typedef struct caller {
  _Atomic uintptr_t uses;
  struct caller *next;
  _Bool listed;
} caller;

static _Thread_local caller self;
static pthread_mutex_t listing = PTHREAD_MUTEX_INITIALIZER;
static caller *callers;
static pthread_key_t at_exit;
// A fence would add a tenth to a read, so Close has the kernel make one on every thread. Only where
// a sandbox refuses that do the calls make their own.
static _Bool close_fences;

static _Bool membarrier(int command) { return syscall(SYS_membarrier, command, 0, 0) == 0; }

// This takes milliseconds once the runtime has started its threads.
static __attribute__((constructor)) void register_for_fences(void) {
  close_fences = membarrier(MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED);
}

static void unlist(void *unused) {
  pthread_mutex_lock(&listing);
  caller **link = &callers;
  while (*link != &self) link = &(*link)->next;
  *link = self.next;
  self.listed = 0;
  pthread_mutex_unlock(&listing);
}

static int watch_exits(void) { return pthread_key_create(&at_exit, unlist); }

static __attribute__((noinline)) _Bool enlist(void) {
  if (pthread_setspecific(at_exit, &self) != 0) return 0;
  pthread_mutex_lock(&listing);
  self.next = callers;
  callers = &self;
  self.listed = 1;
  pthread_mutex_unlock(&listing);
  return 1;
}

spanclock *spanclock_go_enter(uintptr_t *shared) {
  if (!self.listed && !enlist()) return NULL;
  // Either the second load finds it cleared, or Close finds this store.
  atomic_store_explicit(&self.uses, __atomic_load_n(shared, __ATOMIC_RELAXED), memory_order_relaxed);
  atomic_signal_fence(memory_order_seq_cst);
  if (!close_fences) atomic_thread_fence(memory_order_seq_cst);
  return (spanclock *)__atomic_load_n(shared, __ATOMIC_RELAXED);
}

int spanclock_go_leave(int code) {
  atomic_store_explicit(&self.uses, 0, memory_order_release);
  return code;
}

static _Bool is_in_use(uintptr_t handle) {
  pthread_mutex_lock(&listing);
  const caller *one = callers;
  while (one != NULL && one->uses != handle) one = one->next;
  pthread_mutex_unlock(&listing);
  return one != NULL;
}

static int close_after_calls(spanclock *clock) {
  if (close_fences && !membarrier(MEMBARRIER_CMD_PRIVATE_EXPEDITED)) return SPANCLOCK_ERR_SYSTEM;
  while (is_in_use((uintptr_t)clock)) usleep(50);
  spanclock_close(clock);
  return SPANCLOCK_OK;
}
*/
import "C"

import (
	"sync/atomic"
	"unsafe"
)

var watchesExits = C.watch_exits() == 0

// adopt gives a Clock that owns the handle.
func adopt(handle *C.spanclock, fake bool) (*Clock, error) {
	if !watchesExits {
		C.spanclock_close(handle)
		return nil, ErrSystem
	}
	return &Clock{handle: handle, shared: uintptr(unsafe.Pointer(handle)), fake: fake}, nil
}

// entry is for spanclock_go_enter.
func (c *Clock) entry() *C.uintptr_t { return (*C.uintptr_t)(unsafe.Pointer(&c.shared)) }

func (c *Clock) isClosed() bool { return atomic.LoadUintptr(&c.shared) == 0 }

// locked makes a call that need not be fast, and gives ErrArgument if the clock is closed.
func (c *Clock) locked(call func(*C.spanclock) C.int) error {
	l := &c.waits.lanes[0]
	l.Lock()
	defer l.Unlock()
	if c.isClosed() {
		return ErrArgument
	}
	return toError(call(c.handle))
}

// Close ends waits with ErrClosed, lets other calls finish, and frees the clock. Later calls give
// ErrArgument.
func (c *Clock) Close() error {
	unlock := c.waits.lockAll()
	wasOpen := atomic.SwapUintptr(&c.shared, 0) != 0
	unlock()
	if !wasOpen {
		return nil
	}
	c.waits.end()
	return toError(C.close_after_calls(c.handle))
}
