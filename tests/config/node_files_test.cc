#include <gmock/gmock.h>

#include "platform/config/key_files.h"
#include "platform/config/node_config.h"
#include "support/basics.h"

namespace sc::test {
namespace {

using testing::HasSubstr;

TEST(NodeConfig, EveryFieldSurvivesBeingWritten) {
  const TempFolder folder;
  const ServerConfig server{
      .self = {"s \"1\"", "Zürich", Address::v4(0xc0000201, 10), Address::v4(0xc0000202, 20)},
      .listen = Address{.port = 30},
      .seeds = {"a.example:1", "[::1]:2"},
      .keys = folder / "k",
      .data_dir = folder / "d/e",
      .note_dir = "/dev/shm/n",
      .reply_threads = 3,
      .http = Address::v4(0x7f000001, 40),
      .vmclock = "none",
      .xdp_interface = "eth1",
      .max_requests_per_s = 12'500,
      .software_clock = folder / "clocks#3",
      .events = "/else/events"};
  ASSERT_TRUE(write_config(folder / "s.toml", server));
  EXPECT_EQ(load_server_config(folder / "s.toml").value(), server);

  const AgentConfig agent{.site = "a",
                          .seeds = {"b"},
                          .keys = "/k",
                          .page = folder / "page",
                          .poll = 12500us,
                          .listen = Address::v4(0x7f000002, 0),
                          .vmclock = "/dev/vmclock1",
                          .software_clock = "/c"};
  ASSERT_TRUE(write_config(folder / "a.toml", agent));
  EXPECT_EQ(load_agent_config(folder / "a.toml").value(), agent);
}

TEST(NodeConfig, AFolderCanBeMoved) {
  const TempFolder folder;
  ASSERT_TRUE(make_folder(folder / "old"));
  ASSERT_TRUE(write_config(folder / "old/admin.toml", AdminConfig{{"a"}, folder / "old/k"}));
  rename(folder / "old", folder / "new");
  EXPECT_EQ(load_admin_config(folder / "new/admin.toml").value().keys, folder / "new/k");
}

TEST(NodeConfig, MistakesAreNamed) {
  const TempFolder folder;
  const auto agent = [&](const std::string& more) {
    return error_of(load_agent_config(folder.write("a.toml", "site = 'a'\nkeys = 'k'\n" + more)));
  };
  EXPECT_THAT(agent("seeds = []"), HasSubstr("a.toml:3: `seeds` must name at least one"));
  EXPECT_THAT(agent("seeds = 'a:1, b:1'"), HasSubstr("a.toml:3: `seeds` is unusable"));
  EXPECT_THAT(agent("seeds = ['a']\npage = '~/p'"), HasSubstr("a.toml:4: `page` must be a full"));
  EXPECT_THAT(error_of(load_server_config(folder.write(
                  "s.toml", "name = 's'\nsite = 'a'\nkeys = 'k'\naddress = '0.0.0.0'"))),
              HasSubstr("s.toml:4: `address` is unusable"));
  EXPECT_THAT(error_of(load_admin_config(folder / "none")), HasSubstr("none: No such file"));
}

TEST(KeyFiles, SurviveBeingWrittenAndArePrivate) {
  const TempFolder folder;
  const ServerKeys keys = rotated(generate_keys(), RotationStep::add).value();
  ASSERT_TRUE(write_keys(folder / "k", keys));
  EXPECT_EQ(status(folder / "k").permissions(), std::filesystem::perms{0600});
  const ServerKeys read = load_server_keys(folder / "k").value();
  EXPECT_EQ(std::tie(read.cluster, read.server, read.admin, read.host_master),
            std::tie(keys.cluster, keys.server, keys.admin, keys.host_master));
  EXPECT_NE(keys.server[0].secret, keys.admin[0].secret);

  ASSERT_TRUE(write_keys(folder / "h", host_keys_of(keys, UINT64_MAX)));
  const HostKeys host = load_host_keys(folder / "h").value();
  EXPECT_EQ(host.id, UINT64_MAX);
  EXPECT_EQ(host.ring.at(1), derive_host_key(keys.host_master[1], UINT64_MAX));
}

TEST(KeyFiles, RefuseTheWrongKindDamageAndOpenAccess) {
  const TempFolder folder;
  ASSERT_TRUE(write_keys(folder / "k", admin_keys_of(generate_keys())));
  EXPECT_THAT(error_of(load_host_keys(folder / "k")), HasSubstr("give a file of host keys"));
  const std::string text = read_file(folder / "k").value();
  EXPECT_THAT(error_of(load_admin_keys(folder.write("cut", text.substr(0, text.size() - 4) + '"'))),
              HasSubstr("must be 64 hexadecimal digits"));
  permissions(folder / "k", std::filesystem::perms{0640});
  EXPECT_TRUE(load_admin_keys(folder / "k"));
  permissions(folder / "k", std::filesystem::perms{0644});
  EXPECT_THAT(error_of(load_admin_keys(folder / "k")), HasSubstr("chmod 600"));
}

TEST(KeyRotation, NodesOneStepApartUnderstandEachOther) {
  const auto accepts = [](const ServerKeys& receiver, const ServerKeys& sender) {
    return std::ranges::count(receiver.server, sender.server.front()) == 1;
  };
  const ServerKeys first = generate_keys();
  ServerKeys keys = first;
  for (const auto step : {RotationStep::add, RotationStep::use, RotationStep::retire}) {
    const ServerKeys next = rotated(keys, step).value();
    EXPECT_TRUE(accepts(keys, next) && accepts(next, keys));
    EXPECT_EQ(rotated(next, step).value().server, next.server);  // a step may be repeated
    keys = next;
  }
  EXPECT_FALSE(accepts(keys, first));
}

TEST(KeyRotation, StepsCannotBeSkipped) {
  const ServerKeys added = rotated(generate_keys(), RotationStep::add).value();
  EXPECT_FALSE(rotated(generate_keys(), RotationStep::use));
  EXPECT_FALSE(rotated(added, RotationStep::retire));
  EXPECT_FALSE(rotated(rotated(added, RotationStep::use).value(), RotationStep::add));
}

}  // namespace
}  // namespace sc::test
