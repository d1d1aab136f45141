// Remote reads over real sockets, against servers whose cluster time is known.

#include <sys/wait.h>

#include <mutex>
#include <set>

#include "fixture.h"
#include "platform/config/key_files.h"
#include "platform/config/node_config.h"
#include "platform/os/udp.h"
#include "protocol/responder/responder.h"

namespace sc::test {
namespace {

// A site of three servers, on one thread.
class Remote : public testing::Test {
 protected:
  Remote() {
    AgentConfig written{.site = "a", .keys = folder / "host.keys"};
    while (sockets_.size() < 3) {
      sockets_.push_back(must(UdpSocket::open(Address::v4(0x7f000001, 0))));
      const Address& address = sockets_.back().local();
      roster_->members.push_back({fmt::format("s{}", sockets_.size()), "a", address, address});
      written.seeds.push_back(fmt::format("127.0.0.1:{}", address.port));
    }
    must(write_config(config, written, Sync::none));
    written.seeds.resize(1);
    must(write_config(config_of_one_seed, written, Sync::none));
    use_keys(first_keys);
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) serve();
    });
  }

  void use_keys(const ServerKeys& keys) {
    const std::lock_guard lock(mutex_);
    responder_.set_keys(keys);
    must(write_keys(folder / "host.keys", host_keys_of(keys, 1), Sync::none));
  }

  void block_all_ports_seen() {
    const std::lock_guard lock(mutex_);
    blocked_ = ports_;
  }

  size_t ports_seen() {
    const std::lock_guard lock(mutex_);
    return ports_.size();
  }

  const ServerKeys first_keys = generate_keys();
  TempFolder folder;
  std::string config = folder / "agent.toml";
  std::string config_of_one_seed = folder / "one.toml";
  std::atomic<size_t> silent = 0;  // the first so many servers
  std::atomic<Duration> half_width = 0ns;

 private:
  void serve() {
    std::vector<pollfd> waiting;
    waiting.reserve(sockets_.size());
    for (const UdpSocket& socket : sockets_) waiting.push_back({socket.fd(), POLLIN, 0});
    wait_for(waiting, 10ms);
    const std::lock_guard lock(mutex_);
    for (size_t n = 0; n < sockets_.size(); ++n)
      for (const Received& request : sockets_[n].receive(buffer_))
        if (n >= silent) reply(n, request);
  }

  void reply(size_t server, const Received& request) {
    ports_.insert(request.from.port);
    if (blocked_.contains(request.from.port)) return;
    const ClusterTime now = true_time();
    const Instant instant{1, LocalTime{now.time_since_epoch()}};
    const Member& self = roster_->members[server];
    const Estimate estimate{instant.ticks, Span{now, now}.padded(half_width)};
    const Service service{
        self.id(),
        self.site_id(),
        roster_,
        true,
        kEra,
        1,
        {{ScopeTime{kClusterScope, estimate}, {}, ScopeTime{self.site_id(), estimate}}}};
    ReplyBuffer buffer;
    const auto response =
        responder_.respond(request.bytes, instant.ticks, instant, service, buffer);
    if (!response.reply.empty()) sockets_[server].send(request.from, response.reply);
  }

  std::vector<UdpSocket> sockets_;
  std::shared_ptr<Roster> roster_ = std::make_shared<Roster>(Roster{.version = 1});
  ReceiveBuffer buffer_{8};
  std::mutex mutex_;
  std::set<uint16_t> ports_;
  std::set<uint16_t> blocked_;
  Responder responder_{generate_keys()};
  std::jthread thread_;
};

void expect_truth(const spanclk::RemoteClock& remote) {
  const ClusterTime before = true_time();
  const spanclk::Span span = remote.now(kPatience);
  EXPECT_LE(span.earliest.time_since_epoch(), true_time().time_since_epoch());
  EXPECT_GE(span.latest.time_since_epoch(), before.time_since_epoch());
}

auto throws(const char* text) {
  return testing::ThrowsMessage<std::system_error>(testing::HasSubstr(text));
}

