#pragma once

// What a client asked for, when, and what it got. record.py reads these.

#include <spanclock/spanclock.h>
#include <unistd.h>

#include <cstdint>
#include <ctime>

namespace audit {

enum class Kind : uint8_t {
  read,
  monotonic,
  commit_wait,
  remote,
  doubt,
  id,
  forked_id,
  ntp,
  clockbound_library,
  clockbound_segment,
  utc
};

struct Row {
  int64_t start = 0;  // on the machine's own counter, which no node is told
  int64_t end = 0;
  spanclock_span span{};
  int64_t kind = 0;
  int64_t error = 0;
  spanclock_timescale timescale{};
  uint64_t handle = 0;  // counts those that the thread has opened
  uint64_t unique = 0;  // of an id, whose time is the span's upper edge
};

inline constexpr int64_t kSecond = 1'000'000'000;

inline int64_t ns_of(const timespec& time) { return time.tv_sec * kSecond + time.tv_nsec; }

inline int64_t time_on(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return ns_of(now);
}

inline int64_t real_time() { return time_on(CLOCK_MONOTONIC_RAW); }

Row timed(Kind kind, Row row, auto call) {
  row.kind = static_cast<int64_t>(kind);
  row.start = real_time();
  row.error = call(row);
  row.end = real_time();
  return row;
}

inline void keep(const Row& row) {
  if (write(STDOUT_FILENO, &row, sizeof row) != sizeof row) _exit(1);
}

}  // namespace audit
