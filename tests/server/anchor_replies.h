#pragma once

// Replies of anchors to the steerer of a site, made by hand. Every counter reads real time, and
// every valid time is near `kZero` plus that.

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "protocol/server/scope_reports.h"

namespace sc::test {

// Servers 1 to 3 are in site a and 4 to 6 in b, which form the region r. Each one's oscillator has
// its number.
class AnchorReplies : public testing::Test {
 protected:
  static constexpr ClusterTime kZero{1000h};

  AnchorReplies() {
    for (size_t server = 1; server <= 6; ++server)
      roster.members.push_back({std::to_string(server), server <= 3 ? "a" : "b"});
    roster.settings.regions = {{"r", {"a", "b"}}};
  }

  static ServerId id(size_t server) { return id_of(std::to_string(server)); }
  static Span around(Duration at, Duration half_width) {
    return Span{kZero + at, kZero + at}.padded(half_width);
  }
  static Limit limit(Duration at, Duration highest_earliest, Duration lowest_latest) {
    return {kZero + at + highest_earliest, kZero + at + lowest_latest};
  }
  static void know(ProbeReply& reply, ScopeKey key, const Span& span) {
    reply.report.times[key.scope] = {key.id, {{reply.report.at.ticks, span}}};
  }

  // Of a frame that was made at that time.
  Permit permit(Duration at) const {
    return {.era = era, .mark = kZero + at, .offset = 3ms, .padding = 4ms};
  }
  // Each has the cluster's time to 5 ms, and a link of 0.1 ms to every other.
  std::vector<ProbeReply> replies(Duration at,
                                  const std::vector<size_t>& servers = {1, 2, 3}) const {
    std::vector<ProbeReply> all;
    const LocalTime now{at};
    for (const size_t server : servers) {
      ProbeReply reply{.era = era, .scope = site, .wider_eras = {{era.id, era.id}}};
      reply.report = {roster.members[server - 1].site_id(), id(server), {server, now}};
      for (const size_t peer : servers) {
        if (peer != server)
          reply.report.links.push_back({peer, {now - 200us, now - 100us}, {now - 100us, now}});
      }
      know(reply, kClusterKey, around(at, 5ms));
      all.push_back(std::move(reply));
    }
    return all;
  }
  ScopeReports reports(std::vector<ProbeReply> all) const {
    return {site, std::move(all), roster.settings};
  }

  Roster roster;
  const Era era = roster.settings.era(7);
  const ScopeKey site{Scope::site, id_of("a")};
  const ScopeKey region{Scope::region, id_of("r")};
};

}  // namespace sc::test
