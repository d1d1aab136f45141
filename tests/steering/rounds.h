#pragma once

// Frames made by hand. Every sound counter reads real time, and T is `kPinned` plus that.

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "protocol/steering/rule.h"

namespace sc::test {

// Servers 1 to 3 are in site a, 4 to 6 in b, and 7 to 9 in c. A server's first oscillator has its
// number, and its later ones 10, 20 and so on more.
class Rounds : public testing::Test {
 protected:
  static constexpr ClusterTime kPinned{1h};
  // The pin of each oscillator that gets one.
  using Pins = std::map<OscillatorId, Span>;

  Rounds() {
    for (size_t server = 1; server <= 9; ++server)
      roster.members.push_back({std::to_string(server), std::string(1, "abc"[(server - 1) / 3])});
    topology = Topology(roster);
  }

  static Span around(Duration at, Duration half_width = 0ns) {
    return Span{kPinned + at, kPinned + at}.padded(half_width);
  }

  // Of an oscillator that has no span, and no link.
  static Report report(OscillatorId oscillator, Duration at) {
    const size_t server = oscillator % 10;
    return {id_of(std::string(1, "abc"[(server - 1) / 3])),
            id_of(std::to_string(server)),
            {oscillator, LocalTime{at}}};
  }
  // With no delay. The peer's counter reads `lead` more.
  static void link(Report& from, OscillatorId peer, Duration lead = 0ns) {
    const LocalTime now = from.at.ticks;
    from.links.push_back({peer, {now, now + lead}, {now + lead, now}});
  }
  static void know(Report& report, const Span& span, ClusterTime basis) {
    report.times.cluster() = {kClusterScope, {{report.at.ticks, span, basis}}};
  }
  // Permits have kept every pin within `offset` of a wider scope's time, which is T.
  static void permit(Report& report, Duration offset) {
    const Span near = around(report.at.ticks.time_since_epoch(), offset);
    report.permitted = {near.latest, near.earliest};
    report.near_wider = {near.earliest, near.latest};
  }
  // All are linked to each other.
  static std::vector<Report> reports(const std::vector<OscillatorId>& oscillators, Duration at) {
    std::vector<Report> all;
    for (const OscillatorId oscillator : oscillators) {
      all.push_back(report(oscillator, at));
      for (const OscillatorId peer : oscillators) link(all.back(), peer);
    }
    return all;
  }

  Result<Frame> next(const History& history, const std::vector<Report>& round,
                     const Pins& pins) const {
    const Frame last = opened(history);
    Plan plan{.hold = hold};
    for (size_t n = 0; n < round.size(); ++n) {
      if (const auto pin = pins.find(round[n].at.oscillator); pin != pins.end())
        plan.pins.push_back({n, pin->second});
    }
    return next_frame(last, {last, round, topology}, plan);
  }
  // Gives every report the same pin.
  Result<Frame> next(const History& history, const std::vector<Report>& round,
                     const Span& pin) const {
    Pins pins;
    for (const Report& one : round) pins[one.at.oscillator] = pin;
    return next(history, round, pins);
  }

  Roster roster;
  Topology topology;
  Duration hold{};
  History empty{{.era = {1, 100, 150, 250ms}}};
};

}  // namespace sc::test
