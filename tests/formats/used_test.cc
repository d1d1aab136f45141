// The page, and the files beside admin.toml, of each release that has samples of them.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "platform/page/page.h"
#include "programs/cli/seen.h"
#include "samples.h"

namespace sc::test {
namespace {

class Used : public testing::TestWithParam<std::string> {
 protected:
  static Path file(const std::string& name) { return sample(GetParam(), "used/" + name); }

  nlohmann::json status_ = nlohmann::json::parse(must(read_file(file("status.json"))));
  PageContents page_ = must(read_page(file("page")));
};

TEST_P(Used, APageKeepsItsSpansScopesAndUtc) {
  const auto converted = nlohmann::json::parse(must(read_file(file("utc.json"))));
  const ClusterTime stamp{Duration{converted.at("stamp").get<int64_t>()}};
  EXPECT_EQ(page_.scopes.names[Scope::site], "a");
  for (const Scope scope : {Scope::cluster, Scope::site}) {
    const DelayedSlot& slot = page_.slots[scope];
    EXPECT_EQ(slot.slot.era.id, status_.at("era"));
    const Span span = slot.at(slot.slot.estimate.as_of);
    EXPECT_GT(span.earliest, stamp + 2s) << "it was copied 3 s after the stamp";
    EXPECT_LT(span.latest, stamp + 10s);
  }
  EXPECT_LT(std::chrono::abs(page_.utc.value().least - 8s), 100ms) << "the reference's lead";
}

TEST_P(Used, WhatCommandsHaveSeenIsKept) {
  std::set<std::string> addresses;
  for (const auto& member : status_.at("members")) addresses.emplace(member.at("address"));
  const cli::Seen seen = must(cli::load_seen(file("admin.toml"), page_.scopes.cluster));
  EXPECT_THAT(seen.names, testing::ElementsAre("s1", "s2", "s3"));
  EXPECT_EQ(seen.addresses, addresses);
  EXPECT_EQ(seen.era, GetParam() == "0.2.0" ? cli::kSomeEra : status_.at("era").get<uint64_t>());
  if (GetParam() < "0.4.0") return;
  EXPECT_EQ(seen.latest.addresses, addresses);
  EXPECT_GT(seen.latest.saved, 0);
  EXPECT_EQ(seen.latest.branch, status_.at("era")) << "both are the first epoch";
}

INSTANTIATE_TEST_SUITE_P(Samples, Used,
                         testing::Values("0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"));

}  // namespace
}  // namespace sc::test
