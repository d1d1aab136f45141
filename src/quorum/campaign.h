#pragma once

// One attempt to become the steerer: a poll, which binds nobody, and then a vote.

#include <optional>
#include <vector>

#include "quorum/context.h"

namespace sc::quorum {

// What entitles a winner to steer, from the best to the worst.
enum class ElectionKind : uint8_t {
  majority,      // of seated servers
  blocking_set,  // seated servers that meet every majority, and enough others to make one
  disks,         // nearly all members, whatever their disks hold
  forced,        // an operator's word that the others are down
};

struct ElectionResult {
  Epoch epoch = 0;
  ElectionKind kind = ElectionKind::majority;
  Loss loss = Loss::none;
  std::vector<Incarnation> voters;  // by seat; 0 for those that didn't promise
};

// Who answered a poll.
struct Turnout {
  uint32_t answering = 0;
  uint32_t seated = 0;
  std::vector<ServerId> silent;
  ServerId steerer = 0;  // one that somebody still hears
  bool roster_lost = false;
  bool votes_unsaved = false;
  Watch watch;  // of all that answered
};

struct Candidacy {
  uint32_t rank = 0;
  Epoch resigned = 0;
  bool forced = false;
};

// How many members must answer for the cluster to go on by their disks.
constexpr size_t nearly_all(size_t members) { return members - members / 8; }

class Campaign {
 public:
  Campaign(Context& context, const Candidacy& candidacy);

  // Any newer head in the ballot must have been offered to the learner first.
  void on_reply(const VoteReply& reply, const Origin& origin);
  // Moves on where it can. While `catching_up`, the register is known to be out of date.
  // `rival`: a server earlier in the order of succession stands too.
  std::optional<ElectionResult> advance(bool catching_up, bool rival);
  LocalTime next_timer() const;

  // The ballots are by seat, so they mean nothing once the membership has changed.
  bool outdated() const { return context_->store.head().membership != membership_; }
  bool failed() const { return context_->now >= deadline_; }
  // Whether the poll has had time to be answered.
  bool had_time() const { return context_->now >= started_ + context_->timing().takeover; }
  bool voting() const { return stage_ == Stage::vote; }
  Epoch epoch() const { return epoch_; }
  uint32_t rank() const { return candidacy_.rank; }
  Turnout turnout() const;

 private:
  struct Answer {
    VoteResult result = VoteResult::refused;
    Incarnation incarnation = 0;
    Epoch promised = 0;
    Epoch ceiling = 0;
    Position held;  // 0 unless newer than the candidate's was
    KnownSaved known_saved;
    ServerId steerer = 0;
    bool seated = false;  // by its own register
    Watch watch;
  };
  using Answers = std::vector<std::optional<Answer>>;

  void enter(Stage stage);
  void request_votes();
  void cast_own_vote();
  bool backs(const Answers& answers, size_t seat) const;
  bool qualifies(const Answers& answers, ElectionKind kind) const;
  bool roster_lost() const;
  bool has_listened() const;
  bool seats_block(const Answers& answers) const;
  Watch watch() const;
  bool others_stopped() const;
  Loss loss() const;
  bool others_kept_seats() const;
  std::optional<ElectionKind> kind_by_pre_vote() const;
  bool skips_epochs() const;
  void consider_pre_vote(bool rival);
  std::optional<ElectionResult> count_votes() const;

  Context* context_;
  Candidacy candidacy_;
  Digest membership_;
  uint64_t round_;
  size_t own_seat_;

  Stage stage_ = Stage::pre_vote;
  ElectionKind kind_ = ElectionKind::majority;
  Epoch epoch_ = 0;
  Answers pre_vote_;
  Answers votes_;

  LocalTime started_;
  LocalTime deadline_;
  LocalTime request_at_;
  unsigned requests_sent_ = 0;
  LocalTime yield_until_ = kNever;
};

}  // namespace sc::quorum
