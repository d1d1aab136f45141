#include "tools/fleet/census.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <mutex>

#include "common/base/random.h"
#include "hosts.h"
#include "platform/os/udp.h"
#include "support/basics.h"

namespace sc::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Three tables behind real sockets. Their time starts at kNow, and moves by `step` a request.
class Servers : public testing::Test {
 public:
  static constexpr Duration kNow = 1h;

  Servers() {
    for (const char* name : {"s0", "s1", "s2"}) {
      Address address =
          sockets_.emplace_back(must(UdpSocket::open(Address::v4(0x7f000001, 0)))).local();
      --address.port;
      target.servers.push_back({name, "a", address, address});
      tables_.emplace_back(id_of(name), "1.10.0", keys);
    }
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) serve();
    });
  }

  void hear(size_t server, const Sighting& host, Duration ago = 0s) {
    const std::scoped_lock lock(mutex_);
    tables_[server].add(host, kNow - ago);
  }
  void listen_from(size_t server, Duration time) {
    const std::scoped_lock lock(mutex_);
    tables_[server].begin(time, server);
  }
  size_t size(size_t server) {
    const std::scoped_lock lock(mutex_);
    return tables_[server].size();
  }
  std::vector<std::string> listed(bool all = false) const {
    std::vector<std::string> lines;
    for (const HostRecord& host : must(take_census(target, all)).hosts) {
      lines.push_back(
          fmt::format("{}:{}", host.last.card.name, fmt::join(host.verdict.troubles.names(), ",")));
    }
    return lines;
  }

  ServerKeys keys = generate_keys();
  CensusTarget target{admin_keys_of(keys), {}, kPatience};
  std::atomic<size_t> dead = 0;  // the first so many
  std::atomic<uint64_t> loss_percent = 0;
  std::atomic<Duration> step = 0ns;

 private:
  void serve() {
    std::array<pollfd, 3> fds{};
    for (size_t n = 0; n < fds.size(); ++n) fds.at(n) = {sockets_[n].fd(), POLLIN};
    wait_for(fds, 10ms);
    const std::scoped_lock lock(mutex_);
    for (size_t n = 0; n < sockets_.size(); ++n) {
      for (const Received& request : sockets_[n].receive(buffer_)) {
        const auto reply = tables_[n].respond(request.bytes, now_ += step);
        if (reply && n >= dead && random_() % 100 >= loss_percent)
          sockets_[n].send(request.from, *reply);
      }
    }
  }

  std::vector<UdpSocket> sockets_;
  std::vector<HostTable> tables_;
  ReceiveBuffer buffer_{64};
  Random random_{1};
  Duration now_ = kNow;
  std::mutex mutex_;
  std::jthread thread_;
};

TEST_F(Servers, TheFreshestCardDecides) {
  hear(0, sighting("dead", keys), 1min);
  hear(1, sighting("dead", keys, 2ms), 30s);
  hear(0, sighting("healed", keys, 9ms), 10s);
  hear(1, sighting("healed", keys));
  hear(0, sighting("moved", keys), 1min);
  hear(2, sighting("moved", keys));
  hear(0, sighting("sick", keys), 10s);
  hear(1, sighting("sick", keys, 9ms));
  EXPECT_THAT(listed(), ElementsAre("dead:silent", "sick:wide"));
  EXPECT_EQ(size(0), 3) << "the server that a host has left forgets it";
  EXPECT_THAT(listed(true), ElementsAre("dead:silent", "healed:", "moved:", "sick:wide"));
  EXPECT_EQ(must(take_census(target)).hosts.at(0).last.half_width, 2ms);
}

TEST_F(Servers, OneServerThatHeardAGoodbyeIsEnoughUnlessTheHostCameBack) {
  for (const char* name : {"gone", "back"}) {
    hear(0, sighting(name, keys), 2min);
    hear(0, goodbye(name, keys), 1min);
    Sighting last = sighting(name, keys);
    last.card.run = name == std::string("back") ? 2 : 1;
    hear(1, last, 1min - 10ms);  // a longer way makes a card seem later than the goodbye
  }
  EXPECT_THAT(listed(), ElementsAre("back:silent"));
  EXPECT_THAT(listed(true), ElementsAre("back:silent", "gone:"));
  EXPECT_TRUE(must(take_census(target, true)).hosts.at(1).has_left());
  EXPECT_EQ(size(0) + size(1), 4) << "a goodbye has no server forget a host";
}

