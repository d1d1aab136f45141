#pragma once

// Reads the disk and the note of release 0.1.0. The payload passes through as it is.

#include <map>
#include <optional>

#include "protocol/quorum/records.h"

namespace sc::quorum {

class Format2 {
 public:
  static constexpr uint32_t kFormat = 2;

  // The disk goes first, since the note names the disk's configuration by its digest.
  std::optional<DiskRecord> disk(ByteView body);
  std::optional<NoteRecord> note(ByteView body);

 private:
  // A configuration's digest changes with its encoding, alike on every server.
  Digest renamed(Digest old) const;

  std::map<Digest, Digest> digests_;
};

}  // namespace sc::quorum
