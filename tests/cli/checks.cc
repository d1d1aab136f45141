#include "checks.h"

#include "platform/config/layout.h"
#include "protocol/quorum/records.h"
#include "spanclock/spanclock.h"

namespace sc::test {
namespace {

using Handle = std::unique_ptr<::spanclock, decltype(&spanclock_close)>;

void watch(const Words& pages, const std::atomic<bool>& stop) {
  std::vector<Handle> clocks;
  for (const std::string& page : pages) {
    Handle::pointer clock = nullptr;
    ASSERT_EQ(spanclock_open(page.c_str(), &clock), 0);
    clocks.emplace_back(clock, spanclock_close);
  }
  int64_t certainly_past = 0;
  do {
    for (const Handle& clock : clocks) {
      spanclock_span span{};
      const int error = spanclock_now(clock.get(), &span);
      ASSERT_EQ(error, 0) << spanclock_strerror(error);
      ASSERT_LE(certainly_past, span.latest_ns);
      certainly_past = std::max(certainly_past, span.earliest_ns);
    }
    std::this_thread::sleep_for(200us);
  } while (!stop);
}

}  // namespace

testing::AssertionResult ended(const Ran& ran, int code, std::string_view words) {
  if (ran.code == code && (ran.out + ran.err).find(words) != std::string::npos) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure()
         << "wanted " << code << " and '" << words << "', but got " << ran;
}

void await_sync(const TestCluster& cluster, const std::string& host) {
  const auto began = std::chrono::steady_clock::now();
  Ran why;
  const bool synced = eventually([&] {
    const Duration waited = std::chrono::steady_clock::now() - began;
    why = spanclock({"why", "--json", "--page", cluster.page(host)});
    return why.code == 0 && why.json().at("age_ns").is_number() &&
           why.json().at("age_ns") < waited.count();
  });
  if (!synced) throw std::runtime_error(host + " doesn't sync: " + why.out + why.err);
}

void add(TestCluster& cluster, const std::string& name) {
  Running adding(cluster.admin_argv({"member", "add", name, "--site", "a", "--timeout", "60"}));
  ASSERT_TRUE(eventually([&] { return exists(cluster.dir() / "servers" / name / "server.toml"); }))
      << adding.err();
  cluster.start(name);
  ASSERT_TRUE(ended(adding.finish(), 0, "is a member"));
  cluster.await_healthy();
}

void lower_feature_level(TestCluster& cluster) {
  const auto members = cluster.members();
  cluster.down();
  cluster.reboot();
  for (const std::string& name : members) {
    const Path state = state_file(Layout(cluster.dir()).data_dir(name));
    quorum::DiskRecord disk =
        quorum::read_stored(as_bytes(must(read_file(state))), {}).disk.value();
    disk.configuration.value().settings.feature_level = kDatedErasLevel - 1;
    disk.state.head.membership = quorum::digest_of_configuration(disk.configuration);
    must(replace_file(state, quorum::written(disk), Sync::none));
    cluster.start(name);
  }
  cluster.steerer();
}

OrderWatch::OrderWatch(const TestCluster& cluster) {
  Words pages;
  for (const auto& host : cluster.manifest().at("hosts")) pages.push_back(host.at("page"));
  thread_ = std::thread([this, pages] { watch(pages, stop_); });
}

OrderWatch::~OrderWatch() {
  stop_ = true;
  thread_.join();
}

}  // namespace sc::test
