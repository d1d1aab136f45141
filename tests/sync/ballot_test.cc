#include "protocol/client/ballot.h"

#include "fixture.h"

namespace sc::test {
namespace {

static_assert(!std::is_constructible_v<Agreed, News> && !std::is_default_constructible_v<Agreed>);

constexpr SiteId kHome = 1;
constexpr SiteId kAway = 2;
constexpr ServerId kServersPerSite = 4;

// Server 0 of each site is the one that may lie.
VoterId voter_of(SiteId site, ServerId nth) { return {site, 10 * site + nth}; }

// Replies are made by hand, and the host's counter keeps the true time.
class Ballots : public testing::Test {
 public:
  Ballots() { begin(); }

  void begin() {
    ballot = Ballot{kHome};
    list(kHome);
    list(kAway);
  }

  HostReply reply_of(VoterId who, uint64_t nonce) {
    const ClusterTime told = truth() + (who == voter_of(who.site, 0) ? lie : 0ns);
    HostReply reply{.nonce = nonce,
                    .server = who.server,
                    .roster_version = version,
                    .changes = changes,
                    .offer = Offer::time,
                    .era = {era, 100, 150, 250ms}};
    reply.times.cluster() = {kClusterScope, {told + 5us, told - 5us, told}};
    return reply;
  }

  HostReply listing(SiteId site) {
    HostReply reply = reply_of(voter_of(site, 1), 1);
    reply.directory = {.site = site, .site_servers = kServersPerSite, .unmasked = unmasked};
    for (ServerId nth = 0; nth < listed; ++nth)
      reply.directory->servers.push_back({voter_of(site, nth).server});
    return reply;
  }

  void list(SiteId site, const Ballot::Staying& staying = std::vector<ServerId>{}) {
    HostReply reply = listing(site);
    ballot.receive(reply, now, /*inquired=*/true, {}, [&] { return staying; });
  }

  // The reply, which is still on its way.
  HostReply ask(VoterId who) { return reply_of(who, ballot.ask(who, now, random())); }
  std::optional<Ballot::Receipt> deliver(HostReply reply, bool inquired = false) {
    now += 20us;
    return ballot.receive(reply, now, inquired, {}, [] { return std::nullopt; });
  }
  void vote(SiteId site, ServerId nth) { deliver(ask(voter_of(site, nth))); }

  ClusterTime truth() const { return kNoon + now.time_since_epoch(); }
  bool is_right(const Agreed& agreed) const {
    const auto& time = agreed.news().cluster().time;
    return !time || !intersect(time->at(now, ballot.trust().rates()), {truth(), truth()}).crossed();
  }

