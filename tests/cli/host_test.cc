// The commands that run on a host.

#include "reader/host.h"
#include "checks.h"
#include "common/base/version.h"
#include "platform/clock/software_clocks.h"
#include "protocol/agent/report.h"
#include "support/http_client.h"

namespace sc::test {
namespace {

nlohmann::json ask(const char* command, const std::string& page) {
  return spanclock({command, "--json", "--page", page}).json();
}

TEST(Host, ACommitWaitOrdersStampsAcrossHosts) {
  const TestCluster cluster({.hosts = 2, .sites = 2, .drift_ppm = 100});
  const auto first = ask("wait", cluster.page("h1"));
  const int64_t latest = first.at("latest_ns");
  EXPECT_LE(first.at("earliest_ns"), latest);
  EXPECT_GT(ask("now", cluster.page("h1")).at("earliest_ns"), latest);
  EXPECT_GT(ask("now", cluster.page("h2")).at("latest_ns"), latest);

  const int64_t soon = latest + 300'000'000;
  const Ran waited =
      spanclock({"wait", std::to_string(soon), "--json", "--page", cluster.page("h2")});
  EXPECT_GT(waited.json().at("earliest_ns"), soon);
  const std::string never = std::to_string(latest + Duration{1h}.count());
  EXPECT_TRUE(ended(spanclock({"wait", never, "--timeout", "0.1", "--page", cluster.page()}), 3));
}

TEST(Host, ARemoteReadNeedsNoAgentButNeedsServers) {
  TestCluster cluster;
  const auto before = ask("now", cluster.page());
  cluster.kill("h1");
  const auto remote = [&](const char* timeout) {
    return spanclock({"now", "--remote", "--json", "--timeout", timeout, "--config",
                      cluster.dir() / "hosts/a/agent.toml"});
  };
  const auto span = remote("60").json();
  EXPECT_GT(span.at("latest_ns"), before.at("earliest_ns"));
  EXPECT_LT(span.at("earliest_ns"), ask("now", cluster.page()).at("latest_ns"));
  cluster.down();
  EXPECT_TRUE(ended(remote("0.2"), 3));
}

TEST(Host, ARemoteReadTakesItsServersFromTheEnvironment) {
  const TestCluster cluster;
  const std::string seed =
      cluster.admin({"member", "list", "--json"}).json().at("members")[0]["address"];
  const std::string keys = cluster.dir() / "hosts/a/host.keys";
  EXPECT_TRUE(ended(run({"/usr/bin/env", "SPANCLOCK_SEEDS=" + seed, "SPANCLOCK_SITE=a",
                         "SPANCLOCK_HOST_KEYS_FILE=" + keys, program("spanclock"), "now",
                         "--remote", "--timeout", "60"}),
                    0, "earliest"));
}

TEST(Host, WhyAccountsForTheWidthAndNamesASilentServer) {
  TestCluster cluster;
  const auto why = ask("why", cluster.page());
  int64_t sum = 0;
  for (const int64_t part : why.at("parts")) sum += part;
  EXPECT_NEAR(sum, why.at("half_width_ns").get<double>(), 10);

  const std::string address = cluster.status().at("members").at(1).at("address");
  cluster.kill("s2");
  EXPECT_TRUE(eventually([&] {
    return std::ranges::any_of(ask("why", cluster.page()).at("sources"), [&](const auto& source) {
      return source.at("address") == address && source.at("verdict") == "silent";
    });
  }));
  EXPECT_TRUE(ended(spanclock({"why", "--page", cluster.page()}), 0, address));
}

TEST(Host, AStampNamesItsTimescaleAndAnUnknownScopeIsAnError) {
  const TestCluster cluster;
  const auto stamp = ask("now", cluster.page());
  EXPECT_EQ(stamp.at("era"), cluster.status().at("era"));
  EXPECT_EQ(stamp.at("timescale"),
            fmt::format("{}/{}/cluster", stamp.at("cluster").get<std::string>(),
                        stamp.at("era").get<uint64_t>()));
  for (const char* command : {"now", "wait", "why"}) {
    EXPECT_TRUE(ended(spanclock({command, "--scope", "mars", "--page", cluster.page()}), 1,
                      "no scope 'mars'; it has 'cluster'"));
  }
}

TEST(Host, EveryCommandKnowsSitesAndRegions) {
  const TestCluster cluster({.servers = 9, .hosts = 3, .sites = 3});
  ASSERT_TRUE(ended(cluster.admin({"settings", "set", "--region", "coast,a,b"}), 0));
  const auto in = [&](const char* scope, const char* command, const char* host) {
    return spanclock({command, "--json", "--scope", scope, "--page", cluster.page(host)});
  };
  const auto timescale = [&](const char* scope, const char* host) {
    EXPECT_TRUE(eventually([&] { return in(scope, "health", host).code == 0; }));
    return in(scope, "now", host).json().at("timescale");
  };
  EXPECT_EQ(timescale("coast", "h1"), timescale("coast", "h2"));
  EXPECT_NE(timescale("coast", "h1"), timescale("cluster", "h1"));
  EXPECT_NE(timescale("site", "h1"), timescale("site", "h2"));
  EXPECT_TRUE(ended(in("coast", "now", "h3"), 1, "no scope 'coast'"));
  const auto remote = [&](const char* scope) {
    return spanclock({"now", "--remote", "--json", "--timeout", "60", "--scope", scope, "--config",
                      cluster.dir() / "hosts/a/agent.toml"});
  };
  for (const char* scope : {"cluster", "coast", "site"}) {
    EXPECT_EQ(remote(scope).json().at("timescale"), timescale(scope, "h1"));
  }
  EXPECT_TRUE(ended(remote("mars"), 1, "no such scope"));
  const int64_t stamp = in("coast", "wait", "h1").json().at("latest_ns");
  EXPECT_GT(in("coast", "now", "h2").json().at("latest_ns"), stamp);

  const auto why = in("site", "why", "h2").json();
  EXPECT_EQ(why.at("scope"), "b");
  EXPECT_EQ(why.at("scopes").size(), 3);
  int64_t sum = 0;
  for (const int64_t part : why.at("parts")) sum += part;
  EXPECT_NEAR(sum, why.at("half_width_ns").get<double>(), 10);
  EXPECT_TRUE(ended(spanclock({"metrics", "--page", cluster.page()}), 0,
                    R"(spanclock_host_scope_half_width_seconds{kind="region",scope="coast"} )"));

  cluster.await_healthy();
  nlohmann::json status;
  EXPECT_TRUE(eventually([&] {
    status = cluster.status();
    return status.at("scopes").at(0).at("serving") == 6 &&
           status.at("sites").at(0).at("anchors").size() == 3;
  })) << status;
  EXPECT_EQ(status.at("scopes").at(0).at("name"), "coast");
  EXPECT_TRUE(eventually([&] {
    return testing::Value(
        http_get(cluster.node("s1").at("status_page").get<std::string>() + "metrics").body,
        testing::ContainsRegex("scope_half_width_seconds.[^}]*kind=.site.,scope=.a"));
  }));
}

TEST(Host, ALeasedScopeIsExplained) {
  const TempFolder folder;
  const std::string page = folder / "page";
  Host host(page);
  host.move_to("", "east");
  host.page().write_notes(encode(AgentNotes{.report = {.state = AgentState::coasting}}));
  const Slot slot = host.sync(100us);
  const Estimate base{slot.estimate.as_of, slot.estimate.span.padded(30ms)};
  host.terms[Scope::site].lease = {slot.estimate.span.latest + 5min, base};
  host.publish(slot);
  const auto why = spanclock({"why", "--json", "--scope", "site", "--page", page}).json();
  EXPECT_GT(why.at("lease").at("base_half_width_ns"), Duration{30ms}.count());
  EXPECT_EQ(ask("why", page).at("lease"), nullptr);
  EXPECT_THAT(spanclock({"why", "--scope", "site", "--page", page}).out,
              testing::HasSubstr("this site steers by itself"));
  EXPECT_TRUE(ended(spanclock({"metrics", "--page", page}), 0,
                    R"(spanclock_host_scope_leased{kind="site",scope="east"} 1)"));
}

TEST(Host, ThePagesAgeIsKnownInAContainerWithABootIdOfItsOwn) {
  const TestCluster cluster;
  const TempFolder folder;
  const Path id = folder.write("boot_id", "01234567-89ab-cdef-0123-456789abcdef\n");
  const auto inside = [&](const Words& command) {
    Words argv{"unshare",
               "-Urm",
               "sh",
               "-c",
               R"(mount --bind "$0" /proc/sys/kernel/random/boot_id && "$@")",
               id};
    argv.insert(argv.end(), command.begin(), command.end());
    return run(argv);
  };
  if (inside({"true"}).code != 0) GTEST_SKIP() << "no user namespaces";
  EXPECT_TRUE(inside({program("spanclock"), "why", "--json", "--page", cluster.page()})
                  .json()
                  .at("age_ns")
                  .is_number());
}

TEST(Host, AMistypedSiteIsUnhealthyUntilTheClusterKnowsIt) {
  const TestCluster cluster;
  const Path page = cluster.dir() / "page";
  const Running agent({program("spanclock-agent"), "--config", cluster.dir() / "hosts/a/agent.toml",
                       "--page", page, "--site", "aa", "--name", "typo"});
  const auto comes_to = [](const Words& argv, int code, const char* words) {
    return eventually([&] { return static_cast<bool>(ended(run(argv), code, words)); });
  };
  const Words health{program("spanclock"), "health", "--page", page};
  EXPECT_TRUE(comes_to(health, 4, "knows no site"));
  EXPECT_TRUE(
      comes_to(cluster.admin_argv({"status", "--check"}), 4, "not_syncing: 1 host(s), typo"));
  EXPECT_TRUE(ended(cluster.admin({"settings", "set", "--host-site", "aa"}), 0));
  EXPECT_TRUE(comes_to(health, 0, "healthy"));
}

TEST(Host, WhyShowsTheWindowOfAJump) {
  const TestCluster cluster({.drift_ppm = 0});
  EXPECT_TRUE(ask("why", cluster.page()).at("doubtful").is_null());
  const Path clocks = Path(cluster.manifest().at("runtime_dir")) / "clocks";
  must(SoftwareClocks::open_or_create(clocks, 1 + 256)).jump(0, Hand::all, 1s);
  EXPECT_TRUE(eventually([&] { return !ask("why", cluster.page()).at("doubtful").is_null(); }));
  EXPECT_TRUE(ended(spanclock({"why", "--page", cluster.page()}), 0, "DOUBTFUL"));
  EXPECT_TRUE(
      ended(spanclock({"metrics", "--page", cluster.page()}), 0, "doubtful_windows_total 1\n"));
}

TEST(Host, HealthAndMetricsNoticeADeadAgentWhileReadsStillWork) {
  TestCluster cluster;
  const Words health{"health", "--page", cluster.page()};
  Running exporter({program("spanclock"), "metrics", "--page", cluster.page(), "--serve",
                    "--listen", "127.0.0.1:0"});
  const std::string url =
      exporter.await_line("serving ").substr(std::string_view("serving ").size());
  EXPECT_TRUE(eventually([&] { return spanclock(health).code == 0; }));
  EXPECT_TRUE(ended(spanclock({"health", "--limit-ms", "0.001", "--page", cluster.page()}), 4));
  EXPECT_THAT(http_get(url).body, HasSubstr("spanclock_host_half_width_seconds "));
  EXPECT_THAT(http_get(url).body,
              testing::AllOf(HasSubstr(fmt::format(R"(version_info{{version="{}"}} 1)", version())),
                             HasSubstr(R"(spanclock_host_key_generation{key="sends_with"} 1)")));

  cluster.kill("h1");
  EXPECT_TRUE(eventually(
      [&] { return static_cast<bool>(ended(spanclock(health), 4, "agent has stopped")); }));
  EXPECT_EQ(ask("why", cluster.page()).at("state"), "stopped");
  const Path file = cluster.dir() / "host.prom";
  ASSERT_TRUE(ended(spanclock({"metrics", "--page", cluster.page(), "--output", file}), 0));
  EXPECT_THAT(must(read_file(file)), HasSubstr("\nspanclock_host_readable 1\n"));
  EXPECT_THAT(http_get(url).body, HasSubstr("\nspanclock_host_syncing 0\n"));
  exporter.child().signal(SIGTERM);
  EXPECT_TRUE(ended(exporter.finish(), 0));
}

}  // namespace
}  // namespace sc::test
