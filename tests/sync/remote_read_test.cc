#include "protocol/client/remote_read.h"

#include <set>

#include "common/base/vectors.h"
#include "fixture.h"
#include "protocol/responder/admission.h"

namespace sc::test {
namespace {

constexpr Duration kScopesApart = 1h;

// Servers that answer in turn, 30 µs apart, and a caller that waits out each silence.
class Remote : public testing::Test {
 public:
  void open(const std::string& site, const std::vector<uint16_t>& seeds = {0},
            const std::string& scope = "cluster") {
    std::vector<Address> addresses;
    addresses.reserve(seeds.size());
    for (const uint16_t seed : seeds) addresses.push_back(Address::v4(1, seed));
    reader = RemoteRead{host_keys(), id_of(site), addresses, scope, ++entropy};
  }

  std::optional<RemoteSpan> read() {
    std::vector<Outgoing> out;
    const ClusterTime start = time;
    reader.start(++entropy, now(), out);
    for (silences = 0; silences < 12; ++silences) {
      for (size_t n = 0; n < out.size() && !reader.result(); ++n) exchange(Outgoing{out[n]}, out);
      if (reader.result() || reader.lacks_scope()) break;
      out.clear();
      time += reader.due() - now();
      reader.on_silence(now(), out);
    }
    if (const auto& result = reader.result()) {
      const Duration offset = static_cast<int>(result->scope) * kScopesApart;
      EXPECT_FALSE(intersect(result->span, {start + offset, time + offset}).crossed());
    }
    return reader.result();
  }

  void exchange(const Outgoing& request, std::vector<Outgoing>& out) {
    ++requests;
    const uint16_t server = request.to.port == second_address ? 0 : request.to.port;
    if (down.contains(server) || cut_off.contains(server)) return;
    time += 30us + queued;
    const bool strayed = server < strays && stray_roster;
    Service service = service_of(strayed ? stray_roster : roster, server);
    service.changes = strayed ? ChangeCount{} : changes;
    service.era.id = strayed ? 9 : 5;
    const auto ids = roster->settings.scopes_of(service.site);
    for (const Scope scope : kScopes) {
      const ClusterTime told =
          time + (server == 0 ? error : 0ns) + static_cast<int>(scope) * kScopesApart;
      if (ids[scope] != 0)
        service.times[scope] = {ids[scope],
                                Estimate{kNow.ticks, Span{told, told}.padded(half_width), told}};
    }
    if (timeless.contains(server)) service.times = {};
    if (alter) alter(service);
    tickets = admission.review(service, server_keys(), kNow).value_or(tickets);
    if (flooded.contains(server) && !has(tickets, ticket_in(request.bytes))) return;
    ReplyBuffer buffer;
    const ByteView reply =
        responder.respond(request.bytes, kNow.ticks - queued, kNow, service, buffer).reply;
    admission.on_request(key_of(reply).value_or(HostKeyName{}));
    replies.emplace_back(reply.begin(), reply.end());
    for (int copy = 0; copy < 2; ++copy) reader.on_packet(reply, now(), out);
  }

  // The first server is back on a disk from when it was the only member, and has begun an era.
  void make_a_stray() {
    stray_roster = roster_of({{"a", 1}});
    stray_roster->version = 1000;
    error = -1s;
  }

  LocalTime now() const { return LocalTime{time - kNoon}; }
  Duration width() { return read().value_or(RemoteSpan{{kNoon, kNoon + 1h}}).span.half_width(); }

