// The C interface for reads from the page. No C++ type or exception crosses it.

#include <filesystem>
#include <memory>

#include "reader/c_types.h"
#include "reader/reader.h"
#include "reader/waits.h"

struct spanclock : sc::Reader {  // NOLINT(readability-identifier-naming): the C name
  using Reader::Reader;
};

using sc::ClusterTime;
using sc::Duration;

extern "C" {

int spanclock_open(const char* page, spanclock** out) try {
  if (out == nullptr || (page != nullptr && *page == '\0')) return SPANCLOCK_ERR_ARGUMENT;
  // Absolute, because the page may be opened again after the process has changed directory.
  const auto path = std::filesystem::absolute(sc::page_path(page != nullptr ? page : ""));
  auto clock = std::make_unique<spanclock>(path);
  const int error = clock->attach();
  std::error_code ignored;
  const bool may_come = error == SPANCLOCK_ERR_NO_PAGE && is_directory(path.parent_path(), ignored);
  if (error != SPANCLOCK_OK && !may_come) return error;
  *out = clock.release();
  return SPANCLOCK_OK;
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

void spanclock_close(spanclock* clock) { delete clock; }

int spanclock_now(spanclock* clock, spanclock_span* out) {
  if (clock == nullptr || out == nullptr) [[unlikely]]
    return SPANCLOCK_ERR_ARGUMENT;
  sc::Span span;
  const int error = clock->read(span);
  if (error == SPANCLOCK_OK) *out = to_c(span);
  return error;
}

int spanclock_now_monotonic(spanclock* clock, spanclock_span* out) {
  if (clock == nullptr || out == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  sc::Span span;
  const int error = clock->read_monotonic(span);
  if (error == SPANCLOCK_OK) *out = to_c(span);
  return error;
}

int spanclock_wait_ready(spanclock* clock, int64_t timeout_ns) {
  return spanclock_wait_past(clock, INT64_MIN, timeout_ns);
}

int spanclock_wait_past(spanclock* clock, int64_t time_ns, int64_t timeout_ns) {
  if (clock == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  return wait_past(*clock, ClusterTime{Duration{time_ns}}, Duration{timeout_ns});
}

int spanclock_until_past(spanclock* clock, int64_t time_ns, int64_t* out_ns) {
  if (clock == nullptr || out_ns == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  Duration remaining{};
  const int error = clock->until_past(ClusterTime{Duration{time_ns}}, remaining);
  if (error == SPANCLOCK_OK) *out_ns = remaining.count();
  return error;
}

int spanclock_set_limit(spanclock* clock, int64_t limit_ns) {
  if (clock == nullptr || limit_ns <= 0) return SPANCLOCK_ERR_ARGUMENT;
  clock->set_limit(Duration{limit_ns});
  return SPANCLOCK_OK;
}

spanclock_order spanclock_compare(spanclock_span a, spanclock_span b) {
  if (a.latest_ns < b.earliest_ns) return SPANCLOCK_BEFORE;
  return b.latest_ns < a.earliest_ns ? SPANCLOCK_AFTER : SPANCLOCK_UNCERTAIN;
}

int spanclock_doubtful(spanclock* clock, spanclock_doubt* out) {
  if (clock == nullptr || out == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  sc::DoubtfulWindow window;
  const int error = clock->doubtful(window);
  if (error == SPANCLOCK_OK) *out = {window.count, sc::to_c({window.from, window.to})};
  return error;
}

const char* spanclock_strerror(int error) {
  switch (error) {
    case SPANCLOCK_OK:
      return "no error";
    case SPANCLOCK_ERR_NOT_SYNCED:
      return "the agent has not synced with the cluster";
    case SPANCLOCK_ERR_TOO_WIDE:
      return "the span is wider than the refusal limit";
    case SPANCLOCK_ERR_CLOCK_BREAK:
      return "the machine was suspended or its clocks were disturbed, and the agent has not synced "
             "since";
    case SPANCLOCK_ERR_TIMEOUT:
      return "timed out";
    case SPANCLOCK_ERR_NO_PAGE:
      return "the page does not exist; is spanclock-agent running?";
    case SPANCLOCK_ERR_PERMISSION:
      return "this user may not read the page";
    case SPANCLOCK_ERR_BAD_PAGE:
      return "the file is not a Spanclock page, or is truncated or damaged";
    case SPANCLOCK_ERR_VERSION:
      return "the page's format is of another version than this library's";
    case SPANCLOCK_ERR_NO_CLOCK:
      return "can't open a clock that the agent uses: /proc, its VMClock or its software clock";
    case SPANCLOCK_ERR_ARGUMENT:
      return "invalid argument";
    case SPANCLOCK_ERR_SYSTEM:
      return "out of memory, mappings or file descriptors";
    case SPANCLOCK_ERR_CONFIG:
      return "the configuration or its key can't be used";
    default:
      return "unknown error";
  }
}

}  // extern "C"
