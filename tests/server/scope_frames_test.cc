#include "protocol/server/scope_frames.h"

#include <gtest/gtest.h>

#include "common/wire/codec.h"

namespace sc {
namespace {

// Frames keep the count running while a word is pending. Here a host has ended the word, and no
// frame can be made.
TEST(ScopeFrames, TheWaitForAnEraIncludesNoTimeInWhichFramesWereMade) {
  const Roster roster{.members = {{"1", "a"}}};
  const ScopeKey key{Scope::site, id_of("a")};
  const ServerId voter = id_of("1");
  Electorate electorate;
  electorate.voters.servers = {voter};
  Claimant claimant(key, electorate, 5);
  claimant.on_answer(voter, Joined{.key = key, .term = 5, .number = 1, .token = 9, .sure = true});
  claimant.on_probe();
  claimant.vouch({voter});
  claimant.claim({.era = roster.settings.era(1)}, 0ns, {voter}, /*keeps_count=*/true);
  const uint64_t count = claimant.claim_for(voter).counts.front();

  const Frame last;
  const ScopeReports reports(key, {}, roster.settings);
  ScopeFrames(key.scope, claimant, 1)
      .next({.roster = &roster,
             .whole_roster = &roster,
             .last = &last,
             .reports = &reports,
             .present = {voter},
             .walls = {{voter, ClusterTime{1000h}}}});
  EXPECT_NE(claimant.claim_for(voter).counts.front(), count);
}

// A voter would save a seat for it, and could then decode none of its votes.
TEST(Claim, ForTheClustersScopeIsRefused) {
  EXPECT_TRUE(decode<Claim>(encode(Claim{{Scope::site, 7}})));
  EXPECT_FALSE(decode<Claim>(encode(Claim{{Scope::cluster, kClusterScope}})));
}

}  // namespace
}  // namespace sc
