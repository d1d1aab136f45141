#pragma once

// Plays the sites' lanes on several threads, as a conservative parallel simulation does: a lane
// runs only as far as no letter from another can still reach it.

#include <condition_variable>
#include <mutex>
#include <span>
#include <thread>

#include "sim/lane.h"

namespace sc::lab {

// The least time that a letter takes between two sites, as [from][to]. All are above 0.
using Lookahead = std::vector<std::vector<Duration>>;

class LanePool {
 public:
  // `lanes` has the common lane, and then one for each site. The caller is one of the `threads`.
  LanePool(std::span<Lane> lanes, Lookahead lookahead, size_t threads);
  LanePool(const LanePool&) = delete;
  LanePool& operator=(const LanePool&) = delete;
  ~LanePool();

  // Afterwards every site's lane stands at `end`, and the common lane has its letters. The caller
  // does the `chore`, if there is one, before it joins in.
  void play_until(RealTime end, const std::function<void()>& chore);

 private:
  struct Site {
    RealTime reached{};  // it has sent every letter from before then
    bool taken = false;  // by a thread
    std::vector<Letter> inbox;
  };

  bool all_at_end() const;
  RealTime safe_until(size_t site) const;
  bool can_play(size_t site) const;
  // The one that is furthest behind, since others may be waiting for it.
  std::optional<size_t> next_site() const;
  void play(size_t site, std::unique_lock<std::mutex>& lock);
  void work_until(const std::function<bool()>& done);

  std::span<Lane> lanes_;
  Lookahead lookahead_;

  std::mutex mutex_;  // guards all below, and the common lane
  std::condition_variable changed_;
  std::vector<Site> sites_;
  RealTime end_{};
  bool closing_ = false;

  std::vector<std::jthread> helpers_;
};

}  // namespace sc::lab
