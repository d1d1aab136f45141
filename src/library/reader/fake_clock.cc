#include "library/reader/fake_clock.h"

#include "library/reader/c_types.h"
#include "library/reader/handle.h"
#include "library/reader/waits.h"
#include "protocol/cluster/roster.h"

namespace sc {
namespace {

static_assert(FakeClock::kScopeId != kClusterScope);

constexpr Duration kLargestOffset = 24h;

bool in_range(Duration length) { return length >= 0ns && length <= kLargestDuration; }

}  // namespace

// What the handles of one fake host share.
struct FakeClock::Host {
  struct OneScope {
    std::atomic<bool> taken = false;
    std::atomic<ScopeId> id = 0;  // set last, after which `name` and `offset` don't change
    ScopesRecord::Name name{};
    Duration offset{};
    std::atomic<Duration> half_width;
    std::atomic<int> refusal = SPANCLOCK_OK;
    std::atomic<uint64_t> own_eras = 0;  // begun by this scope alone
    std::atomic<ClusterTime> era_began;  // in the cluster's time
  };

  uint64_t era_of(Scope scope) const { return era + scopes[scope].own_eras; }

  std::atomic<ClusterTime> time;  // the cluster's
  std::atomic<uint64_t> era = 1;  // likewise
  PerScope<OneScope> scopes;
};

FakeClock::FakeClock() : FakeClock(std::make_shared<Host>(), Scope::cluster) {
  host_->scopes.cluster().taken = true;
  host_->scopes.cluster().id = kScopeId;
}

std::unique_ptr<FakeClock> FakeClock::add_scope(Scope scope, std::string_view name, Duration offset,
                                                Duration half_width) const {
  Host::OneScope& added = host_->scopes[scope];
  std::unique_ptr<FakeClock> clock(new FakeClock(host_, scope));
  if (name.empty() || name.size() >= added.name.size() || offset < -kLargestOffset ||
      offset > kLargestOffset || !in_range(half_width) || added.taken.exchange(true))
    return nullptr;
  name.copy(added.name.data(), name.size());
  added.offset = offset;
  added.half_width = half_width;
  added.id = id_of(name);
  return clock;
}

ScopesRecord FakeClock::scopes() const {
  ScopesRecord record;
  for (const Scope scope : kScopes) {
    record.ids[scope] = host_->scopes[scope].id;
    if (record.ids[scope] != 0) record.names[scope] = host_->scopes[scope].name;
  }
  return record;
}

int FakeClock::set(ClusterTime time) {
  if (!in_range(time.time_since_epoch())) return SPANCLOCK_ERR_ARGUMENT;
  const ClusterTime clusters = time - host_->scopes[scope_].offset;
  if (!in_range(clusters.time_since_epoch())) return SPANCLOCK_ERR_ARGUMENT;
  host_->time = clusters;
  return SPANCLOCK_OK;
}

int FakeClock::advance(Duration by) {
  for (ClusterTime time = host_->time;
       by >= 0ns && by <= kLargestDuration - time.time_since_epoch();)
    if (host_->time.compare_exchange_weak(time, time + by)) return SPANCLOCK_OK;
  return SPANCLOCK_ERR_ARGUMENT;
}

int FakeClock::widen(Duration half_width) {
  if (!in_range(half_width)) return SPANCLOCK_ERR_ARGUMENT;
  host_->scopes[scope_].half_width = half_width;
  return SPANCLOCK_OK;
}

void FakeClock::begin_era() {
  host_->scopes[scope_].era_began = host_->time.load();
  ++(scope_ == Scope::cluster ? host_->era : host_->scopes[scope_].own_eras);
}

int FakeClock::refuse(int error) {
  const bool ends_waits =
      (error >= SPANCLOCK_ERR_PERMISSION && error <= SPANCLOCK_ERR_NO_CLOCK) ||
      (error >= SPANCLOCK_ERR_NO_SCOPE && error <= SPANCLOCK_ERR_OTHER_CLUSTER) ||
      error == SPANCLOCK_ERR_SYSTEM;
  if (error != SPANCLOCK_OK && !may_pass(error) && !ends_waits) return SPANCLOCK_ERR_ARGUMENT;
  host_->scopes[scope_].refusal = error;
  return SPANCLOCK_OK;
}

int FakeClock::read(Scope scope, Duration limit, spanclock_reading& out) const {
  const Host::OneScope& one = host_->scopes[scope];
  const ScopeId id = one.id;
  if (id == 0) return SPANCLOCK_ERR_NO_SCOPE;
  for (;;) {
    const uint64_t era = host_->era_of(scope);
    const ClusterTime clusters = host_->time;
    const Duration half_width = one.half_width;
    const int refusal = one.refusal;
    // Or else a read beside several changes could give a mix that the clock never had.
    if (half_width != one.half_width.load() || clusters != host_->time.load() ||
        era != host_->era_of(scope))
      continue;
    if (refusal != SPANCLOCK_OK) return refusal;
    if (half_width > limit) return SPANCLOCK_ERR_TOO_WIDE;
    const ClusterTime time = clusters + one.offset;
    if (!in_range(time.time_since_epoch())) return SPANCLOCK_ERR_NOT_SYNCED;
    out = {to_c({time - half_width, time + half_width}), {0, era, static_cast<uint8_t>(scope), id}};
    return SPANCLOCK_OK;
  }
}

void FakeClock::find_era(Scope scope, ScopeNow& out) const {
  const Host::OneScope& one = host_->scopes[scope];
  out.era = Settings{}.era(host_->era_of(scope));
  out.clusters_era = host_->era;
  if (one.own_eras != 0) out.unbroken_since = one.era_began.load() + one.offset;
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

int spanclock_fake_add_scope(spanclock* clock, int scope, const char* name, int64_t offset_ns,
                             int64_t half_width_ns, spanclock** out) try {
  if (!is_fake(clock) || scope < 0 || scope >= SPANCLOCK_SCOPES || name == nullptr ||
      out == nullptr)
    return SPANCLOCK_ERR_ARGUMENT;
  auto added = clock->fake()->add_scope(static_cast<sc::Scope>(scope), name, Duration{offset_ns},
                                        Duration{half_width_ns});
  if (!added) return SPANCLOCK_ERR_ARGUMENT;
  *out = new spanclock(std::move(added));
  return SPANCLOCK_OK;
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

}  // extern "C"
