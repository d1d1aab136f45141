#include "protocol/server/time_note.h"

namespace sc {
namespace {

// Opens every note.
constexpr uint64_t kTag = ~uint64_t{0};

}  // namespace

std::optional<TimeNote> TimeNote::read(ByteView bytes) {
  uint64_t tag = 0;
  TimeNote note;
  Decoder decoder(bytes);
  decoder(tag, note);
  return decoder.ok() && tag == kTag ? std::optional{note} : std::nullopt;
}

Bytes TimeNote::written() const {
  Bytes bytes;
  Encoder{bytes}(kTag, *this);
  return bytes;
}

}  // namespace sc
