// Voters and claimants under any order of messages, against the invariant of spec/scopes.pml.

#include "protocol/server/claimant.h"

#include <gtest/gtest.h>

#include <bitset>
#include <variant>

#include "common/base/vectors.h"
#include "protocol/server/voter.h"

namespace sc {
namespace {

constexpr ScopeKey kKey{Scope::site, 7};
constexpr Era kEra{1, 100, 150, 250ms};
constexpr size_t kMostFrames = 256;
constexpr ServerId kServers = 5;

using Frames = std::bitset<kMostFrames>;

// Any message may come late, twice or never. Voters restart, and the cluster replaces them once.
class Trial {
 public:
  explicit Trial(uint64_t seed) : random_(seed) {
    generations_[0].generation = {1, 1};
    generations_[0].voters.servers = {1, 2, 3};
    for (ServerId id = 1; id <= kServers; ++id) {
      disks_[id] = {kKey};
      voters_.emplace(id, Voter(disks_[id], random_()));
      voters_.at(id).follow(generations_.back(), {}, true);
    }
    for (size_t n = 0; n < terms_.size(); ++n) begin_term(n);
  }

  void step() {
    // One steerer at a time is the busier, or neither would keep its tokens for long enough.
    if (random_.below(150) == 0) busier_ = 1 - busier_;
    const size_t n = random_.below(10) == 0 ? 1 - busier_ : busier_;
    const ServerId voter = 1 + random_.below(kServers);
    const uint64_t draw = random_.below(1000);
    for (uint64_t left = random_.below(5); left > 0; --left) deliver();
    if (draw < 700) {
      call(n, voter);
    } else if (draw < 860) {
      save(voter);
    } else if (draw < 960) {
      terms_[n]->probed ? make_frame(*terms_[n]) : probe(*terms_[n]);
    } else if (draw < 975) {
      terms_[n]->claimant.call_roll();
    } else if (draw < 982) {
      restart(voter);
    } else if (draw < 990) {
      voters_.at(voter).follow(generations_.back(), {}, true);
    } else if (draw < 994) {
      begin_term(n);
    } else {
      change_voters();
    }
  }

  size_t commits() const { return committed_.count(); }
  size_t takeovers_with_credit = 0;
  size_t frames_of_new_voters = 0;

 private:
  struct Made {
    ClusterTime horizon;
    Frames allows;
    size_t probe = 0;
    bool too_late = false;  // its voters had been replaced
  };
  struct Term {
    Claimant claimant;
    std::optional<size_t> last;
    bool probed = false;
    size_t probe = 0;
  };
  struct Packet {
    size_t term = 0;
    ServerId voter = 0;
    std::variant<Join, Joined, Claim, Claimed> body;
  };

  void begin_term(size_t n) {
    const size_t behind =
        std::min<size_t>(random_.below(4) / 2 * (1 + random_.below(2)), generations_.size() - 1);
    terms_[n] = Term{{kKey, generations_[generations_.size() - 1 - behind], random_()}};
  }

  void save(ServerId id) { voters_.at(id).on_saved(disks_[id] = voters_.at(id).record()); }

  // Only one disk is ever lost, as the design assumes.
  void restart(ServerId id) {
    if (id == 1) disks_[id] = {kKey};
    voters_.at(id) = Voter(disks_[id], random_());
  }

  void change_voters() {
    const Electorate now = generations_.back();
    const auto succeeded = [&](const auto& term) {
      return term->claimant.electorate() == now && term->claimant.succeeded();
    };
    Electorate next = now;
    ++next.generation.sequence;
    next.old = now.joint() ? VoterList{} : now.voters;
    next.voters.servers = {3, 4, 5};
    if (generations_.size() == 1 || (now.joint() && std::ranges::any_of(terms_, succeeded)))
      generations_.push_back(next);
  }

  void call(size_t n, ServerId voter) {
    const Claimant& claimant = terms_[n]->claimant;
    if (claimant.has_token(voter)) {
      packets_.push_back({n, voter, claimant.claim_for(voter)});
    } else if (has(claimant.electorate().all(), voter)) {
      packets_.push_back({n, voter, claimant.join_for(voter)});
    }
  }

  void probe(Term& term) {
    term.claimant.on_probe();
    term.probed = true;
    term.probe = ++probes_;
  }

