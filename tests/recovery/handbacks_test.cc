#include "protocol/recovery/handbacks.h"

#include <gmock/gmock.h>

namespace sc {
namespace {

constexpr Era kEra{3, 100, 150, 250ms};
constexpr Era kLaterEra{4, 100, 150, 250ms};
constexpr Instant kNow{9, LocalTime{10s}};
constexpr ClusterTime kTrue{1000h};
constexpr SiteId kSite = 1;
constexpr ScopeId kRegion = 5;

// A host whose span is 1 ms to each side of the true time, plus `error`.
Handback from_host(uint32_t ip, Duration error = 0ns, const Era& era = kEra,
                   Duration half_width = 1ms) {
  const Span span = Span{kTrue + error, kTrue + error}.padded(half_width);
  return {
      .key = 1,
      .from = Address::v4(ip, 1000),
      .era = era,
      .times = {{HandedTime{kClusterScope, span, kTrue + std::min(error, 0ns) - 1s, span.latest}}},
      .received = kNow,
      .echo_replied = kNow};
}

// A server that has rebooted, two seconds after its last frame.
class HandingBack : public testing::Test {
 protected:
  void add(const Handback& handback) { handbacks.add(handback, kNow, {}, known.own_scopes); }
  void add_hosts(uint32_t count, Duration error = 0ns, const Era& era = kEra,
                 Duration half_width = 1ms) {
    for (uint32_t n = 0; n < count; ++n) {
      Handback handback = from_host(++last_ip, error, era, half_width);
      handback.site = hosts_site;
      add(handback);
    }
  }
  std::optional<Handbacks::Agreed> take(Duration after = 1s) {
    for (auto& scope : known.scopes.all) {
      scope.frame = &frame;
      scope.backing = backing;
      scope.era = kEra;
    }
    return handbacks.take(kNow.ticks + after, known);
  }
  // Whether the hosts give the true time of `era`, as narrowly as honest ones know it.
  bool truth_wins(const Era& era = kEra, Duration after = 1s) {
    const auto agreed = take(after);
    const Span honest = aged(Span{kTrue, kTrue}.padded(1ms), after, after, era.rates());
    return agreed && agreed->eras.cluster() == era && agreed->estimates.cluster()->span == honest &&
           agreed->estimates.cluster()->basis == kTrue - 1s;
  }

