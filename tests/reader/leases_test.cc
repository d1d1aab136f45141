// A page whose site has a leased span, and whose agent then dies.

#include "fixture.h"
#include "platform/clock/software_clocks.h"
#include "platform/page/layout.h"

namespace sc::test {
namespace {

class LeasedPage : public PageTest {
 protected:
  LeasedPage() { host.move_to("", "secaucus"); }
  // Returns the expiry.
  ClusterTime lease(Duration length, std::optional<Duration> base) {
    const Slot slot = host.sync(100us);
    HeldLease lease{slot.estimate.span.latest + length};
    if (base) lease.base = {slot.estimate.as_of, slot.estimate.span.padded(*base)};
    host.terms[Scope::site].lease = lease;
    host.publish(slot);
    return lease.expiry;
  }

  Host host{page};
};

TEST_F(LeasedPage, NoReadOutlastsTheExpiry) {
  const ClusterTime expiry = lease(700ms, std::nullopt);
  const spanclk::Clock clock(page, "site");
  spanclock_span span{};
  while (spanclock_now(clock.handle(), &span) == SPANCLOCK_OK)
    ASSERT_LE(span.latest_ns, expiry.time_since_epoch().count());
  EXPECT_GT(true_time(), expiry - kLeaseNotice);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_TOO_WIDE);
}

TEST_F(LeasedPage, ReadsGoOnByTheBaseSpan) {
  const ClusterTime expiry = lease(700ms, 30ms);
  const spanclk::Clock clock(page, "site");
  while (true_time() < expiry && !HasFailure()) ASSERT_EQ(checked_read(clock), SPANCLOCK_OK);
  EXPECT_GT(clock.now().half_width(), 30ms);
  std::array<spanclock_reading, SPANCLOCK_SCOPES> all{};
  ASSERT_EQ(spanclock_read_all(spanclk::Clock(page).handle(), all.data()), SPANCLOCK_OK);
  EXPECT_GT(all.back().span.latest_ns - all.back().span.earliest_ns, Duration{60ms}.count());
}

// The step makes a read wider than the slot's lowered limit.
TEST_F(LeasedPage, AStepOfTheWallClockEndsNoLeaseThatOutlastsIt) {
  SoftwareClocks clocks = must(SoftwareClocks::open_or_create(folder / "clock"));
  const std::string path = folder / "stepped";
  Host stepped(path, {clocks.name(0)});
  stepped.move_to("", "secaucus");
  for (const Duration length : {Duration{kLease}, Duration{kLeaseNotice}}) {
    stepped.page().publish_wall_steps(stepped.clock().wall_steps());
    const Slot slot = stepped.sync(100us);
    stepped.terms[Scope::site].lease = {
        slot.estimate.span.latest + length,
        Estimate{slot.estimate.as_of, slot.estimate.span.padded(100ms)}};
    stepped.publish(slot);
    const spanclk::Clock clock(path, "site");
    clocks.jump(0, Hand::wall, 40ms);
    const Duration half_width = clock.now().half_width();
    EXPECT_GT(half_width, 20ms);
    EXPECT_EQ(half_width > 100ms, length == kLeaseNotice);
  }
}

TEST_F(LeasedPage, TheSlotAloneEndsReadsAndToolsSeeTheErasLimit) {
  const ClusterTime expiry = lease(kLease, 30ms);
  EXPECT_LT(PageView::open(page).value().load(Scope::site).record.slot.era.refuse, 4ms);
  const PageContents contents = must(read_page(page));
  EXPECT_EQ(contents.slots[Scope::site].slot.era, kEra);
  EXPECT_EQ(contents.terms[Scope::site].value().lease, host.terms[Scope::site].lease);
  EXPECT_EQ(contents.terms[Scope::site].value().lease.value().expiry, expiry);
}

TEST_F(LeasedPage, ATokenFromAHostOnItsBaseSpanIsNotTooFarAhead) {
  host.sync(200ms);
  const spanclk::Clock clock(page, "site");
  const spanclk::Token wide = clock.next_token();
  lease(kLease, 200ms);
  EXPECT_GT(clock.next_token(wide.text).id.time, wide.id.time);
}

}  // namespace
}  // namespace sc::test