  Ballot ballot{kHome};
  Random random{1};
  LocalTime now;
  Duration lie{};
  uint64_t version = 3;
  uint64_t era = 1;
  ChangeCount changes{4, 4};
  ServerId listed = kServersPerSite;
  bool unmasked = false;
};

TEST_F(Ballots, ItTakesTwoServersOfOneSite) {
  vote(kHome, 1);
  vote(kHome, 1);
  vote(kAway, 1);
  EXPECT_FALSE(ballot.result(kHome));
  vote(kHome, 2);
  EXPECT_TRUE(ballot.result(kHome));
  EXPECT_FALSE(ballot.result(kAway));
}

TEST_F(Ballots, ATrailIsAsNarrowAsTwoServersAllowAllAlong) {
  const auto vote_with = [&](ServerId nth, PackedTrail::Edge edge) {
    HostReply reply = ask(voter_of(kHome, nth));
    reply.trails.cluster() = {edge, edge};
    deliver(reply);
  };
  const auto trail = [&] { return ballot.result(kHome).value().trail(Scope::cluster); };
  vote_with(0, {68, 0});
  vote(kHome, 3);
  EXPECT_FALSE(trail());
  // Each bears out one end of the liar's, and neither its middle.
  vote_with(1, {68, 20});
  vote_with(2, {40, 0});
  const Trail agreed = trail().value();
  EXPECT_NEAR(agreed.first.half_width() / 1.0us, 15, 0.5);
  EXPECT_NEAR(agreed.last.half_width() / 1.0us, 25, 0.5);
}

// A stray steers the region as it once was, apart from those who steer it now.
TEST_F(Ballots, StraysGiveNoRegionWhoseServersHaveChangedSince) {
  const auto leased = [&](HostReply reply, ScopeServers servers) {
    reply.directory = listing(kHome).directory;
    reply.directory->region = std::string{"north"};
    reply.directory->site_scope = true;
    reply.directory->home_servers = servers;
    for (const Scope scope : {Scope::region, Scope::site}) {
      reply.times[scope] = {.id = reply.directory->scopes(kHome)[scope],
                            .answer = reply.times.cluster().answer,
                            .lease = AnswerLease{truth() + 10s}};
    }
    return reply;
  };
  constexpr ScopeServers kNewest{.site = 1, .region = 2};
  HostReply directory = leased(listing(kHome), kNewest);
  ballot.receive(directory, now, /*inquired=*/true, {}, [] { return std::vector<ServerId>{}; });

  --version;
  changes = {3, 3};
  const auto news_from_strays = [&](ScopeServers theirs) {
    for (const ServerId nth : {1, 2}) deliver(leased(ask(voter_of(kHome, nth)), theirs));
    return ballot.result(kHome).value().news();
  };
  EXPECT_TRUE(news_from_strays(kNewest)[Scope::region].time);
  const News news = news_from_strays({.site = kNewest.site, .region = kNewest.region + 1});
  EXPECT_FALSE(news.cluster().time);
  EXPECT_FALSE(news[Scope::region].time);
  EXPECT_TRUE(news[Scope::site].time);
}

TEST_F(Ballots, ALeasedVoteCountsOnlyAsItsBaseFormOnceItHasLapsed) {
  HostReply directory = listing(kHome);
  directory.directory->site_scope = true;
  ballot.receive(directory, now, /*inquired=*/true, {}, [] { return std::vector<ServerId>{}; });
  const auto vote_leased = [&](ServerId nth) {
    HostReply reply = ask(voter_of(kHome, nth));
    const Answer base{truth() + 30ms, truth() - 30ms};
    reply.times[Scope::site] = {.id = kHome,
                                .answer = reply.times.cluster().answer,
                                .lease = AnswerLease{truth() + 1s, base}};
    deliver(reply);
  };
  const auto result = [&] { return ballot.result(kHome).value().news()[Scope::site]; };
  vote_leased(1);
  vote_leased(2);
  EXPECT_LT(result().time.value().span.half_width(), 1ms);
  EXPECT_GT(result().base().value().span.half_width(), 30ms);
  now += 1s;
  vote_leased(3);
  EXPECT_GT(result().time.value().span.half_width(), 30ms);
}

TEST_F(Ballots, OneIsEnoughInAnUnmaskedSiteUntilALaterRoster) {
  unmasked = true;
  list(kHome);
  vote(kHome, 1);
  EXPECT_FALSE(ballot.result(kHome)) << "nobody else has been asked";
  ballot.trust().canvass({});
  vote(kHome, 1);
  EXPECT_TRUE(ballot.result(kHome));
  ++version;
  vote(kAway, 1);
  EXPECT_FALSE(ballot.result(kHome));
}

TEST_F(Ballots, OnlyTheRequestInFlightIsAnswered) {
  const HostReply voided = ask(voter_of(kHome, 1));
  const HostReply reply = ask(voter_of(kHome, 1));
  EXPECT_FALSE(deliver(voided));
  EXPECT_FALSE(deliver(voided, /*inquired=*/true).value().usable);
  EXPECT_TRUE(deliver(reply).value().usable);
  EXPECT_FALSE(deliver(reply));
}

TEST_F(Ballots, AServerThatALaterRosterOmitsHasNoVote) {
  const VoterId last = voter_of(kHome, kServersPerSite - 1);
  --listed;
  list(kHome, std::vector{last.server});
  EXPECT_TRUE(deliver(ask(last))) << "a directory need not list them all";
  ++version;
  list(kHome, std::vector{last.server});
  EXPECT_EQ(ballot.vote(last), nullptr);
  EXPECT_FALSE(deliver(ask(last)));
}

TEST_F(Ballots, ANewEraOrASavedChangeDiscardsTheVotes) {
  for (const bool new_era : {true, false}) {
    vote(kHome, 1);
    era += new_era ? 1 : 0;
    if (!new_era) changes = {5, 5};
    vote(kHome, 2);
    EXPECT_FALSE(ballot.result(kHome)) << new_era;
  }
}

TEST_F(Ballots, AJumpVoidsVotesAndRequests) {
  vote(kHome, 1);
  const HostReply under_way = ask(voter_of(kHome, 2));
  ballot.discard_all();
  EXPECT_FALSE(deliver(under_way));
  vote(kHome, 3);
  EXPECT_FALSE(ballot.result(kHome));
}

TEST_F(Ballots, ARemoteReadsVotesOutlastRoundsButNotTheRead) {
  ballot.begin_read(Scope::cluster);
  vote(kHome, 1);
  ballot.close_round(kHome);
  vote(kHome, 2);
  EXPECT_TRUE(ballot.result(kHome));
  const HostReply under_way = ask(voter_of(kHome, 3));
  ballot.begin_read(Scope::cluster);
  deliver(under_way);
  vote(kHome, 0);
  EXPECT_FALSE(ballot.result(kHome));
}

// The caller is as bad as one can be: it calls anything, at any time, for any server. The liars of
// both sites tell the same lie.
TEST_F(Ballots, NoChoiceOfTheCallersMakesAWrongResult) {
  std::vector<HostReply> sent{listing(kHome)};
  int results = 0;
  for (int step = 0; step < 200'000; ++step) {
    const SiteId site = kHome + random() % 3;
    const VoterId who = voter_of(site, random() % kServersPerSite);
    const VoterId foreign{kHome, who.server};
    lie = step / 1000 % 2 == 0 ? 3ms : -3ms;
    switch (random() % 12) {
      case 0:
        list(site, std::vector{who.server, voter_of(kAway, 0).server});
        break;
      case 1:
        ballot.close_round(site);
        break;
      case 2:
        deliver(reply_of(who, ballot.ask(foreign, now, random())));
        break;
      case 3:
        deliver(reply_of(who, ballot.ask(voter_of(site, 1), now, random())));
        break;
      case 4:
        sent.push_back(ask(who));
        break;
      case 5:
        deliver(sent[random() % sent.size()], random() % 2 == 0);
        break;
      default:
        deliver(ask(who));
    }
    const Estimate held{now, Span{truth(), truth()}.padded(10ms)};
    ASSERT_TRUE(is_right(ballot.second(who, Scope::cluster, held))) << step;
    const Estimate narrow{now, Span{truth(), truth()}.padded(1ms)};
    for (const auto& result : {ballot.result(site), ballot.break_tie(site, {{narrow}})}) {
      results += result ? 1 : 0;
      ASSERT_TRUE(!result || is_right(*result)) << step;
    }
  }
  EXPECT_GT(results, 20'000);
}

}  // namespace
}  // namespace sc::test
