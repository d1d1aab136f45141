// The program `guest`, which runs inside the machine of emulated.py and nowhere else.
//   guest step WORD...  each word in turn: NS steps the wall clock, wMS waits, tS sets TAI's offset
//   guest read          prints a read's error code and its half-width in microseconds
//   guest watch MS      reads for that long, and prints the refusals and the changes of era
//   guest segment       prints the status in ClockBound's segment
#include <spanclock/spanclock.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/timex.h>
#include <unistd.h>

static const long long kSecond = 1000000000;

static int in_guest(void) {
  char line[512] = "";
  FILE* file = fopen("/proc/cmdline", "r");
  if (!file) return 0;
  const int found = fgets(line, sizeof line, file) && strstr(line, "spanclock_guest=1");
  fclose(file);
  return found;
}

static int step(const char* word) {
  if (word[0] == 'w') return usleep(1000 * strtol(word + 1, NULL, 10));
  const long long ns = strtoll(word, NULL, 10);
  const long long part = (ns % kSecond + kSecond) % kSecond;
  struct timex change = {.modes = ADJ_SETOFFSET | ADJ_NANO, .time = {(ns - part) / kSecond, part}};
  if (word[0] == 't')
    change = (struct timex){.modes = ADJ_TAI, .constant = strtol(word + 1, NULL, 10)};
  return adjtimex(&change) < 0;
}

static void read_once(spanclock* clock) {
  spanclock_span span = {0};
  const int error = spanclock_now(clock, &span);
  printf("%d %lld\n", error, (long long)(span.latest_ns - span.earliest_ns) / 2000);
}

static void watch(spanclock* clock, long ms) {
  int refused = 0;
  int changes = 0;
  uint64_t era = 0;
  for (long n = 0; n < ms; ++n) {
    spanclock_reading reading;
    if (spanclock_read(clock, &reading) == SPANCLOCK_OK) {
      changes += era != 0 && era != reading.timescale.era;
      era = reading.timescale.era;
    } else {
      ++refused;
    }
    usleep(1000);
  }
  printf("%d %d\n", refused, changes);
}

static int print_status(void) {
  int32_t words[20] = {0};
  FILE* file = fopen("/run/clockbound/shm0", "r");
  if (!file) return 1;
  const size_t got = fread(words, sizeof words, 1, file);
  fclose(file);
  printf("%d\n", words[17]);
  return got != 1;
}

int main(int count, char** words) {
  if (count < 2 || !in_guest()) return 2;
  if (strcmp(words[1], "segment") == 0) return print_status();
  if (strcmp(words[1], "step") == 0) {
    for (int n = 2; n < count; ++n)
      if (step(words[n]) != 0) return 1;
    return 0;
  }
  spanclock* clock = NULL;
  if (spanclock_open(NULL, &clock) != SPANCLOCK_OK) return 1;
  if (count == 3) {
    watch(clock, strtol(words[2], NULL, 10));
  } else {
    read_once(clock);
  }
  spanclock_close(clock);
  return 0;
}
