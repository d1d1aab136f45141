// Clusters, networks and faults drawn from a seed. SPANCLOCK_SEEDS=FIRST-LAST runs other seeds.

#include <cstdio>
#include <cstdlib>
#include <set>

#include "story.h"

namespace sc::test {
namespace {

// No protocol survives the loss of every copy, so each run limits the damage in one of two ways.
enum class Damage : uint8_t {
  few_bad_disks,  // anything may reboot at any time, and a fixed minority of the disks go bad
  few_at_a_time,  // any disk may go bad, but only a minority is without its memory at once
};

// Whether a vote or a change of membership is under way.
bool is_delicate(const Packet& packet) {
  const quorum::Message message = packet.message();
  const auto* reply = std::get_if<quorum::VoteReply>(&message);
  return (reply != nullptr && reply->stage == quorum::Stage::vote) ||
         std::holds_alternative<quorum::Fetched>(message);
}

class Swarm {
 public:
  // With `moving`, servers also come back at new addresses, and payloads take several datagrams.
  Swarm(uint64_t seed, bool moving) : Swarm(seed, Random(~seed)) {
    moving_ = moving;
    if (moving) world_.history.padding = 2500;
  }

  void run() {
    for (int step = 0; step < 100; ++step) {
      strike();
      if (moving_ && below(8) == 0) move(victim());
      const auto pause = pick<Duration>({1ms, 20ms, 300ms, 600ms, 1500ms});
      delicate_ = false;
      world_.run_until(
          [this] {
            note_shown_roster();
            return delicate_;
          },
          Duration(below(pause.count())));
    }
    mend();
    ASSERT_TRUE(world_.calm_down(30s));
    const size_t before_replays_end = world_.history.elections();
    world_.run(5s);
    ASSERT_TRUE(world_.calm_down());
    const size_t elections = world_.history.elections();
    EXPECT_LE(elections, before_replays_end + 1);
    world_.run(2s);
    EXPECT_EQ(world_.history.elections(), elections);
    ASSERT_TRUE(world_.calm_down());
    const Roster& roster = *world_.quorum(world_.steerer().value()).roster();
    for (const auto& [server, member] : acknowledged_) {
      EXPECT_EQ(roster.find(world_[server].member.id()) != nullptr, member) << "s" << server;
    }
    for (Index n = 0; n < world_.size(); ++n) {
      if (const Member* listed = roster.find(world_[n].member.id())) {
        EXPECT_EQ(listed->address.text(), world_[n].member.address.text());
      }
    }
  }
  std::string report() const { return world_.report(); }
  const History& history() const { return world_.history; }

 private:
  static constexpr size_t kSpares = 2;
  static constexpr int kFaultKinds = 15;

