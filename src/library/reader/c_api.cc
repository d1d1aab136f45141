// The C interface for reads from the page. No C++ type or exception crosses it.

#include <fmt/compile.h>

#include <filesystem>
#include <memory>

#include "library/reader/c_types.h"
#include "library/reader/handle.h"
#include "library/reader/ids.h"
#include "library/reader/last_sync.h"
#include "library/reader/waits.h"

using sc::ClusterTime;
using sc::Duration;

extern "C" {

int spanclock_open(const char* page, spanclock** out) {
  return spanclock_open_scope(page, nullptr, out);
}

int spanclock_open_scope(const char* page, const char* scope, spanclock** out) try {
  if (out == nullptr || (page != nullptr && *page == '\0') || (scope != nullptr && *scope == '\0'))
    return SPANCLOCK_ERR_ARGUMENT;
  auto clock = std::make_unique<spanclock>(page, scope);
  const int error = clock->attach();
  std::error_code ignored;
  const bool may_come = error == SPANCLOCK_ERR_NO_PAGE &&
                        is_directory(std::filesystem::path(clock->path()).parent_path(), ignored);
  if (error != SPANCLOCK_OK && !may_come) return error;
  if (clock->find_scope() == SPANCLOCK_ERR_NO_SCOPE) return SPANCLOCK_ERR_NO_SCOPE;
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

int spanclock_now_utc(spanclock* clock, spanclock_utc* out) {
  if (clock == nullptr || out == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  sc::UtcSpan utc;
  const int error = clock->read_utc(utc);
  if (error == SPANCLOCK_OK) *out = utc_to_c(utc);
  return error;
}

int spanclock_next_id(spanclock* clock, spanclock_id* out) {
  if (clock == nullptr || out == nullptr) [[unlikely]]
    return SPANCLOCK_ERR_ARGUMENT;
  sc::Span unused;
  return next_id(*clock, ClusterTime::min(), *out, unused);
}

int spanclock_next_id_span(spanclock* clock, spanclock_id* id, spanclock_span* span) {
  return spanclock_next_id_span_after(clock, 0, id, span);
}

int spanclock_next_id_span_after(spanclock* clock, int64_t after_ns, spanclock_id* id,
                                 spanclock_span* span) {
  if (clock == nullptr || id == nullptr || span == nullptr ||
      Duration{after_ns} > sc::kLargestDuration) [[unlikely]]
    return SPANCLOCK_ERR_ARGUMENT;
  sc::Span read;
  const int error = next_id(*clock, ClusterTime{Duration{after_ns}}, *id, read);
  if (error == SPANCLOCK_OK) *span = to_c(read);
  return error;
}

int spanclock_next_ids(spanclock* clock, spanclock_id* out, uint64_t count) {
  return spanclock_next_ids_after(clock, 0, out, count);
}

int spanclock_next_ids_after(spanclock* clock, int64_t after_ns, spanclock_id* out,
                             uint64_t count) {
  if (clock == nullptr || (out == nullptr && count > 0) || count > SPANCLOCK_LARGEST_BATCH ||
      Duration{after_ns} > sc::kLargestDuration) [[unlikely]]
    return SPANCLOCK_ERR_ARGUMENT;
  spanclock_id first{};
  sc::Span unused;
  const int error = next_id(*clock, ClusterTime{Duration{after_ns}}, first, unused);
  if (error != SPANCLOCK_OK) return error;
  for (spanclock_id& id : std::span(out, count)) id = {first.time_ns, first.unique++};
  return SPANCLOCK_OK;
}

int spanclock_read(spanclock* clock, spanclock_reading* out) {
  if (clock == nullptr || out == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  return clock->read_named(*out);
}

int spanclock_read_all(spanclock* clock, spanclock_reading* out) {
  if (clock == nullptr || out == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  sc::PerScope<spanclock_reading> readings;
  const int error = clock->read_all(readings);
  if (error == SPANCLOCK_OK) std::ranges::copy(readings.all, out);
  return error;
}

spanclock_order spanclock_compare_readings(const spanclock_reading* a, const spanclock_reading* b) {
  const auto numbers = [](const spanclock_timescale& scale) {
    return std::tie(scale.cluster, scale.era, scale.scope, scale.scope_id);
  };
  if (a == nullptr || b == nullptr || a->timescale.scope_id == 0 ||
      numbers(a->timescale) != numbers(b->timescale))
    return SPANCLOCK_UNRELATED;
  return spanclock_compare(a->span, b->span);
}

int spanclock_timescale_to_text(const spanclock_timescale* timescale, char* out) {
  if (timescale == nullptr || out == nullptr || timescale->scope >= SPANCLOCK_SCOPES)
    return SPANCLOCK_ERR_ARGUMENT;
  char* end = fmt::format_to(out, FMT_COMPILE("{:016x}/{}/"), timescale->cluster, timescale->era);
  if (timescale->scope == SPANCLOCK_SCOPE_CLUSTER) {
    end = stpcpy(end, timescale->scope_id == sc::FakeClock::kScopeId ? "fake" : "cluster");
  } else {
    const char* kind = timescale->scope == SPANCLOCK_SCOPE_SITE ? "site" : "region";
    end = fmt::format_to(end, FMT_COMPILE("{}:{:016x}"), kind, timescale->scope_id);
  }
  *end = '\0';
  return SPANCLOCK_OK;
}

int spanclock_scope_name(spanclock* clock, int scope, char* out) {
  if (clock == nullptr || out == nullptr || scope < 0 || scope >= SPANCLOCK_SCOPES)
    return SPANCLOCK_ERR_ARGUMENT;
  sc::ScopesRecord scopes;
  if (const int error = clock->scopes(scopes); error != SPANCLOCK_OK) return error;
  scopes.names.cluster() = {"cluster"};
  const auto kind = static_cast<sc::Scope>(scope);
  if (scopes.id(kind) == 0)
    return scopes.known() ? SPANCLOCK_ERR_NO_SCOPE : SPANCLOCK_ERR_NOT_SYNCED;
  if (scopes.names[kind].front() == '\0') return SPANCLOCK_ERR_NOT_SYNCED;
  std::ranges::copy(scopes.names[kind], out);
  return SPANCLOCK_OK;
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

int sc_last_sync(spanclock* clock, int64_t* earliest_ns) {
  sc::Span span;
  const int error = clock->last_sync(span);
  if (error == SPANCLOCK_OK) *earliest_ns = to_c(span).earliest_ns;
  return error;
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
      return "the page's format is too new for this library, or the agent too old for this call";
    case SPANCLOCK_ERR_NO_CLOCK:
      return "can't open a clock that the agent uses: mount /proc, and pass in /dev/vmclock0 or "
             "set vmclock = \"none\" in agent.toml";
    case SPANCLOCK_ERR_ARGUMENT:
      return "invalid argument";
    case SPANCLOCK_ERR_SYSTEM:
      return "out of memory, mappings or file descriptors, or a system call is forbidden";
    case SPANCLOCK_ERR_CONFIG:
      return "the configuration or its key can't be used";
    case SPANCLOCK_ERR_NO_SCOPE:
      return "this host is in no such scope; a scope is \"cluster\", \"site\" if the host's site "
             "has "
             "servers, or the name of the host's region";
    case SPANCLOCK_ERR_LEFT_SCOPE:
      return "this host has left the site or region whose time this handle has read";
    case SPANCLOCK_ERR_OTHER_CLUSTER:
      return "the agent now serves another cluster than the one whose time this handle has read";
    case SPANCLOCK_ERR_NO_UTC:
      return "UTC is not known within the refusal limit; `spanclock status` shows the references";
    case SPANCLOCK_ERR_FULL:
      return "the queue already holds its limit of 4,194,304 waits, or the writer as many ids in "
             "flight from this thread";
    case SPANCLOCK_ERR_CLOSED:
      return "the queue was shut down, or the queue or writer belongs to the process that this one "
             "was forked from";
    case SPANCLOCK_ERR_BAD_TOKEN:
      return "the token is malformed, or in the format of a later release";
    case SPANCLOCK_ERR_FOREIGN_TOKEN:
      return "the token is of another cluster or scope; only one of this "
             "host's scopes can be converted";
    case SPANCLOCK_ERR_FUTURE_TOKEN:
      return "the token is further in the future than any id can be";
    case SPANCLOCK_ERR_NO_CONVERSION:
      return "the token can't be converted, since the time may step between its stamp and now, as "
             "at a new era";
    default:
      return "unknown error";
  }
}

}  // extern "C"
