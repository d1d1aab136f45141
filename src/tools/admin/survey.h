#pragma once

// Finds the newest roster from any one server, and asks all its members for their status at once.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/cluster/change_history.h"
#include "protocol/quorum/admin.h"
#include "tools/admin/view.h"

namespace sc {

// Between repeats of a request that has no final answer.
inline constexpr Duration kAskAgainAfter = 75ms;

struct AddressedRequest {
  Address server;  // the request goes to its control port
  AdminRequest request;
};

// The cluster as it was last seen with a steerer. Strays are known by it while the cluster is
// silent.
struct Latest {
  std::set<std::string> addresses;  // of its members, whose names a stray may share
  uint64_t saved = 0;               // changes
  Epoch branch = 0;                 // of the last of those
  // An earlier one, if only an older command has seen `branch`. A `recover` since needs a word.
  std::optional<Epoch> vouched_branch;

  static Latest of(const ClusterView& view);  // one with a steerer
  bool is_lacking_in(const ClusterView& view) const;
  bool operator==(const Latest&) const = default;
};

class Survey {
 public:
  enum class Extent : uint8_t {
    everyone,  // waits briefly for each member
    links,     // likewise, and until they have all heard each other
    steerer,   // ends as soon as a majority names one
  };

  // `known`, if its version is still current, spares fetching it. Nonces count up from the first.
  Survey(const std::vector<Address>& seeds, const Roster& known, Latest latest, Extent extent,
         uint64_t first_nonce, LocalTime now);

  // The quicker half of a split cluster looks whole. So the survey waits out its patience.
  void expect_a_rival() { expects_rival_ = true; }

  void on_timer(LocalTime now, std::vector<AddressedRequest>& out);
  void on_reply(const AdminReply& reply, LocalTime now, std::vector<AddressedRequest>& out);
  // A server that will answer in one more round trip must not count as silent meanwhile.
  void on_sign_of_life(LocalTime now) { last_news_ = now; }
  LocalTime next_timer() const { return next_round_; }

  // Whether all that the extent asks for has come.
  bool complete() const;
  // That, or the rest is overdue. Never true while no server has given a roster.
  bool finished(LocalTime now) const;
  // Whether `view()` has the roster of the best informed server that has answered.
  bool roster_current() const;
  bool heard_any() const { return !answers_.empty(); }
  // Where a server answered that tells no history, as before 0.4.0. Such a one counts as silent.
  const std::optional<Address>& too_old() const { return too_old_; }
  // What one of those that answered waits for.
  std::optional<Wait> any_wait() const;
  const ClusterView& view() const { return view_; }
  // Where the roster came from, if that server is not on it and hears no steerer.
  std::optional<Address> outside_source() const;
  // Where a member of `view().statuses` answered.
  Address address_of(ServerId server) const { return contacts_[answer_of(server).contact].address; }
  Duration round_trip_to(ServerId server) const {
    return contacts_[answer_of(server).contact].round_trip.value_or(0ns);
  }

 private:
  struct Contact {
    Address address;
    ServerId server = 0;                 // 0: not known yet
    std::optional<Duration> round_trip;  // the shortest
  };
  struct Answer {
    ServerStatus status;
    size_t contact = 0;
    LocalTime heard;
    ChangeHistory history;

    // Whether its history is neither another nor behind.
    bool agrees_with(const Answer& source) const;
  };

  // The steerers of its halves, by how many servers of each have answered; null if there is none.
  // A half with none of the latest members counts as the smaller.
  struct Split {
    const Answer* larger = nullptr;
    const Answer* smaller = nullptr;
  };

  Split split() const;
  bool shows_strays() const;
  std::optional<std::set<std::string>> unvouched() const;
  bool is_among_latest(const Answer& answer) const;
  // The one that speaks for a name under which some server has answered.
  const Answer& answer_of(ServerId server) const;
  bool has_answered_at_home(const Member& member) const;
  // Whether its answer may be a stray's, while it has given none at its own address.
  bool in_doubt(const Member& member) const;
  bool add_contact(const Address& address, ServerId server);
  void adopt(Roster roster, std::vector<AddressedRequest>& out);
  void note_outsiders();
  void ask(size_t contact, decltype(AdminRequest::ask) what,
           std::vector<AddressedRequest>& out) const;
  void ask_for_roster(std::vector<AddressedRequest>& out) const;
  void on_status(const ServerStatus& status, size_t contact, LocalTime now,
                 std::vector<AddressedRequest>& out);
  void on_page(const RosterPage& page, LocalTime now, std::vector<AddressedRequest>& out);
  const Answer* best_informed() const;
  // The addresses outside the roster at which nobody has answered.
  std::set<std::string> silent_outsiders() const;
  // The shortest round trip to any server.
  Duration nearest() const;
  // How long a member that runs may take to answer.
  Duration longest_wait() const;
  AskStatus ask_status() const { return {.probe = extent_ == Extent::links}; }

  Latest latest_;
  Extent extent_;
  bool expects_rival_ = false;
  uint64_t first_nonce_;
  std::vector<ServerId> known_members_;  // from an earlier survey
  std::vector<Contact> contacts_;
  // Also of servers that are no members. A stray may have a member's name.
  std::multimap<ServerId, Answer> answers_;
  std::optional<Address> too_old_;
  ClusterView view_;
  uint64_t assembling_version_ = 0;
  Assembly assembly_;
  LocalTime began_;
  LocalTime now_;
  LocalTime next_round_;
  LocalTime last_news_;
};

}  // namespace sc
