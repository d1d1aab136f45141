#pragma once

#include <gmock/gmock.h>

#include <spanclock/spanclock.hpp>

#include "platform/clock/machine.h"
#include "platform/config/node_config.h"
#include "support/test_cluster.h"

namespace sc::test {

// Makes s1, s2, ... ask these chronyds, and gives them the vote.
inline void add_references(TestCluster& cluster, const std::vector<Address>& chronyds) {
  std::string names;
  for (size_t n = 0; n < chronyds.size(); ++n) {
    const std::string name = fmt::format("s{}", n + 1);
    const Path file = cluster.dir() / "servers" / name / "server.toml";
    ServerConfig config = must(load_server_config(file));
    config.chronyd = chronyds[n];
    config.leap_list.clear();
    must(write_config(file, config, Sync::none));
    cluster.kill(name);
    cluster.start(name);
    names += (n == 0 ? "" : ",") + name;
  }
  cluster.steerer();
  const Ran set = cluster.admin({"settings", "set", "--utc-references", names});
  ASSERT_EQ(set.code, 0) << set;
}

// Whether a read works, and holds the machine's wall clock moved by `ahead`.
inline bool holds_utc(const std::function<spanclk::Utc()>& read, Duration ahead) try {
  const Duration before = system_clock(CLOCK_REALTIME) + ahead;
  const spanclk::Utc utc = read();
  const Duration after = system_clock(CLOCK_REALTIME) + ahead;
  return utc.earliest.time_since_epoch() <= after && before <= utc.latest.time_since_epoch();
} catch (const std::system_error&) {
  return false;
}

// Of each reference, as `status` gives them.
inline Words reference_states(const TestCluster& cluster) {
  Words states;
  const nlohmann::json status = cluster.status();
  if (status.at("utc").is_null()) return states;
  for (const auto& reference : status.at("utc").at("references"))
    states.push_back(reference.at("state"));
  return states;
}

}  // namespace sc::test
