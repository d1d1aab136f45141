// Host names in the files, and servers that move.

#include <regex>

#include "checks.h"
#include "common/wire/address.h"

namespace sc::test {
namespace {

void replace_in(const Path& file, const std::string& pattern, const std::string& text) {
  const std::string edited = std::regex_replace(must(read_file(file)), std::regex(pattern), text);
  must(replace_file(file, as_bytes(edited), Sync::none));
}

TEST(HostNames, AreKeptInEveryFileAndOneThatIsGoneHoldsNothingUp) {
  const TempFolder folder;
  const Path dir = folder / "c";
  ASSERT_TRUE(ended(spanclock({"init", "--dir", dir, "--server", "s1,a,localhost:7000", "--server",
                               "s2,a,localhost:7010"}),
                    0));
  for (const char* file :
       {"servers/s1/server.toml", "servers/s2/server.toml", "admin.toml", "hosts/a/agent.toml"}) {
    EXPECT_THAT(must(read_file(dir / file)), HasSubstr("\"localhost:7000\"")) << file;
  }
  replace_in(dir / "servers/s2/server.toml", "localhost:7010", "1.2.3");
  EXPECT_TRUE(ended(spanclock({"key", "issue", "b", "--dir", dir}), 0, "passing over"));
  EXPECT_THAT(must(read_file(dir / "hosts/b/agent.toml")), HasSubstr("\"localhost:7000\""));
}

TEST(HostNames, ThatNeverResolveKeepNoCommandPastItsTimeout) {
  const TestCluster cluster;
  const TempFolder folder;
  // Nothing writes to this pipe, so each look-up hangs in /etc/hosts for good, and asks nobody.
  const auto hanging = [&](const Words& command) {
    Words argv{
        "unshare",
        "-Urm",
        "sh",
        "-c",
        R"(mount --bind "$0/pipe" /etc/hosts && mount --bind "$0/nss" /etc/nsswitch.conf && timeout 60 "$@")",
        folder / ""};
    argv.insert(argv.end(), command.begin(), command.end());
    return run(argv);
  };
  ASSERT_EQ(run({"mkfifo", folder / "pipe"}).code, 0);
  folder.write("nss", "hosts: files\n");
  if (hanging({"true"}).code != 0) GTEST_SKIP() << "no user namespaces";
  cluster.await_healthy();
  const Path agent = cluster.dir() / "hosts/a/agent.toml";
  replace_in(agent, R"(seeds = \[)", R"(seeds = ["a.test", "b.test", "c.test", )");
  replace_in(cluster.dir() / "admin.toml", R"(seeds = \[[^\]]*\])",
             R"(seeds = ["a.test", "b.test", "c.test"])");

  const Words status = cluster.admin_argv({"status", "--timeout", "4"});
  EXPECT_TRUE(ended(hanging(status), 0, "3 of 3 answer"));
  EXPECT_TRUE(
      ended(hanging({program("spanclock"), "now", "--remote", "--timeout", "4", "--config", agent}),
            0, "earliest"));
  EXPECT_TRUE(ended(hanging(cluster.admin_argv({"member", "add", "s4", "--site", "a", "--address",
                                                "d.test", "--timeout", "1"})),
                    2, "no answer from the name server"));
  remove(cluster.dir() / "admin.toml.seen");
  EXPECT_TRUE(ended(hanging(status), 2, "no answer from the name server"));
}

TEST(Address, ChangesInPlaceAndHostsFollow) {
  TestCluster cluster;
  const OrderWatch watch(cluster);
  const auto listed = [&](size_t server) -> std::string {
    return cluster.admin({"member", "list", "--json"})
        .json()
        .at("members")
        .at(server)
        .at("address");
  };
  for (size_t server = 0; server < 3; ++server) {
    const std::string name = fmt::format("s{}", server + 1);
    const std::string old = listed(server);
    Address address = Address::parse(old).value();
    address.ip[13] ^= 0x80;  // all of 127/8 is loopback
    cluster.kill(name);
    replace_in(cluster.dir() / "servers" / name / "server.toml", old, address.text());
    cluster.start(name);
    ASSERT_TRUE(eventually([&] { return listed(server) == address.text(); }));
    cluster.await_healthy();
    ASSERT_TRUE(eventually([&] {
      return spanclock({"why", "--json", "--page", cluster.page()}).out.find(address.text()) !=
             std::string::npos;
    }));
  }
  await_sync(cluster);
}

}  // namespace
}  // namespace sc::test
