// Real servers and agents. Their references put UTC seven seconds ahead of the machine's wall
// clock.

#include <pwd.h>
#include <unistd.h>

#include <deque>

#include "common/base/vectors.h"
#include "fake_chronyd.h"
#include "referenced_cluster.h"
#include "support/http_client.h"

namespace sc::test {
namespace {

using testing::HasSubstr;

constexpr Duration kAhead = 7s;

void expect_utc_for_a_while(const spanclk::Clock& clock) {
  for (int n = 0; n < 500; ++n) {
    ASSERT_TRUE(holds_utc([&] { return clock.now_utc(); }, kAhead));
    std::this_thread::sleep_for(1ms);
  }
}

// Refusals are waited out, and a wrong answer is not.
bool first_answer_holds_utc(const spanclk::Clock& clock) {
  bool answered = false;
  bool holds = false;
  const auto read = [&] {
    const spanclk::Utc utc = clock.now_utc();
    answered = true;
    return utc;
  };
  return eventually([&] {
           holds = holds_utc(read, kAhead);
           return answered;
         }) &&
         holds;
}

bool status_comes_to_say(const TestCluster& cluster, std::string_view text) {
  return eventually([&] { return cluster.admin({"status"}).out.find(text) != std::string::npos; });
}

class WithReferences : public testing::Test {
 protected:
  void SetUp() override {
    for (FakeChronyd& chronyd : chronyds) chronyd.correction = kAhead / 1.0s;
    add_references(cluster, {chronyds[0].address(), chronyds[1].address(), chronyds[2].address()});
    // Each node learns the offset in its own time, and a server's metrics lag behind it.
    for (const spanclk::Clock* reader : {&clock, &site_clock})
      ASSERT_TRUE(first_answer_holds_utc(*reader));
    for (const char* server : {"s1", "s2", "s3", "s4"}) {
      ASSERT_TRUE(eventually([&] {
        return metrics_of(server).find("spanclock_server_utc_offset_seconds{") != std::string::npos;
      })) << metrics_of(server);
    }
  }

  std::string metrics_of(const char* server) const {
    const auto config =
        must(load_server_config(cluster.dir() / "servers" / server / "server.toml"));
    return http_get(fmt::format("http://{}/metrics", config.http.value().text())).body;
  }

