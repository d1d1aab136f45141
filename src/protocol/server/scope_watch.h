#pragma once

// Who can still read a site's or region's time, and how far hosts have had it, as one voter sees
// it. The scope's steerer pools these, and tests an operator's word against them as the cluster's
// does.

#include "common/wire/codec.h"
#include "protocol/recovery/watch.h"

namespace sc {

struct ScopeWatch {
  Watch seen{.listened = true};  // the steerer itself times the listening
  bool interrupted = false;      // but this voter has lately left hosts' requests unread
  StoredFrames stored;

  // Of `Claimed::watch`, which may be empty.
  static ScopeWatch read(ByteView bytes) {
    ScopeWatch watch = decode<ScopeWatch>(bytes).value_or(ScopeWatch{});
    watch.seen.listened = !watch.interrupted;
    return watch;
  }

  void fields(auto& visit) {
    visit(seen.keeps_time, seen.readers, seen.readers_disagree, seen.era, seen.basis,
          later(interrupted, stored));
  }
  bool valid() const { return seen.valid(); }
};

}  // namespace sc
