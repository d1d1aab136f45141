// Each fault of a half-broken network has its effect on real processes. The effects follow from the
// drift bound or from the delays, so load can't hide them.

#include <gmock/gmock.h>

#include "lab.h"
#include "support/late.h"

namespace sc::lab {
namespace {

using testing::HasSubstr;

// Each site but the first has one host, and one fault. At this drift bound, 2.1%, a second without
// a sync dwarfs any delay that load adds.
TEST_F(Lab, PartialFaultsHoldUpTheirHostsUntilTheyEnd) {
  const std::vector<std::pair<std::string, std::string>> faults{
      {"severed", "do = 'sever'\npeers = 'servers:3@servers'\ndirection = 'in'"},
      {"dead", "do = 'paths'\npaths = 1000\ndead = 999"},
      {"longer", "do = 'paths'\npaths = 2\nlonger = 2\nlonger_ms = 160"},
      {"narrow", "do = 'mtu'\nbytes = 68"},
      {"capped", "do = 'cap'\npackets_per_s = 0.1\nburst = 1"},
      {"spared", "do = 'sever'\npeers = 'nodes:s1'"}};
  std::string scenario = R"(duration_s = 8
    settings = {oscillator_ppm = 6000, slew_ppm = 9000, poll_ms = 50}
    [[site]]
    name = "servers"
    servers = 3
  )";
  std::vector<std::string> sites{"servers"};
  for (const auto& [name, keys] : faults) {
    scenario += fmt::format("[[site]]\nname = '{}'\nhosts = 1\nlan_delay_ms = 0.1\n", name);
    for (const std::string& other : sites)
      scenario += fmt::format("[[link]]\nbetween = ['{}', '{}']\ndelay_ms = 0.1\n", name, other);
    sites.push_back(name);
    scenario += fmt::format("[[fault]]\nat_s = 0\nfor_s = 4\ntarget = 'site:{}'\n{}\n", name, keys);
  }
  ASSERT_EQ(run(scenario), 0) << output();
  for (const auto& [name, keys] : faults) {
    const std::string series = fmt::format("/sites/{}/series/max_of_all/", name);
    EXPECT_EQ(figure(series + "3") > 70, name != "spared") << name << ": " << figure(series + "3");
    EXPECT_LT(figure(series + "7"), 50) << kLate << name;
  }
}

TEST_F(Lab, HostsBesideAServerThatOnlyVotesTakeTheTimeFromAfar) {
  const std::string sites = R"(duration_s = 2
    site = [{name = "a", servers = 3, hosts = 1}, {name = "voter", servers = 1, hosts = 1}]
    link = [{between = ["a", "voter"], delay_ms = 30}]
    load.scopes = true
  )";
  ASSERT_EQ(run(sites), 0) << output();
  EXPECT_LT(figure("/sites/voter/half_width_ms/median"), 30) << kLate;
  ASSERT_EQ(run(sites + "settings.unmasked_sites = []"), 0) << output();
  EXPECT_GT(figure("/sites/voter/half_width_ms/median"), 30);
}

TEST_F(Lab, APartialFaultIsRefusedWhereItsPacketsWouldBypassTheRelay) {
  const std::string sites = R"(duration_s = 1
    site = [{name = "slow", servers = 2, lan_delay_ms = 0.1}, {name = "quick", servers = 2, hosts = 1}]
    link = [{between = ["slow", "quick"], delay_ms = 1}]
    [[fault]]
    at_s = 0.5
  )";
  for (const char* keys : {"do = 'sever'\ntarget = 'nodes:s1,s3'\npeers = 'hosts:1'",
                           "do = 'mtu'\ntarget = 'steerer'\nbytes = 500",
                           "do = 'cap'\ntarget = 'site:quick'\npackets_per_s = 5"}) {
    EXPECT_EQ(run(sites + keys), 2) << keys;
    EXPECT_THAT(output(), HasSubstr("site quick bypasses"));
  }
  EXPECT_EQ(run(sites + "do = 'sever'\ntarget = 'nodes:s1'\npeers = 'nodes:s2,s3'"), 0) << output();
}

}  // namespace
}  // namespace sc::lab
