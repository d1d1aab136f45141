// Tokens, their conversion between scopes, and fake clocks with scopes.

#include "fixture.h"

namespace sc::test {
namespace {

using spanclk::FakeClock;
using spanclk::Time;
using Kind = spanclk::Scope;

int error_of(const auto& call) {
  try {
    call();
  } catch (const std::system_error& error) {
    return error.code().value();
  }
  return SPANCLOCK_OK;
}

int error_after(const spanclk::Clock& clock, const std::string& token) {
  return error_of([&] { clock.next_token(token); });
}

int error_converting(const spanclk::Clock& clock, const std::string& token) {
  return error_of([&] { clock.convert(token); });
}

std::string with(std::string token, size_t place, char other) {
  token.at(place) = other;
  return token;
}

constexpr Time kStart{1000s};

class Tokens : public testing::Test {
 protected:
  FakeClock cluster{kStart, 5ms};
  FakeClock east = cluster.add_scope(Kind::region, "east", -20ms, 1ms);
};

TEST_F(Tokens, AChainRisesAcrossHostsAndOneWaitCoversIt) {
  const FakeClock behind(kStart - 9ms, 5ms);
  const spanclk::Token first = cluster.next_token();
  EXPECT_EQ(first.text,
            "sc1-0000000000000000-0000000000000001-0-000000000000fa4e-000000e8d4f15b40");
  const spanclk::Token second = behind.next_token(first.text);
  EXPECT_EQ(second.id.time, first.id.time + 1ns);
  const spanclk::Span stamp = cluster.convert(second.text);
  EXPECT_EQ(stamp.earliest, second.id.time);
  EXPECT_EQ(stamp.latest, second.id.time);
}

TEST_F(Tokens, ABadOneGetsItsOwnErrorAndMovesNothing) {
  const FakeClock ahead(kStart + 1s, 5ms);
  const FakeClock later(kStart + 1s, 5ms);
  later.begin_era();
  const std::string good = FakeClock(kStart + 100ms, 5ms).next_token().text;
  std::vector<std::pair<std::string, int>> bad{
      {east.next_token().text, SPANCLOCK_ERR_FOREIGN_TOKEN},
      {with(good, 4, '1'), SPANCLOCK_ERR_FOREIGN_TOKEN},
      {later.next_token().text, SPANCLOCK_ERR_TOO_WIDE},
      {ahead.next_token().text, SPANCLOCK_ERR_FUTURE_TOKEN},
      {good.substr(0, good.size() - 16) + "7fffffffffffffff", SPANCLOCK_ERR_FUTURE_TOKEN},
      {good.substr(0, good.size() - 16) + "ffffffffffffffff", SPANCLOCK_ERR_BAD_TOKEN},
      {with(good, 2, '2'), SPANCLOCK_ERR_BAD_TOKEN},
      {good + "0", SPANCLOCK_ERR_BAD_TOKEN},
      {good + '\0', SPANCLOCK_ERR_BAD_TOKEN},
      {good + ".\n", SPANCLOCK_ERR_BAD_TOKEN},
      {good + '.' + std::string(SPANCLOCK_TOKEN_SIZE, '0'), SPANCLOCK_ERR_BAD_TOKEN}};
  for (size_t n = 0; n < good.size(); ++n) {
    bad.emplace_back(good.substr(0, n), SPANCLOCK_ERR_BAD_TOKEN);
    bad.emplace_back(with(good, n, '\xff'), SPANCLOCK_ERR_BAD_TOKEN);
  }
  for (const auto& [token, error] : bad) EXPECT_EQ(error_after(cluster, token), error) << token;
  EXPECT_EQ(cluster.next_id().time, kStart + 5ms);
  EXPECT_EQ(cluster.next_token(good + ".fields-of.a.later-release").id.time, kStart + 105ms + 1ns);
}

TEST_F(Tokens, OneFromTheWidestHostOrAnEarlierEraIsTaken) {
  const std::string widest = FakeClock(kStart + 245ms - 1ns, 250ms).next_token().text;
  cluster.begin_era();
  EXPECT_EQ(error_after(cluster, widest), SPANCLOCK_OK);
}

TEST_F(Tokens, ATrueOneIsNeverFutureWhateverTheLimits) {
  // The time is kStart + 250 ms, at the lower edge of one span and the upper edge of the other.
  const std::string token = FakeClock(kStart + 500ms, 250ms).next_token().text;
  cluster.widen(250ms);
  EXPECT_EQ(error_after(cluster, token), SPANCLOCK_ERR_TOO_WIDE);
  EXPECT_EQ(error_converting(cluster, token), SPANCLOCK_OK);
  const FakeClock strict(kStart + 250ms, 0ms);
  strict.set_limit(1ms);
  EXPECT_EQ(error_after(strict, token), SPANCLOCK_ERR_TOO_WIDE);
  EXPECT_EQ(error_converting(strict, token), SPANCLOCK_OK);
  strict.set(kStart + 250ms - 2ns);
  EXPECT_EQ(error_after(strict, token), SPANCLOCK_ERR_FUTURE_TOKEN);
}

TEST_F(Tokens, OneFromAnEraThatThisHostHasYetToHearOfIsTaken) {
  const FakeClock later(kStart + 1ms, 5ms);
  later.begin_era();
  const spanclk::Token token = later.next_token();
  EXPECT_GT(cluster.next_token(token.text).id.time, token.id.time);
  EXPECT_EQ(error_converting(east, token.text), SPANCLOCK_ERR_NO_CONVERSION);
}

TEST_F(Tokens, OnlyThisHostsScopesAreConverted) {
  const FakeClock other(kStart, 5ms);
  const FakeClock west = other.add_scope(Kind::region, "west", 0ms, 1ms);
  const FakeClock site = other.add_scope(Kind::site, "a", 0ms, 1ms);
  for (const FakeClock* clock : {&cluster, &east}) {
    for (const FakeClock* from : {&west, &site})
      EXPECT_EQ(error_converting(*clock, from->next_token().text), SPANCLOCK_ERR_FOREIGN_TOKEN);
  }
  const std::string token = cluster.next_token().text;
  EXPECT_EQ(error_converting(east, with(token, 4, '1')), SPANCLOCK_ERR_FOREIGN_TOKEN);
  EXPECT_EQ(error_converting(east, FakeClock(kStart + 1h, 0ms).next_token().text),
            SPANCLOCK_ERR_FUTURE_TOKEN);
  cluster.widen(1s);
  EXPECT_EQ(error_converting(east, token), SPANCLOCK_ERR_TOO_WIDE);
}

// Between a stamp and its conversion, each scope runs at either end of the rate limits, and each
// span has the truth at either edge.
TEST(Conversion, HoldsTheTruthAtTheExtremesOfRatesAndWidthsAndIsNoWiderThanThose) {
  constexpr double kSlow = (1 - 100e-6) * (1 - 150e-6);
  constexpr double kFast = (1 + 100e-6) * (1 + 150e-6);
  for (const Duration elapsed : std::array<Duration, 4>{-400ms, 0ms, 1s, 900s}) {
    Duration least_room = 1h;
    for (int corner = 0; corner < 16; ++corner) {
      const auto pick = [&](int bit, auto one, auto other) {
        return (corner >> bit & 1) != 0 ? one : other;
      };
      const auto moved = [&](int bit) {
        return std::chrono::round<Duration>(elapsed * pick(bit, kSlow, kFast));
      };
      const Time then = kStart + 7ms;  // the region's time when the cluster's is kStart
      const std::string token = FakeClock(kStart, 0ms).next_token().text;
      const FakeClock cluster(kStart + moved(0) + pick(1, 5ms, -5ms), 5ms);
      const Time center = then + moved(2) + pick(3, 1ms, -1ms);
      const FakeClock region =
          cluster.add_scope(Kind::region, "east", center - cluster.now().center(), 1ms);
      const spanclk::Span bounds = region.convert(token);
      EXPECT_LE(bounds.earliest, then);
      EXPECT_GE(bounds.latest, then);
      least_room = std::min({least_room, then - bounds.earliest, bounds.latest - then});
    }
    EXPECT_LT(least_room, 10us);
  }
}

TEST_F(Tokens, NoneIsConvertedAcrossANewEraOfEitherScope) {
  const std::string global = cluster.next_token().text;
  const std::string local = east.next_token().text;
  cluster.advance(1s);
  east.begin_era();
  EXPECT_EQ(error_converting(east, global), SPANCLOCK_ERR_NO_CONVERSION);
  EXPECT_EQ(error_converting(cluster, local), SPANCLOCK_ERR_NO_CONVERSION);
  cluster.advance(1s);
  EXPECT_EQ(error_converting(east, cluster.next_token().text), SPANCLOCK_OK);
  EXPECT_EQ(error_converting(cluster, east.next_token().text), SPANCLOCK_OK);
  const std::string last = cluster.next_token().text;
  cluster.begin_era();
  EXPECT_EQ(error_converting(east, last), SPANCLOCK_ERR_NO_CONVERSION);
}

TEST_F(Tokens, NoneIsConvertedThatTheSpansMayNotLastUntil) {
  const std::string soon = FakeClock(kStart + 200ms, 0ms).next_token().text;
  for (const FakeClock* clock : {&cluster, &east}) {
    clock->widen(249ms);
    EXPECT_EQ(error_converting(east, soon), SPANCLOCK_OK);
    clock->widen(250ms - 50us);
    EXPECT_EQ(error_converting(east, soon), SPANCLOCK_ERR_NO_CONVERSION);
    clock->widen(1ms);
  }
}

TEST_F(Tokens, AFakeHostsScopesMoveTogetherAndMixingThemGivesAFalseOrder) {
  const spanclk::Id global = cluster.next_id();
  east.advance(11ms);
  ASSERT_TRUE(cluster.wait_past(global.time, 0s));
  EXPECT_LT(east.next_id(), global);
  east.set(kStart);
  EXPECT_EQ(cluster.now().center(), kStart + 20ms);
  EXPECT_EQ(cluster.scope_name(Kind::region), "east");
  ASSERT_EQ(east.read_all().size(), 2);
  EXPECT_EQ(east.read_all()[0].timescale, cluster.read().timescale);
  EXPECT_EQ(east.now_utc().center().time_since_epoch(), 1000s + 20ms);

  for (const Kind kind : {Kind::cluster, Kind::region, static_cast<Kind>(3)})
    EXPECT_EQ(error_of([&] { cluster.add_scope(kind, "x", 0ms, 0ms); }), SPANCLOCK_ERR_ARGUMENT);
  EXPECT_EQ(error_of([&] { east.add_scope(Kind::site, "x", Duration::min(), 0ms); }),
            SPANCLOCK_ERR_ARGUMENT);
  const FakeClock orphan = FakeClock(kStart, 0ms).add_scope(Kind::site, "x", 1ms, 0ms);
  EXPECT_EQ(orphan.now().latest, kStart + 1ms);
}

class TokensOnAPage : public PageTest {
 protected:
  TokensOnAPage() {
    host.move_to("jersey", "secaucus");
    host.leads = {{0h, 1h, 2h}};
    host.sync(1ms);
  }

