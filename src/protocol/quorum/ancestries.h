#pragma once

// A message has room for only the last few branches of a history, and names the others by a digest.
// Without those a stray could pass for a descendant. So a message counts as lost until they are at
// hand, and they are fetched from its sender meanwhile.

#include <deque>

#include "protocol/quorum/context.h"

namespace sc::quorum {

class Ancestries {
 public:
  explicit Ancestries(Context& context) : context_(&context) {}

  // Fills in the ancestors of the message's history. False if the message must be dropped: they
  // have yet to come, or it was itself part of such a fetch.
  bool complete(ReceivedMessage& received);

 private:
  struct Entry {
    Digest digest = 0;
    Assembly assembly;
    std::vector<Branch> ancestors;  // empty until all pieces have come
  };

  bool fill_in(ChangeHistory& history, const Sender& sender);
  bool answer(const Fetch& fetch, const Sender& sender);
  bool take(const Fetched& fetched);

  Context* context_;
  std::deque<Entry> entries_;  // the last few that were named, oldest first
};

}  // namespace sc::quorum