  std::shared_ptr<Roster> roster = roster_of({{"a", 3}, {"b", 1}});
  std::shared_ptr<Roster> stray_roster;
  uint16_t second_address = 0;  // of the first server
  uint16_t strays = 1;          // so many of the first servers have that
  Responder responder{server_keys()};
  Admission admission;
  std::vector<Ticket> tickets;
  std::set<uint16_t> flooded;  // they lose requests without a good ticket
  RemoteRead reader{host_keys(), id_of("a"), {Address::v4(1, 0), Address::v4(1, 1)}, "cluster", 1};
  ClusterTime time = kNoon;
  Duration error{};  // of the first server
  Duration half_width = 5us;
  Duration queued{};  // how long each request waits in its server
  ChangeCount changes{4, 4};
  std::set<uint16_t> down;
  std::set<uint16_t> timeless;
  std::set<uint16_t> cut_off;  // from this host only
  std::function<void(Service&)> alter;
  std::vector<Bytes> replies;
  uint64_t entropy = 0;
  int requests = 0;
  int silences = 0;
};

TEST_F(Remote, ALaterReadTakesTwoRequests) {
  EXPECT_LT(width(), 100us);
  requests = 0;
  EXPECT_LT(width(), 100us);
  EXPECT_EQ(requests, 2);
}

TEST_F(Remote, AReaderThatHasReadOutlastsAFlood) {
  EXPECT_TRUE(read());
  flooded = {1, 2, 3};
  for (const Duration wrong : std::vector<Duration>{0s, 1h, -1h, 1h, 0s}) {
    error = wrong;
    time += 1min;
    EXPECT_LT(width(), 150us);
    EXPECT_EQ(silences, 0);
  }
  open("a");
  EXPECT_TRUE(read()) << "one server's reply lets a new reader in at the others";
  flooded.insert(0);
  open("a");
  EXPECT_FALSE(read());
}

TEST_F(Remote, ASiteWithItsOwnSteererIsReadInItsOwnEraWithoutClusterTime) {
  for (const bool seated : {true, false}) {
    alter = [seated](Service& service) {
      service.own_scopes = service.times[Scope::site].sure = true;
      service.member = seated;
      service.times.cluster() = {};
      service.times[Scope::site].own_era = Era{3, 20, 30, 100ms};
    };
    open("a", {0}, "site");
    EXPECT_EQ(read().value().era, (Era{3, 20, 30, 100ms}));
    open("a");
    EXPECT_FALSE(read());
  }
}

TEST_F(Remote, OneWrongServerIsOutvoted) {
  for (const Duration wrong : std::vector<Duration>{1h, -1h, 1ms, -1ms, 100us, -100us}) {
    error = wrong;
    for (int n = 0; n < 10; ++n) {
      open("a");
      EXPECT_LT(width(), 150us);
      EXPECT_EQ(silences, 0);
    }
  }
}

TEST_F(Remote, ADeadServerDelaysOnlyOneRead) {
  for (uint16_t dead = 0; dead < 3; ++dead) {
    down = {dead};
    EXPECT_LT(width(), 100us);
    EXPECT_LT(width(), 100us);
    EXPECT_EQ(silences, 0);
  }
}

TEST_F(Remote, RepliesToAnEarlierReadDoNothing) {
  read();
  std::vector<Outgoing> out;
  reader.start(99, now(), out);
  for (const Bytes& reply : replies) reader.on_packet(reply, now(), out);
  EXPECT_FALSE(reader.result());
}

TEST_F(Remote, AServerThatLosesItsTimeWithdrawsItsVote) {
  read();
  std::vector<Outgoing> out;
  const auto round = [&] {
    for (size_t n = 0; n < out.size() && !reader.result(); ++n) exchange(Outgoing{out[n]}, out);
    out.clear();
    reader.on_silence(now(), out);
  };
  down = {1, 2, 3};
  reader.start(99, now(), out);
  round();
  round();
  timeless = {0};
  round();
  down.erase(1);
  round();
  EXPECT_FALSE(reader.result());
  down.erase(2);
  round();
  EXPECT_TRUE(reader.result());
}

TEST_F(Remote, AServerOfADeclaredSiteIsUsedAloneAndNamed) {
  open("b");
  EXPECT_TRUE(read().value_or(RemoteSpan{}).unmasked);
  EXPECT_EQ(silences, 0);
}

TEST_F(Remote, TheLastServerToRunIsNeverBelieved) {
  roster = roster_of({{"a", 12}});
  read();
  down = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10};
  EXPECT_FALSE(read());
  EXPECT_FALSE(read());
  down.erase(4);
  EXPECT_FALSE(read().value_or(RemoteSpan{.unmasked = true}).unmasked);
}

TEST_F(Remote, AServerIsNotBelievedAloneWhileOthersRunOutOfReach) {
  roster = roster_of({{"a", 3}});
  cut_off = {1, 2};
  EXPECT_FALSE(read());
}

TEST_F(Remote, AnotherSiteStandsIn) {
  open("nowhere");
  EXPECT_LT(width(), 100us);
  open("b");
  down = {3};
  EXPECT_LT(width(), 1ms);
  EXPECT_FALSE(read().value_or(RemoteSpan{.unmasked = true}).unmasked);
  EXPECT_EQ(silences, 0);
  down.clear();
  read();
  EXPECT_TRUE(read().value_or(RemoteSpan{}).unmasked)
      << "it is back with its own site's one server";
}

TEST_F(Remote, AServerThatLacksASavedChangeIsNotBelieved) {
  read();
  make_a_stray();
  for (int n = 0; n < 5; ++n) EXPECT_LT(width(), 100us);
  cut_off = {1, 2, 3};
  EXPECT_FALSE(read());
  cut_off.clear();
  EXPECT_LT(width(), 1ms);
}

TEST_F(Remote, NorIsOneThatHasMadeMoreChangesOfItsOwnUnlessItWasRecovered) {
  changes = {4, 4, 7};
  EXPECT_TRUE(read());
  changes = {9, 9, 1000};
  const auto resume = [&](uint64_t from, Epoch forced_in) {
    alter = [=](Service& service) { service.forks = {{{{1000, from}}}, forced_in}; };
  };
  resume(3, 0);
  EXPECT_FALSE(read());
  const RemoteRead before = reader;
  resume(3, 1000);
  EXPECT_TRUE(read());
  reader = before;
  resume(4, 0);
  EXPECT_TRUE(read()) << "these only rebooted";
}

TEST_F(Remote, AChangeThatServersMakeBeforeTheyHaveTimeAgainMakesThemNoStrays) {
  changes = {4, 4, 7};
  EXPECT_TRUE(read());
  changes = {5, 5, 1000};
  alter = [](Service& service) { service.forks = {{{{1000, 4}}}}; };
  timeless = {0, 1, 2, 3};
  EXPECT_FALSE(read());
  timeless = {};
  EXPECT_TRUE(read());
}

TEST_F(Remote, NorDoesOneThatTheyHadHeldUnsavedAndMakeAgain) {
  changes = {5, 4, 7};
  EXPECT_TRUE(read());
  timeless = {0, 1, 2, 3};
  changes = {5, 5, 900};
  alter = [](Service& service) { service.forks = {{{{900, 4}}}}; };
  EXPECT_FALSE(read());
  timeless.clear();
  EXPECT_TRUE(read());
}

TEST_F(Remote, AStraySeedDoesNotCaptureANewHandle) {
  make_a_stray();
  for (int n = 0; n < 20; ++n) {
    open("a", {0, 1, 2});
    EXPECT_LT(width(), 100us);
  }
}

// The two nearest seeds are strays, and their roster omits the others.
class FarCluster : public Remote {
 public:
  FarCluster() {
    roster = roster_of({{"a", 5}});
    stray_roster = roster_of({{"a", 2}});
    strays = 2;
    open("a", {0, 1, 2, 3, 4});
    cut_off = {2, 3, 4};
  }

