#include "platform/config/layout.h"

#include <gmock/gmock.h>

#include "support/basics.h"

namespace sc::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Member member(const char* name, const char* site, uint32_t number) {
  return {name, site, Address::v4(0x0a000000 + number, 7340), Address::v4(0xc0000200 + number, 80)};
}

class LaidOut : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(error_of(lay_out_cluster(layout, description)), "(no error)"); }

  TempFolder folder;
  Layout layout{folder / "cluster"};
  Description description{
      .roster = {.members = {member("s1", "a", 1), member("s2", "a", 2), member("../s3", "b", 3)}},
      .sites = {"a", "b", "office"}};
};

TEST_F(LaidOut, EachServerHasItsKeysSeedsAndFoundingRecord) {
  const ServerConfig config = load_server_config(layout.server_config("s1")).value();
  EXPECT_EQ(config.self, description.roster.members[0]);
  EXPECT_THAT(config.seeds, ElementsAre("10.0.0.2:7340", "192.0.2.3:80"));
  EXPECT_EQ(config.http.value_or(Address{}).text(), "127.0.0.1:7342");
  EXPECT_TRUE(load_server_keys(config.keys));
  EXPECT_GT(file_size(state_file(config.data_dir)), 0);
  EXPECT_EQ(status(config.data_dir).permissions(), std::filesystem::perms::owner_all);
  EXPECT_FALSE(exists(layout.folder() / "s3"));
}

TEST_F(LaidOut, EachSiteHasItsOwnHostKeyAndItsOwnServersFirst) {
  const AgentConfig b = load_agent_config(layout.agent_config("b")).value();
  const AgentConfig office = load_agent_config(layout.agent_config("office")).value();
  EXPECT_THAT(b.seeds, ElementsAre("10.0.0.3:7340", "192.0.2.1:80", "192.0.2.2:80"));
  EXPECT_EQ(office.seeds.size(), 3);
  EXPECT_NE(load_host_keys(b.keys).value().ring, load_host_keys(office.keys).value().ring);
}

TEST_F(LaidOut, IsNeverOverwritten) {
  const std::string keys = read_file(layout.cluster_keys()).value();
  EXPECT_THAT(error_of(lay_out_cluster(layout, description)), HasSubstr("holds a cluster already"));
  EXPECT_EQ(read_file(layout.cluster_keys()).value(), keys);
}

TEST_F(LaidOut, AJoinerHasTheKeysButAnEmptyDisk) {
  ASSERT_TRUE(lay_out_joiner(layout, member("s4", "b", 4), description.roster.members));
  const ServerConfig config = load_server_config(layout.server_config("s4")).value();
  EXPECT_EQ(read_file(config.keys).value(), read_file(layout.cluster_keys()).value());
  EXPECT_EQ(config.seeds.size(), 3);
  EXPECT_TRUE(std::filesystem::is_empty(config.data_dir));
}

TEST_F(LaidOut, ARotationReachesEveryKeyFile) {
  const uint64_t id = load_host_keys(layout.host_keys("a")).value().id;
  for (const auto step : {RotationStep::add, RotationStep::use, RotationStep::retire}) {
    ASSERT_TRUE(rotate_keys(layout, step));
  }
  const ServerKeys keys = load_server_keys(layout.server_keys("../s3")).value();
  EXPECT_EQ(keys.server.at(0).generation, 2);
  EXPECT_EQ(load_admin_keys(layout.admin_keys()).value().ring, keys.admin);
  EXPECT_EQ(load_host_keys(layout.host_keys("a")).value().ring, host_keys_of(keys, id).ring);
}

}  // namespace
}  // namespace sc::test