  // Horizons are random, since they don't order the frames of rivals.
  void make_frame(Term& term) {
    term.probed = false;
    Claimant::Voters present = term.claimant.electorate().all();
    std::erase(present, 1 + random_.below(2 * kServers));
    const auto allowance = term.claimant.to_go_on(kEra.id, present);
    if (!allowance || made_.size() == kMostFrames) return;
    Made frame{.probe = term.probe};
    if (term.last) frame = {made_[*term.last].horizon, made_[*term.last].allows, term.probe};
    frame.allows.set(made_.size());
    frame.too_late = generations_.size() == 3 && term.claimant.electorate() == generations_[0];
    gaps_.push_back({term.probe, allowance->blind ? ClusterTime::max() : allowance->lost_until});
    // Spans bound the horizon of any frame that was probed earlier, even one that is yet to be
    // made.
    const ClusterTime reach{1us * (term.probe + 5)};
    frame.horizon = std::max({frame.horizon, allowance->lost_until.value_or(ClusterTime{}),
                              allowance->blind ? reach : ClusterTime{}});
    frame.horizon =
        std::max(frame.horizon, ClusterTime{1us * (term.probe + random_.below(5))}) + 1ns;
    term.last = made_.size();
    made_.push_back(frame);
    term.claimant.claim({.era = kEra, .horizon = frame.horizon}, 0ns, allowance->voters);
  }

  // By its rows, or by a gap that it or a frame that it builds on has opened.
  bool allows_for(size_t later, size_t earlier) const {
    for (size_t own = 0; own < made_.size(); ++own) {
      if (made_[later].allows[own] &&
          (own == earlier ||
           (made_[earlier].probe < gaps_[own].probe && made_[earlier].horizon <= gaps_[own].until)))
        return true;
    }
    return false;
  }

  void commit(size_t frame) {
    if (committed_[frame]) return;
    EXPECT_FALSE(made_[frame].too_late);
    for (size_t other = 0; other < made_.size(); ++other) {
      EXPECT_TRUE(!committed_[other] || allows_for(frame, other) || allows_for(other, frame));
    }
    committed_.set(frame);
    const auto& until = gaps_[frame].until;
    takeovers_with_credit += until && *until != ClusterTime::max() ? 1 : 0;
    frames_of_new_voters += generations_.size() == 3 ? 1 : 0;
  }

  void deliver() {
    if (packets_.empty()) return;
    const bool replay = random_.below(16) == 0;
    if (!replay && next_ == packets_.size()) return;
    const size_t back = random_.below(std::min<size_t>(packets_.size(), 60));
    const auto [n, from, body] = packets_[replay ? packets_.size() - 1 - back : next_++];
    if (random_.below(6) == 0) return;
    Voter& voter = voters_.at(from);
    Term& term = *terms_[n];
    if (const auto* join = std::get_if<Join>(&body)) {
      if (const auto joined = voter.on_join(*join)) packets_.push_back({n, from, *joined});
    } else if (const auto* claim = std::get_if<Claim>(&body)) {
      if (const auto claimed = voter.on_claim(*claim, {})) packets_.push_back({n, from, *claimed});
    } else if (const auto* joined = std::get_if<Joined>(&body)) {
      term.claimant.on_answer(from, *joined);
    } else {
      term.claimant.on_answer(from, std::get<Claimed>(body));
    }
    if (term.claimant.committed()) commit(*term.last);
  }

  struct Gap {
    size_t probe = 0;
    std::optional<ClusterTime> until;
  };

  Random random_;
  std::vector<Electorate> generations_{1};
  std::map<ServerId, Voter> voters_;
  std::map<ServerId, VoterRecord> disks_;
  std::array<std::optional<Term>, 2> terms_;
  std::vector<Packet> packets_;
  size_t busier_ = 0;
  size_t next_ = 0;
  size_t probes_ = 0;
  std::vector<Made> made_;
  std::vector<Gap> gaps_;  // for each of those
  Frames committed_;
};

TEST(Claims, OfTwoCommittedFramesOneAllowsForTheOther) {
  size_t commits = 0;
  size_t takeovers = 0;
  size_t after_change = 0;
  for (uint64_t seed = 1; seed <= 2000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    for (int n = 0; n < 1500 && !HasFailure(); ++n) trial.step();
    commits += trial.commits();
    takeovers += trial.takeovers_with_credit;
    after_change += trial.frames_of_new_voters;
  }
  EXPECT_GT(commits, 5000);
  EXPECT_GT(takeovers, 200);
  EXPECT_GT(after_change, 200);
}

// One claimant and three voters, with no packet lost.
class Voting : public testing::Test {
 protected:
  Voting() {
    for (const char* name : {"a", "b", "c"}) {
      roster.members.push_back({name, "site"});
      ids.push_back(id_of(name));
      voters.emplace(id_of(name), Voter({kKey}, id_of(name)));
    }
    claimant.emplace(kKey, Electorate{{1, 1}, {ids}}, 1);
  }

