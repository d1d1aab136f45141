#pragma once

// Tells Ballot whether a server may be believed. Its reply counts if:
//
// 1. its server holds every change of the roster that any server has called saved. One that doesn't
//    is a stray: cut off, or on a disk that has gone back. See also KnownHistory;
// 2. it is in the latest era, unless that era came from strays or has expired;
// 3. the seeds outside the roster have had their say, since a stray's roster omits the servers that
//    would expose it. So have those inside it, unless a server reports that they have answered its
//    own steerer since the host began to ask, and so knew of no change that it lacks;
// 4. it is not narrowed by a floor that the host's own round trips have disproved. Ballot also
//    leaves out one that the servers have; and
// 5. if it rests on a floor, or is to be believed alone, the roster is vouched for: its server may
//    have missed the withdrawal. For a floor, any server with a steerer can vouch. But none can for
//    its being believed alone, as it knows of its steerer only by the clock that is in doubt.
//    Otherwise all known servers are asked.
//
// Where scopes have leased spans or eras of their own, the first two rules go by scope. A stray
// that a directory lists still gives its region's and its site's time, if its own roster gives that
// scope the same servers as the newest that the host knows, but for a few that have been removed.

#include <optional>
#include <span>
#include <vector>

#include "common/base/random.h"
#include "protocol/client/known_history.h"
#include "protocol/client/verdict.h"
#include "protocol/cluster/floor_trial.h"
#include "protocol/sync/messages.h"

namespace sc {

// The floor to a site, as some version of the roster gave it.
struct ListedFloor {
  SiteId site = 0;  // 0: none
  Duration floor{};
  uint64_t roster_version = 0;

  bool operator==(const ListedFloor&) const = default;
  void fields(auto& visit) { visit(site, floor, roster_version); }
};

// What a host has learnt of the changes of membership, by which it knows a stray server, and of
// floors.
struct HostMemory {
  HighWaterMark heard;         // never forgotten, so that servers on old disks find out
  uint64_t saved_changes = 0;  // the most that any server has reported
  uint64_t era = 0;            // of the last server that gave time; 0: none has
  uint64_t era_changes = 0;    // those that it held
  ListedFloor disproved;
  // The page keeps these three apart; see ScopeNotes.
  bool own_scopes = false;    // as in HostReply: its scopes' times may be any distance apart
  bool leases = false;        // that is by leases, and they have no eras of their own
  ScopeServers home_servers;  // as in the last directory that was taken from no stray
  ChangeHistory history;      // likewise. The page keeps it in a record of its own

  bool own_eras() const { return own_scopes && !leases; }
  bool heard_together() const {
    return saved_changes == heard.changes && era_changes >= saved_changes;
  }
  bool operator==(const HostMemory&) const = default;
  void fields(auto& visit) { visit(heard, saved_changes, era, era_changes, disproved); }
};

// What an operator has declared of a site, and a host can't check.
struct Declarations {
  Duration floor{};
  bool unmasked = false;
};

// A request for a directory.
struct Inquiry {
  Address to;
  uint64_t nonce = 0;
  Listing listing = Listing::hosts_site;
};

// So many seeds may well be down. A host asks as many rather than wait for a SeedReport.
inline constexpr size_t kSeedsOfASite = 3;

// How long a host's span stays readable without a sync. Remote reads remember strays as long.
Duration span_life(const Era& era);

// Times are the caller's own. A wrong clock changes only how long it waits for the silent.
class Trust {
 public:
  const HostMemory& memory() const { return memory_; }
  const Era& era(Scope scope = Scope::cluster) const { return eras_[scope]; }
  const Rates& rates() const { return rates_; }  // they hold in every scope
  // Rises whenever replies that were admitted earlier may no longer count.
  uint32_t revision() const { return revision_; }

  // `eras` are those of the spans that are still held, in the scopes `ids`.
  void resume(const HostMemory& memory, const PerScope<Era>& eras, const PerScope<ScopeId>& ids,
              LocalTime now);
  // Forgets the saved changes if no server that holds them has replied for `after`, or a cluster
  // that was restored whole would never be believed. The cluster's era expires likewise. No span
  // from before may still be readable.
  void expire(LocalTime now, Duration after);
  // Lets an era of any number follow a scope's, if no server has given that one for
  // `after`: servers that have lost their disks may not know it. No span of it may be readable.
  void expire_era(Scope scope, LocalTime now, Duration after);

