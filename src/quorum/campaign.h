#pragma once

// One attempt to become the steerer: a poll, which binds nobody, and then a vote.

#include <optional>
#include <vector>

#include "quorum/context.h"

namespace sc::quorum {

// What entitles a winner to steer, from the best to the worst.
enum class Mandate : uint8_t {
  majority,   // of seated servers
  witnesses,  // seated servers that meet every majority, and enough others to make one
  disks,      // nearly all members, whatever their disks hold
  order,      // an operator's word that the others are down
};

struct Victory {
  Epoch epoch = 0;
  Mandate mandate = Mandate::majority;
  Loss loss = Loss::none;
  std::vector<Incarnation> voters;  // by seat; 0 for those that didn't promise
};

// Who answered a poll.
struct Census {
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
  bool ordered = false;
};

// How many members must answer for the cluster to go on by their disks.
constexpr size_t nearly_all(size_t members) { return members - members / 8; }

class Campaign {
 public:
  Campaign(Context& context, const Candidacy& candidacy);

  // Any newer head in the ballot must have been offered to the learner first.
  void on_ballot(const Ballot& ballot, const Origin& origin);
  // Moves on where it can. While `learning`, the register is known to be out of date.
  // `rival`: a server earlier in the order of succession stands too.
  std::optional<Victory> advance(bool learning, bool rival);
  LocalTime next_timer() const;

  // The ballots are by seat, so they mean nothing once the membership has changed.
  bool outdated() const { return context_->store.head().membership != membership_; }
  bool failed() const { return context_->now >= deadline_; }
  // Whether the poll has had time to be answered.
  bool ripe() const { return context_->now >= started_ + context_->timing().takeover; }
  bool voting() const { return stage_ == Stage::vote; }
  Epoch epoch() const { return epoch_; }
  uint32_t rank() const { return candidacy_.rank; }
  Census census() const;

 private:
  struct Answer {
    Verdict verdict = Verdict::refused;
    Incarnation incarnation = 0;
    Epoch promised = 0;
    Epoch ceiling = 0;
    Position held;  // 0 unless newer than the candidate's was
    Testimony testimony;
    ServerId steerer = 0;
    bool seated = false;  // by its own register
    Watch watch;
  };
  using Answers = std::vector<std::optional<Answer>>;

  void enter(Stage stage);
  void canvass();
  void cast_own_ballot();
  bool backs(const Answers& answers, size_t seat) const;
  bool qualifies(const Answers& answers, Mandate mandate) const;
  bool roster_lost() const;
  bool has_listened() const;
  bool witnessed(const Answers& answers) const;
  Watch watch() const;
  bool others_stopped() const;
  Loss loss() const;
  bool others_kept_seats() const;
  std::optional<Mandate> mandate_in_poll() const;
  bool leaps() const;
  void consider_poll(bool rival);
  std::optional<Victory> count_votes() const;

  Context* context_;
  Candidacy candidacy_;
  Digest membership_;
  uint64_t round_;
  size_t own_seat_;

  Stage stage_ = Stage::poll;
  Mandate mandate_ = Mandate::majority;
  Epoch epoch_ = 0;
  Answers poll_;
  Answers votes_;

  LocalTime started_;
  LocalTime deadline_;
  LocalTime canvass_at_;
  unsigned canvasses_ = 0;
  LocalTime yield_until_ = kNever;
};

}  // namespace sc::quorum
