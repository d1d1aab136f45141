#pragma once

// Values too large for one datagram travel in pieces, in any order.

#include <cstdint>
#include <vector>

#include "base/bytes.h"

namespace sc {

inline constexpr uint32_t kPieceSize = 1024;
inline constexpr uint32_t kMostPieces = 160;  // the largest valid roster takes 120

struct Piece {
  uint32_t index = 0;
  uint32_t count = 0;
  Bytes bytes;

  void fields(auto& visit) { visit(index, count, bytes); }
  bool valid() const {
    return index < count && count <= kMostPieces && !bytes.empty() && bytes.size() <= kPieceSize;
  }
};

// `whole` must not be empty.
std::vector<Piece> cut_into_pieces(ByteView whole);

// Collects the pieces of one value.
class Assembly {
 public:
  // A piece with another count starts the collection afresh.
  void add(const Piece& piece);
  // The indexes still needed. Before any piece has come, that is the first alone.
  std::vector<uint32_t> missing() const;
  bool complete() const { return missing().empty(); }
  Bytes whole() const;

 private:
  std::vector<Bytes> pieces_;
};

}  // namespace sc
