#pragma once

// Every reason for which a server ends its oscillator and goes on as a new one, and what each
// costs.

#include <cstdint>
#include <string_view>

namespace sc {

enum class Break : uint8_t {
  suspended,
  clocks_went_back,
  outvoted_by_hosts,
  outvoted_by_peers,
  disowned,        // the cluster never had this server's era, or is about to end it
  scope_disowned,  // the same of one scope, whose span is dropped first
  parted,          // the counter and its witness clock have parted
  step_covered,    // nobody cleared a step of the wall clock in time
  freeze_proved,   // and a far server showed that the counter stood still
  steps_unseen,    // the wall clock stepped while the process was away
  refuted,         // its links contradict enough anchors of one site
  disputed,        // they contradict fewer, so the fault may be the other end's
};

struct Effect {
  enum class Spans : uint8_t {
    carry,  // widened by all that the counter may have lost
    drop,
    drop_with_era,
  };

  Spans spans = Spans::drop;
  bool fault = true;         // this server's clocks are to blame
  bool new_counter = false;  // earlier ticks can't be compared with later ones
  std::string_view says;     // to the operator: an alarm for a fault or a drop, or else a notice
};

constexpr Effect effect_of(Break cause) {
  using enum Effect::Spans;
  // clang-format off
  switch (cause) {                      // spans          fault  new counter
    case Break::suspended:         return {drop,          true,  true,
        "the machine was suspended or migrated"};
    case Break::clocks_went_back:  return {drop,          true,  true,
        "the clocks went back"};
    case Break::outvoted_by_hosts: return {drop,          true,  false,
        "the hosts agree that these clocks jumped or ran wild"};
    case Break::outvoted_by_peers: return {drop,          true,  false,
        "other servers prove that these clocks jumped or ran wild"};
    case Break::disowned:          return {drop_with_era, false, false};
    case Break::scope_disowned:    return {carry,         false, false};
    case Break::parted:            return {carry,         true,  true};
    case Break::step_covered:      return {carry,         false, false};
    case Break::freeze_proved:     return {carry,         true,  false};
    case Break::steps_unseen:      return {drop,          false, false,
        "the wall clock stepped while this server was stopped or paused, which may hide a freeze"};
    case Break::refuted:           return {carry,         true,  false,
        "the anchors' links together prove that these clocks jumped or ran wild"};
    case Break::disputed:          return {carry,         false, false,
        "these clocks and one peer's contradict each other; their link begins again"};
  }
  // clang-format on
  return {};
}

}  // namespace sc
