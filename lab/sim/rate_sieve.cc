#include "sim/rate_sieve.h"

#include <algorithm>

namespace sc::lab {

RateSieve::Track& RateSieve::track_of(const ServedSpan& served) {
  const Timescale& wanted = served.timescale;
  for (Track& track : tracks_) {
    const Timescale& own = track.timescale;
    if (own.scope == wanted.scope && own.id == wanted.id && own.era.id == wanted.era.id)
      return track;
  }
  return tracks_.emplace_back(
      Track{.timescale = wanted, .levels = RateLevels(wanted.era, served.at, served.span)});
}

void RateSieve::add(const ServedSpan& served) {
  Track& track = track_of(served);
  const double ceiling = track.levels.fast(served.span.latest, served.at);
  const double floor = track.levels.slow(served.span.earliest, served.at);
  if (ceiling < track.ceiling || floor > track.floor) bounding_.push_back(served);
  track.ceiling = std::min(track.ceiling, ceiling);
  track.floor = std::max(track.floor, floor);

  const double high = track.levels.fast(served.span.earliest, served.at);
  while (!track.highest.empty() && track.highest.back().level <= high) track.highest.pop_back();
  track.highest.push_back({high, served});
  const double low = track.levels.slow(served.span.latest, served.at);
  while (!track.lowest.empty() && track.lowest.back().level >= low) track.lowest.pop_back();
  track.lowest.push_back({low, served});
}

void RateSieve::take(std::vector<ServedSpan>& kept) {
  kept.insert(kept.end(), bounding_.begin(), bounding_.end());
  for (const Track& track : tracks_) {
    for (const Reach& reach : track.highest) kept.push_back(reach.served);
    for (const Reach& reach : track.lowest) kept.push_back(reach.served);
  }
  bounding_.clear();
  tracks_.clear();
}

}  // namespace sc::lab
