#pragma once

// Values too large for one datagram travel in pieces, in any order.

#include <cstdint>
#include <list>
#include <vector>

#include "common/base/bytes.h"
#include "common/wire/digest.h"

namespace sc {

// Leaves a datagram 152 bytes for its header, its MAC and the message around the piece.
inline constexpr uint32_t kPieceSize = 800;
inline constexpr uint32_t kLargestReceivedPiece = 1024;
// Enough for the largest roster with the largest table of scopes. Release 0.6.0 takes 208.
inline constexpr uint32_t kMostPieces = 512;

struct Piece {
  uint32_t index = 0;
  uint32_t count = 0;
  Bytes bytes;

  void fields(auto& visit) { visit(index, count, bytes); }
  bool valid() const {
    return index < count && count <= kMostPieces && !bytes.empty() &&
           bytes.size() <= kLargestReceivedPiece;
  }
};

// `whole` must not be empty. The cuts depend only on its size and the number of pieces.
std::vector<Piece> cut_into_pieces(ByteView whole, size_t largest = kPieceSize);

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

// Enough for the largest payload, though each of its datagrams also repeats the rest of the
// message.
inline constexpr uint32_t kMostFragments = 160;

// A piece that is sent unasked. It names its value, so that pieces from several attempts add up.
struct Fragment {
  Digest whole = 0;
  Piece piece;

  bool is_last() const { return piece.index + 1 == piece.count; }

  void fields(auto& visit) { visit(whole, piece); }
  bool valid() const { return piece.count <= kMostFragments; }
};

// Nothing marks the second but that the digest, which is always of the plain value, doesn't match.
enum class Form : uint8_t { plain, compressed };

// Each encodes to `room` bytes at most. A value that compression doesn't shorten stays plain.
std::vector<Fragment> cut_into_fragments(ByteView whole, size_t room, Form form = Form::plain);

// Collects the fragments of the values that were most lately heard of: 40 MiB of them at most.
class Reassembly {
 public:
  // A sender has a frame and a report or two on their way at once.
  static constexpr size_t kValuesPerSender = 4;
  static constexpr size_t kMostValues = 256;

  // The value, if this fragment completes it, or is the last of a repeat of it. Otherwise null.
  // It lasts until the next call.
  const Bytes* add(uint64_t sender, const Fragment& fragment);
  // The value, if it is complete. Otherwise null.
  const Bytes* find(uint64_t sender, Digest digest) const;
  size_t values() const { return values_.size(); }

 private:
  struct Value {
    uint64_t sender = 0;
    Digest digest = 0;
    Assembly assembly;
    Bytes whole;  // empty until it is complete
  };

  Value& touch(uint64_t sender, Digest digest);

  std::list<Value> values_;  // from the stalest to the freshest
};

}  // namespace sc