TEST_F(Remote, IdsRiseAsSpansNarrowAndAWaitEndsOnlyOnceTheirTimeIsPast) {
  const spanclk::RemoteClock remote(config);
  half_width = 20ms;
  const ClusterTime before = true_time();
  const spanclk::Token first = remote.next_token(kPatience);
  EXPECT_GE(first.id.time.time_since_epoch(), before.time_since_epoch() + 20ms);
  half_width = 0ms;
  const spanclk::Id second = remote.next_id(kPatience);
  EXPECT_GT(second.time, first.id.time);
  EXPECT_GT(spanclk::RemoteClock(config).next_token(first.text, kPatience).id.time, first.id.time);
  half_width = 20ms;
  ASSERT_TRUE(remote.wait_past(second.time, kPatience));
  EXPECT_GT(true_time().time_since_epoch() - 20ms, second.time.time_since_epoch());
  EXPECT_FALSE(remote.wait_past(spanclk::Time::max(), 30ms));
}

TEST_F(Remote, AThreadsIdsRiseThroughAllItsHandles) {
  half_width = 200ms;
  const spanclk::Id first = spanclk::RemoteClock(config).next_id(kPatience);
  half_width = 0ms;
  EXPECT_GT(spanclk::RemoteClock(config).next_id(kPatience).time, first.time);
}

TEST_F(Remote, ABadTokenMovesNoId) {
  const spanclk::RemoteClock remote(config);
  const std::string good = remote.next_token(kPatience).text;
  for (const auto& bad :
       {std::pair{good.substr(1), SPANCLOCK_ERR_BAD_TOKEN},
        {spanclk::FakeClock({}, 0ns).next_token().text, SPANCLOCK_ERR_FOREIGN_TOKEN},
        {good.substr(0, good.size() - 16) + "3000000000000000", SPANCLOCK_ERR_FUTURE_TOKEN}}) {
    EXPECT_THAT([&] { remote.next_token(bad.first, kPatience); },
                testing::ThrowsMessage<std::system_error>(spanclock_strerror(bad.second)));
  }
  const spanclk::Id id = remote.next_id(kPatience);
  EXPECT_LT(id.time.time_since_epoch(), true_time().time_since_epoch() + 1min);
}

TEST_F(Remote, AWaitRidesOutRefusalsAndSilence) {
  const spanclk::RemoteClock remote(config);
  const spanclk::Id id = remote.next_id(kPatience);
  half_width = 1s;
  EXPECT_FALSE(remote.wait_past(id.time - 1h, 100ms)) << "a refused span proves nothing";
  const std::jthread mend([this] {
    std::this_thread::sleep_for(60ms);
    silent = 3;
    half_width = 0ms;
    std::this_thread::sleep_for(60ms);
    silent = 0;
  });
  EXPECT_TRUE(remote.wait_past(id.time, kPatience));
}

// NOLINTBEGIN(concurrency-mt-unsafe): a forked child has one thread
TEST_F(Remote, TheEnvironmentCanTakeThePlaceOfBothFiles) {
  const Seeds seeds = must(load_agent_config(config)).seeds;
  const std::string keys = must(read_file(folder / "host.keys"));
  const auto refused = [](const char* why) {
    EXPECT_THAT([] { spanclk::RemoteClock{}; },
                testing::ThrowsMessage<std::system_error>(testing::HasSubstr(why)));
  };
  Child child([&] {
    setenv("SPANCLOCK_SEEDS", (seeds[0] + ", " + seeds[1] + ',').c_str(), 1);
    refused("set SPANCLOCK_SITE");
    spanclk::RemoteClock(config).now(kPatience);  // a file that is named comes first
    setenv("SPANCLOCK_SITE", "a", 1);
    refused("set either");
    setenv("SPANCLOCK_HOST_KEYS_FILE", (folder / "host.keys").c_str(), 1);
    spanclk::RemoteClock().now(kPatience);
    setenv("SPANCLOCK_HOST_KEYS", keys.c_str(), 1);
    refused("set either");
    unsetenv("SPANCLOCK_HOST_KEYS_FILE");
    spanclk::RemoteClock().now(kPatience);
    const auto with_line_ends = [&](const char* end) {
      std::string text;
      for (const char letter : keys) text += letter == '\n' ? end : std::string{letter};
      setenv("SPANCLOCK_HOST_KEYS", text.substr(0, text.find_last_not_of('\n') + 1).c_str(), 1);
    };
    setenv("SPANCLOCK_SITE", "\"a\"\r", 1);
    for (const char* end : {"\r\n", "\\n"}) {
      with_line_ends(end);
      spanclk::RemoteClock(nullptr, "site").now(kPatience);
    }
    with_line_ends(" ");
    refused("lost its line ends");
    setenv("SPANCLOCK_SEEDS", keys.c_str(), 1);
    refused("SPANCLOCK_SEEDS holds a key");
    setenv("SPANCLOCK_SEEDS", seeds[0].c_str(), 1);
    setenv("SPANCLOCK_HOST_KEYS", keys.substr(0, keys.size() - 9).c_str(), 1);
    refused("SPANCLOCK_HOST_KEYS:");
    setenv("SPANCLOCK_SEEDS", "127.0.0.1:port", 1);
    refused("SPANCLOCK_SEEDS is unusable");
    return 0;
  });
  EXPECT_EQ(child.wait(), 0);
}
// NOLINTEND(concurrency-mt-unsafe)

