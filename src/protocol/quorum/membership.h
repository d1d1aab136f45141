#pragma once

// Who votes: the roster, and which incarnation holds each member's seat.
//
// Safety needs every majority of one configuration to meet every majority of the next. So members
// join and leave through a joint configuration, as in Raft, and a seat is vacated before it passes
// to another incarnation. A vacant seat still counts toward the size of a majority.

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "protocol/cluster/scope_table.h"
#include "protocol/quorum/pieces.h"
#include "protocol/quorum/register.h"

namespace sc::quorum {

// A configuration in which a member is joining or leaving is joint: every decision then needs a
// majority of the old members and one of the new.
enum class Transition : uint8_t { staying, joining, leaving };

struct Seat {
  Member member;
  Incarnation holder = 0;  // 0: vacant
  Transition transition = Transition::staying;

  void fields(auto& visit) { visit(member, holder, transition, later()); }
  bool valid() const { return transition <= Transition::leaving; }
};

// A membership as it is edited, stored and sent.
struct Configuration {
  uint64_t version = 0;  // the roster's
  Epoch made_in = 0;     // the epoch that gave it that version
  Settings settings;
  std::vector<Seat> seats;
  ScopeTable scopes;  // blank below kOwnScopesLevel

  Roster roster() const;
  // Gives the roster a version that no other roster has had, committed or not.
  void raise_version(Epoch epoch);
  // Ends any joining or leaving. A scope's voter that leaves is kept among the `former`.
  void leave_joint();
  void forget_empty_anchor_sites();
  // The same roster with every seat vacant. A server whose disk has lost the configuration that its
  // note names makes do with this. No steerer ever wrote it, so it stands for "seats unknown".
  Configuration without_seats() const;

  void fields(auto& visit) { visit(version, made_in, settings, seats, later(scopes)); }
  bool valid() const;
};

constexpr size_t majority_of(size_t members) { return members / 2 + 1; }
// Any so many of the members meet every majority.
constexpr size_t blocking(size_t members) { return members - majority_of(members) + 1; }

// A configuration with what is derived from it. It never changes.
class Membership {
 public:
  explicit Membership(Configuration configuration);

  const Configuration& configuration() const { return configuration_; }
  const std::vector<Seat>& seats() const { return configuration_.seats; }
  Digest digest() const { return digest_; }
  const std::vector<Piece>& pieces() const { return pieces_; }
  bool joint() const { return voter_sets_.size() > 1; }

  // Seats go by their index.
  std::optional<size_t> seat_of(ServerId server) const;
  ServerId id(size_t seat) const { return ids_[seat]; }
  const Seat* find(ServerId server) const;
  // Whether it has a seat, and isn't leaving.
  bool on_roster(ServerId server) const;
  bool seated(ServerId server, Incarnation incarnation) const;
  bool seated_at(size_t seat, Incarnation incarnation) const;
  // All seats, in the order of succession.
  const std::vector<size_t>& succession() const { return succession_; }

  // The highest `value(seat)` that `needed(size)` of the old members, and of the new, have reached.
  uint64_t reached(const std::function<uint64_t(size_t)>& value,
                   size_t (*needed)(size_t) = majority_of) const;
  // Whether `counts(seat)` holds for `needed(size)` of the old members, and of the new.
  bool enough(const std::function<bool(size_t)>& counts,
              size_t (*needed)(size_t) = majority_of) const;

 private:
  Configuration configuration_;
  Digest digest_ = 0;
  std::vector<Piece> pieces_;
  std::vector<ServerId> ids_;
  std::unordered_map<ServerId, size_t> by_id_;
  std::vector<size_t> succession_;
  std::vector<std::vector<size_t>> voter_sets_;  // the new members, and the old if they differ
};

using SharedMembership = std::shared_ptr<const Membership>;

inline SharedMembership share(Configuration configuration) {
  return std::make_shared<const Membership>(std::move(configuration));
}

}  // namespace sc::quorum
