#include "programs/agent_daemon/lists.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

constexpr Era kEra{3, 100, 150, 250ms};
constexpr ClusterTime kNoon{1000h};

// A host whose counter keeps true time, but for its jumps.
class Margins : public testing::Test {
 protected:
  void SetUp() override { sync(); }

  LocalTime counter() const { return LocalTime{1h + elapsed + jumped}; }
  ClusterTime now() const { return kNoon + elapsed; }

  // Programs read every 10 ms.
  void wait(Duration length) {
    for (const Duration end = elapsed + length; elapsed < end; elapsed += 10ms) {
      for (const Scope scope : {Scope::cluster, Scope::site})
        reads.push_back({scope, chains[scope].slot().at(counter()), now()});
    }
  }
  // The true time is at the edge of the answer that `bias` points to.
  void sync(std::initializer_list<Scope> scopes = {Scope::cluster, Scope::site}) {
    for (const Scope scope : scopes) {
      const Duration half_width = scope == Scope::cluster ? 4ms : 50us;
      const ClusterTime center = now() - bias * half_width;
      const Estimate answer{counter(), Span{center, center}.padded(half_width)};
      replace(scope, answer);
      report.tests[scope] = {counter(), answer};
    }
    report.tested = counter();
    note();
  }
  void note() { lists.note({.oscillator = oscillator, .times = times}, chains, report); }
  // The next agent has the page's slots, and none of the last one's tests.
  void restart() {
    PerScope<DoubtList> doubts;
    for (const Scope scope : kScopes) doubts[scope] = lists.book(scope).list();
    lists = {ListNotes::in(encode(lists.notes(7)), 7).value(), doubts, {}, lists.margins()};
    report = {};
    note();
  }
  void replace(Scope scope, const std::optional<Estimate>& span) {
    lists.note_reads(chains, counter());
    chains[scope].advance({{}, era, span}, false, 0ns, {}, times[scope].lease);
  }
  bool in_a_window(Scope scope, Duration from, Duration to) const {
    return std::ranges::any_of(lists.book(scope).list().windows, [&](const Span& window) {
      return window.earliest <= kNoon + from && window.latest >= kNoon + to;
    });
  }
  void poll(int count, std::initializer_list<Scope> scopes = {Scope::cluster, Scope::site}) {
    for (int n = 0; n < count; ++n) {
      wait(200ms);
      sync(scopes);
    }
  }

  Duration margin_of(Scope scope, const Span& span) const {
    const MarginList& list = lists.margins()[scope];
    Duration largest{};
    for (ClusterTime from = list.since; const auto& [until, margin] : list.steps) {
      if (span.latest >= std::exchange(from, until) && span.earliest <= until)
        largest = std::max(largest, margin);
    }
    return largest;
  }
  // Those that miss the true time, without their margins and with them.
  std::pair<int, int> wrong_reads() const {
    std::pair<int, int> wrong;
    for (const auto& [scope, span, time] : reads) {
      const auto misses = [&](Duration by) {
        return intersect(span.padded(kReadMargin + by), {time, time}).crossed() ? 1 : 0;
      };
      wrong.first += misses(0ns);
      wrong.second += misses(margin_of(scope, span));
    }
    return wrong;
  }
  void expect_that_margins_mend_the_reads() {
    const auto [without, with] = wrong_reads();
    EXPECT_GT(without, 0);
    EXPECT_EQ(with, 0);
  }

  struct Read {
    Scope scope;
    Span span;
    ClusterTime time;
  };

  Lists lists;
  Era era = kEra;
  PerScope<HeldTime> times{{HeldTime{kClusterScope}, HeldTime{}, HeldTime{5}}};
  PerScope<SlotChain> chains;
  AgentReport report;
  OscillatorId oscillator = 0;
  std::vector<Read> reads;
  Duration elapsed{};
  Duration jumped{};
  int bias = 0;
};

TEST_F(Margins, OrdinaryPollsAreOneStep) {
  poll(100);
  ASSERT_EQ(lists.margins().cluster().steps.size(), 1);
  EXPECT_EQ(lists.margins().cluster().steps[0].margin, MarginBook::kUnit);
  EXPECT_GE(lists.margins().cluster().steps[0].until, now());
}

