#include "protocol/steering/stored_frame.h"

#include <array>

#include "protocol/steering/limits.h"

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

// For a frame from before scope offsets. A scope's rows sum up all its pins, so their limits show
// how far from the cluster's pins those lie. Their holds add the drift over one hold at most.
Frame with_offset(Frame frame) {
  const Timeline* cluster = frame.timeline(Scope::cluster, kClusterScope);
  if (frame.scope_offset > 0ns || cluster == nullptr) return frame;
  const Duration unknown = frame.era.refuse / 2;
  const Duration holds = frame.era.rates().cluster_per_tick.most(frame.hold) - frame.hold;
  const RateRange slew = frame.era.rates().held_per_tick;
  Duration& offset = frame.scope_offset;
  for (const Row& row : cluster->rows)
    offset = std::max(offset, offset_for(frame.era, row.reserve));
  for (const Timeline& line : frame.timelines) {
    if (&line == cluster) continue;
    if (line.lost_until) offset = std::max(offset, unknown);
    for (const Row& row : line.rows) {
      const Row* same = cluster->row(row.at.oscillator);
      if (!same || same->at.ticks < row.at.ticks) {
        offset = std::max(offset, unknown);
        continue;
      }
      // A scope that has ended has older rows than the cluster, whose limits have loosened since.
      const Duration age = same->at.ticks - row.at.ticks;
      const Limit limit = tighter(row.own.limit, row.legacy.value_or(row.own).limit);
      const Duration apart =
          holds + std::max(limit.lowest_latest + slew.slow.up(age) - same->pin.earliest,
                           same->pin.latest - limit.highest_earliest - slew.fast.down(age));
      offset = std::max(offset, age > 0ns ? std::min(apart, unknown) : apart);
    }
  }
  offset = std::min<Duration>(offset, 1h);
  return frame;
}

}  // namespace

Bytes payload_of(const Frame& frame) {
  Bytes payload;
  Encoder{payload}(kTag, frame);
  return payload;
}

std::optional<Frame> frame_in(ByteView payload) {
  if (payload.empty()) return Frame{};
  if (auto tagged = decode<Tagged>(payload)) return with_offset(std::move(tagged->frame));
  auto old = decode<FrameOfFormat2>(payload);
  if (!old) return std::nullopt;
  Timeline& cluster = old->frame.timelines.emplace_back(Timeline{Scope::cluster, kClusterScope});
  for (const RowOfFormat2& held : old->rows) {
    cluster.rows.push_back(held.row);
    old->frame.anchors.push_back(held.row.anchor);
  }
  return with_offset(std::move(old->frame));
}

}  // namespace sc
