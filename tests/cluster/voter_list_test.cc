#include "protocol/cluster/voter_list.h"

#include <gtest/gtest.h>

#include <numeric>

#include "common/base/vectors.h"
#include "common/wire/codec.h"

namespace sc {
namespace {

using Ids = std::vector<ServerId>;
using Sizes = std::vector<size_t>;

constexpr ServerId kOutsider = 1000;

// The servers are numbered from 1, site by site.
VoterList list_of(const Sizes& sizes, ServerId outsider = kOutsider) {
  std::vector<Ids> sites;
  for (ServerId next = 1; const size_t size : sizes) {
    std::ranges::generate(sites.emplace_back(size), [&] { return next++; });
  }
  return VoterList::weighted(sites, outsider);
}

Ids between(ServerId first, ServerId last, Ids ids = {}) {
  for (ServerId id = first; id <= last; ++id) ids.push_back(id);
  return ids;
}

// Every way to divide up to `most` servers into sites, the largest first.
std::vector<Sizes> layouts(size_t most) {
  std::vector<Sizes> all{{}};
  for (size_t n = 0; n < all.size(); ++n) {
    const Sizes stem = all[n];
    const size_t left = most - std::reduce(stem.begin(), stem.end());
    for (size_t size = 1; size <= std::min(left, stem.empty() ? most : stem.back()); ++size)
      all.emplace_back(stem).push_back(size);
  }
  all.erase(all.begin());
  return all;
}

Ids chosen(const Ids& all, unsigned bits) {
  Ids some;
  for (size_t n = 0; n < all.size(); ++n) {
    if ((bits >> n & 1) != 0) some.push_back(all[n]);
  }
  return some;
}

// A larger set is a quorum too, so no quorum of `a` may leave one of `b` outside it.
bool quorums_meet(const VoterList& a, const VoterList& b, const Ids& all) {
  for (unsigned bits = 0; bits < 1U << all.size(); ++bits) {
    if (a.is_quorum(chosen(all, bits)) && b.is_quorum(chosen(all, ~bits))) return false;
  }
  return true;
}

TEST(VoterList, AnyTwoQuorumsShareAVoter) {
  for (const Sizes& sizes : layouts(12)) {
    for (const VoterList& list : {list_of(sizes), list_of(sizes, 0)}) {
      EXPECT_TRUE(list.is_quorum(list.servers)) << "a dead outsider costs nothing by itself";
      EXPECT_TRUE(quorums_meet(list, list, list.all())) << testing::PrintToString(sizes);
    }
  }
}

TEST(VoterList, WhatIsLeftOfAListMeetsEachOfItsQuorumsThatCanStillForm) {
  for (const Sizes& sizes : layouts(7)) {
    const VoterList list = list_of(sizes);
    const Ids all = list.all();
    for (unsigned down = 0; down + 1 < 1U << all.size(); ++down) {
      const VoterList left = list.without(chosen(all, down));
      const Ids running = chosen(all, ~down);
      ASSERT_EQ(left.all(), running);
      ASSERT_TRUE(left.valid() && !left.empty() && left.is_quorum(running));
      ASSERT_TRUE(quorums_meet(list, left, running)) << testing::PrintToString(sizes) << down;
    }
  }
}

TEST(VoterList, ARollCallGoesWithoutTheOutsiderOnlyIfEveryQuorumHasTwoOthers) {
  for (const Sizes& sizes : layouts(12)) {
    const VoterList list = list_of(sizes);
    const auto enough = [&](ServerId one) { return list.is_quorum({one, kOutsider}); };
    EXPECT_EQ(list.is_full_roll(list.servers),
              list.outsider == 0 || std::ranges::none_of(list.servers, enough));
    EXPECT_EQ(list.is_full_roll(list.servers), list.servers.size() != 2);
    EXPECT_TRUE(list.is_full_roll(list.all()));
    EXPECT_FALSE(list.is_full_roll(between(2, list.servers.size(), {kOutsider})));
  }
}

TEST(VoterList, ASiteNeedsTwoThirdsOrMoreThanAThirdAndTheOutsider) {
  for (size_t size = 1; size <= kMostServers; ++size) {
    const VoterList list = list_of({size});
    for (size_t up = 0; up <= size; ++up) {
      EXPECT_EQ(list.is_quorum(between(1, up)), 3 * up >= 2 * size);
      EXPECT_EQ(list.is_quorum(between(1, up, {kOutsider})), 3 * up > size);
    }
  }
}

TEST(VoterList, ARegionOutlivesAnyOneSiteWhileTwoServersAreLeft) {
  std::vector<Sizes> all = layouts(20);
  all.push_back({254, 2});
  all.push_back({41, 37, 31, 29, 23, 19, 17, 13, 11, 7, 5, 4});  // whose votes are rounded
  all.push_back({131, 123});
  for (const Sizes& sizes : all) {
    const VoterList list = list_of(sizes);
    for (size_t before = 0; const size_t size : sizes) {
      const Ids left = between(before + size + 1, list.servers.size(), between(1, before));
      before += size;
      if (left.size() < 2) continue;
      EXPECT_TRUE(list.is_quorum(between(kOutsider, kOutsider, left)))
          << testing::PrintToString(sizes);
      EXPECT_TRUE(sizes.size() < 3 || sizes.back() < 3 || list.is_quorum(left))
          << "three sites of three or more need no outsider: " << testing::PrintToString(sizes);
    }
  }
}

TEST(VoterList, ARegionThatIsTheWholeClusterGoesByAMajorityOfServers) {
  EXPECT_EQ(list_of({9, 3}, 0), VoterList{between(1, 12)});
}

TEST(VoterList, SmallListsAreThoseOfRelease060AndNoOtherPassesForOne) {
  struct Released {
    Ids servers;
    ServerId outsider = 0;

    void fields(Decoder& visit) { visit(servers, outsider); }
  };
  for (const Sizes& sizes : layouts(12)) {
    const VoterList list = list_of(sizes);
    EXPECT_EQ(decode<VoterList>(encode(list)), list);
    EXPECT_EQ(decode<Released>(encode(list)).has_value(), list.is_plain());
  }
  for (const Sizes& sizes : {Sizes{1}, {2}, {3}, {4}, {6}, {2, 2}, {3, 3}}) {
    const VoterList list = list_of(sizes);
    EXPECT_EQ(list, (VoterList{list.servers, list.servers.size() % 2 == 0 ? kOutsider : 0}));
  }
}

}  // namespace
}  // namespace sc