TEST_F(Servers, AGoodbyeErasesNoReportOfAJump) {
  Sighting last = sighting("spot", keys);
  Sighting parting = goodbye("spot", keys);
  last.card.doubtful = parting.card.doubtful = true;
  hear(0, last, 2min);
  hear(0, parting, 1min);
  hear(1, last, 2min);
  EXPECT_THAT(listed(), ElementsAre("spot:doubtful"));
}

TEST_F(Servers, AReadOnlyKeyGivesTheSameListAndTidiesNothing) {
  hear(0, sighting("dead", keys), 1min);
  hear(0, sighting("moved", keys), 1min);
  hear(2, sighting("moved", keys));
  target.keys = read_only_keys_of(keys);
  EXPECT_THAT(listed(), ElementsAre("dead:silent"));
  EXPECT_TRUE(must(take_census(target)).complete());
  EXPECT_EQ(size(0), 2);
}

TEST_F(Servers, AHostThatFallsSilentDuringACensusStaysListed) {
  std::vector<std::string> expected;
  for (int n = 0; n < 400; ++n) {
    const Sighting host = sighting(fmt::format("host-{:03}", n), keys);
    hear(0, host, 1min);
    hear(1, host, kSilentAfter - n * 10ms);
    expected.push_back(host.card.name + ":silent");
  }
  step = 10ms;  // so some fall silent between any two requests
  ASSERT_TRUE(take_census(target));
  step = 1min;
  EXPECT_EQ(listed(), expected);
}

TEST_F(Servers, ADeadHostStaysOnEachListThoughItFallsSilentOnOneFirst) {
  hear(0, sighting("dead", keys), kSilentAfter + 1s);
  hear(1, sighting("dead", keys), kSilentAfter - 3s);
  ASSERT_TRUE(take_census(target));
  EXPECT_EQ(size(0), 1);
}

TEST_F(Servers, TwoNewListsOfOneSiteMayHideAHost) {
  listen_from(0, kNow + 1s);
  EXPECT_TRUE(must(take_census(target)).complete());
  target.unmasked = {id_of("s0")};
  EXPECT_THAT(must(take_census(target)).starting, ElementsAre("s0"));
  target.unmasked.clear();
  listen_from(2, kNow - 1s);
  EXPECT_TRUE(must(take_census(target)).complete());
  target.host_poll = 1s;
  EXPECT_THAT(must(take_census(target)).starting, ElementsAre("s0", "s2"));
  EXPECT_FALSE(must(take_census(target)).complete());
}

TEST_F(Servers, ADuplicateStaysListedAfterItHasLeftTheServerThatSawIt) {
  Sighting host = sighting("vm", keys);
  for (int n = 0; n < 3; ++n) {
    host.card.run = 1 + n % 2;
    ++host.card.serial;
    hear(0, host, 1min - n * kCardPeriod);
  }
  hear(1, host);
  for (int n = 0; n < 2; ++n) EXPECT_THAT(listed(), ElementsAre("vm:duplicate"));
}

TEST_F(Servers, ARetiredHostIsForgottenEverywhere) {
  for (size_t server = 0; server < 3; ++server) hear(server, sighting("retired", keys), 1min);
  EXPECT_THAT(must(forget_hosts(target, {id_of("retired")})), IsEmpty());
  EXPECT_THAT(listed(true), IsEmpty());
}

TEST_F(Servers, AServerThatMissedARetirementLearnsOfItFromTheOthers) {
  hear(2, sighting("retired", keys), 1min);
  hear(2, sighting("dead", keys), 1min);
  CensusTarget others = target;
  others.servers.resize(2);
  must(forget_hosts(others, {id_of("retired")}));
  EXPECT_THAT(listed(), ElementsAre("dead:silent"));
  target.servers = {target.servers[2]};
  EXPECT_THAT(listed(), ElementsAre("dead:silent"));
}

TEST_F(Servers, NamesAServerThatDoesNotAnswer) {
  hear(1, sighting("dead", keys), 1min);
  dead = 1;
  const Census census = must(take_census(target));
  EXPECT_THAT(census.unanswered, ElementsAre("s0"));
  EXPECT_EQ(census.hosts.size(), 1);
}

TEST_F(Servers, ListsEachOfTwentyThousandHostsOnceThroughLoss) {
  std::vector<std::string> expected;
  for (size_t n = 0; n < 20'000; ++n) {
    const Sighting host = sighting(fmt::format("host-{:05}", n), keys);
    hear(n % 3, host, 1min);
    if (n % 4 == 0) {
      hear((n + 1) % 3, host);
    } else {
      expected.push_back(host.card.name + ":silent");
    }
  }
  loss_percent = 5;
  EXPECT_TRUE(listed() == expected);
}

}  // namespace
}  // namespace sc::test
