#include "protocol/quorum/records.h"

#include <array>

#include "common/wire/codec.h"
#include "protocol/quorum/format2.h"

namespace sc::quorum {
namespace {

using Magic = std::array<char, 8>;

constexpr Magic kDiskMagic{'S', 'P', 'A', 'N', 'D', 'I', 'S', 'K'};
constexpr Magic kNoteMagic{'S', 'P', 'A', 'N', 'N', 'O', 'T', 'E'};
// Releases that only add later fields keep it.
constexpr uint32_t kFormat = 3;
// The same with votes in scopes, which a release that can't read them must not drop.
constexpr uint32_t kFormatWithVotes = 4;
// Likewise with disproved floors, and any votes.
constexpr uint32_t kFormatWithDisproofs = 5;
// Likewise with a table of scopes that is `upgraded`, and any of the above.
constexpr uint32_t kFormatWithWeights = 6;

Bytes wrap(const Magic& magic, uint32_t format, const auto& value) {
  Bytes bytes;
  Encoder encoder{bytes};
  encoder(magic, format, value);
  encoder(digest_of(bytes));
  return bytes;
}

struct Unwrapped {
  uint32_t format = 0;
  ByteView body;
};

// Nothing, if it is damaged.
std::optional<Unwrapped> unwrap(const Magic& expected, ByteView bytes) {
  if (bytes.size() < sizeof(Digest)) return std::nullopt;
  const ByteView covered = bytes.first(bytes.size() - sizeof(Digest));
  const bool intact = decode<Digest>(bytes.last(sizeof(Digest))) == digest_of(covered);
  if (!intact) return std::nullopt;
  Magic magic{};
  uint32_t format = 0;
  Decoder decoder(covered);
  decoder(magic, format);
  if (!decoder.ok() || magic != expected) return std::nullopt;
  return Unwrapped{format, decoder.rest()};
}

Wait unreadable(uint32_t format) {
  const bool known = format >= kFormat2 && format <= kFormatWithWeights;
  return {
      known ? "the stored state is intact, but this program can't decode it"
            : fmt::format("the stored state has format {}, and this program reads formats {} to {}",
                          format, kFormat2, kFormatWithWeights),
      format < kFormat2 ? "run the release that wrote it, or take the upgrade step in the changelog"
                        : "run the release that wrote it, or empty the data directory and restart"};
}

}  // namespace

Bytes written(const DiskRecord& record) {
  if (record.configuration && record.configuration->scopes.upgraded)
    return wrap(kDiskMagic, kFormatWithWeights, record);
  if (!record.disproofs.empty()) return wrap(kDiskMagic, kFormatWithDisproofs, record);
  return wrap(kDiskMagic, record.votes.empty() ? kFormat : kFormatWithVotes, record);
}
Bytes written(const NoteRecord& note) { return wrap(kNoteMagic, kFormat, note); }

Digest digest_of_configuration(const std::optional<Configuration>& configuration) {
  return configuration ? digest_of(encode(*configuration)) : 0;
}

// A note that can't be read costs nothing but the incarnation, so it is no obstacle.
Stored read_stored(ByteView disk, ByteView note) {
  Stored stored;
  if (const auto found = unwrap(kDiskMagic, disk)) {
    if (found->format >= kFormat && found->format <= kFormatWithWeights)
      stored.disk = decode<DiskRecord>(found->body);
    if (found->format == kFormat2) stored.disk = disk_of_format2(found->body);
    if (!stored.disk) stored.obstacle = unreadable(found->format);
  } else {
    stored.disk_damaged = !disk.empty();
  }
  if (const auto found = unwrap(kNoteMagic, note); found && found->format == kFormat)
    stored.note = decode<NoteRecord>(found->body);
  return stored;
}

}  // namespace sc::quorum
