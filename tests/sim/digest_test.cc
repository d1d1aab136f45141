#include "sim/digest.h"

#include <gtest/gtest.h>

#include <set>

#include "sim/network.h"
#include "sim/simulation.h"

namespace sc::lab {
namespace {

std::string digest_of(const std::string& more) {
  const auto scenario = parse_scenario(R"(
    duration_s = 4
    site = [{name = "a", servers = 3, hosts = 2}]
    fault = [{at_s = 0.5, do = "rotate-keys"}]
  )" + more,
                                       "digest.toml");
  Digest digest;
  simulate(scenario.value(), {.digest = &digest});
  return digest.hex();
}

TEST(Digest, RepeatsThroughARotationOfKeys) { EXPECT_EQ(digest_of(""), digest_of("")); }

TEST(Digest, FollowsBehaviourAndNotTheVerdict) {
  const std::string usual = digest_of("");
  EXPECT_NE(digest_of("settings.poll_ms = 249"), usual);
  EXPECT_NE(digest_of("machines.reply_us = 4.001"), usual);
  EXPECT_EQ(digest_of("expect.max_half_width_ms = 0.001"), usual);
}

TEST(Digest, CoversEachPacketsTimeEndsAndBytes) {
  struct Sent {
    Duration at{};
    NodeId from = 0;
    uint16_t port = 1;
    NodeId to = 1;
    uint8_t last_byte = 0;
  };
  const Scenario scenario{.sites = {{"a", 3}}};
  std::set<std::string> digests;
  for (const Sent& sent : {Sent{}, Sent{.at = 1ns}, Sent{.from = 2}, Sent{.port = 2}, Sent{.to = 2},
                           Sent{.last_byte = 1}}) {
    Agenda agenda;
    PerLane<Digest> digest(1);
    Network network(agenda, calm_situation(scenario, draw_nodes(scenario)), Random(1), {}, &digest);
    network.send(sent.from, sent.port, Network::local_address(sent.to), {7, sent.last_byte},
                 sent.at);
    digests.insert(digest->hex());
  }
  EXPECT_EQ(digests.size(), 6U);
}

}  // namespace
}  // namespace sc::lab
