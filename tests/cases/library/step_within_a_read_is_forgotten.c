/* Steps its own wall clock forward within a read, and back again. It prints how many handles had
 * seen the step, and how many of those then gave a span that doesn't cover it. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <signal.h>
#include <spanclock/spanclock.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { STEP_NS = 200000000 };

static int (*real_clock)(clockid_t, struct timespec*);
static volatile int stepped, calls, chosen_call, steps_back, saw, forgot;
static void (*at_chosen_call)(void);
static const char* page;
static spanclock* handle;

/* NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name) */
int clock_gettime(clockid_t id, struct timespec* time) {
  const int result = real_clock(id, time);
  if (stepped && (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE)) {
    time->tv_sec += (time->tv_nsec + STEP_NS) / 1000000000;
    time->tv_nsec = (time->tv_nsec + STEP_NS) % 1000000000;
  }
  if (++calls == chosen_call) at_chosen_call();
  return result;
}

static int covers(spanclock_span span) { return span.latest_ns - span.earliest_ns > STEP_NS; }

static int read_covers(void) {
  spanclock_span span;
  return spanclock_now(handle, &span) != SPANCLOCK_OK || covers(span);
}

static void reopen(void) {
  spanclock_close(handle);
  stepped = chosen_call = 0;
  if (spanclock_open(page, &handle) != SPANCLOCK_OK || read_covers()) exit(2);
}

static void step_forward(void) { stepped = 1; }

/* A real step also moves the coarse clock on. */
static void step_back(void) {
  if (steps_back) stepped = 0;
  struct timespec before, now;
  real_clock(CLOCK_REALTIME_COARSE, &before);
  do real_clock(CLOCK_REALTIME_COARSE, &now);
  while (now.tv_nsec == before.tv_nsec);
}

/* After each reading of a clock within a read of all scopes. */
static void step_between_scopes(void) {
  at_chosen_call = step_forward;
  for (int call = 1; call < 20; ++call) {
    reopen();
    spanclock_reading all[SPANCLOCK_SCOPES];
    chosen_call = calls + call;
    if (spanclock_read_all(handle, all) != SPANCLOCK_OK) exit(2);
    chosen_call = 0;
    step_back();
    int seen = 0;
    for (int scope = 0; scope < SPANCLOCK_SCOPES; ++scope) seen |= covers(all[scope].span);
    saw += seen;
    forgot += seen && !read_covers();
  }
}

#ifdef __x86_64__
static volatile long done, held_at, narrow;

/* Stands in for another thread, which runs between any two instructions of this one. */
static void between_instructions(int signal) {
  (void)signal;
  if (++done == held_at) {
    spanclock_set_limit(handle, STEP_NS);
    step_forward();
    saw += read_covers();
    step_back();
  } else if (done > held_at) {
    narrow |= !read_covers();
  }
}

/* The pushes keep clear of the compiler's red zone. */
#define FLAGS(change) \
  __asm__ volatile("sub $128, %rsp; pushfq; " change ", (%rsp); popfq; add $128, %rsp")

static void trap_each_instruction(void) { FLAGS("orq $0x100"); }

/* A read that is refused makes every check. Gives how often it read a clock. */
static int read_in_full(int trap_after_call) {
  spanclock_span span;
  reopen();
  spanclock_set_limit(handle, 1);
  calls = done = narrow = 0;
  chosen_call = trap_after_call;
  spanclock_now(handle, &span);
  FLAGS("andq $~0x100");
  return calls;
}

static void step_beside_a_held_thread(void) {
  sigaction(SIGTRAP, &(struct sigaction){.sa_handler = between_instructions}, NULL);
  at_chosen_call = trap_each_instruction;
  held_at = LONG_MAX;
  const int last_call = read_in_full(0);
  read_in_full(last_call);
  const long length = done;
  for (held_at = length > 150 ? length - 150 : 1; held_at < length; ++held_at) {
    read_in_full(last_call);
    forgot += narrow;
  }
}
#else
static void step_beside_a_held_thread(void) {}
#endif

int main(int count, char** words) {
  real_clock = dlsym(RTLD_NEXT, "clock_gettime");
  page = words[1];
  steps_back = count == 2;
  step_between_scopes();
  printf("between scopes, %d of %d handles forgot the step; ", forgot, saw);
  const int forgot_first = forgot, saw_first = saw;
  saw = forgot = 0;
  step_beside_a_held_thread();
  printf("beside a held thread, %d of %d\n", forgot, saw);
  if (forgot_first || forgot) return 1;
  return saw_first ? 0 : 2;
}