TEST_F(Margins, ASilenceCostsItsDriftAndOnlyWhileItLasts) {
  poll(10);
  wait(25s);
  poll(10);
  EXPECT_EQ(margin_of(Scope::cluster, {kNoon + 3s, kNoon + 3s}), 9ms);
  for (const Duration at : {1900ms, 27'300ms})
    EXPECT_EQ(margin_of(Scope::cluster, {kNoon + at, kNoon + at}), MarginBook::kUnit);
}

TEST_F(Margins, TheyMendAJumpEitherWayInASilenceOfAnyLength) {
  for (const Duration silence : {400ms, 2000ms, 25'000ms}) {
    for (const int way : {1, -1}) {
      bias = -way;
      poll(3);
      reads.clear();
      jumped += way * silence / 3000;
      wait(silence);
      poll(2);
      expect_that_margins_mend_the_reads();
    }
  }
}

TEST_F(Margins, AScopeWithNoAnswersOfItsOwnTakesTheJumpThatTheOthersAllow) {
  poll(3);
  jumped += 2ms;
  poll(10, {Scope::cluster});
  expect_that_margins_mend_the_reads();
  poll(3);
  EXPECT_EQ(lists.margins().cluster().steps.back().margin, MarginBook::kUnit);
}

TEST_F(Margins, ASilenceOutlastsARestart) {
  poll(3);
  jumped -= 3ms;
  wait(25s);
  restart();
  poll(2);
  expect_that_margins_mend_the_reads();
}

TEST_F(Margins, AndAChangeOfCounterThatTheWitnessClockBridged) {
  poll(3);
  jumped += 3ms;
  wait(25s);
  report.untested.emplace();
  for (const Scope scope : {Scope::cluster, Scope::site}) {
    const Span span = chains[scope].slot().undelayed().estimate.at(counter(), kEra.rates());
    report.untested->scopes[scope] = {counter() + 1h, span};
    chains[scope].advance({{}, kEra, Estimate{counter() + 1h, span}}, false);
  }
  jumped += 1h;
  ++oscillator;
  note();
  report.untested.reset();
  poll(2);
  expect_that_margins_mend_the_reads();
  EXPECT_LT(margin_of(Scope::cluster, {kNoon, now()}), 20ms);
}

TEST_F(Margins, AJumpThatHasAWindowNeedsNone) {
  poll(3);
  jumped += 1min;
  ++report.counts.jumps;
  poll(3);
  EXPECT_EQ(margin_of(Scope::cluster, {kNoon, kNoon + 1h}), MarginBook::kUnit);
}

TEST_F(Margins, ASilenceOutlastsRestartsThatLeaveNoSlot) {
  poll(3);
  jumped += 3ms;
  wait(15s);
  for (const Scope scope : kScopes) replace(scope, std::nullopt);
  note();
  restart();
  restart();
  poll(1);
  reads.resize(reads.size() - 40);  // it had no span
  poll(2);
  expect_that_margins_mend_the_reads();
}

TEST_F(Margins, ASpanThatIsNewerThanAJumpDoesNotBoundIt) {
  poll(3);
  replace(Scope::site, std::nullopt);
  poll(3, {Scope::cluster});
  jumped += 6ms;
  wait(1s);
  std::erase_if(reads, [](const Read& read) { return read.scope == Scope::site; });
  sync({Scope::site});
  poll(3, {Scope::site});
  EXPECT_LT(lists.book(Scope::cluster).state().tested, kNoon + 1300ms);
  poll(2);
  expect_that_margins_mend_the_reads();
}

TEST_F(Margins, ANewAgentIsGivenTheSpansThatThePageHasLost) {
  poll(3);
  times[Scope::site].lease = HeldLease{kNoon + kLease};
  poll(3);
  Published left{.times = times};
  std::optional<Untested> untested;
  for (const Scope scope : {Scope::cluster, Scope::site}) left.times[scope].estimate.emplace();
  add_lost_spans(lists.notes(7), left, untested);
  EXPECT_FALSE(untested);
  left.times[Scope::site].estimate.reset();
  add_lost_spans(lists.notes(7), left, untested);
  EXPECT_EQ(untested.value().scopes[Scope::site].value().as_of, counter());
  EXPECT_EQ(untested.value().expiries[Scope::site], kNoon + kLease);
}

TEST_F(Margins, OtherScopesTestTheLastReadsOfOneThatTheHostHasLeft) {
  poll(3);
  jumped += 2ms;
  wait(1s);
  const std::vector<Read> before = reads;
  times[Scope::site].id = 0;
  replace(Scope::site, std::nullopt);
  note();
  poll(3, {Scope::cluster});
  reads = before;
  expect_that_margins_mend_the_reads();
  EXPECT_GE(lists.book(Scope::site).state().tested, kNoon + 1600ms);
}

using Gaps = Margins;

TEST_F(Gaps, AWindowReachesTheHighestReadOfEachScopeWhateverTheAgentMakesOfTheJump) {
  poll(5);
  jumped += 1s;
  wait(100ms);
  ++report.counts.jumps;
  for (const Scope scope : kScopes) report.doubt_in(scope) = {kNoon + 1s, now(), 900ms};
  sync();
  for (const Scope scope : {Scope::cluster, Scope::site}) {
    EXPECT_TRUE(in_a_window(scope, 1s, 2100ms));
    EXPECT_GE(lists.latest(scope).to, kNoon + 2100ms);
  }
}

TEST_F(Gaps, AResumeDoubtsTheLeasedReadsSinceTheLastTest) {
  for (const auto& [leased, later, doubted] :
       {std::tuple{true, 5s, false}, {false, 20s, false}, {true, 20s, true}}) {
    const Duration began = elapsed;
    if (leased) times[Scope::site].lease = HeldLease{now() + kLease};
    poll(2);
    wait(later);
    lists.note_reads(chains, counter());
    restart();
    times[Scope::site] = {.id = 5, .unbroken_since = now()};
    chains[Scope::site] = {};
    poll(1);
    EXPECT_EQ(in_a_window(Scope::site, began + 400ms, began + 5s), doubted);
  }
}

TEST_F(Gaps, ANewEraDoubtsTheReadsSinceTheLastTest) {
  poll(2);
  wait(30s);
  era.id = 4;
  sync();
  EXPECT_TRUE(in_a_window(Scope::cluster, 400ms, 30s));
  EXPECT_LE(lists.book(Scope::cluster).list().complete_since, kNoon);
}

TEST_F(Gaps, ANewEraTestsNothingWhileItIsTooWideForASpan) {
  poll(2);
  wait(30s);
  era.id = 4;
  for (const Scope scope : {Scope::cluster, Scope::site}) {
    replace(scope, std::nullopt);
    report.tests[scope] = {counter(), {counter(), Span{now(), now()}.padded(1s)}};
  }
  report.tested = counter();
  lists.note({.era = era, .oscillator = oscillator, .times = times}, chains, report);
  poll(1);
  EXPECT_TRUE(in_a_window(Scope::cluster, 400ms, 30s));
}

TEST_F(Gaps, OneOutlastsARestartAndSoDoesTheListBeforeIt) {
  poll(2);
  jumped += 5s;
  for (const Scope scope : kScopes) replace(scope, std::nullopt);
  ++oscillator;
  note();
  restart();
  poll(2);
  EXPECT_TRUE(in_a_window(Scope::site, 400ms, 5400ms));
  EXPECT_LE(lists.book(Scope::site).list().complete_since, kNoon);
}

TEST_F(Gaps, EachStartAndJumpBackCountsAsARebootInBoundedRoom) {
  const std::vector<Reboot>& reboots = lists.book(Scope::site).state().reboots;
  EXPECT_EQ(reboots.size(), 1);
  std::vector<ClusterTime> all{now()};
  for (int n = 0; n < 40; ++n) {
    wait(1s + n * 10ms);
    ++report.counts.jumps;
    report.doubt = {now(), now(), -1ms};
    sync();
    all.push_back(now());
  }
  EXPECT_EQ(reboots.size(), ListState::kMostReboots);
  for (const ClusterTime time : all) {
    EXPECT_TRUE(std::ranges::any_of(reboots, [&](const Reboot& reboot) {
      return reboot.from <= time && reboot.to() >= time + 2 * kDelay;
    }));
  }
}

}  // namespace
}  // namespace sc
