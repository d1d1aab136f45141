#include "quorum/pieces.h"

#include <algorithm>

namespace sc {

std::vector<Piece> cut_into_pieces(ByteView whole) {
  const auto count = static_cast<uint32_t>((whole.size() + kPieceSize - 1) / kPieceSize);
  std::vector<Piece> pieces;
  for (uint32_t index = 0; index < count; ++index) {
    const ByteView part = whole.first(std::min<size_t>(kPieceSize, whole.size()));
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

}  // namespace sc
