#pragma once

// A stand-in for an agent, whose cluster time is known: the machine's counter plus a constant.

#include <optional>
#include <string>

#include "platform/clock/clock.h"
#include "platform/clock/machine.h"
#include "platform/page/page.h"
#include "protocol/cluster/roster.h"
#include "support/basics.h"

namespace sc::test {

inline constexpr Era kEra{1, 100, 150, 250ms};
inline constexpr Duration kEpoch =
    1'800'000'000s;  // cluster time when the machine's counter read 0

// The same in every process, but only for those in the first caller's time namespace.
inline ClusterTime true_time() {
  static const Machine machine = must(Machine::identify());
  return ClusterTime{kEpoch + machine.counter()};
}

class Host {
 public:
  explicit Host(const std::string& page, const ClockOptions& options = {})
      : page_(must(PageWriter::open(page))),
        clock_(must(Clock::open(
            options, page_.found() ? std::optional(page_.found()->slot.baseline) : std::nullopt))) {
    must(page_.name_clock(clock_.options()));
  }

  // A span that reaches `below` under the truth and `above` over it.
  Slot sync(Duration below, Duration above, const Era& era = kEra) {
    for (;;) {
      const ClusterTime before = true_time();
      const Instant now = clock_.read().instant;
      const ClusterTime after = true_time();
      if (after - before > 20us) continue;
      const Slot slot(clock_.baseline(), era, Estimate{now.ticks, {before - below, after + above}});
      publish(slot);
      return slot;
    }
  }
  Slot sync(Duration half_width = 0ns) { return sync(half_width, half_width); }

  // Each narrower scope that the host has gets the same span, moved by its `lead`.
  void publish(const Slot& slot) {
    PerScope<Slot> slots;
    for (const Scope scope : kScopes) {
      slots[scope] = slot;
      slots[scope].estimate.span.earliest += leads[scope];
      slots[scope].estimate.span.latest += leads[scope];
      if (scope != Scope::cluster && scopes.ids[scope] == 0) slots[scope].era = {};
    }
    publish(slots);
  }
  void publish(const PerScope<Slot>& slots) {
    PerScope<DelayedSlot> delayed;
    for (const Scope scope : kScopes) {
      delayed[scope] = DelayedSlot::of(slots[scope], {});
      // This time runs at the counter's rate, so a span of it is one of delayed time as well.
      delayed[scope].slot = slots[scope];
    }
    page_.publish(scopes, delayed, terms);
  }
  void move_to(const std::string& region, const std::string& site) {
    scopes.ids = {
        {kClusterScope, region.empty() ? 0 : id_of(region), site.empty() ? 0 : id_of(site)}};
    scopes.names = {{"", region, site}};
  }

  PageScopes scopes{.cluster = 7};
  PerScope<Duration> leads;
  PerScope<SlotTerms> terms;

  PageWriter& page() { return page_; }
  Clock& clock() { return clock_; }

 private:
  PageWriter page_;
  Clock clock_;
};

}  // namespace sc::test