  Frame frame{
      .era = kEra,
      .horizon = kTrue - 1s,
      .saved_horizon = kTrue + 3s,
      .timelines = {
          {.id = kClusterScope,
           .rows = {{.site = kSite, .pin = {kTrue - 2s, kTrue - 2s + 2ms}, .reserve = 1ms}}}}};
  Handbacks::Known known{.site = kSite, .scopes = {{{{kClusterScope}, {kRegion}, {kSite}}}}};
  Handbacks::Backing backing;
  Handbacks handbacks;
  SiteId hosts_site = 0;
  uint32_t last_ip = 100;
};

TEST_F(HandingBack, TheBlindSpotIsTheErrorThatOtherSitesCannotShow) {
  const auto blind_spot = [&] { return take(2s).value().blind_spot; };
  const Duration drift = aged({}, 2s, 2s, kEra.rates()).half_width();
  hosts_site = kSite;
  add_hosts(5);
  EXPECT_EQ(blind_spot(), std::nullopt) << "with one site, most hosts decide";

  handbacks = {};
  add_hosts(5);
  hosts_site = 2;
  add_hosts(5, 0ns, kEra, 30ms);
  EXPECT_EQ(blind_spot(), 31ms + 2 * drift);

  handbacks = {};
  hosts_site = kSite;
  add_hosts(5);
  known.electorate.other_sites = {2};
  known.scopes.cluster().span = Span{kTrue + 2s, kTrue + 2s}.padded(8ms);
  EXPECT_EQ(blind_spot(), 9ms + drift) << "that site's servers have kept the time";
}

TEST_F(HandingBack, AMinorityOfWrongHostsIsOutvoted) {
  add_hosts(7, 1h);
  add_hosts(8);
  EXPECT_TRUE(truth_wins());
}

// Hosts on one hypervisor freeze together, and their upper edges then cover the step.
TEST_F(HandingBack, FrozenHostsThatCannotReadDoNotOutvoteSoundOnes) {
  add_hosts(5, -450ms, kEra, 451ms);
  add_hosts(3);
  EXPECT_TRUE(truth_wins());
}

TEST_F(HandingBack, AShortFreezeWidensWhatHostsGive) {
  add_hosts(3, -20ms, kEra, 21ms);
  EXPECT_GT(take().value().estimates.cluster().value().span.latest, kTrue + 1s);
}

TEST_F(HandingBack, HostsThatCannotReadGiveNothingEvenOnAnOperatorsWord) {
  for (const bool vouched : {false, true}) {
    backing.hosts_vouched = vouched;
    add_hosts(2);
    add_hosts(vouched ? 0 : 5, 0ns, kEra, 251ms);
    EXPECT_EQ(take().has_value(), vouched);
    add_hosts(5, 0ns, kEra, 251ms);
    EXPECT_FALSE(take());
  }
}

// The operator switches the wrong hosts off, and then vouches for the one that is left.
TEST_F(HandingBack, AnOperatorsWordCoversNoHostThatHasGone) {
  for (const uint32_t wrong : {1, 2}) {
    handbacks = {};
    backing.hosts_vouched = false;
    add_hosts(wrong, -400ms);
    add(from_host(1));
    EXPECT_FALSE(take());
    backing.hosts_vouched = true;
    add(from_host(1));
    EXPECT_TRUE(truth_wins()) << wrong;
  }
}

TEST_F(HandingBack, OneClockAtThreeAddressesIsOneHost) {
  for (uint32_t ip = 1; ip <= 3; ++ip) {
    Handback moved = from_host(ip, 1h, kEra, 200ms);
    moved.clock = 7;
    add(moved);
  }
  backing.frames_lost = true;
  EXPECT_FALSE(take());
}

// It has been cut off for so long that it can read only in its site's scope.
Handback from_cut_off_host(uint32_t ip, const Era& sites_era) {
  Handback handback = from_host(ip, 0ns, kEra, 300ms);
  handback.times[Scope::site] = from_host(ip).times.cluster();
  handback.times[Scope::site].id = kSite;
  if (sites_era != kEra) handback.own_eras[Scope::site] = sites_era;
  return handback;
}

TEST_F(HandingBack, ASiteWithItsOwnSteererNeedsNoClusterTime) {
  backing.frames_lost = true;
  for (const bool own_scopes : {false, true}) {
    known.own_scopes = own_scopes;
    for (uint32_t ip = 1; ip <= 3; ++ip) add(from_cut_off_host(ip, kLaterEra));
    const Handbacks::Agreed agreed = take().value_or(Handbacks::Agreed{});
    EXPECT_FALSE(agreed.estimates.cluster());
    EXPECT_EQ(agreed.estimates[Scope::site] && agreed.eras[Scope::site] == kLaterEra, own_scopes);
  }
}

TEST_F(HandingBack, HostsInTwoErasOfASiteDoNotAddUp) {
  backing.frames_lost = known.own_scopes = true;
  for (uint32_t ip = 1; ip <= 3; ++ip) add(from_cut_off_host(ip, ip == 1 ? kEra : kLaterEra));
  EXPECT_FALSE(take());
}

TEST_F(HandingBack, OneHostCountsOnce) {
  for (int n = 0; n < 20; ++n) add(from_host(1));
  EXPECT_FALSE(take(1min));
}

TEST_F(HandingBack, FewerThanThreeThatAgreeGiveNothingHoweverLongTheyHaveWaited) {
  for (const bool frames_lost : {false, true}) {
    backing.frames_lost = frames_lost;
    for (const uint32_t hosts : {1, 2}) {
      handbacks = {};
      add_hosts(hosts);
      EXPECT_FALSE(take(1min));
    }
    handbacks = {};
    add_hosts(2);
    add_hosts(1, 1h);
    EXPECT_FALSE(take(1min));
    add_hosts(3);
    EXPECT_TRUE(truth_wins());
  }
}

TEST_F(HandingBack, OneHostIsEnoughOnAnOperatorsWord) {
  backing.frames_lost = backing.hosts_vouched = true;
  add_hosts(1);
  EXPECT_TRUE(truth_wins());
}

TEST_F(HandingBack, NeitherOfTwoVouchedHostsThatAreFarApartWins) {
  backing.frames_lost = backing.hosts_vouched = true;
  add_hosts(1, 60s);
  add_hosts(1);
  const Span span = take().value().estimates.cluster().value().span;
  EXPECT_LT(span.earliest, kTrue + 1s);
  EXPECT_GT(span.latest, kTrue + 61s);
}

class HandingBackScopes : public HandingBack {
 protected:
  // Their span in `scope` is 50 us to each side.
  void add_in(Scope scope, ScopeId id, uint32_t count, Duration error = 0ns) {
    for (uint32_t n = 0; n < count; ++n) {
      Handback handback = from_host(++last_ip);
      const Span span = Span{kTrue + error, kTrue + error}.padded(50us);
      handback.times[scope] = {id, span, kTrue - 1s, span.latest};
      add(handback);
    }
  }
};

TEST_F(HandingBackScopes, EachHasAVoteOfItsOwnHosts) {
  add_in(Scope::site, kSite, 3);
  add_in(Scope::site, kSite, 1, 500us);
  add_in(Scope::site, kSite + 1, 8, 700us);
  const auto estimates = take().value().estimates;
  EXPECT_EQ(estimates[Scope::site].value().span,
            aged(Span{kTrue, kTrue + 500us}.padded(50us), 1s, 1s, kEra.rates()));
  EXPECT_FALSE(estimates[Scope::region]);
}

TEST_F(HandingBackScopes, EachNeedsThreeHostsOfItsOwn) {
  add_in(Scope::region, kRegion, 2);
  add_hosts(3);
  EXPECT_FALSE(take().value().estimates[Scope::region]);
}

TEST_F(HandingBackScopes, HostsDoNotOverruleTheServersSpanInOne) {
  known.scopes[Scope::site].span = Span{kTrue + 1s, kTrue + 1s}.padded(100us);
  add_in(Scope::site, kSite, 3, 900us);
  EXPECT_FALSE(take().value().estimates[Scope::site]);
}

TEST_F(HandingBack, AnEchoOfAnotherOscillatorOrFromBeforeAJumpProvesNothing) {
  Handback stale = from_host(1);
  stale.echo_replied = {8, kNow.ticks};
  add(stale);
  handbacks.add(from_host(2), kNow, kNow.ticks + 1ns, false);
  EXPECT_FALSE(take(5s));
}

TEST_F(HandingBack, AnAddressHasOneVoteHoweverManyPortsAndKeysItUses) {
  for (uint16_t n = 0; n < 100; ++n) {
    Handback forged = from_host(1, 500ms);
    forged.from.port = n;
    forged.key = n;
    add(forged);
  }
  EXPECT_FALSE(take(0s));
  add_hosts(3);
  EXPECT_TRUE(truth_wins());
}

TEST_F(HandingBack, HostsBehindOneAddressCountAsOneAndOutvoteEachOther) {
  for (const bool vouched : {false, true}) {
    backing.hosts_vouched = vouched;
    for (uint16_t port = 0; port < 5; ++port) {
      Handback handback = from_host(1, port < 3 ? 0ms : port * 500ms - 1750ms);
      handback.from.port = port;
      handback.times.cluster().basis = kTrue - 1s;
      add(handback);
    }
    EXPECT_EQ(truth_wins(), vouched);
  }
}

TEST_F(HandingBack, ForgedAddressesOfOneKeyHoldUpTheVoteButDoNotSetTheTime) {
  add_hosts(1000, 500ms);
  EXPECT_FALSE(take(0s));
  for (uint32_t ip = 1; ip <= 16; ++ip) {
    Handback honest = from_host(ip);
    honest.key = 2 + ip % 2;
    add(honest);
  }
  EXPECT_FALSE(take());
}

// Whichever group is the wrong one, the server sees the same.
TEST_F(HandingBack, NeitherMostKeysNorMostAddressesSetTheTimeAlone) {
  for (const SiteId site_of_many : {kSite, SiteId{2}}) {
    for (const Duration error_of_many : {0ms, 200ms}) {
      handbacks = {};
      hosts_site = site_of_many;
      add_hosts(40, error_of_many);
      for (uint32_t ip = 1; ip <= 16; ++ip) {
        Handback few = from_host(ip, error_of_many - 200ms);
        few.key = 2 + ip % 2;
        add(few);
      }
      const auto agreed = take();
      ASSERT_TRUE(agreed);
      const Span span = agreed->estimates.cluster()->span;
      EXPECT_LT(span.earliest, kTrue + 1s);
      EXPECT_GT(span.latest, kTrue + 1s);
      EXPECT_LT(span.half_width(), 102ms);
    }
  }
}

// Hosts of site 1 ask their own servers at once, and those of sites 2 and 3 come later.
class HandingBackAcrossSites : public HandingBack {
 protected:
  HandingBackAcrossSites() { known.electorate.other_sites = {2, 3}; }
  void add_site(SiteId site, uint32_t count, Duration error = 0ns, uint64_t key = 1) {
    for (uint32_t n = 0; n < count; ++n) {
      Handback handback = from_host(++last_ip, error);
      handback.site = site;
      handback.key = key;
      add(handback);
    }
  }
};

TEST_F(HandingBackAcrossSites, NoSitesHostsDecideAlone) {
  add_site(kSite, 6, 50ms);
  EXPECT_FALSE(take(1400ms));
  add_site(2, 4);
  add_site(3, 4);
  EXPECT_TRUE(truth_wins(kEra, 1500ms));
}

TEST_F(HandingBackAcrossSites, NorDoThoseOfALargeOneAndFullSamplesEndTheWait) {
  add_site(kSite, 1000, 50ms);
  add_site(2, 1000);
  EXPECT_FALSE(take(500ms));
  add_site(3, 59);
  EXPECT_THAT(handbacks.sampled(), testing::ElementsAre(HostGroup{1, kSite}, HostGroup{1, 2}));
  EXPECT_FALSE(take(500ms));
  add_site(3, 1);
  EXPECT_TRUE(truth_wins(kEra, 500ms));
  EXPECT_THAT(handbacks.sampled(), testing::IsEmpty());
}

TEST_F(HandingBackAcrossSites, ASiteThatIsCutOffGoesByItsOwnHostsAndItsAnchorsCountFirst) {
  add_site(kSite, 3);
  known.electorate.reaches_it = false;
  EXPECT_FALSE(take(1500ms));
  known.electorate.reaches_it = true;
  EXPECT_TRUE(truth_wins(kEra, 1500ms));
}

TEST_F(HandingBackAcrossSites, AServerThatHasASpanWaitsForNoOtherSite) {
  known.scopes.cluster().span = Span{kTrue, kTrue + 1s}.padded(100ms);
  add_site(kSite, 3);
  EXPECT_TRUE(truth_wins(kEra, 800ms));
}

TEST_F(HandingBackAcrossSites, ForgedSitesOfOneKeyHoldUpTheVoteButDoNotSetTheTime) {
  for (SiteId site = 1; site <= 100; ++site) add_site(site, 60, 500ms);
  for (const uint64_t key : {2, 3}) add_site(2, 8, 0ns, key);
  EXPECT_FALSE(take(1500ms));
}

TEST_F(HandingBack, EightWrongHostsThatAskFirstDoNotOutvoteNine) {
  known.scopes.cluster().span = Span{kTrue, kTrue + 1s}.padded(100ms);
  add_hosts(8, 50ms);
  add_hosts(7);
  EXPECT_FALSE(take(0s));
  add_hosts(2);
  EXPECT_TRUE(truth_wins());
}

TEST_F(HandingBack, ASampleThatIsSplitIsTakenLarger) {
  add_hosts(40, 50ms);
  add_hosts(20);
  EXPECT_FALSE(take());
  add_hosts(140);
  EXPECT_TRUE(truth_wins());
}

TEST_F(HandingBack, TheFirstHostDoesNotWinWhileOthersHaveYetToEcho) {
  add_hosts(1, 500ms);
  for (const uint32_t ip : {1, 2, 3}) {
    Handback first = from_host(ip);
    first.echo_replied.reset();
    add(first);
  }
  EXPECT_FALSE(take(1500ms));
  for (const uint32_t ip : {1, 2, 3}) add(from_host(ip));
  EXPECT_TRUE(truth_wins(kEra, 1500ms));
}

TEST_F(HandingBack, ThreeHostsOfTheSiteMayNarrowWhatFarOnesSayButNotOverruleThem) {
  const auto add_near = [&](uint32_t count, Duration error) {
    for (uint32_t ip = 1; ip <= count; ++ip) {
      Handback near = from_host(ip, error);
      near.site = kSite;
      add(near);
    }
    add_hosts(5, 0ns, kEra, 20ms);
  };
  add_near(3, 0ns);
  EXPECT_TRUE(truth_wins());
  for (const auto& [count, error] : {std::pair{2, 10ms}, std::pair{3, 500ms}}) {
    handbacks = {};
    add_near(count, error);
    EXPECT_GE(take().value().estimates.cluster().value().span.half_width(), 20ms);
  }
}

TEST_F(HandingBack, OneHostOfAnotherEraEvictsNobody) {
  backing.frames_lost = true;
  for (const Era& odd : {kLaterEra, Era{2, 100, 150, 250ms}, Era{3, 1, 1, 250ms}}) {
    add_hosts(2);
    add_hosts(1, 1h, odd);
    add_hosts(1);
    EXPECT_TRUE(truth_wins());
  }
}

TEST_F(HandingBack, AnOutvotedHostDoesNotRaiseTheBasis) {
  backing.frames_lost = true;
  add_hosts(3);
  Handback wild = from_host(1, 1h);
  wild.times.cluster().basis = wild.times.cluster().span.earliest;
  add(wild);
  Handback forged = from_host(2);
  forged.times.cluster().basis = kTrue + 1h;
  add(forged);
  EXPECT_TRUE(truth_wins());
}

// The upper edge that a request carries plays no part in the vote, so it can be anything.
TEST_F(HandingBack, OneHostThatClaimsAWideSpanNeitherRaisesTheBasisNorVetoes) {
  for (const bool frames_lost : {false, true}) {
    backing.frames_lost = frames_lost;
    add_hosts(14);
    Handback forged = from_host(1);
    forged.times.cluster().basis = forged.times.cluster().span.latest = kTrue + 8766h;
    add(forged);
    const auto agreed = take();
    EXPECT_TRUE(agreed) << frames_lost;
    if (agreed) {
      EXPECT_LT(agreed->estimates.cluster()->basis - kTrue, 2min) << frames_lost;
    }
  }
}

TEST_F(HandingBack, OneStaleHostDoesNotDecideForAServerWhoseFrameIsOld) {
  frame.horizon = frame.saved_horizon = kTrue - 5s;  // as its disk had it before a reboot
  frame.timelines.front().rows.front().pin = {kTrue - 6s, kTrue - 6s + 2ms};
  add_hosts(14);
  Handback wild = from_host(1, 500ms);
  wild.times.cluster().basis = kTrue - 6s;
  add(wild);
  EXPECT_FALSE(take());
}

TEST_F(HandingBack, AnUnknownEraIsTakenOnlyIfFramesMayBeLost) {
  add_hosts(15, 0ns, kLaterEra);
  EXPECT_FALSE(take());
  backing.frames_lost = true;
  add_hosts(15, 0ns, kLaterEra);
  EXPECT_TRUE(truth_wins(kLaterEra));
  frame = {};
  handbacks = {};
  add_hosts(15);
  EXPECT_TRUE(truth_wins());
}

TEST_F(HandingBack, NobodyChangesTheLimitsOfAKnownEraOrUsesUpTheIds) {
  backing.frames_lost = true;
  for (const Era& forged : {Era{3, 1, 1, 250ms}, Era{~uint64_t{0}, 100, 150, 250ms}}) {
    add_hosts(15, 0ns, forged);
    EXPECT_FALSE(take());
  }
}

TEST_F(HandingBack, HostsLeftBehindInAnEndedEraDoNotHoldBackTheNext) {
  backing.frames_lost = true;
  add_hosts(10, 0ns, kEra, 400ms);
  add_hosts(3, 0ns, kLaterEra);
  EXPECT_TRUE(truth_wins(kLaterEra));
}

TEST_F(HandingBack, TimeNeverGoesBackPastASavedPin) {
  backing.frames_lost = true;
  add_hosts(15, -1min);
  EXPECT_FALSE(take());
}

TEST_F(HandingBack, ASpanLongAfterTheLastFrameMustBeWide) {
  add_hosts(15, 5min);
  EXPECT_FALSE(take());
  add_hosts(15, 5min, kEra, 75ms);
  EXPECT_TRUE(take());
}

TEST_F(HandingBack, HostsNeitherOverruleServersNorNarrowASitePastItsOwnWidth) {
  hosts_site = kSite;
  known.scopes.cluster().span = Span{kTrue, kTrue}.padded(8ms);
  backing.frames_lost = true;
  add_hosts(60, 20ms);
  EXPECT_FALSE(take(0s));
  add_hosts(60, 0ns, kLaterEra);
  EXPECT_FALSE(take(0s));
  add_hosts(60, 5ms, kEra, 10us);
  EXPECT_FALSE(take(0s));
  add_hosts(60, 8900us);
  EXPECT_FALSE(take(0s));
  add_hosts(60);
  EXPECT_TRUE(truth_wins(kEra, 0s));
}

TEST_F(HandingBack, ALatePacketDoesNotSpoilAHostsVote) {
  for (uint32_t ip = 1; ip <= 3; ++ip) {
    add(from_host(ip));
    add(from_host(ip, 0ns, kEra, 100ms));
  }
  EXPECT_TRUE(truth_wins());
}

TEST_F(HandingBack, ARecentSpanNeitherEndsTheCreditOfMostNorLendsThemAnEdge) {
  const auto add_recent = [&] {
    Handback recent = from_host(++last_ip, 0ns, kEra, 10us);
    recent.times.cluster().basis = kTrue + 2s;
    add(recent);
  };
  add_hosts(2, 0ns, kEra, 500us);
  add_hosts(1);
  add_recent();
  add_recent();
  EXPECT_TRUE(truth_wins());
}

TEST_F(HandingBack, HostsMayBearOutASpanThatIsNarrowerThanItsPins) {
  hosts_site = kSite;
  known.scopes.cluster().span = Span{kTrue, kTrue}.padded(200us);
  add_hosts(60);
  EXPECT_TRUE(truth_wins(kEra, 0s));
}

// Each wrong span still touches the sound one, so all three seem to agree.
TEST_F(HandingBack, TwoWrongHostsOfThreeSetNoEdge) {
  for (const Duration error : {1800us, -1800us}) {
    handbacks = {};
    add_hosts(2, error);
    add_hosts(1);
    const Span span = take(800ms).value().estimates.cluster().value().span;
    EXPECT_LE(span.earliest, kTrue + 800ms);
    EXPECT_GE(span.latest, kTrue + 800ms);
  }
}

TEST_F(HandingBack, TwoWrongHostsOfTheSiteSetNoEdgeWithinWhatFarOnesAllow) {
  for (const Duration error : {-8ms, -8ms, 0ms}) {
    Handback near = from_host(++last_ip, error);
    near.site = kSite;
    add(near);
  }
  add_hosts(7, 0ns, kEra, 16ms);
  EXPECT_GE(take().value().estimates.cluster().value().span.latest, kTrue + 1s);
}

TEST_F(HandingBack, OneClockWithThreeKeysIsOneHost) {
  for (const bool others : {false, true}) {
    for (uint32_t n = 1; n <= 3; ++n) {
      Handback agent = from_host(n, 100ms);
      agent.key = n;
      agent.clock = 7;
      add(agent);
    }
    add_hosts(others ? 3 : 0);
    EXPECT_TRUE(others ? truth_wins() : !take());
  }
}

TEST_F(HandingBack, HostsThatCanNoLongerReadAtTheCountGiveNothing) {
  add_hosts(3, 0ns, kEra, 249'900us);
  EXPECT_FALSE(take());
}

TEST_F(HandingBack, HostsThatCannotReadTakeNoPlaceFromThoseThatCan) {
  add_hosts(110, 1s, kEra, 1001ms);
  add_hosts(3);
  EXPECT_TRUE(truth_wins());
}

TEST_F(HandingBackScopes, HostsThatAreOutvotedInTheClustersHaveNoVoteInAnother) {
  for (int frozen = 0; frozen < 4; ++frozen) {
    Handback handback = from_host(++last_ip, -50ms);
    handback.times[Scope::site] = handback.times.cluster();
    handback.times[Scope::site].id = kSite;
    add(handback);
  }
  add_in(Scope::site, kSite, 3);
  add_hosts(7);
  EXPECT_EQ(take().value().estimates[Scope::site].value().span,
            aged(Span{kTrue, kTrue}.padded(50us), 1s, 1s, kEra.rates()));
}

TEST_F(HandingBackScopes, MostOfASitesHostsDoNotOutvoteThreeThatFarOnesCannotFault) {
  for (int near = 0; near < 7; ++near) {
    Handback handback = from_host(++last_ip, near < 4 ? -5ms : 0ms);
    handback.site = kSite;
    handback.times[Scope::site] = handback.times.cluster();
    handback.times[Scope::site].id = kSite;
    add(handback);
  }
  add_hosts(7, 0ms, kEra, 40ms);
  const auto estimates = take().value().estimates;
  for (const Scope scope : {Scope::cluster, Scope::site}) {
    EXPECT_EQ(estimates[scope].value().span,
              aged(Span{kTrue - 6ms, kTrue + 1ms}, 1s, 1s, kEra.rates()));
  }
}

TEST_F(HandingBackScopes, NorThreeWhoseSpansOverlapTheirs) {
  for (int near = 0; near < 7; ++near) {
    Handback handback = from_host(++last_ip, near < 4 ? -1500us : 0us);
    handback.site = kSite;
    handback.times[Scope::site] = handback.times.cluster();
    handback.times[Scope::site].id = kSite;
    add(handback);
  }
  add_hosts(7, 0ms, kEra, 40ms);
  const auto estimates = take().value().estimates;
  for (const Scope scope : {Scope::cluster, Scope::site}) {
    EXPECT_EQ(estimates[scope].value().span,
              aged(Span{kTrue - 2500us, kTrue + 1ms}, 1s, 1s, kEra.rates()));
  }
}

TEST_F(HandingBackScopes, TheyDoIfTheyAreMostOfAll) {
  for (const auto& [sound, far] : {std::pair{4U, 0U}, {9U, 3U}}) {
    handbacks = {};
    add_in(Scope::site, kSite, sound);
    add_in(Scope::site, kSite, 3, 5ms);
    add_hosts(far);
    EXPECT_EQ(take().value().estimates[Scope::site].value().span,
              aged(Span{kTrue, kTrue}.padded(50us), 1s, 1s, kEra.rates()));
  }
}

// The host jumped 20 ms and was challenged. It reads rightly again, but votes with its old spans.
TEST_F(HandingBack, AnOperatorsWordIsOfWhatAChallengedHostReads) {
  backing.hosts_vouched = true;
  Handback handback = from_host(++last_ip, 20ms);
  handback.site = kSite;
  handback.times[Scope::site] = handback.times.cluster();
  handback.times[Scope::site].id = kSite;
  handback.present = {Span{kTrue - 1ms, kTrue + 30ms}, kTrue - 1s};
  add(handback);
  const auto estimates = take().value().estimates;
  for (const Scope scope : {Scope::cluster, Scope::site})
    EXPECT_LE(estimates[scope].value().span.earliest, kTrue + 1s);
}

// Seven hosts of the site agree, and the others are off by an error that far hosts can't show.
class HandingBackDissent : public HandingBack {
 protected:
  void add_near(uint32_t count, Duration error, Duration half_width = 1ms) {
    for (uint32_t n = 0; n < count; ++n) {
      Handback handback = from_host(++last_ip, error, kEra, half_width);
      handback.site = kSite;
      handback.times[Scope::site] = handback.times.cluster();
      handback.times[Scope::site].id = kSite;
      add(handback);
    }
  }
  enum class Challenged : uint8_t { nobody, the_dissenter, both_sides };
  using enum Challenged;

  // Checks the count in both scopes.
  Challenged gives(Duration earliest, Duration latest) {
    const Handbacks::Agreed agreed = take().value();
    for (const Scope scope : {Scope::cluster, Scope::site}) {
      EXPECT_EQ(agreed.estimates[scope].value().span,
                aged(Span{kTrue + earliest, kTrue + latest}, 1s, 1s, kEra.rates()));
    }
    handbacks = {};
    const auto& contest = agreed.contests[Scope::site];
    if (!contest) return nobody;
    return contest->crossed() ? both_sides : the_dissenter;
  }
  void SetUp() override { add_near(7, 0ms); }
};

TEST_F(HandingBackDissent, OneHostIsCoveredAndChallenged) {
  add_near(1, 5ms);
  add_hosts(8, 0ms, kEra, 40ms);
  EXPECT_EQ(gives(-1ms, 6ms), the_dissenter);
}

TEST_F(HandingBackDissent, OneThatOverlapsTheOthersIsCoveredWithNoChallenge) {
  add_near(1, -1ms);
  add_hosts(8, 0ms, kEra, 40ms);
  EXPECT_EQ(gives(-2ms, 1ms), nobody);
}

TEST_F(HandingBackDissent, AStaleHostAndOneThatHasDriftedCostNothing) {
  add_near(1, 3ms, 30ms);
  add_near(1, 300us);
  add_hosts(9, 0ms, kEra, 40ms);
  EXPECT_EQ(gives(-1ms, 1ms), nobody);
}

TEST_F(HandingBackDissent, NorDoesOneThatTheFarHostsRuleOut) {
  add_near(1, 100ms);
  add_hosts(8, 0ms, kEra, 40ms);
  EXPECT_EQ(gives(-1ms, 1ms), nobody);
}

TEST_F(HandingBackDissent, FarHostsThatNoLongerAskStillCount) {
  known.scopes.cluster().span = Span{kTrue + 1s, kTrue + 1s}.padded(40ms);
  add_near(2, 5ms);
  EXPECT_EQ(gives(-1ms, 1ms), nobody) << "another site's servers kept the time";
  known.electorate.time_was_kept = false;
  add_near(7, 0ms);
  add_near(2, 5ms);
  add_near(1, -100ms);
  EXPECT_EQ(gives(-1ms, 6ms), both_sides);
}

// Four of the site's seven hosts lost 5 ms, which the far ones are too wide to show.
class HandingBackAfterAFreeze : public HandingBack {
 protected:
  void add_near(uint32_t first, uint32_t last, ClusterTime basis = kTrue - 1s) {
    for (uint32_t ip = first; ip <= last; ++ip) {
      Handback handback = from_host(ip, ip <= 4 ? -5ms : 0ms);
      handback.site = kSite;
      handback.times.cluster().basis = basis;
      handback.times[Scope::site] = handback.times.cluster();
      handback.times[Scope::site].id = kSite;
      add(handback);
    }
  }
  bool holds_the_truth(Duration after = 1s) {
    return take(after).value().estimates[Scope::site].value().span.latest >= kTrue + after;
  }
};

TEST_F(HandingBackAfterAFreeze, TheCountWaitsForHostsThatHadBackedOff) {
  add_near(1, 4);
  add_hosts(60, 0ms, kEra, 40ms);
  EXPECT_FALSE(take(kLongestRetry));
  add_near(5, 7);
  EXPECT_TRUE(holds_the_truth(800ms));
}

TEST_F(HandingBackAfterAFreeze, AndForThoseThatAskedWhileTheServerWasPaused) {
  add_near(1, 4);
  handbacks.on_pause(1s, kNow.ticks + 1s);
  EXPECT_FALSE(take(1s + kLongestRetry));
  add_near(5, 7);
  add_hosts(7, 0ms, kEra, 40ms);
  EXPECT_TRUE(holds_the_truth(1800ms));
}

TEST_F(HandingBackAfterAFreeze, SoundHostsThatMissOneCountStillDissent) {
  for (const uint32_t asking : {7, 4}) {
    add_near(1, asking);
    add_hosts(7, 0ms, kEra, 40ms);
    EXPECT_TRUE(holds_the_truth()) << asking;
  }
}

TEST_F(HandingBackAfterAFreeze, SoDoThoseThatHaveHadANewFrame) {
  add_near(1, 4);
  add_near(5, 7, kTrue + 2s);
  add_hosts(7, 0ms, kEra, 40ms);
  EXPECT_TRUE(holds_the_truth());
}

// Spans are half as wide as the freeze, so just one of the four frozen hosts touches the others.
TEST_F(HandingBack, OutvotedHostsMakeNoMajorityOfTheSiteForOneThatIsNot) {
  add_hosts(7, 0ms, kEra, 25ms);
  hosts_site = kSite;
  add_hosts(3, 0ms, kEra, 23ms);
  add_hosts(3, -50ms, kEra, 23ms);
  add_hosts(1, -50ms, kEra, 26ms);
  EXPECT_GE(take().value().estimates.cluster().value().span.latest, kTrue + 1s);
}

TEST_F(HandingBack, ExactlyHalfThatAreWrongSetNoEdge) {
  add_hosts(4, 500us);
  add_hosts(4);
  EXPECT_EQ(take().value().estimates.cluster().value().span,
            aged(Span{kTrue - 1ms, kTrue + 1500us}, 1s, 1s, kEra.rates()));
}

}  // namespace
}  // namespace sc
