#include "sim/lane_pool.h"

#include <algorithm>
#include <utility>

namespace sc::lab {

LanePool::LanePool(std::span<Lane> lanes, Lookahead lookahead, size_t threads)
    : lanes_(lanes), lookahead_(std::move(lookahead)), sites_(lookahead_.size()) {
  for (size_t started = 1; started < std::min(threads, sites_.size() + 1); ++started)
    helpers_.emplace_back([this] { work_until([this] { return closing_; }); });
}

LanePool::~LanePool() {
  const std::scoped_lock lock(mutex_);
  closing_ = true;
  changed_.notify_all();
}

void LanePool::play_until(RealTime end, const std::function<void()>& chore) {
  {
    const std::scoped_lock lock(mutex_);
    end_ = end;
  }
  changed_.notify_all();
  if (chore) chore();
  work_until([this] { return all_at_end(); });
}

bool LanePool::all_at_end() const {
  return std::ranges::all_of(sites_, [this](const Site& site) { return site.reached == end_; });
}

RealTime LanePool::safe_until(size_t site) const {
  RealTime until = end_;
  for (size_t other = 0; other < sites_.size(); ++other) {
    if (other != site) until = std::min(until, sites_[other].reached + lookahead_[other][site]);
  }
  return until;
}

bool LanePool::can_play(size_t site) const {
  return !sites_[site].taken && safe_until(site) > sites_[site].reached;
}

std::optional<size_t> LanePool::next_site() const {
  std::optional<size_t> next;
  for (size_t site = 0; site < sites_.size(); ++site) {
    if ((!next || sites_[site].reached < sites_[*next].reached) && can_play(site)) next = site;
  }
  return next;
}

void LanePool::play(size_t site, std::unique_lock<std::mutex>& lock) {
  Lane& lane = lanes_[site + 1];
  const RealTime until = safe_until(site);
  std::vector<Letter> letters = std::exchange(sites_[site].inbox, {});
  sites_[site].taken = true;
  if (next_site()) changed_.notify_one();
  lock.unlock();

  for (Letter& letter : letters) lane.deliver(std::move(letter));
  lane.play_until(until);

  lock.lock();
  for (Letter& letter : lane.outgoing) {
    if (letter.to == kCommonLane) {
      lanes_[kCommonLane].deliver(std::move(letter));
    } else {
      sites_[letter.to - 1].inbox.push_back(std::move(letter));
    }
  }
  lane.outgoing.clear();
  sites_[site].reached = until;
  sites_[site].taken = false;
  if (all_at_end()) changed_.notify_all();
}

void LanePool::work_until(const std::function<bool()>& done) {
  std::unique_lock lock(mutex_);
  while (!done()) {
    if (const auto site = next_site()) {
      play(*site, lock);
    } else {
      changed_.wait(lock);
    }
  }
}

}  // namespace sc::lab
