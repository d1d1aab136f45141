#pragma once

// Takes over a newer register from another server. A head names its configuration only by digest,
// so one that differs is first fetched, in pieces. Head and configuration are adopted together.
//
// Every follower fetches each change from the steerer. So that this takes a datagram or two however
// large the roster is, a server remembers its last configurations, and sends only the differences.

#include <deque>
#include <optional>

#include "protocol/quorum/context.h"

namespace sc::quorum {

class CatchUp {
 public:
  explicit CatchUp(Context& context) : context_(&context) {}

  // It is safe to learn from anyone: only an acknowledgement makes a copy count.
  void offer(const Head& head, const Sender& sender);
  // Whether that completed a register.
  bool on_fetched(const Fetched& fetched);
  void on_fetch(const Fetch& fetch, const Sender& sender);
  void on_timer();
  AwakeTime next_timer() const { return wanted_ ? wanted_->ask_at : kNeverAwake; }

  bool fetching() const { return wanted_.has_value(); }
  void abandon() { wanted_.reset(); }

 private:
  struct Wanted {
    Head head;
    Sender holder;
    Assembly assembly;
    Digest base = 0;  // as in the pieces that have come
    uint32_t asked_below = 0;
    AwakeTime ask_at;
    AwakeTime give_up_at;
  };
  struct Remembered {
    Digest digest = 0;
    Bytes encoded;
    std::vector<Piece> delta;  // to the newest, once a server has asked for it
  };

  void remember();
  Remembered* remembered(Digest digest);
  bool is_news(const Head& head) const;
  Packed next_request();

  Context* context_;
  std::optional<Wanted> wanted_;
  std::deque<Remembered> remembered_;  // the newest last
};

}  // namespace sc::quorum