  // Rule 3. Until this holds, no time may be taken, except by `takes_votes`.
  bool ready() const { return ready_; }
  // Those that rules 3 and 5 ask now: all at first, and later one at a time. `place` is a
  // number that the host has drawn once, and sets the order and the gaps of the later ones.
  // Otherwise a fleet that started together would go on asking the same seed in the same second.
  std::vector<Inquiry> inquiries(LocalTime now, uint16_t place, Random& random);
  // Rule 3 holds its inquiries back, since a later SeedReport is likely to spare most of them.
  bool awaits_report() const { return !ready_ && report_ && !report_->over; }
  // A request for that report, if one is due. It goes to a server of the host's site, or else to a
  // contact.
  std::optional<Inquiry> ask_for_report(const Address& near, const Address& far, LocalTime now,
                                        Random& random);
  // Holds time back until a new one has had its say.
  void await_seed(const Address& seed);
  // Holds time back until they have all been asked again.
  void ask_seeds_again();
  // No server has offered it time, so its requests for directories are to list its seeds.
  bool is_cold() const { return eras_ == PerScope<Era>{}; }
  // Every request is to ask for a directory, so that the first offer comes with a SeedReport.
  bool has_put_off_seeds() const;
  // How many of those it would ask, if time were offered together with this report.
  size_t seeds_to_ask(const SeedReport& report, std::span<const Address> seeds) const;

  // Whether this is from a stray whose scopes' time might count, if its roster were known.
  bool needs_directory_of(const HostReply& reply) const;
  // If not, the reply says nothing, and its server must be asked for a directory.
  bool can_judge(const HostReply& reply) const { return !known_.needs_directory_of(reply); }

  // Rule 5: a server that has a steerer has replied, or all have been asked.
  bool vouched() const { return vouched_ || canvassed_; }
  bool canvassed() const { return canvassed_; }
  bool canvassing() const;
  // Rule 3 or 5 has asked, and waits for replies.
  bool inquiring() const { return !ready_ && tries_ > 0; }
  // For a remote read: it is `ready`, or waits only to learn whether one server may be believed
  // alone. Two votes don't need that.
  bool takes_votes() const;
  // Nothing may rest on it afterwards.
  void abandon_canvass();
  // For a reader that has not been listening.
  void doubt_roster() { vouched_ = canvassed_ = false; }
  // Holds time back until these have had their say, or most of them have answered with a steerer.
  // It doesn't wait for those that were silent the last time. The cluster has so many `members`,
  // if that isn't 0, and so any further addresses are old seeds.
  void canvass(std::span<const Address> servers, size_t members = 0);
  // For a reader that has asked nobody for a while: a canvass waits for the silent again.
  void doubt_silences();

  // Answers have caught the host's clocks at a fault, which may explain the beats that are on
  // trial.
  void excuse_beats();
  // One that an earlier process left, before any reply. The first that is given counts.
  void resume_disproved(const ListedFloor& floor);
  // Leaving this site now would leave its floor disproved for want of evidence.
  bool awaits_verdict(SiteId site) const;
  // The floor that an exchange may use. A host that has disproved one may be in another site than
  // it thinks, and slower exchanges would hide that, so it uses none.
  Duration floor(Duration declared) const { return memory_.disproved.site == 0 ? declared : 0ns; }

 private:
  friend class Ballot;
  struct Stranger {
    Inquiry inquiry;         // nonce 0: none is in flight
    bool answered = false;   // for rule 3
    bool canvassed = false;  // rule 5 has yet to hear it
    bool listed = false;     // it is in the roster, and asked only for rule 5
    bool silent = false;     // through all tries, and since
    bool put_off = false;    // rule 3 needs its answer only once some server offers time
    bool in_rounds = false;  // a server of the host's site, which needs no later inquiries

    const Address& address() const { return inquiry.to; }
    bool owes_an_answer() const { return canvassed || (!listed && !answered && !put_off); }
  };
  struct Floor {
    ListedFloor listed;  // when it was first beaten
    FloorTrial trial;
  };

  struct Layout {
    uint64_t roster_version = 0;
    ScopeServers servers;
    std::vector<ServerId> listed;  // of the host's site
  };

  struct AwaitedReport {
    LocalTime since;
    Duration due{};  // after `began_`
    LocalTime asked;
    uint64_t nonce = 0;  // 0: none is in flight
    LocalTime opened;    // when that was first sent
    uint32_t tries = 0;
    bool over = false;
  };

  // The server whose cluster time last voted.
  struct Giver {
    ChangeCount changes;
    std::optional<LocalTime> steered;  // when, if it had new frames
    bool overruled = false;            // the host has left its history for one that prevails
  };

