// deleted_page_fails_reads_of_other_threads PAGE SECONDS: four threads read through one handle.
// Prints how many reads failed, and the last error.
#include <pthread.h>
#include <spanclock/spanclock.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static spanclock* handle;
static _Atomic long failed, last;
static void* run(void* unused) {
  for (spanclock_span span;; usleep(20)) {
    int error = spanclock_now(handle, &span);
    if (error) ++failed, last = error;
  }
}
int main(int c, char** v) {
  if (spanclock_open(v[1], &handle) || spanclock_wait_ready(handle, 5000000000)) return 2;
  pthread_t thread;
  for (int n = 0; n < 4; n++) pthread_create(&thread, 0, run, 0);
  sleep(atoi(v[2]));
  printf("%ld %ld\n", failed, last);
}