  std::array<FakeChronyd, 3> chronyds;
  TestCluster cluster{{.servers = 4, .drift_ppm = 100}};
  spanclk::Clock clock{cluster.page()};
  spanclk::Clock site_clock{cluster.page(), "site"};
};

TEST(WithoutReferences, UtcIsRefusedAndUnmentioned) {
  const TestCluster cluster({.servers = 1});
  const Ran now = spanclock({"now", "--utc", "--page", cluster.page()});
  EXPECT_EQ(now.code, 1);
  EXPECT_THAT(now.err, HasSubstr("UTC is not known"));
  EXPECT_TRUE(cluster.status().at("utc").is_null());
  const Ran misspelt = cluster.admin({"settings", "set", "--utc-references", "s1,s9"});
  EXPECT_EQ(misspelt.code, 2);
  EXPECT_THAT(misspelt.err, HasSubstr("'s9' is no server"));

  ASSERT_EQ(cluster.admin({"settings", "set", "--utc-references", "s1"}).code, 0);
  EXPECT_TRUE(status_comes_to_say(cluster, "set `chronyd` in its server.toml"));
}

TEST_F(WithReferences, EveryKindOfReadHoldsUtc) {
  expect_utc_for_a_while(clock);
  expect_utc_for_a_while(site_clock);
  const std::string config = cluster.dir() / "hosts/a/agent.toml";
  const spanclk::RemoteClock remote(config.c_str(), "site");
  EXPECT_TRUE(holds_utc([&] { return remote.now_utc(kPatience); }, kAhead));
  for (const Words& where :
       {Words{"--page", cluster.page()}, Words{"--remote", "--config", config}}) {
    Words arguments{"now", "--utc", "--json"};
    arguments.insert(arguments.end(), where.begin(), where.end());
    const auto read = [&] {
      const nlohmann::json json = spanclock(arguments).json();
      return spanclk::detail::from_c(spanclock_utc{json.at("earliest_ns"), json.at("latest_ns")});
    };
    EXPECT_TRUE(holds_utc(read, kAhead)) << where.front();
  }
}

TEST_F(WithReferences, TheOffsetIsShown) {
  const auto near = [](const nlohmann::json& utc) {
    return abs(utc.at("offset_ns").get<int64_t>() * 1ns - kAhead) < 250ms;
  };
  EXPECT_TRUE(near(cluster.status().at("utc")));
  EXPECT_TRUE(near(spanclock({"why", "--json", "--page", cluster.page()}).json().at("utc")));
  EXPECT_THAT(spanclock({"metrics", "--page", cluster.page()}).out,
              HasSubstr("spanclock_host_utc_readable 1"));
  EXPECT_THAT(metrics_of("s1"),
              testing::ContainsRegex(R"(spanclock_server_utc_offset_seconds[{][^}]*[}] [67]\.)"));
}

TEST_F(WithReferences, ALiarIsOutvotedAndNotBelievedWhenAlone) {
  chronyds[1].correction = -1e6;
  EXPECT_TRUE(
      eventually([&] { return reference_states(cluster) == Words{"good", "outvoted", "good"}; }));
  expect_utc_for_a_while(clock);

  chronyds[0].answers = chronyds[2].answers = false;
  EXPECT_TRUE(eventually([&] {
    expect_utc_for_a_while(clock);
    return cluster.admin({"status"}).out.find("UTC is widening") != std::string::npos;
  }));
  EXPECT_TRUE(eventually([&] {
    expect_utc_for_a_while(clock);
    return reference_states(cluster) == Words{"silent", "outvoted", "silent"};
  }));
}

TEST_F(WithReferences, HostsStopReadingUtcOnceTheReferencesAreDismissed) {
  for (FakeChronyd& chronyd : chronyds) chronyd.answers = false;
  ASSERT_EQ(cluster.admin({"settings", "set", "--utc-references", "s4"}).code, 0);
  EXPECT_TRUE(eventually([&] {
    return spanclock({"now", "--utc", "--page", cluster.page()}).err.find("UTC is not known") !=
           std::string::npos;
  }));
  for (FakeChronyd& chronyd : chronyds) chronyd.answers = true;
  ASSERT_EQ(cluster.admin({"settings", "set", "--utc-references", "s1,s2,s3"}).code, 0);
  EXPECT_TRUE(first_answer_holds_utc(clock));
}

TEST_F(WithReferences, ThePageKeepsUtcThroughARestartOfTheAgent) {
  for (FakeChronyd& chronyd : chronyds) chronyd.answers = false;
  cluster.kill("h1");
  expect_utc_for_a_while(clock);
  cluster.start("h1");
  expect_utc_for_a_while(clock);
}

TEST_F(WithReferences, TheLogsBoundAStampInEveryScope) {
  const std::string logs = cluster.dir() / "servers";
  const Words report{"utc", "report", "--log", logs, "--limit-ms", "7250", "--margin-ms", "0"};
  ASSERT_TRUE(eventually([&] { return spanclock(report).code == 0; }));
  for (const auto& [scope, name] : {std::pair("cluster", "cluster"), {"site", "a"}}) {
    const Duration before = system_clock(CLOCK_REALTIME) + kAhead;
    const spanclock_span span = spanclk::detail::to_c(spanclk::Clock(cluster.page(), scope).now());
    const Duration after = system_clock(CLOCK_REALTIME) + kAhead;
    const Words convert{
        "utc", "convert", "--json", "--log",
        logs,  "--scope", name,     fmt::format("{},{}", span.earliest_ns, span.latest_ns)};
    ASSERT_TRUE(eventually([&] { return spanclock(convert).code == 0; })) << spanclock(convert);
    const nlohmann::json utc = spanclock(convert).json();
    EXPECT_LE(utc.at("earliest_ns"), after.count());
    EXPECT_GE(utc.at("latest_ns"), before.count());
  }
  EXPECT_THAT(
      spanclock({"utc", "report", "--log", logs, "--limit-ms", "1000", "--margin-ms", "500"}).out,
      HasSubstr("surely exceeded"));
}

TEST_F(WithReferences, ALogThatCannotBeWrittenHoldsNothingUp) {
  const Path logs = cluster.dir() / "servers/s1/data/utc";
  cluster.kill("s1");
  remove_all(logs);
  must(replace_file(logs, {}, Sync::none));
  cluster.start("s1");
  EXPECT_TRUE(eventually([&] {
    return must(read_file(cluster.dir() / "logs/s1.log")).find("log of UTC has a gap") !=
           std::string::npos;
  }));
  cluster.await_healthy();
  expect_utc_for_a_while(clock);
}

// CI's stage `chrony` runs this, with $CHRONYD set. With -x, none of them sets a clock.
TEST(Utc, DISABLED_ComesFromChronyd) {
  const char* program = secure_getenv("CHRONYD");
  ASSERT_NE(program, nullptr);
  const TempFolder folder;
  const auto ports = must(free_server_addresses(Address::v4(0x7f000001, 0), 4));
  std::deque<Running> chronyds;
  const auto start = [&](const Address& command, const std::string& lines) {
    const Path file = folder.write(
        fmt::format("{}.conf", command.port),
        fmt::format(
            "{}\nbindaddress 127.0.0.1\nbindacqaddress 127.0.0.1\nbindcmdaddress 127.0.0.1\n"
            "bindcmdaddress /\ncmdport {}\npidfile {}/{}.pid\n",
            lines, command.port, folder.path().native(), command.port));
    chronyds.emplace_back(
        Words{program, "-x", "-d", "-4", "-U", "-u", getpwuid(geteuid())->pw_name, "-f", file});
  };
  const uint16_t ntp = ports[3].control().port;
  start(ports[3], fmt::format("local stratum 1\nallow 127.0.0.1\nport {}", ntp));
  for (size_t n = 0; n < 3; ++n) {
    start(ports[n], fmt::format("port 0\nserver 127.0.0.1 port {} minpoll -2 maxpoll -2 offset {}",
                                ntp, (n == 1 ? kAhead + 1s : kAhead) / 1s));
  }
  TestCluster cluster({.servers = 4, .drift_ppm = 100});
  add_references(cluster, ports);
  ASSERT_TRUE(eventually([&] { return has(reference_states(cluster), std::string("no_source")); }));
  ASSERT_EQ(cluster.admin({"settings", "set", "--utc-references", "s1,s2,s3"}).code, 0);
  const spanclk::Clock clock(cluster.page());
  EXPECT_TRUE(eventually([&] {
    return reference_states(cluster) == Words{"good", "outvoted", "good", "unlisted"} &&
           holds_utc([&] { return clock.now_utc(); }, kAhead);
  })) << cluster.admin({"status"}).out;
  expect_utc_for_a_while(clock);
}

}  // namespace
}  // namespace sc::test
