#include "protocol/server/time_note.h"

namespace sc {
namespace {

// The note that goes with disk format 2 has a random id in this place.
constexpr uint64_t kTag = ~uint64_t{0};

}  // namespace

std::optional<TimeNote> TimeNote::read(ByteView bytes) {
  TimeNote note;
  Decoder decoder(bytes);
  decoder(note.hardware);
  if (note.hardware == kTag) {
    decoder(note);
  } else {
    note.times.cluster().id = kClusterScope;
    decoder(note.oscillator, note.began, note.fault_recent_until, note.era,
            note.times.cluster().held);
  }
  return decoder.ok() ? std::optional{note} : std::nullopt;
}

Bytes TimeNote::written() const {
  Bytes bytes;
  Encoder{bytes}(kTag, *this);
  return bytes;
}

}  // namespace sc