  Swarm(uint64_t seed, Random random)
      : members_(1 + random.below(9)),
        world_({members_, 1 + random.below(3), kSpares, seed,
                (uint64_t{1} << (random.below(4) * 8 + 8)) - 2}),
        damage_(random.below(2) == 0 ? Damage::few_bad_disks : Damage::few_at_a_time),
        fewest_(members_ - random.below(std::min<size_t>(members_, 3))),
        old_disks_(world_.size()) {
    world_.durable_percent = pick<unsigned>({0, 5, 40});
    loss_percent_ = pick<unsigned>({0, 0, 2, 20});
    late_percent_ = pick<unsigned>({0, 2, 20});
    // Each run has favourite faults, so that some go deep into one kind.
    for (int fault = 0; fault < kFaultKinds; ++fault) {
      faults_.insert(faults_.end(), pick<size_t>({0, 1, 1, 4}), fault);
    }
    faults_.insert(faults_.end(), 1 + faults_.size() / 6, kFaultKinds);
    const auto way = pick<Duration>({100us, 8ms, 80ms});
    world_.delay = [this, way](Index, Index) {
      return Duration(below(below(100) < late_percent_ ? 1'000'000'000 : way.count()));
    };
    world_.passes = [this](const Packet& packet) {
      if (below(100) < late_percent_) replay_later(packet);
      delicate_ = delicate_ || (is_delicate(packet) && below(8) == 0);
      return !cuts_.contains({packet.from, packet.to}) && below(100) >= loss_percent_;
    };
  }

  uint64_t below(uint64_t bound) { return world_.random.below(bound); }
  template <class T>
  T pick(const std::vector<T>& values) {
    return values[below(values.size())];
  }
  Index victim() {
    return below(3) == 0 && world_.steerer() ? *world_.steerer() : below(world_.size());
  }

  void replay_later(const Packet& packet) {
    world_.after(Duration(below(5'000'000'000)), [this, packet] { world_.deliver(packet); });
  }

  void strike() {
    const Index server = victim();
    switch (pick(faults_)) {
      case 0:
        world_.kill(server);
        break;
      case 1:
        world_.kill(server);
        world_.start(server);
        break;
      case 2:
        world_.pause(server);
        break;
      case 3:
      case 4:
        erase_memory(server);
        break;
      case 5:
        cut_power();
        break;
      case 6:
        split();
        break;
      case 7:
        deafen_or_mute(server);
        break;
      case 8:
        world_[server].fsync = pick<Duration>({1ms, 100ms, 2s});
        break;
      case 9:
        world_[server].disk_fails = below(2) == 0;
        break;
      case 10:
      case 11:
        administer();
        break;
      case 12:
        old_disks_[server] = world_[server].disk;
        break;
      case 13:
        cuts_.clear();
        break;
      case 14:
        revive();
        break;
      default:
        cuts_.clear();
        revive();
    }
  }

  void move(Index server) {
    world_.kill(server);
    world_.place(server, Address::v4(0x0b000000 + (below(3) << 8) + server, 7340));
    if (below(3) != 0) world_.start(server);
  }

  // A later steerer shows no earlier roster.
  void note_shown_roster() {
    const auto steerer = world_.steerer();
    const ServerStatus status = steerer ? world_.status(*steerer) : ServerStatus{};
    if (status.standing != Standing::steering) return;
    const Epoch epoch = world_.quorum(*steerer).epoch();
    if (epoch < shown_.first) return;
    EXPECT_GE(status.roster_version, shown_.second);
    shown_ = {epoch, status.roster_version};
  }

  size_t minority() const { return (fewest_ - 1) / 2; }

  bool has_recovered(Index server) {
    const auto leader = world_.steerer();
    return leader && world_.runs(server) && !world_[server].writing && !world_[server].disk_fails &&
           world_.quorum(server).standing() == Standing::following &&
           world_.quorum(server).epoch() == world_.history.last_epoch();
  }

  void erase_memory(Index server) {
    std::erase_if(forgetful_, [this](Index n) { return has_recovered(n); });
    if (damage_ == Damage::few_at_a_time) {
      if (!forgetful_.contains(server) && forgetful_.size() >= minority()) return;
      forgetful_.insert(server);
    }
    const bool bad = damage_ == Damage::few_at_a_time || server < minority();
    if (!bad || below(3) != 0) {
      world_.power_off(server);
    } else {
      world_.kill(server);
    }
    auto& disk = world_[server].disk;
    if (bad && below(4) != 0) {
      disk = old_disks_[server];
      if (disk && below(5) == 0) (*disk)[below(disk->size())] ^= 1;
    }
    if (below(3) != 0) world_.start(server);
  }

  void cut_power() {
    if (damage_ != Damage::few_bad_disks) return;
    const auto percent = pick<unsigned>({50, 100});
    for (Index n = 0; n < world_.size(); ++n) {
      if (below(100) < percent) world_.reboot(n);
    }
  }

  void split() {
    const uint64_t sides = world_.random();
    const bool one_way = below(4) == 0;
    cuts_.clear();
    for (Index a = 0; a < world_.size(); ++a) {
      for (Index b = 0; b < world_.size(); ++b) {
        const uint64_t side_a = (sides >> a) & 1;
        if (side_a != ((sides >> b) & 1) && (!one_way || side_a == 0)) cuts_.insert({a, b});
      }
    }
  }

  void deafen_or_mute(Index server) {
    const uint64_t ways = 1 + below(3);
    for (Index other = 0; other < world_.size(); ++other) {
      if ((ways & 1) != 0 && below(8) != 0) cuts_.insert({server, other});
      if ((ways & 2) != 0 && below(8) != 0) cuts_.insert({other, server});
    }
  }

  void revive() {
    for (Index n = 0; n < world_.size(); ++n) {
      world_.resume(n);
      world_.start(n);
    }
  }

  void administer() {
    const Index asked = victim();
    const Index subject = victim();
    if (!world_.runs(asked) || !world_.quorum(asked).roster()) return;
    const Roster roster = *world_.quorum(asked).roster();
    const auto limit = pick<Duration>({1ms, 200ms, 3s});
    if (below(4) == 0) {
      transfer(world_, asked, subject, limit);
      return;
    }
    const bool join = roster.find(world_[subject].member.id()) == nullptr;
    if (!join && roster.members.size() <= fewest_) return;
    acknowledged_.erase(subject);
    const Outcome outcome =
        join ? add(world_, asked, subject, limit) : remove(world_, asked, subject, limit);
    if (outcome.kind == Outcome::Kind::done) acknowledged_[subject] = join;
  }

  void mend() {
    cuts_.clear();
    loss_percent_ = late_percent_ = 0;
    revive();
    for (Index n = 0; n < world_.size(); ++n) {
      world_[n].disk_fails = false;
      world_[n].fsync = 2ms;
    }
    world_.run(2s);
  }

  size_t members_;
  World world_;
  Damage damage_;
  size_t fewest_;  // members
  std::vector<int> faults_;
  bool moving_ = false;
  std::pair<Epoch, uint64_t> shown_;  // the last roster version that a steerer showed
  bool delicate_ = false;             // a good moment for the next fault
  unsigned loss_percent_ = 0;
  unsigned late_percent_ = 0;
  std::set<std::pair<Index, Index>> cuts_;
  std::vector<std::optional<Bytes>> old_disks_;
  std::set<Index> forgetful_;
  std::map<Index, bool> acknowledged_;
};

std::pair<uint64_t, uint64_t> seeds() {
  const char* range = secure_getenv("SPANCLOCK_SEEDS");
  if (!range) return {1, 120};
  const std::string text = range;
  return {std::stoull(text), std::stoull(text.substr(text.find('-') + 1))};
}

void run_seeds(bool moving) {
  const auto [first, last] = seeds();
  uint64_t commits = 0;
  size_t elections = 0;
  size_t recoveries = 0;
  for (uint64_t seed = first; seed <= last; ++seed) {
    Swarm swarm(seed, moving);
    swarm.run();
    EXPECT_THAT(swarm.history().faults(), testing::IsEmpty());
    EXPECT_EQ(swarm.history().alarms(), 0);
    ASSERT_FALSE(testing::Test::HasFailure()) << swarm.report() << "seed " << seed;
    commits += swarm.history().commits();
    elections += swarm.history().elections();
    recoveries += swarm.history().lossy_epochs();
  }
  fmt::print("{} commits, {} elections, {} by the disks\n", commits, elections, recoveries);
}

TEST(Swarm, KeepsEveryPromiseAndRecovers) { run_seeds(false); }
TEST(Swarm, DoesSoWhileServersMoveAndPayloadsAreLarge) { run_seeds(true); }

}  // namespace
}  // namespace sc::test
