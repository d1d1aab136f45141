#include "protocol/server/held_permits.h"

#include <gmock/gmock.h>

#include <utility>

#include "protocol/steering/stored_frame.h"

namespace sc {
namespace {

// A cluster of one server, whose frames are committed once they are saved.
class HoldingPermits : public testing::Test {
 protected:
  HoldingPermits() {
    const Address address = Address::v4(0x7f000001, 7340);
    const Roster roster{.settings = {.unmasked_sites = {"a"}},
                        .members = {{"1", "a", address, address}}};
    setup.self = roster.members[0];
    setup.disk = founding_record(setup.keys.cluster, roster);
    reboot();
    frame.permits = {.scopes = {{.key = site, .birth = {{.pins = {{}, {}}}}}}};
  }

  void reboot() {
    ++setup.random_seed;
    monitor = {};
    monitor.wall = 400'000h;
    quorum.emplace(setup, monitor, now);
    quorum->hear_host({});
    permits = {};
    settle();
  }
  void settle() {
    for (int step = 0; step < 1000; ++step) {
      quorum->on_timer(now += 10ms, out);
      while (const auto save = std::exchange(out.save, {})) {
        setup.disk = save->record;
        quorum->on_saved(save->serial, true, now, out);
      }
    }
    ASSERT_TRUE(quorum->settled()) << quorum->status(now).wait.value_or(Wait{}).why;
  }
  void propose(Duration mark) {
    frame.permits->mark = ClusterTime{mark};
    quorum->propose(payload_of(frame), Durability::before_commit, now, out);
    offer();
  }
  void offer() { permits.offer(frame, /*is_new=*/true, *quorum, {{kClusterScope, 0, site.id}}); }
  size_t first_pins() {
    committed = quorum->take_ready().committed.value_or(committed);
    return permits.take_committed(committed)[Scope::site].pins.size();
  }

  const ScopeKey site{Scope::site, id_of("a")};
  ServerSetup setup{.keys = {7, {Key{}}}};
  LocalTime now;
  Actions out;
  OutageMonitor monitor;
  std::optional<Quorum> quorum;
  quorum::Position committed;
  Frame frame;
  HeldPermits permits;
};

TEST_F(HoldingPermits, NeitherAPermitNorAFirstPinCountsBeforeItsFrameIsCommitted) {
  propose(1s);
  EXPECT_EQ(first_pins(), 0);
  EXPECT_FALSE(permits.of(site));
  settle();
  EXPECT_EQ(first_pins(), 2);
  EXPECT_EQ(first_pins(), 0);

  propose(2s);
  first_pins();
  EXPECT_EQ(permits.of(site).value().mark, ClusterTime{1s});
  EXPECT_FALSE(permits.of({Scope::site, id_of("b")}));
}

TEST_F(HoldingPermits, AFrameFromTheDisksGivesNone) {
  propose(1s);
  settle();
  reboot();
  ASSERT_TRUE(quorum->payload_incomplete());
  offer();
  EXPECT_EQ(first_pins(), 0);
  EXPECT_FALSE(permits.of(site));
}

}  // namespace
}  // namespace sc
