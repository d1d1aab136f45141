#pragma once

#include <gmock/gmock.h>

#include <spanclock/spanclock.hpp>

#include "common/time/span.h"
#include "platform/config/node_config.h"
#include "platform/os/udp.h"
#include "support/test_cluster.h"

namespace sc::test {

inline Span read_now(const spanclk::Clock& clock) {
  const spanclk::Span span = clock.now();
  return {ClusterTime{span.earliest.time_since_epoch()},
          ClusterTime{span.latest.time_since_epoch()}};
}

// A cluster whose host h1 has both feeds on. h2 is a plain host to compare with.
class FedHost {
 public:
  explicit FedHost(std::optional<double> drift_ppm)
      : cluster({.servers = 1, .hosts = 2, .drift_ppm = drift_ppm}) {
    std::string& file = *(std::ranges::find(argv, "--config") + 1);
    AgentConfig config = must(load_agent_config(file));
    config.ntp = ntp;
    config.clockbound_dir = folder / "clockbound";
    file = folder / "agent.toml";
    must(write_config(file, config, Sync::none));
    cluster.kill("h1");
    agent.emplace(argv);
  }

  TestCluster cluster;
  Words argv = cluster.node("h1").at("argv");
  TempFolder folder;
  Address ntp = must(free_server_addresses(*Address::parse("127.0.0.1:0"), 1)).front();
  std::optional<Running> agent;
  spanclk::Clock other{cluster.page("h2")};
};

}  // namespace sc::test