  // The far servers' replies come only once it has ended.
  void read_briefly() {
    std::vector<Outgoing> out;
    cut_off = {2, 3, 4};
    reader.start(++entropy, now(), out);
    for (size_t n = 0; n < out.size() && !reader.result(); ++n) exchange(Outgoing{out[n]}, out);
    const RemoteRead ended = reader;
    cut_off = {};
    for (const Outgoing& request : std::exchange(out, {})) exchange(request, out);
    reader = ended;
  }
};

TEST_F(FarCluster, AReplyBetweenReadsExposesTheStrays) {
  ASSERT_EQ(read().value().era.id, 9);
  time += 6s;
  read_briefly();
  ASSERT_TRUE(reader.result());
  for (const Bytes& reply : replies) reader.on_late_packet(reply, now());
  cut_off = {2, 3, 4};
  EXPECT_FALSE(read());
  cut_off = {};
  EXPECT_EQ(read().value().era.id, 5);
}

TEST_F(FarCluster, ShortReadsDoNotAddUpToItsSilence) {
  for (int n = 0; n < 10; ++n, time += 100ms) {
    read_briefly();
    EXPECT_FALSE(reader.result());
    for (const Bytes& reply : std::exchange(replies, {})) reader.on_late_packet(reply, now());
  }
}

TEST_F(Remote, ItReadsInAScope) {
  roster->settings.regions = {{"east", {"a"}}};
  open("a", {0}, "site");
  EXPECT_EQ(read().value_or(RemoteSpan{}).scope_id, id_of("a"));
  open("a", {0}, "east");
  EXPECT_EQ(read().value_or(RemoteSpan{}).scope_id, id_of("east"));
  down = {0, 1, 2};
  EXPECT_FALSE(read()) << "the other site is not in the region";
  down.clear();
  for (const auto& [site, scope] : {std::pair{"a", "west"}, {"b", "east"}, {"nowhere", "site"}}) {
    open(site, {0}, scope);
    EXPECT_FALSE(read());
    EXPECT_TRUE(reader.lacks_scope()) << site << " in " << scope;
  }
}

TEST_F(Remote, AWaitInTheQueuesDoesNotMakeSpansPastTheLimitReadable) {
  const Duration limit = read().value().era.refuse;
  queued = 100ms;
  half_width = limit - 1ms;
  EXPECT_LT(width(), limit);
  half_width = limit + 1ms;
  EXPECT_GT(read().value().span.half_width(), limit);
}

TEST_F(Remote, AnIdleReaderDoesNotBelieveOneServerOfASiteThatHasGrown) {
  roster = roster_of({{"a", 1}});
  open("a");
  EXPECT_TRUE(read().value().unmasked);
  const uint64_t version = roster->version;
  roster = roster_of({{"a", 3}});
  roster->version = version + 1;
  error = -2s;
  EXPECT_FALSE(read().value().unmasked);
}

TEST_F(Remote, ARosterThatIsNotSavedUnmasksNoSite) {
  roster->settings.unmasked_sites = {"a"};
  down = {1, 2, 3};
  changes = {5, 4};
  EXPECT_FALSE(read());
  changes = {5, 5};
  EXPECT_TRUE(read());
}

TEST_F(Remote, WhatWasSavedCountsWhileAnotherChangeIsNot) {
  roster->settings.unmasked_sites = {"a"};
  const auto next = std::make_shared<Roster>(*roster);
  ++next->version;
  down = {1, 2, 3};
  for (const uint64_t saved : {4, 5}) {
    alter = [&](Service& service) {
      service.set_roster(roster, changes);
      service.set_roster(next, {saved + 1, saved});
    };
    open("a");
    EXPECT_EQ(read().has_value(), saved == 4) << "the server never held change 5";
  }
}

TEST_F(Remote, ARosterThatWasLostYieldsToTheNextSteerers) {
  const auto lasting = std::make_shared<Roster>(*roster);
  lasting->settings.regions = {{"north", {"a", "b"}}};
  ++roster->version;
  changes = {5, 4, 7};
  open("a", {0}, "north");
  EXPECT_FALSE(read());
  roster = lasting;
  changes = {4, 4, 8};
  EXPECT_TRUE(read());
  EXPECT_EQ(silences, 0);
}

// The first server is cut off from the others, and has missed their last change.
class StaleSeed : public Remote {
 public:
  StaleSeed() {
    stray_roster = std::make_shared<Roster>(*roster);
    stray_roster->settings.unmasked_sites = {"a"};
    ++roster->version;
    alter = [this](Service& service) {
      service.era.id = 5;
      if (service.roster == stray_roster) service.outage = {Outage::Cause::no_steerer};
    };
    open("a");
  }
};

TEST_F(StaleSeed, IsNotBelievedAloneWhileOthersAnswer) {
  error = 2s;
  for (int n = 0; n < 20; ++n) {  // each reader asks in an order of its own
    open("a");
    EXPECT_FALSE(read().value().unmasked);
  }
}

// Its clocks were frozen, so it has yet to miss its steerer.
TEST_F(StaleSeed, IsNotBelievedAloneThoughItClaimsASteerer) {
  alter = [](Service& service) { service.era.id = 5; };
  error = -3s;
  for (int n = 0; n < 20; ++n) {
    open("a");
    EXPECT_FALSE(read().value().unmasked);
  }
}

TEST_F(Remote, ASitesOnlyServerIsNotBelievedOnceOtherSitesKnowBetter) {
  roster = roster_of({{"a", 1}, {"b", 2}});
  open("a");
  EXPECT_TRUE(read().value().unmasked);
  alter = [before = roster, held = changes](Service& service) {
    if (service.site == id_of("a")) service.set_roster(before, held);
  };
  roster = std::make_shared<Roster>(*roster);
  roster->settings.unmasked_sites.clear();
  ++roster->version;
  changes = {5, 5};
  error = -3s;
  EXPECT_FALSE(read().value().unmasked);
}

TEST_F(Remote, ADeadMinorityDelaysNoReadThatRestsOnOneServer) {
  open("b", {3});
  down = {0};
  for (int n = 0; n < 3; ++n) {
    EXPECT_TRUE(read().value().unmasked);
    EXPECT_EQ(silences, 0);
  }
}

TEST_F(Remote, TheOnlyServerOfAClusterTakesOneRequest) {
  roster = roster_of({{"a", 1}});
  open("a");
  EXPECT_TRUE(read());
  requests = 0;
  EXPECT_TRUE(read());
  EXPECT_EQ(requests, 1);
}

TEST_F(StaleSeed, EndsNoWaitForTheOthersByClaimingASteerer) {
  alter = [](Service& service) { service.era.id = 5; };
  cut_off = {1, 2, 3};
  EXPECT_TRUE(read());
  EXPECT_GT(silences, 3);
}

TEST_F(StaleSeed, DeniesAScopeOnlyAfterAWaitForTheOthers) {
  stray_roster->settings.unmasked_sites = {};
  cut_off = {1, 2, 3};
  open("a", {0}, "north");
  EXPECT_FALSE(read());
  EXPECT_TRUE(reader.lacks_scope());
  EXPECT_GT(silences, 3);
}

TEST_F(Remote, TwoServersOfAnUnmaskedSiteNeedNoOtherSite) {
  roster->settings.unmasked_sites = {"a", "b"};
  down = {1, 2};
  EXPECT_TRUE(read().value().unmasked);
  down = {};
  for (int n = 0; n < 3; ++n) read();
  requests = 0;
  EXPECT_FALSE(read().value().unmasked);
  EXPECT_EQ(requests, 2);
}

TEST_F(Remote, NorDoTheyIfOneIsSlowToAnswer) {
  roster = roster_of({{"a", 2}, {"b", 3}});
  roster->settings.unmasked_sites = {"a"};
  open("a");
  for (int n = 0; n < 3; ++n) read();
  cut_off = {1, 2, 3, 4};
  std::vector<Outgoing> out;
  reader.start(++entropy, now(), out);
  for (size_t sent = 0; sent < out.size(); ++sent) exchange(Outgoing{out[sent]}, out);
  cut_off.erase(1);
  out.clear();
  time += reader.due() - now();
  reader.on_silence(now(), out);
  for (size_t sent = 0; sent < out.size(); ++sent) exchange(Outgoing{out[sent]}, out);
  EXPECT_FALSE(reader.result().value().unmasked);
  EXPECT_FALSE(read().value().unmasked);
  EXPECT_EQ(silences, 0);
}

TEST_F(Remote, ServersThatAnswerAfterEachReadHasEndedAreNotSilent) {
  roster = roster_of({{"a", 1}, {"b", 2}});
  open("a");
  EXPECT_TRUE(read());
  for (int n = 0; n < 10; ++n) {
    time += 100ms;
    std::vector<Outgoing> out;
    reader.start(++entropy, now(), out);
    cut_off = {1, 2};
    for (size_t sent = 0; sent < out.size(); ++sent) exchange(Outgoing{out[sent]}, out);
    EXPECT_FALSE(reader.result());
    const RemoteRead ended = reader;
    cut_off = {};
    for (const Outgoing& request : std::exchange(out, {})) exchange(request, out);
    reader = ended;
    for (const Bytes& reply : std::exchange(replies, {})) reader.on_late_packet(reply, now());
  }
}

TEST_F(StaleSeed, DeniesNoScopeWhileOthersAnswer) {
  roster->settings.regions = {{"north", {"a", "b"}}};
  stray_roster->settings.unmasked_sites = {};
  open("a", {0}, "north");
  EXPECT_TRUE(read());
}

TEST_F(StaleSeed, DelaysOnlyOneReadOfAReaderThatIsCutOffToo) {
  cut_off = {1, 2, 3};
  EXPECT_TRUE(read().value().unmasked);
  EXPECT_GT(silences, 0);
  EXPECT_TRUE(read().value().unmasked);
  EXPECT_EQ(silences, 0);
}

TEST_F(StaleSeed, AReaderThatWasIdleWaitsForTheSilentAgain) {
  cut_off = {1, 2, 3};
  EXPECT_TRUE(read());
  time += 2s;
  EXPECT_TRUE(read());
  EXPECT_GT(silences, 0);
}

TEST_F(Remote, ReadsThatEndBeforeAnyReplyIsDueKeepTheOtherSite) {
  roster = roster_of({{"a", 3}, {"b", 3}});
  ASSERT_TRUE(read());
  cut_off = {0, 1, 2};
  ASSERT_TRUE(read());
  for (int n = 0; n < 10; ++n, time += 1ms) {
    std::vector<Outgoing> lost;
    reader.start(++entropy, now(), lost);
    reader.give_up(now());
  }
  EXPECT_TRUE(read());
  EXPECT_EQ(silences, 0);
}

TEST_F(Remote, ASitesOnlyServerIsNotAskedDuringACanvass) {
  roster = roster_of({{"a", 1}, {"b", 1}, {"c", 1}});
  ASSERT_TRUE(read());
  cut_off = {1, 2};
  std::vector<Outgoing> out;
  reader.start(++entropy, now(), out);
  for (size_t n = 0; n < out.size(); ++n) exchange(Outgoing{out[n]}, out);
  out.clear();
  time += reader.due() - now();
  reader.on_silence(now(), out);
  EXPECT_TRUE(out.empty());
}

TEST_F(Remote, DeadSeedsDelayNoRareReadOfAClusterOfOne) {
  roster = roster_of({{"a", 1}});
  down = {1, 2};
  open("a", {0, 1, 2});
  EXPECT_TRUE(read());
  time += 2s;
  EXPECT_TRUE(read());
  EXPECT_EQ(silences, 0);
}

TEST_F(StaleSeed, WaitsAgainForServersWhoseRepliesCameBetweenReads) {
  changes = {};  // or those replies would show the first server to be a stray
  cut_off = {1, 2, 3};
  EXPECT_TRUE(read());
  std::vector<Outgoing> out;
  reader.start(++entropy, now(), out);
  for (size_t n = 0; n < out.size() && !reader.result(); ++n) exchange(Outgoing{out[n]}, out);
  ASSERT_TRUE(reader.result());
  cut_off = {};
  for (const Outgoing& request : std::exchange(out, {})) exchange(request, out);
  for (const Bytes& reply : replies) reader.on_late_packet(reply, now());
  cut_off = {1, 2, 3};
  EXPECT_TRUE(read());
  EXPECT_GT(silences, 0);
}

TEST_F(Remote, ALowerEraIsTakenOnceNoSpanOfTheLastCanBeRead) {
  EXPECT_TRUE(read());
  alter = [](Service& service) { service.era.id = 4; };
  EXPECT_FALSE(read());
  time += 1h;
  EXPECT_EQ(read().value().era.id, 4);
}

TEST_F(Remote, HomeGivesItsScopesWhileAnotherSiteStandsIn) {
  roster->settings.regions = {{"east", {"a"}}};
  for (const char* scope : {"site", "east"}) {
    open("a");
    half_width = 5us;
    read();
    down = {0, 1, 2};
    ASSERT_TRUE(read().value().unmasked) << "it has moved to the other site";
    down.clear();
    half_width = 20ms;  // so that it has no reason to move back
    reader.set_scope(scope);
    for (int n = 0; n < 10; ++n) {
      EXPECT_TRUE(read()) << scope;
      EXPECT_EQ(silences, 0) << scope;
    }
  }
}

// Site a gets no frames. Sites b and c do, and c is in its region.
class FramelessHome : public Remote {
 public:
  FramelessHome() {
    roster = roster_of({{"a", 2}, {"b", 2}, {"c", 2}});
    roster->settings.regions = {{"east", {"a", "c"}}};
    alter = [](Service& service) {
      for (ScopeTime& told : service.times.all) {
        if (service.site != id_of("a") || !told.estimate) continue;
        told.estimate->span = told.estimate->span.padded(20ms);
        told.estimate->basis -= 1min;
      }
    };
  }
};

TEST_F(FramelessHome, AFirstReadFindsTheSiteThatHasItsScopesFrames) {
  for (int n = 0; n < 10; ++n) {
    for (const char* scope : {"cluster", "east"}) {
      open("a", {0}, scope);
      EXPECT_LT(width(), 1ms) << scope;
    }
  }
}

TEST_F(FramelessHome, OnlyOneReadWaitsForSilentContacts) {
  cut_off = {2, 3, 4, 5};
  EXPECT_TRUE(read());
  for (int n = 0; n < 50; ++n) {
    time += 100ms;
    EXPECT_TRUE(read());
    EXPECT_EQ(silences, 0);
  }
  cut_off = {};
  for (int n = 0; n < 20; ++n) {
    time += 100ms;
    read();
  }
  EXPECT_LT(width(), 1ms);
}

TEST_F(FramelessHome, AReadWhoseTimeIsUpEndsWithTheWideSpan) {
  cut_off = {2, 3, 4, 5};
  std::vector<Outgoing> out;
  reader.start(++entropy, now(), out);
  for (size_t n = 0; n < out.size(); ++n) exchange(Outgoing{out[n]}, out);
  EXPECT_FALSE(reader.result());
  reader.give_up(now());
  EXPECT_TRUE(reader.result());
  EXPECT_TRUE(read());
  EXPECT_EQ(silences, 0);
}

TEST_F(Remote, ARegionThatHomeLacksIsSoughtAtOnce) {
  roster = roster_of({{"a", 2}, {"b", 2}, {"c", 2}});
  roster->settings.regions = {{"east", {"a", "c"}}};
  alter = [](Service& service) {
    if (service.site == id_of("a")) service.times[Scope::region].estimate.reset();
  };
  open("a", {0}, "east");
  EXPECT_TRUE(read());
  EXPECT_LE(silences, 1);
}

TEST_F(Remote, WhatACopyHasHeardOfAChangeExposesStrays) {
  read();
  RemoteRead original = reader;
  read();
  EXPECT_FALSE(reader.has_news());
  changes = {5, 5};
  read();
  EXPECT_TRUE(reader.has_news());
  original.overhear(replies.back(), now());
  reader = original;
  changes = {4, 4};
  EXPECT_FALSE(read());
}

TEST_F(Remote, AServersShortStallDoesNotMakeANewReaderAwaitAReport) {
  queued = 3ms;
  alter = [](Service& service) {
    service.unheard.emplace();
    service.heard_since = kNow.ticks - 2s;
  };
  open("a", {0, 1, 2, 3});
  EXPECT_TRUE(read());
  EXPECT_EQ(silences, 0);
}

TEST_F(Remote, WithNoServersThereIsNoResult) {
  down = {0, 1, 2, 3};
  EXPECT_FALSE(read());
}

}  // namespace
}  // namespace sc::test
