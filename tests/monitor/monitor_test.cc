#include "tools/monitor/monitor.h"

#include <gmock/gmock.h>

#include "platform/os/socket_address.h"
#include "support/http_client.h"
#include "support/test_cluster.h"
#include "tools/monitor/history.h"
#include "tools/monitor/http.h"
#include "tools/monitor/server_metrics.h"

namespace sc::test {
namespace {

using testing::HasSubstr;

ServerSnapshot serving() {
  return {.self = {"s1", "a"},
          .status = {.standing = Standing::following,
                     .steerer = 7,
                     .span = Span{ClusterTime{0ms}, ClusterTime{3ms}}},
          .counters = {{"replies", "Replies.", 12}}};
}

Address free_port() { return must(HttpServer::start(Address::v4(0x7f000001, 0), {}))->address(); }

// Other than an expected one.
bool has_width(const std::string& text) {
  return testing::Value(text, testing::ContainsRegex("(server|scope|utc|hosts)_half_width"));
}

TEST(Metrics, NamesStayInsideTheirLabels) {
  ServerSnapshot snapshot = serving();
  snapshot.self.name = "a\"} 1\\\xff";
  EXPECT_THAT(server_metrics(snapshot, 0s), HasSubstr(R"(server="a\"} 1\\\\xff"} 0.0015)"));
}

TEST(Metrics, ASitesOnlyServerServesOnlyIfItIsDeclared) {
  ServerSnapshot snapshot = serving();
  for (const bool declared : {false, true}) {
    Roster roster{.members = {snapshot.self}};
    if (declared) roster.declare_sites_of_one();
    snapshot.roster = std::make_shared<const Roster>(roster);
    const std::string text = server_metrics(snapshot, 0s);
    for (const auto& [name, value] :
         {std::pair{"unmasked", declared}, {"serving", declared}, {"votes_only", !declared}}) {
      EXPECT_THAT(text, testing::ContainsRegex(
                            fmt::format("spanclock_server_{}\\{{[^\n]* {:d}\n", name, value)));
    }
    EXPECT_EQ(has_width(text), declared);
    EXPECT_EQ(text.find("scope_serving") != std::string::npos, declared);
  }
}

TEST(Metrics, AServerWithNoTimeHasNoWidth) {
  ServerSnapshot snapshot = serving();
  snapshot.status.span.reset();
  const std::string text = server_metrics(snapshot, 0s);
  EXPECT_FALSE(has_width(text));
  EXPECT_THAT(text, testing::ContainsRegex("spanclock_server_serving\\{[^\n]*\\} 0\n"));
  EXPECT_THAT(text, testing::ContainsRegex("spanclock_server_replies_total\\{[^\n]*\\} 12\n"));
}

TEST(WidthHistory, KeepsEachStepsWidestAndTheTakeoversForFiveMinutes) {
  ServerSnapshot snapshot = serving();
  snapshot.roster = std::make_shared<Roster>(Roster{.members = {{"s2", "a"}}});
  snapshot.status.steerer = id_of("s2");
  WidthHistory history;
  for (const Epoch epoch : {1, 1, 2}) {
    snapshot.status.epoch = epoch;
    history.add(snapshot, 0s);
    snapshot.status.span = Span{ClusterTime{0ms}, ClusterTime{1ms}};
  }
  EXPECT_EQ(
      history.json(2s).dump(),
      R"({"points":[[-2.0,1.5]],"marks":[{"at":-2.0,"kind":"takeover","label":"s2 takes over"}]})");
  snapshot.status.span.reset();
  history.add(snapshot, 6min);
  EXPECT_EQ(history.json(6min).dump(), R"({"points":[[0.0,null]],"marks":[]})");
}

TEST(Http, IsReadOnlyAndKeepsItsPortToItself) {
  const auto server = must(
      HttpServer::start(Address::v4(0x7f000001, 0), {{"/x", [] { return HttpReply{200, "x"}; }}}));
  const std::string url = fmt::format("http://{}/", server->address().text());
  EXPECT_EQ(http_get(url + "x").body, "x");
  EXPECT_EQ(http_post(url + "x").status, 405);
  EXPECT_EQ(http_get(url + "y").status, 404);
  const auto second = HttpServer::start(server->address(), {});
  ASSERT_FALSE(second);
  EXPECT_THAT(second.error(), HasSubstr("in use"));
}

Fd connect_to(const Address& address) {
  SocketAddress to(address, false);
  Fd fd(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  EXPECT_EQ(connect(fd.get(), to.raw(), to.size), 0);
  return fd;
}

bool send_text(const Fd& fd, std::string_view text) {
  return send(fd.get(), text.data(), text.size(), MSG_NOSIGNAL) > 0;
}

TEST(Http, NewClientsPushOutThoseThatTrickle) {
  const auto server = must(
      HttpServer::start(Address::v4(0x7f000001, 0), {{"/x", [] { return HttpReply{200, "x"}; }}}));
  std::vector<Fd> slow;
  for (size_t n = 0; n < 3 * kHttpConnections; ++n) slow.push_back(connect_to(server->address()));
  const auto still_open = [&] {
    return static_cast<size_t>(
        std::ranges::count_if(slow, [](const Fd& fd) { return send_text(fd, "x"); }));
  };
  EXPECT_TRUE(eventually([&] { return still_open() == kHttpConnections; }));
  EXPECT_EQ(http_get(fmt::format("http://{}/x", server->address().text())).body, "x");
}

TEST(Http, ALineWithNoEndIsCutOff) {
  const auto server = must(HttpServer::start(Address::v4(0x7f000001, 0), {}));
  const Fd client = connect_to(server->address());
  const std::string mebibyte(size_t{1} << 20, 'a');
  int sent = 0;
  while (sent < 100 && send_text(client, mebibyte)) ++sent;
  EXPECT_LT(sent, 100);
}

TEST(Http, ASlowPageHoldsUpNoOther) {
  std::atomic<int> waiting = 0;
  std::atomic<bool> released = false;
  const auto slow = [&] {
    ++waiting;
    released.wait(false);
    return HttpReply{};
  };
  const auto server = must(HttpServer::start(
      Address::v4(0x7f000001, 0), {{"/slow", slow}, {"/x", [] { return HttpReply{200, "x"}; }}}));
  std::vector<Fd> clients;
  for (int n = 0; n < 20; ++n) {
    send_text(clients.emplace_back(connect_to(server->address())), "GET /slow HTTP/1.0\r\n\r\n");
  }
  EXPECT_TRUE(eventually([&] { return waiting == 20; }));
  EXPECT_EQ(http_get(fmt::format("http://{}/x", server->address().text())).body, "x");
  released = true;
  released.notify_all();
}

TEST(Monitor, ReadinessFollowsTheServerAndHealthItsControlThread) {
  const Address address = free_port();
  const auto monitor = must(Monitor::start(address, serving()));
  const std::string url = fmt::format("http://{}/", address.text());
  const auto after = [&](const ServerSnapshot& snapshot, const char* path, int status) {
    return eventually([&] {
      monitor->publish(snapshot);
      return http_get(url + path).status == status;
    });
  };
  EXPECT_TRUE(after(serving(), "readyz", 200));
  ServerSnapshot waiting = serving();
  waiting.status.span.reset();
  waiting.status.wait = Wait{"time is lost", "wait"};
  EXPECT_TRUE(after(waiting, "readyz", 503));
  EXPECT_THAT(http_get(url + "readyz").body, HasSubstr("time is lost"));
  EXPECT_TRUE(after(waiting, "healthz", 200));
  EXPECT_TRUE(eventually([&] { return http_get(url + "healthz").status == 503; }));
}

TEST(Monitor, EveryServerShowsTheWholeCluster) {
  TestCluster cluster;
  for (const auto& server : cluster.manifest().at("servers")) {
    const std::string url = server.at("status_page");
    EXPECT_TRUE(eventually([&] { return http_get(url + "readyz").status == 200; }));
    EXPECT_THAT(http_get(url).body, HasSubstr("<title>Spanclock"));
    EXPECT_TRUE(eventually([&] {
      const Fetched status = http_get(url + "status.json");
      return status.status == 200 && nlohmann::json::parse(status.body).at("answered") == 3;
    }));
  }
  cluster.kill("s1");
  cluster.kill("s2");
  const std::string url = cluster.node("s3").at("status_page");
  EXPECT_TRUE(eventually([&] { return http_get(url + "readyz").status == 503; }));
  EXPECT_EQ(http_get(url + "healthz").status, 200);
}

}  // namespace
}  // namespace sc::test
