// Reads shm0 by the rules of ClockBound 2.0.2's client (ShmReader::snapshot and compute_bound_at in
// clock-bound-shm): a reader starts with a blank snapshot, and while the generation is odd it
// returns the snapshot that it has. Usage: SEGMENT SECONDS fresh|idle|busy. Prints the reads, and
// those whose status was "unknown".
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

typedef struct {
  int64_t as_of_s, as_of_ns, void_s, void_ns, bound;
  uint64_t marker;
  uint32_t drift;
  int32_t status;
} Bound;
typedef struct {
  uint16_t generation;
  Bound snapshot;
} Reader;
static const char* segment;
enum { kIdleReaders = 120000 };  // at one read each 50 us, each reads once in 6 s

static int64_t now(clockid_t id) {
  struct timespec t;
  clock_gettime(id, &t);
  return t.tv_sec * 1000000000LL + t.tv_nsec;
}
static uint16_t generation(void) {
  return __atomic_load_n((const uint16_t*)(segment + 14), __ATOMIC_ACQUIRE);
}

static int synchronized(Reader* reader) {
  uint16_t first = generation();
  while (first != 0 && first != reader->generation && first % 2 == 0) {
    const Bound copy = *(const volatile Bound*)(segment + 16);
    const uint16_t second = generation();
    if (first == second) *reader = (Reader){first, copy};
    if (second % 2 == 0) first = second;
  }
  const Bound* b = &reader->snapshot;
  const int64_t mono = now(CLOCK_MONOTONIC_COARSE);
  return b->status == 1 && (mono < (b->as_of_s + 5) * 1000000000 + b->as_of_ns ||
                            mono < b->void_s * 1000000000 + b->void_ns);
}

int main(int argc, char** argv) {
  segment = mmap(0, 80, PROT_READ, MAP_SHARED, open(argv[1], O_RDONLY), 0);
  if (argc != 4 || segment == MAP_FAILED) return 2;
  const int fresh = !strcmp(argv[3], "fresh"), readers = strcmp(argv[3], "idle") ? 1 : kIdleReaders;
  Reader* all = calloc(readers, sizeof *all);
  for (int i = 0; i < readers; ++i)
    while (!synchronized(&all[i])) {
    }
  long reads = 0, unknown = 0;
  const int64_t end = now(CLOCK_MONOTONIC) + atoi(argv[2]) * 1000000000LL;
  for (int64_t t, next = 0; (t = now(CLOCK_MONOTONIC)) < end;) {
    if (t < next) continue;
    next = t + 50000;
    if (fresh) *all = (Reader){0};
    unknown += !synchronized(&all[reads++ % readers]);
  }
  printf("%ld %ld\n", reads, unknown);
}