  Voter& voter(size_t n) { return voters.at(ids[n]); }
  void save(size_t n) { voter(n).on_saved(voter(n).record()); }
  void join(size_t n, bool sure) {
    voter(n).follow(claimant->electorate(), {}, sure);
    save(n);
    claimant->on_answer(ids[n], voter(n).on_join(claimant->join_for(ids[n])).value());
  }
  void call(size_t n, Duration now = {}) {
    claimant->on_answer(ids[n],
                        voter(n).on_claim(claimant->claim_for(ids[n]), LocalTime{now}).value());
  }
  // By the first two voters.
  void commit(Duration horizon) {
    claimant->claim({.era = kEra, .horizon = ClusterTime{horizon}}, 0ns, {ids[0], ids[1]});
    for (const size_t n : {0, 1}) {
      call(n);
      save(n);
      call(n);
    }
    ASSERT_TRUE(claimant->committed());
  }

  Roster roster;
  Claimant::Voters ids;
  std::map<ServerId, Voter> voters;
  std::optional<Claimant> claimant;
};

TEST_F(Voting, VotersThatHaveAllRestartedCountOnlyOnceAllAnswer) {
  for (const size_t n : {0, 1, 2}) join(n, /*sure=*/false);
  claimant->call_roll();
  call(0);
  call(1);
  EXPECT_FALSE(claimant->trusted_majority(ids));
  call(2);
  EXPECT_TRUE(claimant->trusted_majority(ids));
}

TEST_F(Voting, AFrameWaitsForTheFloorOnMostDisks) {
  for (const size_t n : {0, 1}) join(n, /*sure=*/true);
  claimant->on_probe();
  claimant->claim({.era = kEra, .horizon = ClusterTime{1h}}, 0ns, ids);
  for (const size_t n : {0, 1}) call(n);
  EXPECT_FALSE(claimant->committed());
  for (const size_t n : {0, 1}) {
    EXPECT_TRUE(voter(n).take_urgency());
    save(n);
    call(n);
  }
  EXPECT_TRUE(claimant->committed());
}

TEST_F(Voting, AVoterIsTakenInOnlyByAFrameThatWasProbedAfterItsAnswer) {
  for (const size_t n : {0, 1}) join(n, /*sure=*/true);
  claimant->on_probe();
  join(2, /*sure=*/true);
  commit(1h);
  claimant->on_probe();
  EXPECT_TRUE(claimant->to_go_on(kEra.id, {ids[0], ids[2]}).value().blind);
  commit(2h);
  claimant->on_probe();
  EXPECT_FALSE(claimant->to_go_on(kEra.id, {ids[0], ids[2]}).value().blind);
}

TEST_F(Voting, ALateClaimSetsNoVoterBack) {
  for (const size_t n : {0, 1}) join(n, /*sure=*/true);
  claimant->on_probe();
  commit(1h);
  const Claim late = claimant->claim_for(ids[0]);
  commit(2h);
  voter(0).on_claim(late, {});
  const Joined told = voter(0).on_join({kKey, claimant->electorate(), 2, 1}).value();
  EXPECT_EQ(told.last.value().horizon, ClusterTime{2h});
}

TEST_F(Voting, AVoterForgetsWithEachGeneration) {
  for (const size_t n : {0, 1}) join(n, /*sure=*/true);
  claimant->on_probe();
  commit(1h);
  Electorate electorate = claimant->electorate();
  EXPECT_FALSE(voter(0).on_join({kKey, electorate, 2, 1}).value().forgotten);
  ++electorate.generation.sequence;
  voter(0).follow(electorate, {}, true);
  save(0);
  EXPECT_TRUE(voter(0).on_join({kKey, electorate, 3, 1}).value().forgotten);
}

TEST_F(Voting, TheWaitTakesTwoCountersAndCountsForALateTokenFromWhenItCame) {
  for (const size_t n : {0, 1}) join(n, /*sure=*/true);
  claimant->begin_count();
  for (const size_t n : {0, 1}) call(n);
  join(2, /*sure=*/true);
  claimant->on_probe();
  // A claim that left before that token shows nothing of the time since.
  for (const size_t n : {0, 1}) call(n, 1s);
  claimant->call_roll();
  for (const size_t n : {0, 1, 2}) call(n, 2s);
  call(0, 1h);
  call(1, 5s);
  const auto counted = [&](const Claimant::Voters& present) {
    return mapped(claimant->counts_in(kEra.id, present, roster), &Claimant::Count::counted);
  };
  EXPECT_EQ(counted(ids), (std::vector<Duration>{5s, 3s}));
  EXPECT_EQ(counted({ids[0], ids[2]}), std::vector<Duration>{3s});
}

TEST_F(Voting, AVoterThatCannotSaveTimesTheWaitButAcceptsNothing) {
  join(0, /*sure=*/true);
  voter(1).follow(claimant->electorate(), {}, true);
  claimant->on_answer(ids[1], voter(1).on_join(claimant->join_for(ids[1])).value());
  claimant->begin_count();
  claimant->call_roll();
  claimant->on_probe();
  for (const size_t n : {0, 1}) call(n);
  EXPECT_FALSE(claimant->succeeded());
  EXPECT_FALSE(claimant->to_go_on(kEra.id, ids));
  join(2, /*sure=*/true);
  claimant->call_roll();
  claimant->on_probe();
  for (const Duration now : {1s, 5s}) {
    for (const size_t n : {0, 1}) call(n, now);
  }
  EXPECT_EQ(claimant->counts_in(kEra.id, ids, roster).at(0).counted, 4s);
}

class WholeFloors : public Voting {
 protected:
  // A new term, in which these voters answer a roll call. Whether their floors are whole.
  bool are_whole(std::initializer_list<size_t> answering) {
    claimant.emplace(kKey, entry.electorate, ++terms);
    claimant->on_entry(entry);
    for (const size_t n : answering) join(n, /*sure=*/true);
    claimant->begin_count();
    claimant->on_probe();
    for (int turn = 0; turn < 2; ++turn) {
      claimant->call_roll();
      for (const size_t n : answering) call(n);
    }
    return claimant->counts_in(kEra.id, ids, roster).at(0).whole;
  }

