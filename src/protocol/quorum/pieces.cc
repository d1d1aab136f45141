#include "protocol/quorum/pieces.h"

#include <algorithm>
#include <utility>

#include "common/wire/codec.h"
#include "protocol/quorum/compression.h"

namespace sc {

std::vector<Piece> cut_into_pieces(ByteView whole, size_t largest) {
  const auto count = static_cast<uint32_t>((whole.size() + largest - 1) / largest);
  std::vector<Piece> pieces;
  for (uint32_t index = 0; index < count; ++index) {
    const ByteView part = whole.first(whole.size() / (count - index));
    pieces.push_back({index, count, {part.begin(), part.end()}});
    whole = whole.subspan(part.size());
  }
  return pieces;
}

void Assembly::add(const Piece& piece) {
  if (pieces_.size() != piece.count) pieces_.assign(piece.count, {});
  pieces_[piece.index] = piece.bytes;
}

std::vector<uint32_t> Assembly::missing() const {
  if (pieces_.empty()) return {0};
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < pieces_.size(); ++index) {
    if (pieces_[index].empty()) indexes.push_back(index);
  }
  return indexes;
}

Bytes Assembly::whole() const {
  Bytes joined;
  for (const Bytes& piece : pieces_) joined.insert(joined.end(), piece.begin(), piece.end());
  return joined;
}

std::vector<Fragment> cut_into_fragments(ByteView whole, size_t room, Form form) {
  const size_t overhead = encode(Fragment{}).size();
  check(room > overhead, "a datagram has room for a fragment");
  const Digest digest = digest_of(whole);
  const Bytes compressed = form == Form::compressed ? compress(whole) : Bytes{};
  if (!compressed.empty() && compressed.size() < whole.size()) whole = compressed;
  std::vector<Fragment> fragments;
  for (Piece& piece :
       cut_into_pieces(whole, std::min<size_t>(room - overhead, kLargestReceivedPiece))) {
    fragments.push_back({digest, std::move(piece)});
  }
  check(fragments.size() <= kMostFragments, "a value fits its fragments");
  return fragments;
}

const Bytes* Reassembly::add(uint64_t sender, const Fragment& fragment) {
  Value& value = touch(sender, fragment.whole);
  if (!value.whole.empty()) return fragment.is_last() ? &value.whole : nullptr;
  value.assembly.add(fragment.piece);
  if (!value.assembly.complete()) return nullptr;
  Bytes whole = std::exchange(value.assembly, {}).whole();
  if (digest_of(whole) != value.digest) {
    whole = decompress(whole, size_t{kMostFragments} * kLargestReceivedPiece).value_or(Bytes{});
    if (whole.empty() || digest_of(whole) != value.digest) return nullptr;
  }
  value.whole = std::move(whole);
  return &value.whole;
}

const Bytes* Reassembly::find(uint64_t sender, Digest digest) const {
  const auto found = std::ranges::find_if(values_, [&](const Value& value) {
    return value.sender == sender && value.digest == digest && !value.whole.empty();
  });
  return found == values_.end() ? nullptr : &found->whole;
}

Reassembly::Value& Reassembly::touch(uint64_t sender, Digest digest) {
  const auto known = std::ranges::find_if(values_, [&](const Value& value) {
    return value.sender == sender && value.digest == digest;
  });
  if (known != values_.end()) {
    values_.splice(values_.end(), values_, known);
    return *known;
  }
  if (std::cmp_equal(std::ranges::count(values_, sender, &Value::sender), kValuesPerSender)) {
    values_.erase(std::ranges::find(values_, sender, &Value::sender));
  } else if (values_.size() == kMostValues) {
    values_.pop_front();
  }
  return values_.emplace_back(Value{sender, digest});
}

}  // namespace sc
