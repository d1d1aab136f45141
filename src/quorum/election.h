#pragma once

// A server's part in choosing and following a steerer. It is a follower and voter, and at times
// runs a campaign or holds the office.

#include <optional>
#include <vector>

#include "quorum/learner.h"
#include "quorum/office.h"

namespace sc::quorum {

class Election {
 public:
  Election(Context& context, std::vector<Address> seeds);

  void on(const Heartbeat& heartbeat, const Origin& origin);
  void on(const Ack& ack, const Origin& origin);
  void on(const Canvass& canvass, const Origin& origin);
  void on(const Ballot& ballot, const Origin& origin);
  void on(const Fetch& fetch, const Origin& origin) { learner_.on_fetch(fetch, origin); }
  void on(const Fetched& fetched, const Origin& origin);
  void on_saved();
  // Whether a message for the layer above is from this server's history.
  bool heeds(const Lineage& theirs, const Origin& origin);
  // Does whatever is due. It follows every event.
  void advance();
  LocalTime next_timer() const;

  Office* office() { return office_ ? &*office_ : nullptr; }
  const Office* office() const { return office_ ? &*office_ : nullptr; }
  const std::vector<Address>& seeds() const { return seeds_; }
  void set_seeds(std::vector<Address> seeds) { seeds_ = std::move(seeds); }
  bool campaigning() const { return campaign_.has_value(); }
  // 0: none heard of late.
  ServerId steerer() const;
  // The steerer, or else one that another server said it hears.
  ServerId rumoured_steerer() const;
  // From the last attempt that was given time to be answered, since the last steerer.
  std::optional<Census> census() const;

  // Rises whenever a steerer shows that it is in office.
  uint64_t signs_of_life() const { return signs_of_life_; }
  // The server that the last steerer resigned in favour of, if that was a moment ago.
  ServerId lately_chosen() const;

  // `chosen` may be 0.
  void resign(ServerId chosen, std::string_view why);
  // Stands at once, and until `until` may win with whoever answers.
  void order_recovery(LocalTime until);

 private:
  // The last steerer heard.
  struct Reign {
    Origin origin;
    Epoch epoch = 0;
    uint64_t beat = 0;
    std::vector<ServerId> heirs;
    LocalTime heard_until;
    ServerId chosen = 0;
    uint64_t confirmed = 0;
    LocalTime doubt_at;  // unless a majority answers it again by then
  };
  // A vote that was promised and may be lost, since the steerer goes on.
  struct Stranding {
    Epoch epoch = 0;
    uint64_t beat = 0;
    LocalTime since;
  };

  void follow(const Heartbeat& heartbeat, const Origin& origin);
  void stand_by(const Heartbeat& heartbeat);
  void notice_stranding(const Heartbeat& heartbeat);
  void acknowledge(Epoch epoch, uint64_t beat, const Origin& origin);
  void end_reign(Epoch epoch, bool successor_known);
  void step_down(std::string_view why);

  // Whether a head from elsewhere and this server's own are of two histories. Then the sender is
  // told, or this server stands down, and the message deserves nothing more.
  bool confront(const Head& head, const Origin& origin);
  void take_hint(const Lineage& theirs, const Origin& origin);
  void stand_down();
  void weigh_hearsay();
  void leave_history();
  void ask_strangers();

  Ballot ballot_for(const Canvass& canvass, Verdict verdict) const;
  Verdict judge(const Canvass& canvass, const Origin& origin);
  Verdict vote(const Canvass& canvass, const Origin& origin);
  bool outranks_us(const Canvass& canvass, ServerId candidate) const;

  // The only member needs nobody's vote, so only listening can show it that its disk is old.
  bool alone() const;
  uint32_t rank() const;
  LocalTime turn_at() const;
  void stand();
  void run_campaign();
  void inquire();
  Packed inquiry() const;

  Context* context_;
  std::vector<Address> seeds_;
  Learner learner_;
  std::optional<Campaign> campaign_;
  std::optional<Office> office_;

  Reign reign_;
  uint64_t signs_of_life_ = 0;
  Epoch resigned_ = 0;
  std::optional<Stranding> stranding_;
  ServerId rumour_ = 0;

  // Until `loyal_until_`, no candidate but `loyal_to_` gets this server's support.
  ServerId loyal_to_ = 0;
  LocalTime loyal_until_;
  std::optional<std::pair<Canvass, Origin>> unsaved_vote_;
  LocalTime rival_until_;

  LocalTime turns_from_;  // when the first in the order of succession stands
  bool failed_ = false;   // the last attempt did
  LocalTime ordered_until_;
  std::optional<Census> census_;
  uint64_t inquiry_round_ = 0;
  LocalTime inquire_at_;
  LocalTime ask_strangers_at_;
  LocalTime hint_at_;
  uint64_t histories_left_ = 0;
};

}  // namespace sc::quorum