  ScopeEntry entry{.electorate = claimant->electorate()};
  uint64_t terms = 1;
};

TEST_F(WholeFloors, AnEmptyDiskCountsOnlyOnceAQuorumOfWholeOnesHasFilledIt) {
  voter(0).keeps_floor();
  voter(2).keeps_floor();
  EXPECT_FALSE(are_whole({0, 1}));
  EXPECT_FALSE(claimant->handed_on_whole());
  EXPECT_TRUE(are_whole({0, 1, 2}));
  EXPECT_TRUE(are_whole({0, 1}));
}

TEST_F(WholeFloors, ACommittedFrameFillsThem) {
  ASSERT_FALSE(are_whole({0, 1}));
  commit(1h);
  claimant->call_roll();
  for (const size_t n : {0, 1}) call(n);
  EXPECT_TRUE(are_whole({0, 1}));
}

TEST_F(WholeFloors, NoneIsWholeOnceOtherVotersWereGivenUp) {
  for (const size_t n : {0, 1, 2}) voter(n).keeps_floor();
  entry.electorate.generation = entry.electorate.given_up = {1, 2};
  EXPECT_FALSE(are_whole({0, 1, 2}));
}

TEST_F(WholeFloors, ADiskOfAnOlderReleaseIsWholeIfItHasAFloor) {
  EXPECT_TRUE(Voter({kKey, claimant->electorate(), {.era = kEra}}, 1).whole());
  EXPECT_FALSE(Voter({kKey, claimant->electorate()}, 1).whole());
  EXPECT_FALSE(Voter({kKey, claimant->electorate(), {.era = kEra}, Wholeness{}}, 1).whole());
}

}  // namespace
}  // namespace sc
