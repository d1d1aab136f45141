// Whatever a server sends fits its room, with every field filled and every list at its limit.

#include "../support/fullest.h"
#include "protocol/cluster/scope_changes.h"
#include "protocol/quorum/transport.h"
#include "protocol/server/bodies.h"
#include "protocol/steering/rule.h"
#include "protocol/steering/stored_frame.h"

namespace sc::test {
namespace {

std::vector<ServerId> ids(size_t count) { return std::vector<ServerId>(count); }

Bytes noise(size_t size) {
  Bytes bytes(size);
  std::ranges::generate(bytes, Random{1});  // so that it can't be compressed
  return bytes;
}

TEST(LargestMessages, AReportKeepsItsLinksToAllAnchors) {
  ProbeReply reply{.unheard = ids(kMostServers)};
  for (Knowledge& known : reply.report.times.all) known.estimates.resize(4);
  for (OscillatorId peer = 1; peer <= kMostRows; ++peer) reply.report.links.push_back({peer});
  reply.leased.estimates.resize(3);
  reply.report.floors.resize(kMostRows);
  reply.report.detours.resize(kMostDetours);
  const Bytes body = body_of(fullest(reply));
  EXPECT_LE(body.size(), kLargestBody);
  const auto read = std::get<ProbeReply>(decode<TimeMessage>(body).value());
  EXPECT_EQ(read.unheard.value().size(), kMostServers);
  EXPECT_GE(read.report.links.size(), kMostAnchors);
  EXPECT_EQ(read.report.links.back().peer, read.report.links.size());
  EXPECT_EQ(read.report.floors.size(), read.report.links.size());
}

TEST(LargestMessages, TheOthersAboutTimeFitABody) {
  const auto size_of = [](const TimeMessage& message) { return body_of(fullest(message)).size(); };
  const Pins pins{.pins = std::vector<Pin>(kScopes.size()), .leased = {{}}};
  EXPECT_LE(size_of(Probe{.anchors = ids(kMostAnchors), .pins = pins, .rows = ids(kMostRows)}),
            kLargestBody);
  const VoterList all{ids(kMostServers), 1, std::vector<uint16_t>(kMostServers)};
  EXPECT_LE(size_of(Join{.electorate = {.voters = all, .old = all}}), kLargestBody);
  EXPECT_LE(size_of(Joined{}), kLargestBody);
  Frame news{.anchors = ids(kMostAnchors)};
  news.timelines.emplace_back().rows.resize(kMostAnchorsPerSite);
  news.permits = {.scopes = {{.birth = {{.pins = {{}}}}}}};  // a scope's own frames have none
  EXPECT_LE(size_of(Claim{.news = news, .crowded_sites = ids(kMostSites)}), kLargestBody);
  const Birth birth{.pins = std::vector<Birth::FirstPin>(kMostSites * kFewestAnchorsPerSite)};
  EXPECT_LE(size_of(TetherRequest{.birth = birth}), kLargestBody);
  PollReply reply;
  reply.answers.resize(kScopes.size());
  reply.in_own_eras.resize(kScopes.size());
  reply.leased.resize(kScopes.size());
  reply.machines.resize(kMostServers);
  EXPECT_LE(size_of(reply), kLargestBody);
}

TEST(LargestMessages, AFrameFitsThePayloadWhileEveryScopeIsBorn) {
  Frame frame{.anchors = ids(kMostAnchors), .permits = Permits{}};
  frame.timelines.emplace_back().rows.resize(kMostRows);
  const Birth birth{.pins = std::vector<Birth::FirstPin>(kFewestAnchorsPerSite)};
  frame.permits->scopes.resize(2 * kMostSites, {.birth = birth});
  frame = fullest(frame);
  // No scope is born after a gap, and a birth leaves no date from an earlier era.
  for (Row& row : frame.timelines.front().rows) row.since_gap.reset();
  for (ListedScope& scope : frame.permits->scopes) scope.dated_at.reset();
  // Names that have left the roster keep only a date, and a frame may add a birth for all.
  frame.permits->scopes.resize(kMostListedScopes + 2 * kMostSites,
                               {.past = Past::leased, .dated_at = ClusterTime{}});
  EXPECT_LE(payload_of(frame).size(), kLargestPayload);
}

TEST(LargestMessages, AHeartbeatFitsItsFragments) {
  quorum::Heartbeat heartbeat{.successors = ids(quorum::kMostSuccessors),
                              .head = {.payload = noise(kLargestPayload)},
                              .unheard = Bytes(kMostServers / 8),
                              .receipts = {{std::vector<quorum::Receipt>(quorum::kMostReceipts)}},
                              .quiet = Bytes(kMostServers / 8)};
  heartbeat.head.history.branches.resize(kMostBranches);
  EXPECT_LE(quorum::Packed(fullest(heartbeat)).datagrams.size(), kMostFragments);
}

TEST(LargestMessages, AVoteAndAnAckFitWithTheirWatch) {
  Watch watch;
  watch.readers.resize(kEnoughHosts);
  quorum::VoteReply vote{.newer = {{.payload = noise(kLargestPayload)}}, .watch = watch};
  vote.newer->history.branches.resize(kMostBranches);
  EXPECT_LE(quorum::Packed(fullest(vote)).datagrams.size(), kMostFragments);
  EXPECT_EQ(quorum::Packed(fullest(quorum::Ack{.stall = {{watch}}})).datagrams.size(), 1);
}

// At every limit of the manual. Only the servers' and sites' names have `length` bytes.
Roster largest_roster(size_t length) {
  const auto name = [](char kind, size_t n, size_t size) {
    return fmt::format("{}{:0{}}", kind, n, size - 1);
  };
  Roster roster{.settings = {.feature_level = kOwnScopesLevel}};
  Settings& settings = roster.settings;
  for (uint32_t n = 0; n < kMostServers; ++n) {
    const Address address = Address::v4(0x0a000001 + n, 7340);
    roster.members.push_back(
        {name('s', n, length), name('p', n % kMostSites, length), address, address});
    if (n < kMostUtcReferences) settings.utc_references.push_back(roster.members[n].name);
  }
  for (size_t n = 0; n < kMostHostSites; ++n)
    settings.host_sites.push_back(name('h', n, kLongestName));
  for (size_t n = 0; n < kMostSites; ++n) {
    const std::string& site = roster.members[n].site;
    settings.places.push_back({site});
    settings.unmasked_sites.push_back(site);
    settings.anchor_sites.push_back(site);
    settings.regions.push_back({name('r', n, kLongestName), {site}});
    settings.expected_widths.push_back({settings.regions[n].name, 10ms});
    for (size_t other = 0; other < n; ++other)
      settings.floors.push_back({site, roster.members[other].site, 1us});
  }
  return roster;
}

// The same with every server, site and region renamed.
Roster renamed(Roster roster, size_t turn) {
  const auto rename = [&](std::string& name) { name.replace(1, 4, fmt::format("{:04}", turn)); };
  for (Member& member : roster.members) {
    rename(member.name);
    rename(member.site);
  }
  for (Region& region : roster.settings.regions) {
    rename(region.name);
    rename(region.sites.front());
  }
  return roster;
}

// No change of voters ever ends, as if each server had been dead when it was removed.
class LargestTable : public testing::Test {
 protected:
  LargestTable() { configuration.scopes.upgraded = true; }

