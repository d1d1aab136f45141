// Disks with votes and disproofs, and the agent's file, of each release that has samples of them.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "programs/agent_daemon/reach_file.h"
#include "protocol/quorum/records.h"
#include "protocol/server/timekeeper.h"
#include "protocol/server/voter.h"
#include "samples.h"

namespace sc::test {
namespace {

class Kept : public testing::TestWithParam<std::string> {
 protected:
  static Path file(const std::string& name) { return sample(GetParam(), "kept/" + name); }
  static quorum::DiskRecord disk(const std::string& name) {
    return quorum::read_stored(bytes_of(file(name)), {}).disk.value();
  }

  nlohmann::json status_ = nlohmann::json::parse(must(read_file(file("status.json"))));
};

TEST_P(Kept, ADiskKeepsItsRosterAndItsVotes) {
  for (const char* name : {"votes.state", "disproofs.state"}) {
    const quorum::DiskRecord record = disk(name);
    EXPECT_EQ(record.state.head.membership, quorum::digest_of_configuration(record.configuration));
    EXPECT_EQ(record.configuration.value().settings.feature_level, GetParam() == "0.6.0" ? 4 : 5);
    EXPECT_THAT(decode<std::vector<VoterRecord>>(record.votes).value(), testing::SizeIs(1));
  }
}

TEST_P(Kept, ADiskKeepsItsDisprovedFloor) {
  const Timekeeper keeper({"s1", "east"}, disk("disproofs.state").disproofs, 1, {});
  EXPECT_EQ(keeper.outline().disproved_floors, 1);
}

TEST_P(Kept, AnAgentsFileKeepsItsEraAndSpans) {
  const ReachFile stored(file("agent.reach"), disk("votes.state").cluster);
  EXPECT_EQ(stored[Scope::cluster].value().last_era().id, status_.at("era"));
  EXPECT_LT(stored[Scope::cluster].value().estimate.span.half_width(), 250ms);
  EXPECT_TRUE(stored[Scope::site]);
}

INSTANTIATE_TEST_SUITE_P(Samples, Kept, testing::Values("0.6.0", "0.7.0"));

}  // namespace
}  // namespace sc::test
