#pragma once

// The time of a handle that a user's test moves by hand. Only spanclock_open_fake and
// spanclock_fake_add_scope make one, and such a handle never opens a page.

#include <atomic>
#include <memory>
#include <string_view>

#include "common/time/span.h"
#include "library/reader/conversion.h"
#include "platform/page/layout.h"
#include "spanclock/spanclock.h"

namespace sc {

// Thread-safe without locks, as any handle is. Results are spanclock_error values, and spanclock.h
// describes the calls.
class FakeClock {
 public:
  // In the cluster's scope, where every real timescale has kClusterScope.
  static constexpr uint64_t kScopeId = 0xfa4e;
  // With a process's mark, which is 0 or odd, this never adds up to 0. So not even an unused
  // IdStream matches a fake read, and `next_id` needs to look for a fake only on a mismatch.
  static constexpr uint64_t kEdition = 2;
  static constexpr Duration kRefusalLimit = 250ms;
  // No sleep makes its time pass, so a wait looks again after this much real time.
  static constexpr Duration kLookEvery = 1ms;

  // The cluster's scope of a new host.
  FakeClock();
  // Another scope of the same host. Null if the arguments are invalid, or the host has one.
  std::unique_ptr<FakeClock> add_scope(Scope scope, std::string_view name, Duration offset,
                                       Duration half_width) const;

  Scope scope() const { return scope_; }
  ScopesRecord scopes() const;

  int set(ClusterTime time);
  int advance(Duration by);
  int widen(Duration half_width);
  int refuse(int error);
  void begin_era();

  int read(Duration limit, spanclock_reading& out) const { return read(scope_, limit, out); }
  int read(Scope scope, Duration limit, spanclock_reading& out) const;
  // As Reader::find_era. An era of one scope alone counts as its resume.
  void find_era(Scope scope, ScopeNow& out) const;

  // The time of its last id. Threads don't keep that, or one test's ids would raise those of the
  // next test, and of real clocks.
  std::atomic<ClusterTime>& last_id() { return last_id_; }

 private:
  struct Host;

  FakeClock(std::shared_ptr<Host> host, Scope scope) : host_(std::move(host)), scope_(scope) {}

  const std::shared_ptr<Host> host_;
  const Scope scope_;
  std::atomic<ClusterTime> last_id_ = ClusterTime::min();
};

}  // namespace sc
