#include "programs/agent_daemon/margin_book.h"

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
      chains[scope].advance({{}, kEra, answer}, false);
      report.tests[scope] = {counter(), answer};
    }
    report.tested = counter();
    book.note(chains, oscillator, report);
  }
  void poll(int times, std::initializer_list<Scope> scopes = {Scope::cluster, Scope::site}) {
    for (int n = 0; n < times; ++n) {
      wait(200ms);
      sync(scopes);
    }
  }

  Duration margin_of(Scope scope, const Span& span) const {
    const MarginList& list = book.lists()[scope];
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

  MarginBook book;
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
  ASSERT_EQ(book.lists().cluster().steps.size(), 1);
  EXPECT_EQ(book.lists().cluster().steps[0].margin, MarginBook::kUnit);
  EXPECT_GE(book.lists().cluster().steps[0].until, now());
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
  EXPECT_EQ(book.lists().cluster().steps.back().margin, MarginBook::kUnit);
}

TEST_F(Margins, ASilenceOutlastsARestart) {
  poll(3);
  jumped -= 3ms;
  wait(25s);
  book = {book.lists(), {{chains.cluster().slot(), {}, chains[Scope::site].slot()}}, report.tested};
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
  book.note(chains, ++oscillator, report);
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

}  // namespace
}  // namespace sc