  Host host{page};
};

TEST_F(TokensOnAPage, EachScopesStampIsConvertedIntoEveryOtherByAFreshHandle) {
  const std::array<std::pair<const char*, Duration>, 3> scopes{
      {{"cluster", 0h}, {"jersey", 1h}, {"site", 2h}}};
  for (const auto& [from, from_lead] : scopes) {
    const spanclk::Token token = spanclk::Clock(page, from).next_token();
    host.sync(2ms, 0ms);
    for (const auto& [to, to_lead] : scopes) {
      const spanclk::Span bounds = spanclk::Clock(page, to).convert(token.text);
      EXPECT_LE(bounds.earliest, token.id.time - from_lead + to_lead);
      EXPECT_GE(bounds.latest, token.id.time - from_lead + to_lead);
      EXPECT_LT(bounds.half_width(), 10min);
    }
  }
}

TEST_F(TokensOnAPage, NoStampIsConvertedBetweenScopesInDifferentEras) {
  const spanclk::Clock cluster(page);
  const spanclk::Clock site(page, "site");
  Slot later = host.sync(1ms);
  Slot slot = later;
  slot.estimate.span = {slot.estimate.span.earliest + 2h, slot.estimate.span.latest + 2h};
  ++later.era.id;
  host.publish(PerScope<Slot>{{later, Slot{}, slot}});
  EXPECT_EQ(error_converting(site, cluster.next_token().text), SPANCLOCK_ERR_NO_CONVERSION);
  EXPECT_EQ(error_converting(cluster, site.next_token().text), SPANCLOCK_ERR_NO_CONVERSION);
}

TEST_F(TokensOnAPage, NoStampIsConvertedAcrossAResumeOfEitherScope) {
  const spanclk::Clock cluster(page);
  const spanclk::Clock site(page, "site");
  const std::string of_cluster = cluster.next_token().text;
  const std::string of_site = site.next_token().text;
  std::this_thread::sleep_for(5ms);
  host.terms[Scope::site].unbroken_since = true_time() + 2h;
  host.sync(1ms);
  EXPECT_EQ(error_converting(site, of_cluster), SPANCLOCK_ERR_NO_CONVERSION);
  EXPECT_EQ(error_converting(cluster, of_site), SPANCLOCK_ERR_NO_CONVERSION);
  EXPECT_EQ(error_converting(site, of_site), SPANCLOCK_OK);
  EXPECT_EQ(error_converting(spanclk::Clock(page, "jersey"), of_cluster), SPANCLOCK_OK);
  EXPECT_EQ(error_converting(cluster, site.next_token().text), SPANCLOCK_OK);
}

TEST_F(TokensOnAPage, ALeasedSpanReachesNoFurtherThanItsExpiry) {
  const Era lenient{1, 100, 150, 10min};
  host.sync(1ms, 1ms, lenient);
  const spanclk::Clock cluster(page);
  const spanclk::Clock site(page, "site");
  const auto error_ahead = [](const spanclk::Clock& from, const spanclk::Clock& to, Duration by) {
    const spanclk::Token now = from.next_token();
    const int64_t time = (now.id.time + by).time_since_epoch().count();
    return error_converting(
        to, fmt::format("{}{:016x}", now.text.substr(0, now.text.size() - 16), time));
  };
  EXPECT_EQ(error_ahead(site, cluster, 10min), SPANCLOCK_OK);
  host.terms[Scope::site].lease = {true_time() + 2h + 9min};
  host.sync(1ms, 1ms, lenient);
  EXPECT_EQ(error_ahead(site, cluster, 1min), SPANCLOCK_OK);
  EXPECT_EQ(error_ahead(site, cluster, 10min), SPANCLOCK_ERR_NO_CONVERSION);
  EXPECT_EQ(error_ahead(cluster, site, 10min), SPANCLOCK_ERR_NO_CONVERSION);
}

TEST_F(TokensOnAPage, ARefusedScopeOrANewEraEndsConversions) {
  const spanclk::Clock cluster(page);
  const spanclk::Clock site(page, "site");
  const std::string token = cluster.next_token().text;
  const Slot narrow = host.sync(1ms);
  host.publish(PerScope<Slot>{{host.sync(1s), narrow, narrow}});
  EXPECT_EQ(error_converting(site, token), SPANCLOCK_ERR_TOO_WIDE);
  Era next = kEra;
  ++next.id;
  host.sync(1ms, 1ms, next);
  EXPECT_EQ(error_converting(site, token), SPANCLOCK_ERR_NO_CONVERSION);
  EXPECT_EQ(error_after(cluster, token), SPANCLOCK_OK);
}

}  // namespace
}  // namespace sc::test