  void replace_all(size_t turn) {
    const Roster next = renamed(largest_roster(kLongestName), turn);
    for (quorum::Seat& seat : configuration.seats) seat.transition = quorum::Transition::leaving;
    for (const Member& member : next.members) configuration.seats.push_back({member});
    configuration.settings = next.settings;
    configuration.leave_joint();
    EXPECT_LE(quorum::Membership(configuration).pieces().size(), kMostPieces);
    follow_roster(configuration.scopes, next, {1, turn + 1});
    for (ScopeEntry& entry : configuration.scopes.entries) {
      ScopeEntry full = entry;
      full.electorate = full.last = {{}, {ids(1)}, {ids(1)}};
      full = fullest(full);
      full.floor.leased_until.reset();
      full.key = entry.key;
      full.electorate = entry.electorate;
      full.last = {};
      entry = full;
    }
    EXPECT_LE(quorum::Membership(configuration).pieces().size(), kMostPieces);
  }

  quorum::Configuration configuration;
};

TEST_F(LargestTable, IsNotCrowdedWhileTheWholeOfTheLargestRosterIsReplaced) {
  ASSERT_TRUE(validate(largest_roster(kLongestName)));
  replace_all(0);
  replace_all(1);
  EXPECT_EQ(configuration.scopes.entries.size(), 4 * kMostSites);
  EXPECT_EQ(configuration.scopes.former.size(), kMostServers);
  EXPECT_LT(encoded_size(configuration.scopes), kCrowdedTable);
  EXPECT_EQ(decode<quorum::Configuration>(encode(configuration)).value().scopes,
            configuration.scopes);
}

TEST_F(LargestTable, CanBeFetchedHoweverManyChangesNeverEnd) {
  for (size_t turn = 0; turn < 8; ++turn) replace_all(turn);
  EXPECT_GE(encoded_size(configuration.scopes), kCrowdedTable);
  replace_all(8);
}

}  // namespace
}  // namespace sc::test
