#pragma once

// The history of changes that a host goes by. Strays may make changes of their own, so a count
// doesn't name a change. Directories therefore carry their server's history, and the host chooses
// between two histories as servers do. But it sees only their last few branches, and what those
// don't show is unknown: it neither takes a host from its history, nor makes a member a stray.
//
// Other replies have no room for that. But an epoch belongs to one history, and so does a version
// of the roster. So a reply needs no directory if it shares either with one that has passed.

#include <vector>

#include "protocol/cluster/change_history.h"
#include "protocol/sync/messages.h"

namespace sc {

class KnownHistory {
 public:
  enum class Kinship : uint8_t {
    holds,     // it has every saved change of the known history, for all that its reply shows
    stray,     // it lacks one, or can't show that it has it
    prevails,  // it lacks one, but the known history is the strays'
  };

  KnownHistory() = default;
  explicit KnownHistory(ChangeHistory history)
      : history_(std::move(history)), used_(history_.changes > 0) {}

  const ChangeHistory& history() const { return history_; }
  // Whether only a directory can show which history this reply is of.
  bool needs_directory_of(const HostReply& reply) const;
  Kinship kinship_of(const HostReply& reply) const;
  // The reply is from a server of the host's own directory, which no known change has removed. If
  // its branches are all later than the known history, only its count is held against it.
  void hear_member(const HostReply& reply, uint64_t saved_changes);
  // The host takes time by this history. From now on epochs alone don't take it to a shorter one.
  void note_use() { used_ = true; }
  // The reply is no stray's. `later`: it tells of a saved change that the host had not heard of.
  void follow(const HostReply& reply, bool later);

 private:
  struct Passed {
    Epoch epoch = 0;
    uint64_t roster_version = 0;

    bool operator==(const Passed&) const = default;
  };

  ChangeHistory history_;
  std::optional<uint64_t> roster_version_;  // that came with it
  std::vector<Passed> passed_;              // since the last saved change, the newest last
  bool used_ = false;
};

}  // namespace sc
