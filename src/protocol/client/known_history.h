#pragma once

// The history of changes that a host goes by. Strays may make changes of their own, so a count
// doesn't name a change. Directories therefore carry their server's history, and the host chooses
// between two histories as servers do.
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
  explicit KnownHistory(ChangeHistory history) : history_(std::move(history)) {}

  const ChangeHistory& history() const { return history_; }
  // Whether only a directory can show which history this reply is of.
  bool needs_directory_of(const HostReply& reply) const;
  Kinship kinship_of(const HostReply& reply) const;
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
};

}  // namespace sc
