// The real program, on real sockets, against responders that serve the machine's own counter.

#include <gmock/gmock.h>
#include <spanclock/spanclock.h>

#include <csignal>
#include <fstream>
#include <mutex>
#include <thread>

#include "common/wire/codec.h"
#include "platform/clock/software_clocks.h"
#include "platform/config/key_files.h"
#include "platform/config/node_config.h"
#include "platform/os/udp.h"
#include "platform/page/page.h"
#include "protocol/agent/report.h"
#include "protocol/responder/responder.h"
#include "support/programs.h"

namespace sc::test {
namespace {

using testing::HasSubstr;

constexpr Duration kEpoch = 1'800'000'000s;

Duration counter() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

class Servers {
 public:
  Servers(const std::string& ip, const ServerKeys& keys) : responder_(keys) {
    for (int n = 0; n < 3; ++n) {
      const Address any = Address::parse(ip + ":0").value_or(Address{});
      const Address local = sockets_.emplace_back(must(UdpSocket::open(any))).local();
      roster_->members.push_back({fmt::format("s{}", n), "a", local, local});
    }
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) serve();
    });
  }

  const Address& seed() const { return sockets_[0].local(); }
  void set_keys(const ServerKeys& keys) {
    const std::scoped_lock lock(mutex_);
    responder_.set_keys(keys);
  }

  void before_each_reply(std::function<void()> action) {
    const std::scoped_lock lock(mutex_);
    before_reply_ = std::move(action);
  }

  std::atomic<size_t> dead = 0;       // the first so many
  std::atomic<uint64_t> changes = 0;  // of membership, all saved
  std::atomic<uint16_t> last_port = 0;
  std::atomic<uint16_t> dead_port = 0;  // gets no replies

 private:
  void serve() {
    std::vector<pollfd> fds;
    fds.reserve(sockets_.size());
    for (const UdpSocket& socket : sockets_) fds.push_back({socket.fd(), POLLIN});
    wait_for(fds, 10ms);
    const std::scoped_lock lock(mutex_);
    for (size_t n = 0; n < sockets_.size(); ++n) {
      for (const Received& request : sockets_[n].receive(buffer_)) {
        const LocalTime now{counter()};
        const ClusterTime time{kEpoch + now.time_since_epoch()};
        Service service{roster_->members[n].id(),
                        id_of("a"),
                        roster_,
                        true,
                        Era{1, 100, 150, 250ms},
                        1,
                        {{ScopeTime{kClusterScope, Estimate{now, {time, time}}}}}};
        service.changes = {changes, changes};
        ReplyBuffer reply;
        const ByteView bytes =
            responder_.respond(request.bytes, now, {1, now}, service, reply).reply;
        if (before_reply_) before_reply_();
        last_port = request.from.port;
        if (n >= dead && !bytes.empty() && request.from.port != dead_port)
          sockets_[n].send(request.from, bytes);
      }
    }
  }

  std::vector<UdpSocket> sockets_;
  std::shared_ptr<Roster> roster_ = std::make_shared<Roster>();
  ReceiveBuffer buffer_{8};
  std::mutex mutex_;
  Responder responder_;
  std::function<void()> before_reply_;
  std::jthread thread_;
};

class Daemon : public testing::Test {
 public:
  void start(const Words& flags = {}, Words argv = {}) {
    must(write_keys(config.keys, host_keys_of(keys, 1), Sync::none));
    must(write_config(folder / "agent.toml", config, Sync::none));
    argv.insert(argv.end(), {program("spanclock-agent"), "--config", folder / "agent.toml"});
    argv.insert(argv.end(), flags.begin(), flags.end());
    agent.reset();
    agent = std::make_unique<Running>(argv);
  }

  AgentReport report() const {
    const auto page = read_page(config.page);
    return page ? decode<AgentNotes>(page->notes).value_or(AgentNotes{}).report : AgentReport{};
  }
  bool syncs_again() const {
    const uint64_t before = report().counts.syncs;
    // A first span is held back for a few rounds, until the host has warmed up.
    return eventually([&] { return report().counts.syncs > before + 1 && reads_right(); });
  }
  // Whether the library answers, with a span that holds the servers' time.
  bool reads_right() const {
    ::spanclock* clock = nullptr;
    if (spanclock_open(config.page.c_str(), &clock) != 0) return false;
    spanclock_span span{};
    const Duration before = kEpoch + counter();
    const int error = spanclock_now(clock, &span);
    const Duration after = kEpoch + counter();
    spanclock_close(clock);
    return error == 0 && span.earliest_ns <= after.count() && span.latest_ns >= before.count();
  }

