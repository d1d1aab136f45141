#include "judge/order.h"

#include <algorithm>

namespace sc::lab {

size_t OrderCheck::open_lane() {
  lanes_.push_back({.watermark = watermark_});
  return lanes_.size() - 1;
}

void OrderCheck::add(size_t lane, std::span<const Stamp> stamps, RunTime watermark) {
  lanes_[lane].held.insert(lanes_[lane].held.end(), stamps.begin(), stamps.end());
  lanes_[lane].watermark = watermark;
  exposed_held_ += std::ranges::count_if(stamps, &Stamp::exposed);
  const RunTime reached = std::ranges::min_element(lanes_, {}, &Lane::watermark)->watermark;
  if (reached <= watermark_) return;
  watermark_ = reached;
  for (const Lane& each : lanes_) raise_staircase(each);
  for (Lane& each : lanes_) check_lane(each);
  check_exposed();
  staircase_.erase(staircase_.begin(), staircase_.end() - 1);
}

void OrderCheck::raise_staircase(const Lane& lane) {
  merged_.assign(1, staircase_.front());
  const auto climb = [this](const Stamp& step) {
    if (step.span.earliest > merged_.back().span.earliest) merged_.push_back(step);
  };
  auto old = staircase_.begin() + 1;
  for (const Stamp& stamp : lane.held) {
    if (stamp.ended >= watermark_) break;
    for (; old != staircase_.end() && old->ended <= stamp.ended; ++old) climb(*old);
    if (!stamp.exposed) climb(stamp);
  }
  std::for_each(old, staircase_.end(), climb);
  staircase_.swap(merged_);
}

void OrderCheck::check_lane(Lane& lane) {
  const bool keep_sound = exposed_held_ > 0 || !exposed_.empty();
  auto step = staircase_.begin();
  auto next = lane.held.begin() + static_cast<ptrdiff_t>(lane.checked);
  for (; next != lane.held.end() && next->began <= watermark_; ++next) {
    while (step + 1 != staircase_.end() && step[1].ended < next->began) ++step;
    exposed_held_ -= next->exposed ? 1 : 0;
    if (next->span.latest < step->span.earliest) {
      report_(*next, *step);
    } else if (keep_sound) {
      (next->exposed ? exposed_ : sound_).push_back(*next);
    }
  }
  const auto kept = std::partition_point(
      lane.held.begin(), next, [this](const Stamp& stamp) { return stamp.ended < watermark_; });
  lane.checked = next - kept;
  lane.held.erase(lane.held.begin(), kept);
}

void OrderCheck::check_exposed() {
  std::ranges::sort(sound_, {}, &Stamp::began);
  std::vector<const Stamp*> lowest_from(sound_.size() + 1);  // by upper bound
  for (size_t i = sound_.size(); i-- > 0;) {
    const Stamp* later = lowest_from[i + 1];
    lowest_from[i] = later && later->span.latest < sound_[i].span.latest ? later : &sound_[i];
  }
  std::erase_if(exposed_, [&](const Stamp& stamp) {
    const auto after = std::ranges::upper_bound(sound_, stamp.ended, {}, &Stamp::began);
    const Stamp* lowest = lowest_from[after - sound_.begin()];
    const bool wrong = lowest && lowest->span.latest < stamp.span.earliest;
    if (wrong) report_(stamp, *lowest);
    // Once a sound lower bound has passed it, no sound read can contradict it.
    return wrong || stamp.span.earliest <= staircase_.back().span.earliest;
  });
  sound_.clear();
}

}  // namespace sc::lab
