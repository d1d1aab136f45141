#include "protocol/server/site_capacity.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string>

namespace sc {
namespace {

// What a server makes of the capacities that the rest of its site, and another site, tell of.
uint32_t after_hearing(const std::vector<uint32_t>& neighbours) {
  Roster roster;
  SiteCapacity site;
  const auto add = [&](const std::string& site_name, uint32_t capacity) {
    const Member member{.name = fmt::format("s{}", roster.members.size()), .site = site_name};
    roster.members.push_back(member);
    site.on_reply(member.id(), capacity);
  };
  add("a", 1);
  for (const uint32_t capacity : neighbours) add("a", capacity);
  for (int n = 0; n < 3; ++n) add("b", 2);
  return site.of_neighbours(roster, id_of("s0"));
}

TEST(SiteCapacity, IsTheMedianOfTheSitesOtherServers) {
  EXPECT_EQ(after_hearing({900, 700, 500, 800, 600}), 700);
  EXPECT_EQ(after_hearing({900, 0, 0, 800, 600}), 900);
  EXPECT_EQ(after_hearing({500, 900}), 900);
}

// In a crowd's start, the three seeds of a site learn first.
TEST(SiteCapacity, IsTheHighestOfThreeInEight) {
  EXPECT_EQ(after_hearing({500, 700, 600, 0, 0, 0, 0}), 700);
}

TEST(SiteCapacity, IsNotThatOfAFewWeakServers) {
  EXPECT_EQ(after_hearing({500}), 0);
  EXPECT_EQ(after_hearing({500, 0}), 0);
  EXPECT_EQ(after_hearing({500, 500, 0, 0, 0}), 0);
}

}  // namespace
}  // namespace sc
