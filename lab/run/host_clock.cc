#include "run/host_clock.h"

#include <algorithm>

namespace sc::lab {
namespace {

Span span_of(const spanclock_span& span) {
  return {ClusterTime{Duration{span.earliest_ns}}, ClusterTime{Duration{span.latest_ns}}};
}

}  // namespace

Result<HostClock> HostClock::open(const std::string& page, const PerScope<std::string>& scopes) {
  HostClock clock;
  for (const Scope scope : kScopes) {
    const char* name = scope == Scope::cluster ? "cluster" : scopes[scope].c_str();
    if (*name == 0) continue;
    spanclock* handle = nullptr;
    if (const int error = spanclock_open_scope(page.c_str(), name, &handle)) {
      return fail("can't open {} in the scope {}: {}", page, name, spanclock_strerror(error));
    }
    clock.handles_[scope].reset(handle);
  }
  return clock;
}

PerScope<Answer> HostClock::read(bool all_scopes) const {
  PerScope<Answer> answers;
  if (!all_scopes) {
    spanclock_span span{};
    if (spanclock_now(handle(), &span) == SPANCLOCK_OK)
      answers.cluster() = {span_of(span), kClusterScope};
    return answers;
  }
  PerScope<spanclock_reading> readings;
  // A handle whose own scope refuses reads no other.
  const auto reads = [&](Scope scope) {
    return waits_in(scope) &&
           spanclock_read_all(handle(scope), readings.all.data()) == SPANCLOCK_OK;
  };
  if (std::ranges::none_of(kScopes, reads)) return answers;
  for (const Scope scope : kScopes) {
    const spanclock_reading& reading = readings[scope];
    if (reading.timescale.scope_id != 0)
      answers[scope] = {span_of(reading.span), reading.timescale.scope_id};
  }
  return answers;
}

bool HostClock::is_ready() const {
  return std::ranges::all_of(handles_.all, [](const auto& handle) {
    spanclock_span span{};
    return !handle || spanclock_now(handle.get(), &span) == SPANCLOCK_OK;
  });
}

std::optional<Duration> HostClock::until_past(Scope scope, ClusterTime time) const {
  int64_t left_ns = 0;
  if (spanclock_until_past(handle(scope), time.time_since_epoch().count(), &left_ns) !=
      SPANCLOCK_OK)
    return std::nullopt;
  return Duration{left_ns};
}

}  // namespace sc::lab
