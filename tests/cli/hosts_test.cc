// The view of the fleet, with real servers and agents.

#include "checks.h"
#include "platform/clock/software_clocks.h"
#include "support/http_client.h"

namespace sc::test {
namespace {

Words states(const TestCluster& cluster, const Words& command = {"hosts", "--json"}) {
  Words lines;
  const auto listed = cluster.admin(command).json();
  for (const auto& host : listed.at("hosts")) {
    lines.push_back(fmt::format("{} {}", host.at("name").get<std::string>(),
                                host.at("state").get<std::string>()));
  }
  return lines;
}

TEST(Hosts, ADeadAgentFailsTheCheckUntilItIsBackOrForgotten) {
  TestCluster cluster({.hosts = 3});
  ASSERT_TRUE(eventually([&] {
    return states(cluster, {"hosts", "--json", "--all"}) == Words{"h1 ok", "h2 ok", "h3 ok"};
  }));
  EXPECT_TRUE(ended(cluster.admin({"hosts"}), 0, "No host is in trouble"));
  EXPECT_TRUE(ended(cluster.admin({"hosts", "--forget", "h1"}), 1, "no silent host"));

  cluster.kill("h1");
  cluster.kill("h2");
  ASSERT_TRUE(eventually([&] { return states(cluster) == Words{"h1 silent", "h2 silent"}; }));
  const auto host = cluster.admin({"hosts", "--json"}).json().at("hosts").at(0);
  EXPECT_EQ(host.at("site"), "a");
  EXPECT_THAT(host.at("address").get<std::string>(), testing::StartsWith("127."));
  EXPECT_GT(host.at("half_width_ns"), Duration{5ms}.count())
      << "it has widened since its last card";
  EXPECT_TRUE(ended(cluster.admin({"status", "--check"}), 4, "silent: 2 host(s), h1, h2"));
  EXPECT_TRUE(
      eventually([&] { return cluster.admin({"status", "--check", "--servers-only"}).code == 0; }));
  EXPECT_TRUE(eventually([&] {
    const std::string url = cluster.node(cluster.steerer()).at("status_page");
    return http_get(url + "metrics").body.find(R"(host_site="a",trouble="silent"} 2)") !=
           std::string::npos;
  }));

  cluster.start("h1");
  EXPECT_TRUE(ended(cluster.admin({"hosts", "--forget", "h2"}), 0, "Forgot 1 host"));
  cluster.await_healthy();
  EXPECT_THAT(states(cluster, {"hosts", "--json", "--all"}), ElementsAre("h1 ok", "h3 ok"));
}

TEST(Hosts, ThoseOfALostSiteAreUnknownAndEverySurvivorSaysSo) {
  TestCluster cluster({.servers = 3, .hosts = 3, .sites = 3});
  const auto exports = [&](const std::string& server, const char* pattern) {
    const std::string url = cluster.node(server).at("status_page");
    return eventually([&] {
      return testing::Value(http_get(url + "metrics").body, testing::ContainsRegex(pattern));
    });
  };
  EXPECT_TRUE(exports("s1", "site_steered[^\n]*\"c\"} 1"));
  cluster.kill("s3");
  cluster.kill("h3");
  for (const char* server : {"s1", "s2"}) {
    EXPECT_TRUE(exports(server, "site_steered[^\n]*\"c\"} 0"));
    EXPECT_TRUE(exports(server, "site_steered[^\n]*\"b\"} 1"));
  }
  EXPECT_TRUE(exports(cluster.steerer("s3"), "hosts_unknown[^\n]*\"c\"} 1"));
  const Ran listed = cluster.admin({"hosts"});
  EXPECT_TRUE(ended(listed, 3, "site c is lost"));
  EXPECT_THAT(listed.out, Not(HasSubstr("No host")));
  EXPECT_TRUE(ended(cluster.admin({"status", "--check"}), 4, "UNKNOWN"));
  const auto sites = cluster.status().at("hosts").at("sites");
  EXPECT_EQ(sites.at(1).at("unknown"), false);
  EXPECT_EQ(sites.at(2).at("unknown"), true);
}

TEST(Hosts, OneThatLosesOnlyItsSitesScopeIsInTroubleAndItsAgentIsNotBlamed) {
  TestCluster cluster({.servers = 3, .hosts = 3, .sites = 3});
  const auto on_host = [&](Words words) {
    words.insert(words.end(), {"--page", cluster.page("h3")});
    return spanclock(words);
  };
  cluster.kill("s3");
  ASSERT_TRUE(eventually([&] { return states(cluster) == Words{"h3 wide"}; }));
  EXPECT_TRUE(eventually([&] { return on_host({"health", "--scope", "cluster"}).code == 0; }));
  EXPECT_TRUE(ended(on_host({"health"}), 4, "in the scope of site c, too few servers give time"));
  EXPECT_TRUE(ended(on_host({"metrics"}), 0, "\nspanclock_host_syncing 0\n"));
  const auto why = on_host({"why", "--json", "--scope", "site"}).json();
  EXPECT_EQ(why.at("state"), "coasting");
  EXPECT_LT(why.at("parts").at("host_poll_age_ns"), why.at("parts").at("servers_apart_ns"));

  // With no page to go on from, it has no span at all in that scope.
  cluster.kill("h3");
  remove(Path(cluster.page("h3")));
  cluster.start("h3");
  EXPECT_TRUE(eventually([&] { return states(cluster) == Words{"h3 not_syncing"}; }));
  EXPECT_TRUE(ended(on_host({"health"}), 4, "in the scope of site c"));
}

TEST(Hosts, TwoWithOneIdentityFailTheCheckUntilOneIsGoneAndTheyAreForgotten) {
  const TestCluster cluster;
  // The id covers the page's path as it was given.
  const auto clone_in = [&](const TempFolder& folder) {
    return Words{"env",       "-C",
                 folder / "", program("spanclock-agent"),
                 "--config",  cluster.dir() / "hosts/a/agent.toml",
                 "--page",    "/proc/self/cwd/page",
                 "--name",    "vm"};
  };
  const TempFolder first;
  const TempFolder second;
  const Running survivor(clone_in(first));
  {
    const Running twin(clone_in(second));
    ASSERT_TRUE(eventually([&] { return states(cluster) == Words{"vm duplicate"}; }));
  }
  EXPECT_TRUE(ended(cluster.admin({"status", "--check"}), 4, "duplicate: 1 host(s), vm"));
  EXPECT_TRUE(ended(cluster.admin({"hosts", "--forget", "vm"}), 0, "Forgot 1 host"));
  EXPECT_TRUE(eventually(
      [&] { return states(cluster, {"hosts", "--json", "--all"}) == Words{"h1 ok", "vm ok"}; }));
}

// The rates are far enough apart for a machine whose own oscillator is 30 ppm off.
TEST(Hosts, AnOscillatorThatIsOutOfBoundIsNamedEverywhereUntilItIsSound) {
  const TestCluster cluster({.hosts = 2, .drift_ppm = 0});
  const Path file = Path(cluster.manifest().at("runtime_dir")) / "clocks";
  SoftwareClocks clocks = must(SoftwareClocks::open_or_create(file, 2 + 256));
  clocks.set_rate(0, 180);
  clocks.set_rate(1, -60);
  ASSERT_TRUE(eventually([&] { return states(cluster) == Words{"h1 bad_oscillator"}; }, 90s));
  const auto is_listed_at = [&](size_t host, double ppm) {
    return eventually(
        [&] {  // a card may be some seconds old
          const auto listed = cluster.admin({"hosts", "--all", "--json"}).json().at("hosts");
          if (listed.size() <= host) return false;
          const auto& rate = listed.at(host).at("oscillator").at("against_servers");
          if (rate.is_null() || rate.at("uncertainty_ppm").is_null()) return false;
          const double uncertainty = rate.at("uncertainty_ppm");
          return uncertainty < 50 && std::abs(rate.at("ppm").get<double>() - ppm) <= uncertainty;
        },
        90s);
  };
  EXPECT_TRUE(is_listed_at(0, 180));
  EXPECT_TRUE(is_listed_at(1, -60));
  const auto says = [&](const char* command, const char* words) {
    return eventually([&] {
      return ended(run({program("spanclock"), command, "--page", cluster.page()}), 0, words);
    });
  };
  EXPECT_TRUE(says("why", "the oscillator of this host is outside oscillator_ppm"));
  EXPECT_TRUE(says("metrics", "spanclock_host_oscillator_out_of_bound 1"));
  EXPECT_TRUE(says("metrics", R"(spanclock_host_oscillator_rate_ppm{against="servers"} 1)"));
  EXPECT_TRUE(eventually([&] {
    return testing::Value(must(read_file(cluster.node("h1").at("log").get<std::string>())),
                          HasSubstr("alarm: the oscillator"));
  }));
  clocks.set_rate(0, 0);
  EXPECT_TRUE(eventually([&] { return states(cluster).empty(); }, 90s));
}

TEST(Hosts, AJumpIsListedAndANameStaysText) {
  const TestCluster cluster({.drift_ppm = 0});
  const Running odd({program("spanclock-agent"), "--config", cluster.dir() / "hosts/a/agent.toml",
                     "--page", cluster.dir() / "page", "--name", "\x1b[2J\n\"\xff"});
  const Path clocks = Path(cluster.manifest().at("runtime_dir")) / "clocks";
  must(SoftwareClocks::open_or_create(clocks, 1 + 256)).jump(0, Hand::all, 1s);
  EXPECT_TRUE(eventually([&] {
    return states(cluster, {"hosts", "--json", "--all"}) ==
           Words{"\x1b[2J\n\"\ufffd ok", "h1 doubtful"};
  }));
  EXPECT_TRUE(ended(cluster.admin({"hosts", "--all"}), 0, R"(\x1b[2J\x0a"\xff  a)"));
  EXPECT_TRUE(
      eventually([&] { return cluster.status().at("hosts").at("sites").at(0).at("heard") == 2; }));
}

}  // namespace
}  // namespace sc::test
