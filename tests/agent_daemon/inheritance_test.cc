#include "programs/agent_daemon/inheritance.h"

#include <gmock/gmock.h>

#include "common/wire/codec.h"

namespace sc {
namespace {

constexpr Era kEra{1, 100, 150, 250ms};
constexpr ClusterId kCluster = 7;
const SiteId kSite = id_of("a");
const Estimate kEstimate{LocalTime{1s}, Span{}.padded(1ms)};

TEST(Inheritance, APageOfTheSameClusterGivesItsSpanItsMemoryAndItsServers) {
  const Address server = Address::v4(0x7f000002, 7340);
  AgentNotes notes{.cluster = kCluster};
  notes.report.sources.front().id = 4;
  notes.report.sources.front().address = server;
  const DelayedSlot slot = DelayedSlot::of({Baseline{3}, kEra, kEstimate}, {});
  const PageContents left{
      .slot = slot.slot, .notes = encode(notes), .memory = {5}, .slots = {{slot}}};

  EXPECT_FALSE(inherit(left, kCluster + 1, kSite, 0));
  const Inheritance got = inherit(left, kCluster, kSite, 0).value_or(Inheritance{});
  EXPECT_THAT(got.servers, testing::ElementsAre(server));
  EXPECT_EQ(got.published.memory.heard.changes, 5);
  EXPECT_EQ(got.published.times.cluster().estimate, kEstimate);
}

TEST(Inheritance, OnlyTheClustersTimeComesFromAnotherSitesPage) {
  const DelayedSlot slot = DelayedSlot::of({Baseline{3}, kEra, kEstimate}, {});
  const PageContents left{.slot = slot.slot,
                          .notes = encode(AgentNotes{.cluster = kCluster}),
                          .scopes = {kCluster, {{kClusterScope, 8, kSite}}, {{"", "r", "a"}}},
                          .slots = {{slot, slot, slot}}};
  const auto times_in = [&](SiteId site) {
    return inherit(left, kCluster, site, 0).value_or(Inheritance{}).published.times.all;
  };
  EXPECT_THAT(times_in(kSite),
              testing::ElementsAre(HeldTime{kClusterScope, kEstimate}, HeldTime{8, kEstimate},
                                   HeldTime{kSite, kEstimate}));
  EXPECT_THAT(times_in(kSite + 1),
              testing::ElementsAre(HeldTime{0, kEstimate}, HeldTime{}, HeldTime{}));
}

TEST(Inheritance, ALeasedSpanComesOnlyWithItsLease) {
  const DelayedSlot slot = DelayedSlot::of({Baseline{3}, kEra, kEstimate}, {});
  PageContents left{.notes = encode(AgentNotes{.cluster = kCluster}),
                    .scopes = {kCluster, {{kClusterScope, 0, kSite}}, {{"", "", "a"}}},
                    .slots = {{DelayedSlot{}, DelayedSlot{}, slot}}};
  const HeldLease lease{ClusterTime{9s}, Estimate{LocalTime{1s}, Span{}.padded(5ms)}};
  left.terms[Scope::site] = {lease, ClusterTime{2s}};
  const Published got = inherit(left, kCluster, kSite, 0).value().published;
  EXPECT_EQ(got.times[Scope::site], (HeldTime{kSite, kEstimate, {}, {}, lease, ClusterTime{2s}}));
  EXPECT_TRUE(got.memory.own_scopes && got.memory.leases);

  left.scope_memory = scope_memory_of({}, got.memory);
  EXPECT_EQ(left.scope_memory->front(), 0) << "an agent of 0.6.0 would take the slot for its own";
  left.terms = {};
  EXPECT_FALSE(inherit(left, kCluster, kSite, 0).value().published.times[Scope::site].estimate);
}

// A scope whose id changes starts afresh, and its width may then leap.
TEST(Inheritance, AHostWhoseSiteHasNoServerKeepsItsScopes) {
  const DelayedSlot slot = DelayedSlot::of({Baseline{3}, kEra, kEstimate}, {});
  const PageContents left{.slot = slot.slot,
                          .notes = encode(AgentNotes{.cluster = kCluster}),
                          .scopes = {kCluster, {{kClusterScope, 8, 0}}, {{"", "r", "a"}}},
                          .slots = {{slot, slot, {}}}};
  EXPECT_THAT(
      inherit(left, kCluster, kSite, 0).value_or(Inheritance{}).published.times.all,
      testing::ElementsAre(HeldTime{kClusterScope, kEstimate}, HeldTime{8, kEstimate}, HeldTime{}));
}

TEST(Inheritance, AWindowWithNoEndIsTakenOverWithItsJump) {
  const ClusterTime never{kLargestDuration};
  const auto left_open = [](ClusterTime slots_end, const Doubt& noted) {
    PageContents left{.notes = encode(AgentNotes{.cluster = kCluster, .report = {.doubt = noted}})};
    left.slots.cluster().slot.doubtful = {1, ClusterTime{5s}, slots_end};
    return inherit(left, kCluster, kSite, 0).value_or(Inheritance{}).open_doubts.cluster();
  };
  EXPECT_FALSE(left_open(ClusterTime{9s}, {ClusterTime{6s}, never, 1s}));
  EXPECT_EQ(left_open(never, {ClusterTime{6s}, never, 1s}).value_or(Doubt{}).jump, 1s);
  // The agent died before it wrote the notes.
  EXPECT_EQ(left_open(never, {}).value_or(Doubt{}).from, ClusterTime{5s});
}

TEST(Inheritance, ASiteWithItsOwnSteererKeepsItsEraAndItsWindowWithoutClusterTime) {
  const ClusterTime never{kLargestDuration};
  const HostMemory memory{.own_scopes = true, .home_servers = {77, 78}};
  AgentNotes notes{.cluster = kCluster};
  notes.report.doubt_in(Scope::site) = {ClusterTime{6s}, never, 1s};
  DelayedSlot slot = DelayedSlot::of({Baseline{3}, kEra, kEstimate}, {});
  slot.slot.doubtful = {1, ClusterTime{5s}, never};
  const PageContents left{.notes = encode(notes),
                          .scopes = {kCluster, {{kClusterScope, 0, kSite}}, {{"", "", "a"}}},
                          .slots = {{DelayedSlot{}, {}, slot}},
                          .scope_memory = scope_memory_of(notes.report, memory)};
  const Inheritance got = inherit(left, kCluster, kSite, 0).value_or(Inheritance{});
  EXPECT_EQ(got.published.memory, memory);
  EXPECT_EQ(got.published.times[Scope::site].estimate, kEstimate);
  EXPECT_EQ(got.published.era_of(Scope::site), kEra);
  EXPECT_EQ(got.open_doubts[Scope::site].value_or(Doubt{}).jump, 1s);
}

TEST(Inheritance, OwnScopesThatNoServerHasShownAreDropped) {
  const AgentNotes notes{.cluster = kCluster};
  const PageContents left{.notes = encode(notes),
                          .scope_memory = scope_memory_of(notes.report, {.own_scopes = true})};
  EXPECT_FALSE(inherit(left, kCluster, kSite, 0).value().published.memory.own_scopes);
}

TEST(AgentNotes, TheLargestFitThePage) {
  AgentNotes notes;
  notes.report.region.resize(kLongestName);
  notes.report.version.resize(HostCard::kLongestVersion);
  notes.report.untested.emplace().scopes.all.fill(Untested::Edges{});
  EXPECT_LE(encode(notes).size(), kLargestNotes);
}

}  // namespace
}  // namespace sc
