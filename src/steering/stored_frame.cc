#include "steering/stored_frame.h"

#include <array>

namespace sc {
namespace {

// Disk format 2 has the era's id in this place, which never gets so high.
constexpr uint64_t kTag = ~uint64_t{0};

struct Tagged {
  uint64_t tag = kTag;
  Frame frame;

  void fields(auto& visit) { visit(tag, frame); }
  bool valid() const { return tag == kTag; }
};

// Disk format 2 has one row for each site, in the cluster's scope alone.
struct RowOfFormat2 {
  Row row;
  std::array<uint8_t, 10> unused{};

  void fields(auto& visit) {
    visit(row.site, row.anchor, row.at, row.pin, row.own, row.legacy, row.reserve, unused);
  }
  bool valid() const { return row.valid(); }
};

struct FrameOfFormat2 {
  Frame frame;
  std::vector<RowOfFormat2> rows;

  void fields(auto& visit) {
    visit(frame.era, frame.horizon, frame.saved_horizon, frame.hold, rows);
  }
  bool valid() const { return frame.valid() && rows.size() <= kMostAnchors; }
};

}  // namespace

Bytes payload_of(const Frame& frame) {
  Bytes payload;
  Encoder{payload}(kTag, frame);
  return payload;
}

std::optional<Frame> frame_in(ByteView payload) {
  if (payload.empty()) return Frame{};
  if (auto tagged = decode<Tagged>(payload)) return std::move(tagged->frame);
  auto old = decode<FrameOfFormat2>(payload);
  if (!old) return std::nullopt;
  Timeline& cluster = old->frame.timelines.emplace_back(Timeline{Scope::cluster, kClusterScope});
  for (const RowOfFormat2& held : old->rows) {
    cluster.rows.push_back(held.row);
    old->frame.anchors.push_back(held.row.anchor);
  }
  return std::move(old->frame);
}

}  // namespace sc
