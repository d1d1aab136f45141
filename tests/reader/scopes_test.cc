// Which timescale a handle reads, as its host's scopes and cluster change.

#include <fcntl.h>
#include <sys/mman.h>

#include "fixture.h"
#include "platform/os/fd.h"
#include "platform/page/layout.h"

namespace sc::test {
namespace {

using spanclk::Order;

class Scopes : public PageTest {
 protected:
  Scopes() {
    host.move_to("jersey", "secaucus");
    host.leads = {{0h, 1h, 2h}};
    host.sync();
  }

  int open_error(const char* scope) const {
    spanclock* clock = nullptr;
    const int error = spanclock_open_scope(page.c_str(), scope, &clock);
    spanclock_close(clock);
    return error;
  }
  // Every call that gives a time must fail alike.
  static int error_of_all(const spanclk::Clock& clock) {
    spanclock_span span{};
    spanclock_id id{};
    std::array<spanclock_reading, SPANCLOCK_SCOPES> readings{};
    int64_t left = 0;
    const int error = spanclock_now(clock.handle(), &span);
    EXPECT_THAT(
        (std::array{
            spanclock_now(clock.handle(), &span), spanclock_now_monotonic(clock.handle(), &span),
            spanclock_next_id(clock.handle(), &id), spanclock_read(clock.handle(), readings.data()),
            spanclock_read_all(clock.handle(), readings.data()),
            spanclock_until_past(clock.handle(), 0, &left)}),
        testing::Each(error));
    return error;
  }
  static Duration lead_of(spanclk::Time time) {
    return std::chrono::round<std::chrono::hours>(time.time_since_epoch() -
                                                  true_time().time_since_epoch());
  }

