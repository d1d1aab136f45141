// Real servers and agents. Their references put UTC seven seconds ahead of the machine's wall
// clock.

#include <pwd.h>
#include <unistd.h>

#include <deque>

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

class WithReferences : public testing::Test {
 protected:
  void SetUp() override {
    for (FakeChronyd& chronyd : chronyds) chronyd.correction = kAhead / 1.0s;
    add_references(cluster, {chronyds[0].address(), chronyds[1].address(), chronyds[2].address()});
    ASSERT_TRUE(eventually([&] { return holds_utc([&] { return clock.now_utc(); }, kAhead); }));
  }

  std::array<FakeChronyd, 3> chronyds;
  TestCluster cluster{{.servers = 4, .drift_ppm = 100}};
  spanclk::Clock clock{cluster.page()};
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
  EXPECT_THAT(cluster.admin({"status"}).out, HasSubstr("set `chronyd` in its server.toml"));
}

TEST_F(WithReferences, EveryKindOfReadHoldsUtc) {
  expect_utc_for_a_while(clock);
  expect_utc_for_a_while(spanclk::Clock(cluster.page(), "site"));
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
  const auto server = must(load_server_config(cluster.dir() / "servers/s1/server.toml"));
  EXPECT_THAT(http_get(fmt::format("http://{}/metrics", server.http.value().text())).body,
              HasSubstr("spanclock_server_utc_offset_seconds{"));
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
  EXPECT_EQ(reference_states(cluster), (Words{"silent", "outvoted", "silent"}));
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
  const Words report{"utc", "report", "--log", logs, "--limit-ms", "7250"};
  ASSERT_TRUE(eventually([&] { return spanclock(report).code == 0; }));
  for (const auto& [scope, name] : {std::pair("cluster", "cluster"), {"site", "a"}}) {
    const Duration before = system_clock(CLOCK_REALTIME) + kAhead;
    const spanclock_span span = spanclk::detail::to_c(spanclk::Clock(cluster.page(), scope).now());
    const Duration after = system_clock(CLOCK_REALTIME) + kAhead;
    const nlohmann::json utc =
        spanclock({"utc", "convert", "--json", "--log", logs, "--scope", name,
                   fmt::format("{},{}", span.earliest_ns, span.latest_ns)})
            .json();
    EXPECT_LE(utc.at("earliest_ns"), after.count());
    EXPECT_GE(utc.at("latest_ns"), before.count());
  }
  EXPECT_THAT(spanclock({"utc", "report", "--log", logs, "--limit-ms", "1000"}).out,
              HasSubstr("surely passed"));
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
  ASSERT_TRUE(eventually([&] { return reference_states(cluster)[3] == "no_source"; }));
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
