#include <list>

#include "checks.h"
#include "platform/config/layout.h"
#include "platform/os/entropy.h"
#include "platform/os/udp.h"

namespace sc::test {
namespace {

class Init : public testing::Test {
 protected:
  // One server for each letter of `sites`. Nothing is sent to their addresses.
  Ran init(std::string_view sites, const Words& more = {}) {
    Words words{"init", "--dir", folder / std::to_string(++runs_)};
    for (size_t n = 1; n <= sites.size(); ++n) {
      words.insert(words.end(), {"--server", fmt::format("s{0},{1},127.0.0.{0}", n, sites[n - 1])});
    }
    words.insert(words.end(), more.begin(), more.end());
    return spanclock(words);
  }

  TempFolder folder;

 private:
  int runs_ = 0;
};

TEST_F(Init, GivesEachReferenceForUtcItsChronyd) {
  ASSERT_TRUE(ended(init("aaa", {"--utc-references", "s1,s3", "--chronyd", "[::1]:7323"}), 0));
  const auto chronyd = [&](const char* server) {
    return must(load_server_config(Layout(folder / "1").server_config(server))).chronyd;
  };
  EXPECT_EQ(chronyd("s3"), Address::parse("[::1]:7323"));
  EXPECT_EQ(chronyd("s2"), std::nullopt);
  for (const char* list : {"s1,s4", "s1,s1"})
    EXPECT_TRUE(ended(init("aaa", {"--utc-references", list}), 2)) << list;
  EXPECT_TRUE(ended(init("aaa", {"--utc-references", "s1", "--chronyd", "192.0.2.1:323"}), 2));
}

TEST_F(Init, ItsFilesRunAClusterAsTheyAre) {
  const Address loopback = Address::v4(0x7f010000 + random_u64() % 0xff00 + 1, 0);
  const Address address = must(free_server_addresses(loopback, 1)).at(0);
  const std::string description = fmt::format(
      "\xef\xbb\xbf[[server]]\r\nname = 'one'\r\nsite = 'x'\r\naddress = '{}'\r\n"
      "[settings]\r\nunmasked_sites = ['x']\r\n",
      address.text());
  must(replace_file(folder / "cluster.toml", as_bytes(description), Sync::none));
  const auto made =
      spanclock({"init", "--json", "--dir", folder / "c", "--from", folder / "cluster.toml"})
          .json();
  const Path notes = fmt::format("/dev/shm/spanclock-test-{}", random_u64());
  {
    const Running server({program("spanclock-server"), "--config", made["servers"][0]["config"],
                          "--note-dir", notes});
    const Running agent({program("spanclock-agent"), "--config", made["sites"][0]["agent_config"],
                         "--page", folder / "page"});
    EXPECT_TRUE(ended(spanclock({"found", "--config", made["admin_config"]}), 0));
    EXPECT_TRUE(ended(spanclock({"wait", "--timeout", "60", "--page", folder / "page"}), 0))
        << server.err();
    EXPECT_TRUE(
        ended(spanclock({"member", "list", "--config", made["admin_config"]}), 0, address.text()));
  }
  remove_all(notes);
}

TEST_F(Init, ServersOnOneMachineAndPortAllGiveTimeOnceFounded) {
  const uint32_t first = 0x7f010001 + random_u64() % 0xff00 * 4;
  Words words{"init", "--json", "--dir", folder / "c"};
  for (uint32_t n = 0; n < 3; ++n) {
    const Address address = Address::v4(first + n, 7340);
    words.insert(words.end(), {"--server", fmt::format("s{},x,{}", n, address.text())});
  }
  const auto made = spanclock(words).json();
  const TempFolder notes("/dev/shm");
  std::list<Running> servers;
  for (const auto& server : made["servers"]) {
    servers.emplace_back(Words{program("spanclock-server"), "--config", server["config"],
                               "--note-dir", notes.path()});
  }
  ASSERT_TRUE(ended(spanclock({"found", "--timeout", "60", "--config", made["admin_config"]}), 0));
  const auto status = spanclock({"status", "--json", "--config", made["admin_config"]}).json();
  EXPECT_EQ(status.at("sites").at(0).at("serving"), 3) << status;
}

TEST_F(Init, ItsFilesCopiedToAMachineAgainRepeatNeitherEpochNorEra) {
  const Address address = must(free_server_addresses(Address::v4(0x7f000001, 0), 1)).at(0);
  const auto made = spanclock({"init", "--json", "--dir", folder / "c", "--server",
                               "one,x," + address.text(), "--unmasked-site", "x"})
                        .json();
  const Path state = state_file(Layout(folder / "c").data_dir("one"));
  const std::string founding = must(read_file(state));
  const Running agent({program("spanclock-agent"), "--config", made["sites"][0]["agent_config"],
                       "--page", folder / "page"});
  const auto boot = [&](bool first) {
    must(replace_file(state, as_bytes(founding), Sync::none));
    const TempFolder notes("/dev/shm");
    const Running server({program("spanclock-server"), "--config", made["servers"][0]["config"],
                          "--note-dir", notes.path()});
    if (first) {
      EXPECT_TRUE(ended(spanclock({"found", "--config", made["admin_config"]}), 0));
    } else {
      // One host is no source of time by itself.
      EXPECT_TRUE(eventually([&] {
        return ended(spanclock({"status", "--check", "--config", made["admin_config"]}), 4,
                     "--trust-hosts");
      }));
      EXPECT_TRUE(ended(
          spanclock({"recover", "--trust-hosts", "--yes", "--config", made["admin_config"]}), 0));
    }
    Ran status;
    EXPECT_TRUE(eventually([&] {
      status = spanclock({"status", "--check", "--json", "--config", made["admin_config"]});
      return status.code == 0;
    })) << server.err();
    EXPECT_TRUE(ended(spanclock({"wait", "--timeout", "60", "--page", folder / "page"}), 0));
    return status.json();
  };
  const nlohmann::json first = boot(true);
  const nlohmann::json second = boot(false);
  EXPECT_GT(second.at("epoch"), first.at("epoch"));
  EXPECT_EQ(second.at("era"), first.at("era"));
}

TEST_F(Init, NeverOverwrites) {
  ASSERT_TRUE(ended(init("aaa"), 0, "Next:"));
  const std::string keys = must(read_file(folder / "1/cluster.keys"));
  EXPECT_TRUE(ended(spanclock({"init", "--dir", folder / "1", "--server", "x,a,127.0.0.1",
                               "--unmasked-site", "a"}),
                    1, "already"));
  EXPECT_TRUE(ended(spanclock({"cluster", "up", "--dir", folder / "1"}), 1, "already"));
  EXPECT_EQ(must(read_file(folder / "1/cluster.keys")), keys);
  EXPECT_EQ(status(folder / "1/cluster.keys").permissions(), std::filesystem::perms{0600});
}

TEST_F(Init, WarnsOfAPlacementThatOneSiteCanStop) {
  EXPECT_EQ(init("aaabbbccc").err, "");
  EXPECT_TRUE(ended(init("aaabbb"), 0, "can't survive the loss of site b"));
  const Ran lopsided = init("aaaaaabbbccc");
  EXPECT_TRUE(ended(lopsided, 0, "can't survive the loss of site a"));
  EXPECT_THAT(lopsided.err, Not(HasSubstr("site b")));
  EXPECT_TRUE(ended(init("aaa"), 0, "one site"));
  EXPECT_TRUE(
      ended(init("aaa", {"--host-site", "ａ", "--place", "ａ,1,1"}), 0, "spell it one way"));
  EXPECT_TRUE(ended(init("aaabbcc"), 0, "three in each of these sites: b, c"));
  EXPECT_TRUE(ended(init("aaabbbccc", {"--utc-references", "s1,s4"}), 0, "three references"));
  EXPECT_EQ(init("aaabbbccc", {"--utc-references", "s1,s4,s7"}).err, "");
}

TEST_F(Init, WarnsOfAZoneThatHasHalfOfASite) {
  const auto zoned = [&](std::string_view sites, const Words& zones) {
    Words flags;
    for (const std::string& zone : zones) flags.insert(flags.end(), {"--zone", zone});
    return init(sites, flags);
  };
  EXPECT_TRUE(ended(zoned("aaa", {"x,s1,s3", "y,s2"}), 0, "zone x, which has 2 of its 3 servers"));
  EXPECT_TRUE(ended(zoned("aaaa", {"x,s1,s3", "y,s2", "z,s4"}), 0, "2 of its 4 servers (s1, s3)"));
  EXPECT_TRUE(ended(zoned("aaa", {"x,s1", "y,s2"}), 0, "none is given for s3"));
  for (const Ran& sound : {zoned("aaa", {}), zoned("aaaaa", {"x,s1,s2", "y,s3,s4", "z,s5"}),
                           zoned("aaabbbc", {"x,s1,s4", "y,s2,s5", "z,s3,s6"})}) {
    EXPECT_EQ(sound.code, 0);
    EXPECT_THAT(sound.err, Not(HasSubstr("zone")));
  }
  EXPECT_TRUE(ended(zoned("aaa", {"x,s9"}), 2, "no server is named 's9'"));
  EXPECT_TRUE(ended(zoned("aaa", {"x,s1", "y,s1"}), 2, "has a zone already"));

  const std::string description =
      "server = [{name = 's1', site = 'a', zone = 'x', address = '127.0.0.1'},\n"
      "          {name = 's2', site = 'a', zone = 'x', address = '127.0.0.2'}]\n";
  must(replace_file(folder / "cluster.toml", as_bytes(description), Sync::none));
  EXPECT_TRUE(ended(spanclock({"init", "--dir", folder / "c", "--from", folder / "cluster.toml"}),
                    0, "the loss of zone x"));
}

TEST_F(Init, ExposesHttpOnlyIfAskedAndThenForLaterServersToo) {
  for (const auto& [prefix, flags, expected] :
       {std::tuple<std::string, Words, std::string>{"192.0.2.{}", {}, "127.0.0.1:7342"},
        {"192.0.2.{}", {"--expose-http"}, "0.0.0.0:7342"},
        {"[2001:db8::{}]:7340", {"--expose-http"}, "[::]:7342"}}) {
    const TempFolder dir;
    const Layout layout(dir / "c");
    const auto address = [&](int n) { return fmt::format(fmt::runtime(prefix), n); };
    Words words{"init", "--dir", layout.folder()};
    for (const int n : {1, 2})
      words.insert(words.end(), {"--server", fmt::format("s{},a,{}", n, address(n))});
    words.insert(words.end(), flags.begin(), flags.end());
    ASSERT_TRUE(ended(spanclock(words), 0));
    const auto members = must(servers_in(layout));
    Member joiner = members.front();
    joiner.name = "s3";
    must(lay_out_joiner(layout, joiner, members));
    for (const char* name : {"s1", "s3"})
      EXPECT_EQ(must(load_server_config(layout.server_config(name))).http->text(), expected);
  }
}

TEST_F(Init, WarnsOfAPlacementThatOneCutSplitsEvenly) {
  EXPECT_TRUE(
      ended(init("aaabbbcccddd"), 0, "between a, b and the rest splits the servers evenly"));
  EXPECT_TRUE(ended(init("aaabbbbcccccdddddd"), 0, "between b, c and the rest"));
  EXPECT_EQ(init("aaabbbcccc").err, "");
}

TEST_F(Init, BelievesASingleServerOnlyWhereThatIsDeclared) {
  for (const char* sites : {"a", "abc"})
    EXPECT_TRUE(ended(init(sites), 2, "no site could give time")) << sites;
  EXPECT_TRUE(ended(init("abc", {"--unmasked-site", "d"}), 2, "no site is named 'd'"));
  EXPECT_TRUE(ended(init("a", {"--host-site", "d", "--unmasked-site", "d"}), 2, "could give time"));
  EXPECT_TRUE(is_empty(folder.path()));
  EXPECT_TRUE(ended(init("aaabbbc"), 0, "site c has one server, which only votes"));
  const Ran two = init("abc", {"--unmasked-site", "a", "--unmasked-site", "b"});
  EXPECT_TRUE(ended(two, 0, "site a is unmasked: the whole cluster trusts its server"));
  EXPECT_THAT(two.err, AllOf(HasSubstr("site b is unmasked"), HasSubstr("site c has one server")));
}

TEST_F(Init, WarnsOfAGeographyThatCannotMeetThePromise) {
  const char* sites = "aaabbbccc";
  const Ran near = init(sites, {"--round-trip", "a,b,16"});
  EXPECT_TRUE(ended(near, 0, "4 ms at best"));
  EXPECT_EQ(near.err, "");
  EXPECT_TRUE(ended(init(sites, {"--round-trip", "a,b,24"}), 0, "can't meet 5 ms"));
  EXPECT_EQ(init(sites, {"--round-trip", "a,b,24", "--floor", "a,b,5"}).err, "");
  EXPECT_TRUE(ended(init(sites, {"--round-trip", "a,b,16", "--anchor-sites", "a"}), 0,
                    "b is not among anchor_sites"));
  EXPECT_TRUE(
      ended(init(sites, {"--host-site", "d", "--round-trip", "a,d,16"}), 0, "d has no server"));
  // New York and Tokyo.
  EXPECT_TRUE(ended(init(sites, {"--place", "a,40.7,-74", "--place", "b,35.7,139.7"}), 0,
                    "can't meet 5 ms"));
}

TEST_F(Init, ShowsBothDurationsThatTheRefusalLimitSets) {
  EXPECT_THAT(init("aaa", {}).out,
              AllOf(HasSubstr("Holdover: 11.9 min"), HasSubstr("Era wait: 17.2 min to 18.1 min")));
  const auto low = init("aaa", {"--refuse-ms", "10", "--json"}).json();
  EXPECT_NEAR(low.at("holdover_ns"), 28.6e9, 0.1e9);
  EXPECT_NEAR(low.at("era_wait_ns"), 43.9e9, 0.1e9);
}

TEST_F(Init, ShowsEachSitesWaitUnderEachPlacementWithItsCommand) {
  Words flags{"--round-trip", "a,b,1",  "--round-trip", "a,c,16",
              "--round-trip", "b,c,16", "--region",     "east,a,b"};
  const std::string text = init("aaabbbccc", flags).out;
  for (const char* row : {"in the region's scope +6.. µs +6.. µs +-",
                          "in the cluster's scope +8.1. ms +8.1. ms +8.1. ms",
                          "with east favoured +6.. µs +6.. µs +15.. ms",
                          "with east favoured +spanclock settings set --anchor-sites a,b\n",
                          "--place a,LAT,LON --place b,LAT,LON --place c,LAT,LON", "is a guess"})
    EXPECT_THAT(text, testing::ContainsRegex(row));
  flags.insert(flags.end(), {"--anchor-sites", "c", "--round-trip", "c,c,2", "--json"});
  const auto waits = init("aaabbbccc", flags).json().at("commit_waits");
  EXPECT_TRUE(waits.at(0).at("command").is_null());
  EXPECT_NEAR(waits.at(0).at("sites").at(2).at("cluster_ns"), 3.1e6, 0.1e6);
  EXPECT_EQ(waits.at(1).at("command"), "spanclock settings set --anchor-all-sites");
  EXPECT_THAT(init("aaabbbccc", {"--round-trip", "a,b,1"}).out,
              testing::ContainsRegex("in the cluster's scope +[?] +[?] +[?]"));
}

TEST_F(Init, CountsOnTheBestChainOfSites) {
  EXPECT_TRUE(ended(init("aaabbbccc", {"--round-trip", "a,b,4", "--round-trip", "b,c,8",
                                       "--round-trip", "a,c,40"}),
                    0, "3 ms at best"));
}

TEST_F(Init, ProposesTheHalfWidthToExpectOfEachScope) {
  Words flags{"--round-trip", "a,b,40", "--round-trip", "a,c,200", "--region", "west,a,b"};
  EXPECT_THAT(init("aaabbbccc", flags).err, AllOf(HasSubstr("--expected-half-width cluster,63`"),
                                                  HasSubstr("--expected-half-width west,13`")));
  flags.insert(flags.end(),
               {"--expected-half-width", "cluster,63", "--expected-half-width", "west,13"});
  EXPECT_EQ(init("aaabbbccc", flags).err, "");
  EXPECT_TRUE(ended(init("aaa", {"--expected-half-width", "east,9"}), 2, "which is no scope"));
  EXPECT_TRUE(ended(init("aaa", {"--expected-half-width", "site,0"}), 2, "use 1 to 250 ms"));
}

TEST_F(Init, GivesAdministratorsTheAddressesForOtherSitesToo) {
  ASSERT_TRUE(ended(init("aa", {"--server", "s3,a,127.0.0.3,127.0.1.3"}), 0));
  EXPECT_THAT(must(load_admin_config(Layout(folder / "1").admin_config())).seeds,
              testing::IsSupersetOf({"127.0.0.3:7340", "127.0.1.3:7340"}));
}

TEST_F(Init, RefusesWhatIsImpossibleAndWritesNothing) {
  EXPECT_TRUE(ended(init(""), 2, "--server"));
  EXPECT_TRUE(ended(init("a", {"--server", "s1,a,127.0.0.9"}), 2, "two servers are named"));
  EXPECT_TRUE(ended(init("a", {"--server", "s2,a,127.0.0.1:7341"}), 2, "both use"));
  EXPECT_TRUE(ended(init("a", {"--server", "s2,a"}), 2, "NAME,SITE,HOST"));
  EXPECT_TRUE(ended(init("a", {"--place", "b,1,1"}), 2, "no site is named 'b'"));
  EXPECT_TRUE(ended(init("a", {"--slew-ppm", "50"}), 2, "more than oscillator_ppm"));
  EXPECT_TRUE(ended(init("a", {"--refuse-ms", "300"}), 2, "250"));
  EXPECT_TRUE(ended(init("a", {"--from", "cluster.toml"}), 2, "excludes"));
  EXPECT_TRUE(ended(init("aab", {"--round-trip", "a,b,10", "--floor", "a,b,6"}), 2, "round trip"));
  EXPECT_TRUE(ended(init("a", {"--server", "s2,a,[::1]"}), 2, "IPv6 loopback"));
  EXPECT_TRUE(ended(init("a", {"--server", "s2,b,127.0.0.2,192.0.2.1"}), 2, "routable IPv4"));
  EXPECT_TRUE(ended(init("", {"--server", "s1,a,192.0.2.1", "--server", "s2,a,[2001:db8::1]"}), 2,
                    "routable IPv6"));
  EXPECT_TRUE(ended(init("a", {"--server", "caf\xe9,a,127.0.0.2"}), 2, "UTF-8"));
  EXPECT_TRUE(ended(init("a", {"--server", "s2,caf\xe9,127.0.0.2"}), 2, "UTF-8"));
  EXPECT_TRUE(ended(init("a", {"--host-site", "caf\xe9"}), 2, "UTF-8"));
  EXPECT_TRUE(is_empty(folder.path()));
}

TEST_F(Init, ANameStaysInsideTheFolder) {
  ASSERT_TRUE(ended(
      init("", {"--server", "../../out,../../side,127.0.0.1", "--unmasked-site", "../../side"}),
      0));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 1);
}

}  // namespace
}  // namespace sc::test
