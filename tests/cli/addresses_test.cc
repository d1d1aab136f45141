// Host names in the files, and servers that move.

#include <regex>

#include "checks.h"
#include "wire/address.h"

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
