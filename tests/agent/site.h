#pragma once

#include <gtest/gtest.h>

#include "world.h"

namespace sc::test {

// 20 µs at the server, as much on the way, and the drift of one round and a timeout.
inline constexpr Duration kHealthyWidth = 150us;

// Right, narrow, and never widened by a reply.
inline testing::AssertionResult healthy(const Seen& seen, Duration width = kHealthyWidth) {
  if (seen.wrong + seen.growth + seen.blank == 0 && seen.widest <= width)
    return testing::AssertionSuccess();
  return testing::AssertionFailure()
         << seen.wrong << " wrong, " << seen.growth << " widened, " << seen.blank
         << " blank, widest " << seen.widest.count() << " ns";
}

// One site, a second after its hosts started.
struct Site : World {
  Site(size_t server_count, size_t host_count, uint32_t level = kFoundingLevel) {
    if (level != kFoundingLevel)
      change_settings([&](Settings& settings) { settings.feature_level = level; });
    add_servers("a", server_count);
    for (FakeServer& server : servers) server.unheard.emplace();
    add_hosts("a", host_count);
    run(1s);
  }
};

inline Verdict verdict_on(const FakeServer& server, const FakeHost& host) {
  for (const SourceReport& source : host.agent.report().sources) {
    if (source.id == server.member.id()) return source.verdict;
  }
  return Verdict::unasked;
}

}  // namespace sc::test