TEST_F(Remote, ManyThreadsShareAHandle) {
  const spanclk::RemoteClock remote(config);
  std::vector<std::jthread> threads(20);
  for (std::jthread& thread : threads)
    thread = std::jthread([&] {
      for (int i = 0; i < 20; ++i) expect_truth(remote);
    });
}

TEST_F(Remote, ReadsKeepTheirPortButAForkedChildTakesAnother) {
  const spanclk::RemoteClock remote(config);
  for (int i = 0; i < 20; ++i) expect_truth(remote);
  EXPECT_EQ(ports_seen(), 1);
  const pid_t child = fork();
  if (child == 0) {
    remote.now(kPatience);
    _exit(0);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  expect_truth(remote);
  EXPECT_EQ(ports_seen(), 2);
}

TEST_F(Remote, ADeadPortIsLeftByShortReadsAndWithinALongOne) {
  const spanclk::RemoteClock remote(config);
  expect_truth(remote);
  block_all_ports_seen();
  const size_t before = ports_seen();
  EXPECT_TRUE(eventually([&] {
    try {
      remote.now(0ns);
    } catch (const std::system_error& error) {
      EXPECT_EQ(error.code(), SPANCLOCK_ERR_TIMEOUT);
    }
    std::this_thread::sleep_for(20ms);
    return ports_seen() > before;
  }));
  const spanclk::RemoteClock patient(config);
  expect_truth(patient);
  block_all_ports_seen();
  expect_truth(patient);
}

TEST_F(Remote, ACrowdRidesOutAnOutageOnAFewPorts) {
  const spanclk::RemoteClock remote(config);
  silent = 3;
  std::vector<std::jthread> threads(100);
  for (std::jthread& thread : threads) thread = std::jthread([&] { expect_truth(remote); });
  std::this_thread::sleep_for(500ms);
  const auto sockets = std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"),
                                             [](const auto& entry) {
                                               std::error_code closed;
                                               return entry.is_socket(closed);
                                             });
  silent = 0;
  EXPECT_LT(sockets, 30);
}

TEST_F(Remote, ItFollowsTheSeedsInItsFile) {
  const AgentConfig sound = must(load_agent_config(config));
  const UdpSocket dead = must(UdpSocket::open(Address::v4(0x7f000001, 0)));
  AgentConfig outdated = sound;
  outdated.seeds = {fmt::format("127.0.0.1:{}", dead.local().port)};
  must(write_config(config, outdated, Sync::none));
  const spanclk::RemoteClock remote(config);
  must(write_config(config, sound, Sync::none));
  expect_truth(remote);
}

// Such a seed may show that the others are strays, and its replies to earlier tries go to the
// parent.
TEST_F(Remote, AForkedChildGivesASilentSeedAllItsTriesAgain) {
  const UdpSocket seed = must(UdpSocket::open(Address::v4(0x7f000001, 0)));
  AgentConfig more = must(load_agent_config(config));
  more.seeds.push_back(fmt::format("127.0.0.1:{}", seed.local().port));
  must(write_config(config, more, Sync::none));
  ReceiveBuffer buffer(64);
  const spanclk::RemoteClock remote(config);
  size_t tries = 0;
  ASSERT_TRUE(eventually([&] {
    EXPECT_THROW(remote.now(5ms), std::system_error);
    return (tries += seed.receive(buffer).size()) >= 2;
  }));
  const auto read = [&] {
    expect_truth(remote);
    return 0;
  };
  EXPECT_EQ(Child(read).wait(), 0);
  EXPECT_GE(seed.receive(buffer).size(), 3);
}

