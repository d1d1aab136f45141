#include <gtest/gtest.h>

#include "programs/agent_daemon/doubt_book.h"
#include "programs/agent_daemon/reach_file.h"
#include "support/programs.h"

namespace sc::test {
namespace {

constexpr ClusterTime kNoon{1'800'000'000s};
constexpr LocalTime kSynced{100s};
constexpr uint64_t kBoot = 7;
constexpr Era kEra{1, 100, 150, 250ms};

Span span_after(Duration time) { return Span{kNoon + time, kNoon + time}.padded(1ms); }
Reach sound() { return {kBoot, 1, kEra, {kSynced, span_after(0s)}, kNoon}; }

bool covers(const std::optional<Span>& window, Duration from, Duration to) {
  return window && window->earliest <= kNoon + from && window->latest >= kNoon + to;
}

TEST(Reach, ASoundHostBeginsItsListWithNoWindow) {
  for (const Duration away : {10ms, 50'000ms, 3'000'000'000ms}) {
    EXPECT_FALSE(sound().into(span_after(away), kBoot, kSynced + away));
    EXPECT_FALSE(sound().into(span_after(away), kBoot + 1, kSynced + 24h));
  }
}

TEST(Reach, WithinABootTheCounterShowsAJump) {
  EXPECT_TRUE(covers(sound().into(span_after(5s), kBoot, kSynced + 8s), 0s, 8s));
}

TEST(Reach, AWindowOrAnAbsenceOutlastsARebootUntilTimeHasPassedIt) {
  Reach found = sound();
  found.window = {kNoon - 1s, kNoon + 60s};
  EXPECT_TRUE(covers(found.into(span_after(30s), kBoot + 1, {}), -1s, 60s));
  EXPECT_FALSE(found.into(span_after(61s), kBoot + 1, {}));
  Reach absent = sound();
  absent.unseen = 60s;
  EXPECT_TRUE(covers(absent.into(span_after(30s), kBoot + 1, {}), 0s, 90s));
  EXPECT_FALSE(absent.into(span_after(20min), kBoot + 1, {}));
}

TEST(ReachFile, GivesTheNextAgentOfItsClusterTheLatestWindow) {
  const TempFolder folder;
  const Path path = folder / "data" / "host.reach";
  ReachFile file(path, 1);
  Reach reach = sound();
  file.note(Scope::site, reach);
  file.save(kSynced);
  reach.window = {kNoon, kNoon + 6s};
  file.note(Scope::site, reach);
  EXPECT_TRUE(eventually([&] {
    file.save(kSynced);
    return ReachFile(path, 1)[Scope::site].value_or(Reach{}).window == reach.window;
  }));
  EXPECT_FALSE(ReachFile(path, 2)[Scope::site]);
  resize_file(path, 20);
  EXPECT_FALSE(ReachFile(path, 1)[Scope::site]);
}

TEST(Reach, ASpanThatIsTooWideTellsOfNoReadAtItsUpperEdge) {
  Reach wide = sound();
  wide.estimate.span = {kNoon - 20s, kNoon + 20s};
  EXPECT_LE(wide.last_era().read, kNoon);
}

TEST(ReachFile, FollowsTheReadsOfAHostThatCoasts) {
  ReachFile file({}, 1);
  const Reach synced = sound();
  for (Duration age{}; age < 1h; age += 1s) {
    Reach coasting = synced;
    coasting.estimate = last_readable(synced.estimate, synced.era, kSynced + age);
    file.note(Scope::cluster, coasting);
    const LastEra stored = file[Scope::cluster].value().last_era();
    const ClusterTime last_read = kNoon + std::min(age, synced.era.readable_for());
    ASSERT_LE(abs(last_read - stored.read), LastEra::kRenewal);
    ASSERT_EQ(stored.basis, synced.estimate.basis);
  }
}

TEST(ReachFile, AScopeThatWasLeftKeepsNoAbsenceAlive) {
  ReachFile file({}, 1);
  for (const Scope scope : kScopes) file.note(scope, sound());
  file.raise_unseen(kBoot, 20s);
  EXPECT_EQ(file.unseen(kBoot), 20s);
  file.note(Scope::cluster, sound());
  EXPECT_EQ(file.unseen(kBoot), 0s);
}

TEST(ReachFile, TakesADisproofOnlyToAnotherBootInTheSameSite) {
  constexpr ListedFloor kFloor{2, 19ms, 1};
  ReachFile file({}, 1);
  file.note_disproved(kBoot, 5, kFloor);
  EXPECT_EQ(file.disproved_before(kBoot + 1, 5), kFloor);
  EXPECT_EQ(file.disproved_before(kBoot, 5), ListedFloor{});
  EXPECT_EQ(file.disproved_before(kBoot + 1, 6), ListedFloor{});
}

TEST(Reach, EveryReadFromBeforeARebootIsAsWideAsTheNextListSays) {
  const Estimate last{kSynced, {kNoon, kNoon}};
  const Reboot reboot = reboot_before(last.span, kEra);
  const DelayedSlot slot = DelayedSlot::of({{}, kEra, last}, {}, std::nullopt);
  for (Duration jump = 1ms; jump < 20min; jump *= 2) {
    const Span read = slot.at(kSynced + jump);
    EXPECT_GE(read.half_width() * 1'000'000, (read.earliest - reboot.to()) * reboot.drift_ppm);
  }
}

TEST(DoubtBook, ALaterWindowEndsNoSoonerThanOneThatTheLastAgentLeft) {
  const DoubtBook book({}, {1, kNoon, kNoon + 1min}, {.tested = kNoon});
  const DoubtfulWindow latest = book.latest({kNoon + 2s, kNoon + 3s, -1s}, 1, kEra);
  EXPECT_EQ(latest.count, 2);
  EXPECT_EQ(latest.to, kNoon + 1min);
}

}  // namespace
}  // namespace sc::test