  Host host{page};
};

TEST_F(Scopes, EveryCallOnAHandleWorksInItsScope) {
  for (const auto& [name, lead] : {std::pair{"cluster", 0h}, {"jersey", 1h}, {"site", 2h}}) {
    const spanclk::Clock clock(page, name);
    for (int i = 0; i < 5; ++i) EXPECT_EQ(lead_of(clock.now().latest), lead);
    EXPECT_EQ(lead_of(clock.now_monotonic().latest), lead);
    EXPECT_EQ(lead_of(clock.read().span.latest), lead);
    const spanclk::Id id = clock.next_id();
    EXPECT_EQ(lead_of(id.time), lead);
    EXPECT_TRUE(clock.wait_past(id.time, 30s));
    EXPECT_FALSE(clock.wait_past(id.time + 10min, 0s));
  }
}

TEST_F(Scopes, OneCallReadsThemAllAndNamesTheirTimescales) {
  const spanclk::Clock clock(page, "site");
  const auto all = clock.read_all();
  ASSERT_EQ(all.size(), 3);
  for (size_t n = 0; n < 3; ++n) EXPECT_EQ(lead_of(all[n].span.latest), n * 1h);
  EXPECT_EQ(all[0].timescale.text(), "0000000000000007/1/cluster");
  EXPECT_EQ(all[1].timescale.text(), fmt::format("{:016x}/1/region:{:016x}", 7, id_of("jersey")));
  EXPECT_EQ(all[2].timescale,
            (spanclk::TimescaleId{7, 1, spanclk::Scope::site, id_of("secaucus")}));
  EXPECT_EQ(clock.scope_name(spanclk::Scope::cluster), "cluster");
  EXPECT_EQ(clock.scope_name(spanclk::Scope::region), "jersey");
  EXPECT_EQ(clock.scope_name(spanclk::Scope::site), "secaucus");

  clock.wait_past(all[2].span.latest);
  EXPECT_EQ(compare(all[2], clock.read()), Order::before);
  EXPECT_EQ(compare(all[0], clock.read()), Order::unrelated);
  host.move_to("", "secaucus");
  host.sync(0ns, 0ns, {2, 100, 150, 250ms});
  EXPECT_EQ(compare(all[2], clock.read()), Order::unrelated);
  EXPECT_EQ(clock.read_all().size(), 2);
}

TEST_F(Scopes, ThatCallLeavesOutOneThatIsRefused) {
  const spanclk::Clock clock(page, "site");
  const Slot sound = host.sync();
  Slot wide = sound;
  wide.estimate.span.latest += 1s;
  Slot suspended = sound;
  suspended.baseline.oscillator += 2;
  suspended.baseline.reading.markers.suspended -= 1s;
  for (const Slot& refused : {wide, suspended, Slot(sound.baseline, kEra, std::nullopt)}) {
    host.publish(PerScope<Slot>{{refused, sound, sound}});
    for (int i = 0; i < 5; ++i) {
      const auto all = clock.read_all();
      ASSERT_EQ(all.size(), 2);
      EXPECT_EQ(all[0].timescale.scope, spanclk::Scope::region);
    }
  }
}

// Repeated calls are served from lines, and most rounds here fall within one tick of the coarse
// clock.
TEST_F(Scopes, ThatCallFollowsEachChangeAtOnceHoweverOftenItIsMade) {
  const spanclk::Clock clock(page);
  for (uint64_t round = 1; round <= 300; ++round) {
    host.move_to(round % 3 == 0 ? "" : "jersey", fmt::format("site{}", round / 2));
    host.leads[Scope::site] += 1s;
    host.sync(0ns, 0ns, {round, 100, 150, 250ms});
    for (int i = 0; i < 6; ++i) {
      const Duration before = true_time().time_since_epoch();
      const auto all = clock.read_all();
      const Duration after = true_time().time_since_epoch();
      ASSERT_EQ(all.size(), round % 3 == 0 ? 2 : 3);
      for (const auto& [span, timescale] : all) {
        const auto scope = static_cast<Scope>(timescale.scope);
        ASSERT_EQ(timescale,
                  (spanclk::TimescaleId{7, round, timescale.scope, host.scopes.ids[scope]}));
        ASSERT_LE(span.earliest.time_since_epoch(), after + host.leads[scope]);
        ASSERT_GE(span.latest.time_since_epoch(), before + host.leads[scope]);
      }
    }
  }
}

// An agent writes the slots one by one, so a reader may find that only another scope's is new.
TEST_F(Scopes, ThatCallSeesANewSlotThatIsNotTheHandlesOwn) {
  const spanclk::Clock clock(page);
  const Fd file(open(page.c_str(), O_RDWR | O_CLOEXEC));
  void* bytes =
      mmap(nullptr, sizeof(PageLayout), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  ASSERT_NE(bytes, MAP_FAILED);
  for (int round = 0; round < 20; ++round) {
    host.sync();
    for (int i = 0; i < 6; ++i) EXPECT_EQ(clock.read_all().size(), 3);
    static_cast<PageLayout*>(bytes)->second.site.store({});
    EXPECT_EQ(clock.read_all().size(), 2);
  }
  munmap(bytes, sizeof(PageLayout));
}

TEST(Readings, AreComparedOnlyInOneTimescale) {
  const spanclock_reading first{{1, 2}, {7, 1, SPANCLOCK_SCOPE_SITE, 9}};
  const spanclock_reading second{{3, 4}, first.timescale};
  EXPECT_EQ(spanclock_compare_readings(&first, &second), SPANCLOCK_BEFORE);
  for (const auto number : {&spanclock_timescale::cluster, &spanclock_timescale::era,
                            &spanclock_timescale::scope, &spanclock_timescale::scope_id}) {
    spanclock_reading other = second;
    --(other.timescale.*number);
    EXPECT_EQ(spanclock_compare_readings(&first, &other), SPANCLOCK_UNRELATED);
  }
  const spanclock_reading absent{};
  EXPECT_EQ(spanclock_compare_readings(&absent, &absent), SPANCLOCK_UNRELATED);
}

TEST_F(Scopes, AnUnknownOneIsAnErrorAsSoonAsTheAgentKnowsItsOwn) {
  EXPECT_EQ(open_error("illinois"), SPANCLOCK_ERR_NO_SCOPE);
  EXPECT_EQ(open_error(""), SPANCLOCK_ERR_ARGUMENT);
  EXPECT_EQ(open_error(nullptr), SPANCLOCK_OK);

  host.scopes.ids = {};
  host.sync();
  const spanclk::Clock early(page, "illinois");
  EXPECT_EQ(error_of_all(early), SPANCLOCK_ERR_NOT_SYNCED);
  host.move_to("", "");
  host.sync();
  EXPECT_EQ(error_of_all(early), SPANCLOCK_ERR_NO_SCOPE);
  EXPECT_EQ(spanclock_wait_ready(early.handle(), -1), SPANCLOCK_ERR_NO_SCOPE);
  EXPECT_EQ(open_error("site"), SPANCLOCK_ERR_NO_SCOPE);
  host.move_to("illinois", "aurora");
  host.sync();
  EXPECT_EQ(error_of_all(early), SPANCLOCK_OK);
}

TEST_F(PageTest, ARegionWhoseNameIsYetToComeHasNone) {
  Host host(page);
  host.move_to("east", "aurora");
  host.scopes.names[Scope::region].clear();
  host.sync();
  std::array<char, SPANCLOCK_NAME_SIZE> name{};
  EXPECT_EQ(
      spanclock_scope_name(spanclk::Clock(page).handle(), SPANCLOCK_SCOPE_REGION, name.data()),
      SPANCLOCK_ERR_NOT_SYNCED);
}

TEST_F(Scopes, AHandleDoesNotFollowItsHostOutOfOne) {
  const spanclk::Clock cluster(page);
  const spanclk::Clock region(page, "jersey");
  const spanclk::Clock site(page, "site");
  const auto errors = [&] {
    host.sync();
    return std::array{error_of_all(cluster), error_of_all(region), error_of_all(site)};
  };
  using testing::ElementsAre;
  EXPECT_THAT(errors(), ElementsAre(0, 0, 0));
  host.move_to("", "secaucus");
  EXPECT_THAT(errors(), ElementsAre(0, SPANCLOCK_ERR_LEFT_SCOPE, 0));
  host.move_to("illinois", "aurora");
  EXPECT_THAT(errors(), ElementsAre(0, SPANCLOCK_ERR_LEFT_SCOPE, SPANCLOCK_ERR_LEFT_SCOPE));
  host.scopes.ids = {};
  EXPECT_THAT(errors(), ElementsAre(0, SPANCLOCK_ERR_NOT_SYNCED, SPANCLOCK_ERR_NOT_SYNCED));
  host.move_to("jersey", "secaucus");
  EXPECT_THAT(errors(), ElementsAre(0, 0, 0));
}

TEST_F(Scopes, AHandleDoesNotFollowItsAgentIntoAnotherCluster) {
  for (const char* scope : {"cluster", "jersey", "site"}) {
    const spanclk::Clock used(page, scope);
    const spanclk::Clock unused(page, scope);
    EXPECT_EQ(error_of_all(used), SPANCLOCK_OK);
    ++host.scopes.cluster;
    host.sync();
    EXPECT_EQ(error_of_all(used), SPANCLOCK_ERR_OTHER_CLUSTER);
    EXPECT_EQ(spanclock_wait_past(used.handle(), 0, -1), SPANCLOCK_ERR_OTHER_CLUSTER);
    EXPECT_EQ(unused.read().timescale.cluster, host.scopes.cluster);
    --host.scopes.cluster;
    host.sync();
    EXPECT_EQ(error_of_all(used), SPANCLOCK_OK);
  }
}

TEST_F(PageTest, UtcComesFromTheClustersSpanAndAnOffsetOfItsEra) {
  Host host(page);
  host.move_to("", "east");
  host.leads[Scope::site] = 1h;
  host.sync(1ms);
  const spanclk::Clock clock(page, "site");
  const auto error_with = [&](uint64_t cluster, uint64_t era, Duration half_width, Duration age) {
    host.page().publish_utc(cluster, {era, 100, 150, 250ms},
                            {true_time() - age, 5s - half_width, 5s + half_width});
    spanclock_utc utc{};
    const Duration before = true_time().time_since_epoch() + 5s;
    const int error = spanclock_now_utc(clock.handle(), &utc);
    if (error != SPANCLOCK_OK) return error;
    EXPECT_GE(utc.latest_ns, before.count());
    EXPECT_LE(utc.earliest_ns, (true_time().time_since_epoch() + 5s).count());
    return error;
  };
  EXPECT_THROW(clock.now_utc(), std::system_error);
  EXPECT_EQ(error_with(7, kEra.id, 0s, 0s), SPANCLOCK_OK);
  EXPECT_EQ(error_with(7, kEra.id, 0s, 10min), SPANCLOCK_OK);
  EXPECT_EQ(error_with(7, kEra.id, 0s, 17min), SPANCLOCK_ERR_NO_UTC);
  EXPECT_EQ(error_with(7, kEra.id, 250ms, 0s), SPANCLOCK_ERR_NO_UTC);
  EXPECT_EQ(error_with(7, kEra.id + 1, 0s, 0s), SPANCLOCK_ERR_NO_UTC);
  EXPECT_EQ(error_with(8, kEra.id, 0s, 0s), SPANCLOCK_ERR_NO_UTC);
}

}  // namespace
}  // namespace sc::test