  void note_layout(const HostReply& reply);
  bool is_stray(const HostReply& reply) const;
  // Goes over to the reply's history, if that shows that the host has gone by the strays'. It comes
  // before `admit`, and has the same `asked`.
  bool yield_to(HostReply& reply, ServerId asked);
  void note_vote(const HostReply& reply, LocalTime now);
  // True, once, if this admitted reply shows that the last vote was a stray's.
  bool exposes_giver(const HostReply& reply, LocalTime now);
  // Rules 1 and 2: `used` if the reply's time counts. `asked` is the server that should have sent
  // it, or 0 for any. A stray's reply is emptied, so that nothing else can be learnt from it.
  Verdict admit(HostReply& reply, ServerId asked, LocalTime now);
  // The same for a region and a site, once the reply's directory has said what `scopes` the host is
  // in. It takes out of the reply each answer that doesn't count.
  Verdict admit_scopes(HostReply& reply, Verdict verdict, const PerScope<ScopeId>& scopes,
                       LocalTime now);
  // A directory puts the host in these. It forgets the era of any that it has left.
  void on_scopes(const PerScope<ScopeId>& scopes);
  HostReply what_a_stray_may_say(const HostReply& reply, ServerId asked) const;
  Verdict admit_cluster(const HostReply& reply, LocalTime now);
  void enter(Scope scope, const Era& era);
  // A reply of that era shows that the cluster grants leases.
  void note_leases(const Era& era);
  // `directory` lists the host's own site, and is the one in use.
  void compare(const Directory& directory, std::span<const Address> seeds);
  // `asked` is no later than its request left, if that is known. Rather than ask more seeds than
  // `most`, the host waits for a later report.
  void take_report(const SeedReport& report, std::span<const Address> seeds,
                   std::optional<LocalTime> asked, LocalTime now, size_t most);
  std::optional<LocalTime> take_report_request(uint64_t nonce);  // when it was sent, if it is one
  void hear_seed(const Address& seed);  // it has answered a request of Finder's
  // `directory` is the newest, of any site.
  void on_newest(const Directory& directory) { memory_.home_servers = directory.home_servers; }
  Stranger* sender_of(const HostReply& reply);  // null unless it answers an inquiry
  // Whether it is the reply to an inquiry, which is then answered.
  bool take_inquiry(const HostReply& reply);
  // Rule 4. True if this exchange took less than the two floors, which were in use until now.
  bool disproves(const ListedFloor& listed, const HostReply& reply, LocalTime sent,
                 LocalTime heard);
  // A directory gives this floor. If it has been lowered, it gets a trial of its own.
  void on_floor(const ListedFloor& listed);
  // Rule 5. An agent listens from now on, so it will hear of any withdrawal, and asks no more.
  bool admits_credit(const Declarations& credit);
  // A remote read may take one server's vote, but no result from it alone until this holds.
  bool believes_one() const { return canvassed_ && ready_; }
  void count_voucher(ServerId server);
  void check_ready();
  void remember_floors();

  HostMemory memory_;
  KnownHistory known_;
  std::optional<Giver> giver_;
  std::optional<LocalTime> exposed_;  // when a giver last was
  PerScope<Era> eras_;
  PerScope<ScopeId> ids_;                         // of the scopes that those are of
  PerScope<std::optional<LocalTime>> era_given_;  // when a server last did. Absent: it has expired
  Rates rates_;
  LocalTime confirmed_;  // when a server that is no stray last replied
  LocalTime inquired_;
  std::optional<LocalTime> began_;  // to ask the seeds
  std::optional<AwaitedReport> report_;
  std::vector<Floor> floors_;
  std::vector<Stranger> strangers_;
  std::vector<ServerId> vouchers_;  // they have answered the last canvass, and have a steerer
  size_t electorate_ = 0;           // most of so many end it
  uint32_t listed_servers_ = 0;     // of its site, by the directory of that which is in use
  std::vector<Layout> layouts_;  // as directories have shown them, the last that was of use first
  uint64_t own_eras_until_ = 0;  // the most changes that a server with `own_scopes` has held
  uint32_t revision_ = 0;
  uint32_t tries_ = 0;
  bool ready_ = false;
  bool compared_ = false;
  bool vouched_ = false;
  bool canvassed_ = false;
  bool silences_doubted_ = false;
  bool stray_voted_ = false;  // since `confirmed_`
};

}  // namespace sc
