#include <map>

#include "common/base/random.h"
#include "fixture.h"

namespace sc::test {
namespace {

class Responding : public testing::Test {
 public:
  Response respond(ByteView request, Duration queued = {}) {
    return responder.respond(request, kNow.ticks - queued, kNow, service, buffer);
  }
  HostReply ask(const HostRequest& request, Duration queued = {}) {
    const Bytes packet = seal_request(request, host_keys());
    const Response response = respond(packet, queued);
    EXPECT_LE(response.reply.size(), packet.size());
    const auto reply = open_reply(response.reply, host_keys());
    EXPECT_TRUE(reply);
    return reply.value_or(HostReply{});
  }
  Directory list(const std::string& site, uint64_t draw, Listing listing = Listing::hosts_site) {
    return ask({.site = id_of(site), .listing = listing, .draw = draw})
        .directory.value_or(Directory{});
  }

  Responder responder{server_keys()};
  Service service = service_of(roster_of({{"a", 12}, {"b", 2}}));
  ReplyBuffer buffer{};
};

TEST_F(Responding, EachEdgeBelongsToItsOwnDirection) {
  const HostReply reply = ask({.nonce = 42}, 1ms);
  EXPECT_EQ(reply.nonce, 42);
  EXPECT_EQ(reply.offer, Offer::time);
  EXPECT_EQ(reply.roster_version, 3);
  EXPECT_EQ(reply.times.cluster().answer.earliest_at_reply, kNoon - 20us);
  EXPECT_NEAR((reply.times.cluster().answer.latest_at_receipt - kNoon) / 1.0ns, -979'650, 10);
  EXPECT_EQ(reply.times.cluster().answer.basis, kNoon + 1s);
  EXPECT_EQ(reply.times.cluster().parts.unpacked().total(), 20us);
}

TEST_F(Responding, GivesNoTimeFromAnotherOscillator) {
  service.oscillator = 8;
  EXPECT_EQ(ask({}).offer, Offer::no_time);
}

TEST_F(Responding, GivesAnAgentOf040NoTimeButTakesNoteOfItsSpan) {
  service.times[Scope::site] = service.times.cluster();
  service.own_scopes = service.wants_handback = true;
  HostRequest request{.host = 1, .site = service.site};
  EXPECT_FALSE(ask(request).gives_time());
  EXPECT_EQ(ask(request).times[Scope::site].id, 0);
  EXPECT_TRUE(respond(seal_request(request, host_keys())).handback);
  EXPECT_TRUE(ask({.site = service.site}).gives_time()) << "a remote read";
  request.attendance.emplace();
  EXPECT_TRUE(ask(request).gives_time());
}

TEST_F(Responding, DropsARequestThatItsHostHasGivenUpOn) {
  EXPECT_FALSE(respond(seal_request({}, host_keys()), 100ms).reply.empty());
  EXPECT_TRUE(respond(seal_request({}, host_keys()), 200ms).reply.empty());
  EXPECT_EQ(responder.counts().expired, 1);
}

TEST_F(Responding, SaysWhyItHasNoTime) {
  service.member = false;
  EXPECT_EQ(ask({}).offer, Offer::not_member);
  service.member = true;
  service.times.cluster().estimate.reset();
  EXPECT_EQ(ask({}).offer, Offer::no_time);
  service = {};
  EXPECT_FALSE(ask({.listing = Listing::hosts_site}).directory);
}

TEST_F(Responding, IgnoresAnyAlteredOrCutRequest) {
  const Bytes good = seal_request({.nonce = 1}, host_keys());
  for (size_t at = 0; at < good.size(); ++at) {
    Bytes altered = good;
    altered[at] ^= 0x10;
    EXPECT_TRUE(respond(altered).reply.empty()) << at;
    EXPECT_TRUE(respond(ByteView{good}.first(at)).reply.empty()) << at;
  }
  EXPECT_EQ(responder.counts().rejected, 2 * good.size());
}

TEST_F(Responding, IgnoresAReplyAndAnotherCluster) {
  const ByteView reply = respond(seal_request({}, host_keys())).reply;
  EXPECT_TRUE(respond(Bytes(reply.begin(), reply.end())).reply.empty());
  HostKeys foreign = host_keys();
  foreign.cluster = 10;
  EXPECT_TRUE(respond(seal_request({}, foreign)).reply.empty());
}

TEST_F(Responding, OneHostsKeyIsOfNoUseForAnother) {
  HostKeys borrowed = host_keys(6);
  EXPECT_FALSE(open_reply(respond(seal_request({}, host_keys())).reply, borrowed));
  borrowed.id = 5;
  EXPECT_TRUE(respond(seal_request({}, borrowed)).reply.empty());
}

TEST_F(Responding, GivesNoDirectoryForAnUnpaddedRequest) {
  Bytes packet = seal_request({.listing = Listing::hosts_site}, host_keys());
  packet.resize(kTimePacket - kMacSize);
  sign(packet, host_keys().ring[0].secret);
  EXPECT_TRUE(respond(packet).reply.empty());
}

TEST_F(Responding, TheLargestDirectoryFitsItsRequest) {
  std::vector<std::pair<std::string, int>> sites;
  sites.reserve(kMostSites);
  for (size_t n = 0; n < kMostSites; ++n) sites.emplace_back(std::to_string(n), n == 0 ? 30 : 7);
  const auto roster = roster_of(sites);
  roster->settings.regions = {{std::string(kLongestName, 'r'), {"0"}}};
  service = service_of(roster);
  const Directory directory = list("0", 1);
  EXPECT_GE(directory.servers.size(), 12);
  EXPECT_EQ(directory.contacts.size(), kListedContacts);
}

TEST_F(Responding, TheFirstContactIsInTheHostsRegionHoweverManySitesThereAre) {
  std::vector<std::pair<std::string, int>> sites;
  sites.reserve(kMostSites);
  for (size_t n = 0; n < kMostSites; ++n) sites.emplace_back(std::to_string(n), 2);
  for (const auto& [site, servers] : sites) {
    const auto roster = roster_of(sites);
    roster->settings.regions = {{"r", {site, "edge"}}};
    service = service_of(roster);
    const Address first = list("edge", 1).contacts.at(0);
    EXPECT_TRUE(std::ranges::any_of(roster->members, [&, &name = site](const Member& member) {
      return member.site == name && member.address_from(id_of("edge")) == first;
    })) << site;
  }
}

TEST_F(Responding, AChallengeFitsTheFullestReplyAndEndsWithTheSpanThatEarnedIt) {
  service.utc = UtcOffset{kNoon};
  service.wants_handback = true;
  service.challenges.cluster() = {{kClusterScope, service.era, {kNow.ticks, {kNoon, kNoon}}}, {4}};
  const auto challenged = [&](uint64_t host, Duration lead) {
    const HandedTime time{kClusterScope, {kNoon + lead, kNoon + 2ms}};
    return ask({.host = host, .era = service.era, .times = {{time}}}).challenged;
  };
  EXPECT_TRUE(challenged(4, 1ms));
  EXPECT_FALSE(challenged(4, 0ms));
  EXPECT_FALSE(challenged(5, 1ms));
}

TEST_F(Responding, AnAgentOfRelease060IsChallengedOnlyUntilItHasGivenItsSpanUp) {
  service.wants_handback = true;
  service.challenges.cluster() = {{kClusterScope, service.era, {kNow.ticks, {kNoon, kNoon}}}, {4}};
  const HandedTime vote{kClusterScope, {kNoon + 1ms, kNoon + 2ms}};
  const auto challenged = [&](uint64_t nonce, Span reads) {
    const HostRequest request{
        .nonce = nonce, .host = 4, .era = service.era, .times = {{vote}}, .present = {{reads}}};
    return ask(request).challenged;
  };
  EXPECT_TRUE(challenged(1, vote.span));
  EXPECT_FALSE(challenged(1, vote.span.padded(5ms)));
  EXPECT_TRUE(challenged(2, vote.span.padded(5ms))) << "later agents ignore a repeat themselves";
}

TEST_F(Responding, PassesHandbacksUpOnlyWhenWanted) {
  const HostRequest request{.host = 4,
                            .era = service.era,
                            .times = {{HandedTime{kClusterScope, {kNoon, kNoon + 1ms}, {}, kNoon},
                                       {},
                                       HandedTime{7, {kNoon, kNoon + 2ms}, {}, kNoon}}},
                            .echo_replied = kNow};
  const Bytes packet = seal_request(request, host_keys());
  EXPECT_FALSE(respond(packet).handback);
  service = {.wants_handback = true};
  const HostRequest timeless{.heard = {3, 9}};
  EXPECT_EQ(respond(seal_request(timeless, host_keys())).handback.value_or(Handback{}).heard,
            timeless.heard);
  const Handback handback = respond(packet, 1ms).handback.value_or(Handback{});
  EXPECT_EQ(handback.key, host_keys().id);
  EXPECT_EQ(handback.times, request.times);
  EXPECT_EQ(handback.received.ticks, kNow.ticks - 1ms);
  EXPECT_EQ(handback.echo_replied, kNow);
}

TEST_F(Responding, AsksNoMoreHostsOfAnotherSiteThanItWillCount) {
  service.wants_handback = true;
  service.sampled = {{host_keys().id, service.site}, {host_keys().id, 2}, {host_keys().id + 1, 3}};
  const auto wants = [&](SiteId site) {
    const Response response = respond(seal_request({.site = site}, host_keys()));
    EXPECT_TRUE(response.handback);
    return open_reply(response.reply, host_keys()).value().wants_handback;
  };
  EXPECT_TRUE(wants(service.site));
  EXPECT_FALSE(wants(2));
  EXPECT_TRUE(wants(3));
}

TEST_F(Responding, PassesUpEveryStepOfAHostAndOnlyASampleOfOtherRequests) {
  const auto passed = [&](WallClock wall_clock) {
    const auto handback =
        respond(seal_request({.host = 1, .wall_clock = wall_clock}, host_keys())).handback;
    return handback && !handback->wanted && handback->wall_clock == wall_clock;
  };
  EXPECT_FALSE(passed(WallClock::unsaid));
  EXPECT_TRUE(passed(WallClock::steady));
  EXPECT_FALSE(passed(WallClock::steady));
  EXPECT_TRUE(passed(WallClock::stepped));
  EXPECT_TRUE(passed(WallClock::stepped));
}

TEST_F(Responding, PassesUpASampleOfRemoteReads) {
  EXPECT_TRUE(respond(seal_request({}, host_keys())).handback);
  EXPECT_FALSE(respond(seal_request({}, host_keys())).handback);
}

TEST_F(Responding, ListsAddressesAndFloorsAsTheHostNeedsThem) {
  auto roster = roster_of({{"a", 12}, {"b", 2}});
  roster->settings.floors = {{"a", "b", 3ms}};
  service = service_of(roster);
  const Directory home = list("b", 1);
  ASSERT_EQ(home.servers.size(), 2);
  EXPECT_EQ(home.servers[0].address.ip, Address::v4(1, 0).ip);
  EXPECT_EQ(home.floor, 0ms);
  EXPECT_EQ(home.contacts.at(0).ip, Address::v4(2, 0).ip);
  const Directory away = list("b", 1, Listing::servers_site);
  EXPECT_EQ(away.site_servers, 12);
  EXPECT_EQ(away.servers.at(0).address.ip, Address::v4(2, 0).ip);
  EXPECT_EQ(away.floor, 3ms);
  EXPECT_TRUE(list("nowhere", 1).servers.empty());
}

TEST_F(Responding, ListsAnchorsFirstAndSaysWhenTheyChange) {
  service.anchors = {id_of("s7"), id_of("s9"), id_of("s12")};
  const Directory directory = list("a", 1);
  for (size_t n = 0; n < directory.servers.size(); ++n)
    EXPECT_EQ(directory.servers[n].anchor, n < 2);
  EXPECT_EQ(ask({}).anchors, directory.anchors);
  service.anchors = {id_of("s13"), id_of("s9"), id_of("s7")};  // the same in this site
  EXPECT_EQ(ask({}).anchors, directory.anchors);
  service.anchors = {id_of("s7"), id_of("s8")};
  EXPECT_NE(ask({}).anchors, directory.anchors);
}

TEST_F(Responding, TellsAHostItsScopesAndWhetherItsSiteIsKnown) {
  auto roster = roster_of({{"a", 3}});
  roster->settings.regions = {{"east", {"a", "office"}}};
  service = service_of(roster);
  const auto scopes = [&](const std::string& site) {
    return list(site, 1).scopes(id_of(site)).all;
  };
  EXPECT_EQ(scopes("a"), (std::array{kClusterScope, id_of("east"), id_of("a")}));
  EXPECT_EQ(scopes("office"), (std::array{kClusterScope, id_of("east"), ScopeId{}}));
  EXPECT_TRUE(list("office", 1).site_known);
  EXPECT_FALSE(list("ofice", 1).site_known);
}

TEST_F(Responding, NamesAnotherRegionOnlyOnceThatIsSavedAndThenSaysSo) {
  const auto before = roster_of({{"a", 3}});
  before->settings.regions = {{"east", {"a"}}};
  const auto after = std::make_shared<Roster>(*before);
  after->settings.regions = {{"west", {"a"}}};
  service = service_of(before);
  service.anchors = {before->members[0].id()};
  service.set_roster(before, {.held = 1, .saved = 1});
  service.set_roster(after, {.held = 2, .saved = 1});
  const Directory unsaved = list("a", 1);
  EXPECT_EQ(unsaved.region, "east");
  EXPECT_EQ(ask({}).anchors, unsaved.anchors);
  service.set_roster(after, {.held = 2, .saved = 2});
  EXPECT_NE(ask({}).anchors, unsaved.anchors);
  EXPECT_EQ(list("a", 1).region, "west");
}

TEST_F(Responding, PassesOnAHostsCard) {
  HostCard card{1, std::string(kLongestName, 'h'), std::string(HostCard::kLongestVersion, '1')};
  card.half_width = 2ms;
  HostRequest request{.site = 4, .era = service.era};
  request.times.cluster().span = {kNoon, kNoon + 2ms};
  EXPECT_FALSE(respond(seal_request(request, host_keys())).sighting);
  request.card = card;
  const Sighting seen = respond(seal_request(request, host_keys())).sighting.value_or(Sighting{});
  EXPECT_EQ(seen.card, card);
  EXPECT_EQ(seen.site, 4);
  EXPECT_EQ(seen.half_width, 2ms) << "the request's spans may be from before an outage";
}

TEST_F(Responding, DropsACardThatItsOwnSpanShowsToBeOld) {
  HostRequest request{.era = service.era, .card = HostCard{1}};
  const auto sighting_of_age = [&](Duration age) {
    request.times.cluster().span = {kNoon - age, kNoon - age + 2ms};
    return respond(seal_request(request, host_keys())).sighting;
  };
  EXPECT_FALSE(sighting_of_age(0s).value().undated);
  EXPECT_FALSE(sighting_of_age(kCardPeriod));
  ++request.era.id;
  EXPECT_TRUE(sighting_of_age(kCardPeriod).value().undated);
}

TEST_F(Responding, DrawsEachServerFirstEquallyOften) {
  Random random(1);
  std::map<ServerId, int> firsts;
  for (int n = 0; n < 12'000; ++n) ++firsts[list("a", random()).servers.at(0).id];
  EXPECT_EQ(firsts.size(), 12);
  for (const auto& [id, count] : firsts) EXPECT_NEAR(count, 1000, 120);
}

TEST_F(Responding, AsksForASlowerPaceOnlyWhileBusy) {
  // A hundred hosts, which take so much of the thread's time whatever it asks for.
  const auto work = [&](double busy) {
    for (int n = 0; n < 100; ++n) {
      for (int host = 0; host < 100; ++host) ask({.host = 1, .attendance = Attendance{100'000}});
      responder.on_load(busy, Responder::kLoadPeriod);
    }
    return ask({}).pace_us * 1us;
  };
  EXPECT_EQ(work(0.6), 0s);
  EXPECT_NEAR(1.0 * work(1.0) / 200ms, 1 / 0.7, 0.01);
  EXPECT_EQ(work(0.3), 0s);
}

TEST_F(Responding, SendsACrowdAwayWhileNeitherSideHasTime) {
  responder.declare_capacity(1000);
  for (int n = 0; n < 30; ++n) {
    for (int host = 0; host < 100; ++host) ask({.host = 1, .attendance = Attendance{100'000}});
    responder.on_load(0, Responder::kLoadPeriod);
  }
  const Duration pace = ask({}).pace_us * 1us;
  ASSERT_GT(pace, 0s);
  ASSERT_LT(pace, 1s);
  service.times = {};
  EXPECT_EQ(ask({}).pace_us * 1us, kLongestSilence);
  EXPECT_EQ(ask({.era = service.era}).pace_us * 1us, pace);  // it can hand the time back
}

}  // namespace
}  // namespace sc::test
