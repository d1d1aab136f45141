#pragma once

// A server's part in steering sites and regions, from kOwnScopesLevel on: its vote in each, and its
// tries at steering them. Times here are on the quorum's timeline, and only choose who tries.

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "protocol/server/presence.h"
#include "protocol/server/scope_steerer.h"
#include "protocol/server/voter.h"
#include "protocol/sync/service.h"

namespace sc {

class Scopes {
 public:
  // `found` is what the disk holds of `take_records`, or empty. `table` is the disk's too, and null
  // if that is empty.
  Scopes(ServerId self, ByteView found, const ScopeTable* table, uint64_t seed);

  // True once, if that was no list of records. The disk must then be left as it is.
  bool take_unreadable() { return std::exchange(unreadable_, false); }

  // Before each event.
  void advance(LocalTime now, Duration wall, const Absence& absence);
  void on_message(ServerId from, const Join& join, Mail& out);
  // Whether it came from the steerer that has this server's token.
  bool on_message(ServerId from, const Claim& claim, Mail& out);
  void on_answer(ServerId from, ScopeKey key, const auto& answer) {
    if (ScopeSteerer* steerer = steerer_of(key)) steerer->on_answer(from, answer, now_);
  }
  void on_word(const ScopeWord& word) {
    if (ScopeSteerer* steerer = steerer_of(word.key)) steerer->on_word(word);
  }
  // The register that the generations came from was a stray's.
  void leave_history();
  // After each event. Returns what the cluster's steerer should hear.
  std::vector<ScopeReport> step(const ClusterNews& cluster, Mail& out);
  LocalTime next_timer() const;

  struct Records {
    Bytes bytes;
    bool urgent = false;  // else they can wait for the server's next save
  };
  // For the disk, when they are due.
  std::optional<Records> take_records();
  void on_saved(ByteView records, Mail& out);

  bool sure(ScopeKey key) const;
  std::vector<ScopeSteering> status() const;

 private:
  // The steerer that a voter last gave way to.
  struct Holder {
    ServerId server = 0;
    Bid bid;
    LocalTime heard;
    bool standby = false;
    std::optional<Duration> patience;  // as in its last claim
    ServerId successor = 0;            // likewise
    ServerId succeeds = 0;             // as in its join
    bool was_backed = false;           // in this term
  };

  struct Seat {
    Voter voter;
    Holder holder;
    ServerId last_backed = 0;
    std::vector<SiteId> crowded_sites;           // by its word
    std::map<ServerId, LocalTime> unused_since;  // those that were given a token, and made no claim
    std::optional<Claim> awaits_disk;            // the holder's last message
    std::vector<ServerId> anchors;               // by the holder's news
    std::optional<LocalTime> framed_at;          // when that last had a new frame
    ClusterTime horizon;                         // of that frame
    std::unique_ptr<ScopeSteerer> steerer;
    ServerId succeeds = 0;     // the steerer that asked for that term
    bool interrupted = false;  // a pause has just ended this server's term
    LocalTime rests_until;
    LocalTime next_try = kNever;
  };

  Seat& seat_of(ScopeKey key);
  ScopeSteerer* steerer_of(ScopeKey key);
  bool steered(const Seat& seat) const;
  Duration silence(const Holder& holder) const;
  Duration patience(const Holder& holder) const;
  void note_votes(const ScopeTable& table);
  void follow(const ClusterNews& cluster);
  void contend(ScopeKey key, Seat& seat, const ClusterNews& cluster);

  ServerId self_;
  Random random_;
  bool unreadable_;
  std::map<ScopeKey, Seat> seats_;
  // Those in which it may have voted on an earlier disk. Absent: any.
  std::optional<std::set<ScopeKey>> older_than_disk_;
  std::shared_ptr<const Roster> roster_;
  Topology topology_;
  LocalTime now_;
  ClusterTime wall_;
  // When the table was written, and the view's `latest` and `steers`.
  std::optional<std::tuple<Generation, bool, bool>> followed_;
  bool strayed_ = false;
  LocalTime next_records_;
};

}  // namespace sc