TEST_F(Remote, ItLeavesADescriptorAloneThatTheProgramHasReused) {
  int lowest_free = 0;
  {
    const spanclk::RemoteClock remote(config);
    lowest_free = Fd(dup(STDERR_FILENO)).get();
    expect_truth(remote);
    ASSERT_EQ(dup2(STDERR_FILENO, lowest_free), lowest_free);
    expect_truth(remote);
    EXPECT_EQ(ports_seen(), 2);
  }
  EXPECT_EQ(close(lowest_free), 0);
}

TEST_F(Remote, EveryReadOfAHandleKnowsTheServersThatAnEarlierOneFound) {
  const spanclk::RemoteClock remote(config_of_one_seed);
  expect_truth(remote);
  silent = 1;
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads)
    thread = std::jthread([&] {
      for (int i = 0; i < 20; ++i) EXPECT_NO_THROW(expect_truth(remote));
    });
  EXPECT_THAT([&] { remote.now_utc(kPatience); }, throws("UTC is not known"));
}

TEST_F(Remote, ItRidesOutOneSilentServerAndTimesOutOnAll) {
  const spanclk::RemoteClock remote(config);
  silent = 1;
  for (int i = 0; i < 5; ++i) expect_truth(remote);
  silent = 3;
  EXPECT_THAT([&] { remote.now(30ms); }, throws("timed out"));
  silent = 0;
  expect_truth(remote);
}

TEST_F(Remote, ItRefusesPastTheLimit) {
  half_width = kEra.refuse;
  EXPECT_THAT([&] { spanclk::RemoteClock(config).now(kPatience); }, throws("refusal limit"));
}

TEST_F(Remote, AReadingNamesItsTimescaleAndAnUnknownScopeIsAnError) {
  const auto read = [&](const char* scope, spanclock_reading& reading) {
    spanclock_remote* remote = nullptr;
    EXPECT_EQ(spanclock_remote_open_scope(config.c_str(), scope, &remote, nullptr, 0),
              SPANCLOCK_OK);
    const int error = spanclock_remote_read(remote, Duration{kPatience}.count(), &reading);
    spanclock_remote_close(remote);
    return error;
  };
  spanclock_reading reading{};
  EXPECT_EQ(read("nowhere", reading), SPANCLOCK_ERR_NO_SCOPE);
  ASSERT_EQ(read("site", reading), SPANCLOCK_OK);
  EXPECT_EQ(reading.timescale.cluster, first_keys.cluster);
  EXPECT_EQ(reading.timescale.era, kEra.id);
  EXPECT_EQ(reading.timescale.scope_id, id_of("a"));
}

TEST_F(Remote, ItFollowsItsKeyFile) {
  const spanclk::RemoteClock remote(config);
  expect_truth(remote);
  ServerKeys next = generate_keys();
  const ClusterId foreign = std::exchange(next.cluster, first_keys.cluster);
  use_keys(next);
  expect_truth(remote);
  next.cluster = foreign;
  use_keys(next);
  EXPECT_THAT([&] { remote.now(kPatience); }, throws("another cluster"));
  std::filesystem::remove(folder / "host.keys");
  for (const Duration timeout : std::initializer_list<Duration>{kPatience, -1ns, 30ms, 0ns})
    EXPECT_THAT([&] { remote.now(timeout); }, throws("key can't be used"));
  EXPECT_THAT([&] { const spanclk::RemoteClock other(config); }, throws("host.keys"));
  use_keys(first_keys);
  expect_truth(remote);
  // With no file the last key serves, for exactly as long as the servers take it.
  std::filesystem::remove(folder / "host.keys");
  expect_truth(remote);
  next.cluster = first_keys.cluster;
  use_keys(next);
  std::filesystem::remove(folder / "host.keys");
  EXPECT_THAT([&] { remote.now(1s); }, throws("key can't be used"));
}

TEST_F(Remote, ItsKeysOutlastAFileThatIsBeingCopied) {
  const spanclk::RemoteClock remote(config);
  std::filesystem::resize_file(folder / "host.keys", 0);
  expect_truth(remote);
}

}  // namespace
}  // namespace sc::test
