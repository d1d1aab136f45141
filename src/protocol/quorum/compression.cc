#include "protocol/quorum/compression.h"

#include <array>
#include <utility>

#include "common/wire/codec.h"

namespace sc {
namespace {

constexpr size_t kLongestRun = 15;  // of literals, or of a match
constexpr size_t kShortestMatch = 4;
constexpr size_t kFurthest = 0x7fff;
constexpr size_t kTwoBytes = 0x80;
constexpr unsigned kHashBits = 11;

size_t hash_at(ByteView bytes, size_t at) {
  uint32_t word = 0;
  std::memcpy(&word, &bytes[at], kShortestMatch);
  return word * 0x9e3779b1U >> (32 - kHashBits);
}

size_t match_length(ByteView bytes, size_t earlier, size_t at) {
  if (earlier == at || at - earlier > kFurthest) return 0;
  const size_t most = std::min(kLongestRun, bytes.size() - at);
  size_t length = 0;
  while (length < most && bytes[earlier + length] == bytes[at + length]) ++length;
  return length >= kShortestMatch ? length : 0;
}

void put_step(Bytes& out, ByteView literals, size_t length, size_t distance) {
  out.push_back(static_cast<uint8_t>(literals.size() << 4U | length));
  append(out, literals);
  if (length == 0) return;
  if (distance >= kTwoBytes) out.push_back(static_cast<uint8_t>(kTwoBytes | distance >> 8U));
  out.push_back(static_cast<uint8_t>(distance));
}

}  // namespace

Bytes compress(ByteView plain) {
  Bytes out;
  out.reserve(plain.size());
  std::array<uint32_t, 1U << kHashBits> last_seen{};
  size_t written = 0;
  for (size_t at = 0; at < plain.size(); ++at) {
    const size_t earlier =
        at + kShortestMatch <= plain.size() ? std::exchange(last_seen[hash_at(plain, at)], at) : at;
    if (at < written) continue;
    const size_t length = match_length(plain, earlier, at);
    if (length == 0 && at - written < kLongestRun) continue;
    put_step(out, plain.subspan(written, at - written), length, at - earlier);
    written = at + length;
  }
  if (written < plain.size()) put_step(out, plain.subspan(written), 0, 0);
  return out;
}

std::optional<Bytes> decompress(ByteView compressed, size_t most) {
  Decoder decoder(compressed);  // NOLINT(misc-const-correctness): the call advances it
  const auto next = [&decoder] {
    uint8_t byte = 0;
    decoder(byte);
    return byte;
  };
  Bytes plain;
  while (!decoder.rest().empty()) {
    const size_t step = next();
    for (size_t literals = step >> 4U; literals > 0; --literals) plain.push_back(next());
    if (size_t length = step & kLongestRun; length > 0) {
      size_t distance = next();
      if (distance >= kTwoBytes) distance = (distance - kTwoBytes) << 8U | next();
      if (distance == 0 || distance > plain.size()) return std::nullopt;
      for (; length > 0; --length) plain.push_back(plain[plain.size() - distance]);
    }
    if (!decoder.ok() || plain.size() > most) return std::nullopt;
  }
  return plain;
}

}  // namespace sc
