#include "library/reader/fake_clock.h"

#include "library/reader/c_types.h"
#include "library/reader/handle.h"
#include "library/reader/waits.h"

namespace sc {
namespace {

static_assert(FakeClock::kScopeId != kClusterScope);

bool in_range(Duration length) { return length >= 0ns && length <= kLargestDuration; }

}  // namespace

int FakeClock::set(ClusterTime time) {
  if (!in_range(time.time_since_epoch())) return SPANCLOCK_ERR_ARGUMENT;
  time_ = time;
  return SPANCLOCK_OK;
}

int FakeClock::advance(Duration by) {
  for (ClusterTime time = time_; by >= 0ns && by <= kLargestDuration - time.time_since_epoch();)
    if (time_.compare_exchange_weak(time, time + by)) return SPANCLOCK_OK;
  return SPANCLOCK_ERR_ARGUMENT;
}

int FakeClock::widen(Duration half_width) {
  if (!in_range(half_width)) return SPANCLOCK_ERR_ARGUMENT;
  half_width_ = half_width;
  return SPANCLOCK_OK;
}

int FakeClock::refuse(int error) {
  const bool ends_waits =
      (error >= SPANCLOCK_ERR_PERMISSION && error <= SPANCLOCK_ERR_NO_CLOCK) ||
      (error >= SPANCLOCK_ERR_NO_SCOPE && error <= SPANCLOCK_ERR_OTHER_CLUSTER) ||
      error == SPANCLOCK_ERR_SYSTEM;
  if (error != SPANCLOCK_OK && !may_pass(error) && !ends_waits) return SPANCLOCK_ERR_ARGUMENT;
  refusal_ = error;
  return SPANCLOCK_OK;
}

int FakeClock::read(Duration limit, spanclock_reading& out) const {
  for (;;) {
    const uint64_t era = era_;
    const ClusterTime time = time_;
    const Duration half_width = half_width_;
    const int refusal = refusal_;
    // Or else a read beside several changes could give a mix that the clock never had.
    if (half_width != half_width_.load() || time != time_.load() || era != era_) continue;
    if (refusal != SPANCLOCK_OK) return refusal;
    if (half_width > limit) return SPANCLOCK_ERR_TOO_WIDE;
    out = {to_c({time - half_width, time + half_width}),
           {0, era, SPANCLOCK_SCOPE_CLUSTER, kScopeId}};
    return SPANCLOCK_OK;
  }
}

}  // namespace sc

namespace {

using sc::ClusterTime;
using sc::Duration;

bool is_fake(const spanclock* clock) { return clock != nullptr && clock->fake() != nullptr; }

}  // namespace

extern "C" {

int spanclock_open_fake(int64_t time_ns, int64_t half_width_ns, spanclock** out) try {
  auto fake = std::make_unique<sc::FakeClock>();
  if (out == nullptr || fake->set(ClusterTime{Duration{time_ns}}) != SPANCLOCK_OK ||
      fake->widen(Duration{half_width_ns}) != SPANCLOCK_OK)
    return SPANCLOCK_ERR_ARGUMENT;
  *out = new spanclock(std::move(fake));
  return SPANCLOCK_OK;
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

int spanclock_fake_set(spanclock* clock, int64_t time_ns) {
  return is_fake(clock) ? clock->fake()->set(ClusterTime{Duration{time_ns}})
                        : SPANCLOCK_ERR_ARGUMENT;
}

int spanclock_fake_advance(spanclock* clock, int64_t by_ns) {
  return is_fake(clock) ? clock->fake()->advance(Duration{by_ns}) : SPANCLOCK_ERR_ARGUMENT;
}

int spanclock_fake_widen(spanclock* clock, int64_t half_width_ns) {
  return is_fake(clock) ? clock->fake()->widen(Duration{half_width_ns}) : SPANCLOCK_ERR_ARGUMENT;
}

int spanclock_fake_refuse(spanclock* clock, int error) {
  return is_fake(clock) ? clock->fake()->refuse(error) : SPANCLOCK_ERR_ARGUMENT;
}

int spanclock_fake_begin_era(spanclock* clock) {
  if (!is_fake(clock)) return SPANCLOCK_ERR_ARGUMENT;
  clock->fake()->begin_era();
  return SPANCLOCK_OK;
}

}  // extern "C"
