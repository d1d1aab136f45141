// Where the steering goes when some sites are crowded.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

#include "sim/simulation.h"

namespace sc::lab {
namespace {

using testing::ElementsAre;

// Replies are so slow that the first two sites, of s1 to s5 and s6 to s8, pace their hosts.
std::string trace_with(const std::string& faults) {
  std::string text = R"(duration_s = 6
    machines = {server_cores = 1, reply_us = 4000}
    site = [{name = "a", servers = 5, hosts = 250}, {name = "b", servers = 3, hosts = 150},
            {name = "c", servers = 3, hosts = 2}, {name = "d", servers = 3, hosts = 2}]
    )" + faults;
  for (const std::string_view pair : {"ab", "ac", "ad", "bc", "bd", "cd"})
    text += fmt::format("\n[[link]]\nbetween = ['{}', '{}']\ndelay_ms = 20", pair[0], pair[1]);
  const auto scenario = parse_scenario(text, "room.toml");
  EXPECT_TRUE(scenario) << scenario.error();
  std::stringstream trace;
  EXPECT_THAT(simulate(scenario.value(), {.trace = &trace}).failures, testing::IsEmpty());
  return trace.str();
}

// The word before `what` in each line that has it.
std::vector<std::string> subjects(const std::string& trace, const std::string& what) {
  std::vector<std::string> names;
  for (size_t at = trace.find(what); at != std::string::npos; at = trace.find(what, at + 1)) {
    const size_t end = trace.find_last_not_of(' ', at) + 1;
    const size_t begin = trace.rfind(' ', end - 1) + 1;
    names.push_back(trace.substr(begin, end - begin));
  }
  return names;
}

TEST(Room, LoadAloneBringsNoElection) {
  EXPECT_THAT(subjects(trace_with(""), " elected "), ElementsAre("s1"));
}

TEST(Room, ASuccessorComesFromASiteThatHasSome) {
  const auto trace = trace_with(R"(fault = [{at_s = 4, do = "kill", target = "steerer"}])");
  EXPECT_THAT(subjects(trace, " elected "), ElementsAre("s1", "s9"));
}

TEST(Room, SoDoesARegions) {
  const auto trace = trace_with(R"(region = [{name = "r", sites = ["a", "b", "c", "d"]}]
                                   fault = [{at_s = 4, do = "kill", target = "nodes:s2"}])");
  EXPECT_THAT(subjects(trace, " notice 0.0 steers its region"),
              ElementsAre("s2", testing::AnyOf("s9", "s10", "s11", "s12", "s13", "s14")));
}

TEST(Room, ACrowdedSiteThatLosesAServerGivesUpTheSteering) {
  const auto trace = trace_with(R"(fault = [{at_s = 3, do = "kill", target = "nodes:s4"}])");
  EXPECT_THAT(subjects(trace, " elected "), ElementsAre("s1", "s9"));
}

TEST(Room, TheSteererTakesHostsOnlyWhileAnotherServerIsAway) {
  const auto trace =
      trace_with(R"(fault = [{at_s = 3, do = "pause", target = "nodes:s2", for_s = 0.8}])");
  const std::string after_the_start = trace.substr(trace.find("\n    2."));
  EXPECT_THAT(subjects(after_the_start, " is now a site anchor"), ElementsAre("s1", "s2"));
  EXPECT_THAT(subjects(trace, " elected "), ElementsAre("s1"));
}

TEST(Room, TheClustersSteererGivesUpItsBusySite) {
  const std::string steers = " notice 0.0 steers its site";
  const auto trace = trace_with(R"(fault = [{at_s = 3, do = "transfer", target = "nodes:s2"}])");
  const size_t transfer = trace.rfind(" elected ");
  ASSERT_THAT(subjects(trace.substr(0, transfer), steers), testing::Contains("s2"));
  EXPECT_THAT(subjects(trace.substr(transfer), steers), ElementsAre(testing::Ne("s2")));
}

}  // namespace
}  // namespace sc::lab
