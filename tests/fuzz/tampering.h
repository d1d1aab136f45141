#pragma once

// Small changes to what the product has written.

#include <fuzzer/FuzzedDataProvider.h>

#include "common/wire/codec.h"
#include "protocol/quorum/records.h"

namespace sc {

inline Bytes some_bytes(FuzzedDataProvider& input, size_t most) {
  return input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange<size_t>(0, most));
}

inline void overwrite_part(Bytes& bytes, FuzzedDataProvider& input) {
  auto at = input.ConsumeIntegralInRange<size_t>(0, bytes.size());
  for (const uint8_t byte : some_bytes(input, 8))
    if (at < bytes.size()) bytes[at++] = byte;
}

// Of a disk's or a note's record.
inline void overwrite_behind_checksum(Bytes& record, FuzzedDataProvider& input) {
  record.resize(record.size() - sizeof(Digest));
  overwrite_part(record, input);
  Encoder{record}(digest_of(record));
}

}  // namespace sc
