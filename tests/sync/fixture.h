#pragma once

#include <gtest/gtest.h>

#include "protocol/responder/responder.h"

namespace sc::test {

inline constexpr ClusterTime kNoon{1'800'000'000s};
inline constexpr Instant kNow{7, LocalTime{5s}};

inline ServerKeys server_keys() { return {.cluster = 9, .host_master = {Key{1, {1, 2, 3}}}}; }

inline HostKeys host_keys(uint64_t id = 5) {
  return {9, id, {derive_host_key(server_keys().host_master[0], id)}};
}

// Server n is named "sn" and has port n, on IP 1 within its site and IP 2 from outside.
inline std::shared_ptr<Roster> roster_of(const std::vector<std::pair<std::string, int>>& sites) {
  auto roster = std::make_shared<Roster>(Roster{.version = 3});
  for (const auto& [site, count] : sites) {
    if (count == 1) roster->settings.unmasked_sites.push_back(site);
    for (int n = 0; n < count; ++n) {
      const auto port = static_cast<uint16_t>(roster->members.size());
      roster->members.push_back(
          {fmt::format("s{}", port), site, Address::v4(1, port), Address::v4(2, port)});
    }
  }
  return roster;
}

inline Service service_of(const std::shared_ptr<const Roster>& roster, size_t server = 0) {
  const Member& member = roster->members[server];
  return {member.id(),
          member.site_id(),
          roster,
          true,
          Era{1, 100, 150, 250ms},
          kNow.oscillator,
          {{ScopeTime{kClusterScope,
                      Estimate{kNow.ticks, Span{kNoon, kNoon}.padded(20us), kNoon + 1s}}}}};
}

}  // namespace sc::test