  TempFolder folder;
  ServerKeys keys = generate_keys();
  Servers servers{"127.0.0.1", keys};
  AgentConfig config{.site = "a",
                     .seeds = {servers.seed().text()},
                     .keys = folder / "host.keys",
                     .page = folder / "page"};
  std::unique_ptr<Running> agent;
};

TEST_F(Daemon, PublishesARightSpanAndStopsOnASignal) {
  start();
  ASSERT_TRUE(syncs_again()) << agent->err();
  EXPECT_TRUE(reads_right());
  agent->child().signal(SIGTERM);
  const Ran ran = agent->finish();
  EXPECT_EQ(ran.code, 0);
  EXPECT_THAT(ran.err, HasSubstr("synced"));
  EXPECT_TRUE(reads_right());
}

TEST_F(Daemon, WaitsForADyingAgentToLetGoOfThePage) {
  {
    const PageWriter dying = must(PageWriter::open(config.page));
    start();
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_TRUE(syncs_again()) << agent->err();
}

TEST_F(Daemon, ADeletedPageComesBack) {
  config.poll = 10ms;
  start();
  ASSERT_TRUE(syncs_again());
  std::filesystem::remove(config.page);
  EXPECT_TRUE(eventually([&] { return reads_right(); })) << agent->err();
}

TEST_F(Daemon, APageThatIsCutShortIsMendedInPlace) {
  config.poll = 10ms;
  start();
  ASSERT_TRUE(syncs_again());
  const Path link = folder / "link";
  create_hard_link(Path(config.page), link);
  for (const uintmax_t size : {0, 100, 4096, 5000}) {
    resize_file(link, size);
    ASSERT_TRUE(eventually([&] { return file_size(link) == 20480 && reads_right(); }))
        << size << agent->err();
    EXPECT_TRUE(syncs_again());
  }
  EXPECT_TRUE(equivalent(link, Path(config.page)));
}

TEST_F(Daemon, OutlivesAFullFolderAndFilesThatAreEmptiedInIt) {
  const Path run = folder / "run";
  create_directory(run);
  // The folder is full but for the page, before the segments are made.
  const Words own_tmpfs{
      "unshare", "--map-root-user",
      "--mount", "sh",
      "-ec",     R"(mount -t tmpfs -o size=28k none "$0"; fallocate -l 8k "$0/filler"; exec "$@")",
      run};
  Words probe = own_tmpfs;
  probe.emplace_back("true");
  if (Running(probe).finish().code != 0) GTEST_SKIP() << "this user may not mount a tmpfs";
  config.poll = 10ms;
  config.page = run / "page";
  config.clockbound_dir = run / "clockbound";
  start({}, own_tmpfs);
  const Path seen = fmt::format("/proc/{}/root{}", agent->child().pid(), run.native());
  config.page = seen / "page";
  ASSERT_TRUE(syncs_again()) << agent->err();
  ASSERT_TRUE(eventually([&] {
    return agent->err().find("can't write ClockBound's shm0: No space left") != std::string::npos;
  })) << agent->err();

  agent->child().signal(SIGSTOP);
  std::this_thread::sleep_for(50ms);
  resize_file(seen / "page", 0);
  std::ofstream(seen / "filler") << std::string(28 << 10, 'x');
  agent->child().signal(SIGCONT);
  ASSERT_TRUE(
      eventually([&] { return agent->err().find("the page is gone") != std::string::npos; }));
  remove(seen / "filler");
  EXPECT_TRUE(eventually([&] { return reads_right(); })) << agent->err();
  EXPECT_TRUE(eventually([&] { return file_size(seen / "clockbound/shm") == 72; }));
}

TEST_F(Daemon, OutlivesTheReaderOfItsLog) {
  start();
  ASSERT_TRUE(syncs_again());
  agent->child().signal(SIGPIPE);
  EXPECT_TRUE(syncs_again());
}

TEST_F(Daemon, LeavesAPortWhoseRepliesAreSwallowed) {
  start();
  ASSERT_TRUE(syncs_again());
  servers.dead_port = servers.last_port.load();
  EXPECT_TRUE(syncs_again());
  EXPECT_NE(servers.last_port, servers.dead_port);
}

TEST_F(Daemon, FindsASeedByName) {
  config.seeds = {fmt::format("localhost:{}", servers.seed().port)};
  config.listen = Address::v4(0x7f000001, 0);
  start();
  EXPECT_TRUE(syncs_again()) << agent->err();
}

TEST_F(Daemon, SpeaksIpv6) {
  if (!UdpSocket::open(Address::parse("[::1]:0").value_or(Address{})))
    GTEST_SKIP() << "no IPv6 loopback";
  const Servers others("[::1]", keys);
  config.seeds = {others.seed().text()};
  start();
  ASSERT_TRUE(syncs_again()) << agent->err();
  EXPECT_TRUE(reads_right());
}

TEST_F(Daemon, ARestartKeepsTheSpanAndNeedsNoSeed) {
  start();
  ASSERT_TRUE(syncs_again());
  servers.dead = 3;
  start();
  ASSERT_TRUE(eventually([&] { return report().counts.syncs == 0; }));
  EXPECT_TRUE(reads_right());
  servers.dead = 1;
  EXPECT_TRUE(syncs_again());
}

TEST_F(Daemon, ARestartRemembersWhatExposesAStray) {
  servers.changes = 4;
  start();
  ASSERT_TRUE(syncs_again());
  servers.changes = 0;
  for (int restarts = 0; restarts < 2; ++restarts) {
    start();
    ASSERT_TRUE(
        eventually([&] { return report().counts.syncs == 0 && report().counts.replies > 2; }));
    ASSERT_TRUE(eventually([&] { return report().counts.rounds > 4; }));
    EXPECT_EQ(report().counts.syncs, 0);
    EXPECT_TRUE(reads_right());
  }
  servers.changes = 4;
  EXPECT_TRUE(syncs_again());
}

TEST_F(Daemon, AnotherClustersSpanIsNotTakenUp) {
  start();
  ASSERT_TRUE(syncs_again());
  keys = generate_keys();
  start();
  ASSERT_TRUE(eventually([&] { return report().counts.syncs == 0; }));
  EXPECT_FALSE(reads_right());
  EXPECT_TRUE(
      eventually([&] { return agent->err().find("check the seeds") != std::string::npos; }));
}

TEST_F(Daemon, HangupReloadsKeysAndSurvivesABadFile) {
  start();
  ASSERT_TRUE(syncs_again());
  const auto reloads = [&](const char* logged) {
    agent->child().signal(SIGHUP);
    return eventually([&] { return agent->err().find(logged) != std::string::npos; });
  };
  must(replace_file(config.keys, as_bytes("nonsense"), Sync::none, 0600));
  EXPECT_TRUE(reloads("kept the old"));
  EXPECT_TRUE(syncs_again());
  for (const auto step : {RotationStep::add, RotationStep::use, RotationStep::retire})
    keys = must(rotated(keys, step));
  servers.set_keys(keys);
  must(write_keys(config.keys, host_keys_of(keys, 1), Sync::none));
  EXPECT_TRUE(reloads("reloaded"));
  EXPECT_TRUE(syncs_again());
}

TEST_F(Daemon, AJumpOfAllClocksIsReportedAndHeals) {
  SoftwareClocks clocks = must(SoftwareClocks::open_or_create(folder / "clock"));
  start({"--software-clock", clocks.name(0)});
  ASSERT_TRUE(syncs_again());
  uint64_t jumps = 0;
  for (const Duration by : {1h, -2h}) {
    clocks.jump(0, Hand::all, by);
    ++jumps;
    ASSERT_TRUE(
        eventually([&] { return must(read_page(config.page)).slot.doubtful.count == jumps; }));
    ASSERT_TRUE(syncs_again());
    EXPECT_TRUE(reads_right());
  }
  EXPECT_THAT(agent->err(), HasSubstr("clocks jumped"));
}

TEST_F(Daemon, EveryWindowOutlastsARestartAndANewPage) {
  SoftwareClocks clocks = must(SoftwareClocks::open_or_create(folder / "clock"));
  const auto listed = [&] {
    return read_page(config.page).value_or(PageContents{}).doubts.cluster();
  };
  DoubtList before;
  for (const size_t windows : {1, 2}) {
    start({"--software-clock", clocks.name(0)});
    ASSERT_TRUE(eventually([&] { return report().counts.jumps == 0 && listed().complete_since; }));
    ASSERT_TRUE(syncs_again());
    if (windows > 1) {
      EXPECT_EQ(listed(), before);
      std::this_thread::sleep_for(2s);  // so that the two stay apart
    }
    clocks.jump(0, Hand::all, 100ms);
    ASSERT_TRUE(eventually([&] { return listed().windows.size() == windows; }));
    for (int round = 0; round < 5; ++round) ASSERT_TRUE(syncs_again());
    before = listed();
  }
  std::filesystem::remove(config.page);
  EXPECT_TRUE(eventually([&] { return listed() == before; }));
}

TEST_F(Daemon, AListThatOutlivedARebootIsCompleteOnlySinceThen) {
  SoftwareClocks clocks = must(SoftwareClocks::open_or_create(folder / "clock"));
  const auto since = [&] {
    return read_page(config.page).value_or(PageContents{}).doubts.cluster().complete_since;
  };
  start({"--software-clock", clocks.name(0)});
  ASSERT_TRUE(eventually([&] { return since().has_value(); }));
  const auto first = since();
  agent.reset();
  clocks.reboot(0);
  start({"--software-clock", clocks.name(0)});
  EXPECT_TRUE(eventually([&] { return since() > first; }));
}

TEST_F(Daemon, ARestartKeepsASpanThatCoversAJumpOfOneClock) {
  SoftwareClocks clocks = must(SoftwareClocks::open_or_create(folder / "clock"));
  start({"--software-clock", clocks.name(0)});
  ASSERT_TRUE(syncs_again());
  servers.dead = 3;
  agent.reset();
  clocks.jump(0, Hand::witness, 50us);
  start({"--software-clock", clocks.name(0)});
  ASSERT_TRUE(eventually([&] { return report().counts.syncs == 0 && report().counts.rounds > 0; }));
  EXPECT_TRUE(reads_right());
}

TEST_F(Daemon, TheDoubtfulWindowLastsUntilThePageIsMended) {
  SoftwareClocks clocks = must(SoftwareClocks::open_or_create(folder / "clock"));
  start({"--software-clock", clocks.name(0)});
  ASSERT_TRUE(syncs_again());
  clocks.jump(0, Hand::all, 1s);
  std::atomic<int> requests = 0;
  servers.before_each_reply([&] {
    if (++requests == 2) agent->child().signal(SIGSTOP);
  });
  EXPECT_TRUE(eventually([&] { return requests >= 2; }));
  servers.before_each_reply({});
  std::this_thread::sleep_for(50ms);  // the replies wait in the agent's queue
  const ClusterTime wrong{kEpoch + counter() + 1s};
  const bool mended = reads_right();
  agent->child().signal(SIGCONT);
  ASSERT_TRUE(syncs_again());
  const DoubtfulWindow window = must(read_page(config.page)).slot.doubtful;
  EXPECT_TRUE(mended || wrong <= window.to);
  EXPECT_LT(window.to, wrong + 1min);
}

TEST_F(Daemon, BadInputGetsAClearError) {
  const auto refused = [&](const Words& flags, int code, const char* words) {
    start(flags);
    const Ran ran = agent->finish();
    EXPECT_EQ(ran.code, code);
    EXPECT_THAT(ran.err, HasSubstr(words));
  };
  refused({"--pgae", "x"}, 2, "--pgae");
  refused({"--listen", "nowhere"}, 2, "nowhere");
  refused({"--site", ""}, 2, "--site");
  refused({"--page"}, 2, "needs a value");
  refused({"stray"}, 2, "stray");
  refused({"--config", folder / "missing.toml"}, 2, "missing.toml");
  refused({"--page", folder / "agent.toml"}, 1, "agent.toml");
  const Path keyless =
      folder.write("keyless.toml", "site = 'a'\nseeds = '127.0.0.1:1'\nkeys = 'missing.keys'\n");
  refused({"--config", keyless}, 2, "missing.keys");
}

TEST_F(Daemon, SyncsFromAnotherPortIfItsOwnIsTaken) {
  const UdpSocket squatter = must(UdpSocket::open(Address::v4(0x7f000001, 0)));
  config.listen = squatter.local();
  start();
  EXPECT_TRUE(syncs_again()) << agent->err();
  EXPECT_TRUE(eventually([&] { return agent->err().find("instead") != std::string::npos; }));
}

}  // namespace
}  // namespace sc::test
