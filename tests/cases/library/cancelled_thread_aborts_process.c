#include <pthread.h>
#include <spanclock/spanclock.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <unistd.h>

static spanclock_remote* remote;
static atomic_int stop;

static void* work(void* unused) {
  spanclock_span span;
  while (!stop) spanclock_remote_now(remote, 1000000000, &span);
  return unused;
}

int main(int count, char** words) {
  if (spanclock_remote_open(words[1], &remote, NULL, 0)) return 2;
  for (int n = 0; n < 500; ++n) {
    pthread_t worker;
    stop = 0;
    if (pthread_create(&worker, NULL, work, NULL)) return 2;
    usleep(1000 + rand() % 2000);
    if (write(1, ".", 1) != 1) return 2;
    if (count > 2)
      stop = 1;
    else
      pthread_cancel(worker);
    pthread_join(worker, NULL);
  }
  return 0;
}
