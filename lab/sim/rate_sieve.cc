#include "sim/rate_sieve.h"

#include <algorithm>

namespace sc::lab {

RateSieve::Track& RateSieve::track_of(const ServedSpan& served) {
  const Timescale& wanted = served.timescale;
  for (Track& track : tracks_) {
    const Timescale& own = track.timescale;
    if (own.scope == wanted.scope && own.id == wanted.id && own.era.id == wanted.era.id &&
        track.lineage.unbroken_since == served.lineage.unbroken_since &&
        track.lineage.key() == served.lineage.key())
      return track;
  }
  return tracks_.emplace_back(Track{.timescale = wanted,
                                    .lineage = served.lineage,
                                    .levels = RateLevels(wanted.era, served.at, served.span)});
}

void RateSieve::add(const ServedSpan& served) {
  Track& track = track_of(served);
  const double ceiling = track.levels.fast(served.span.latest, served.at);
  const double floor = track.levels.slow(served.span.earliest, served.at);
  const bool renews = served.lineage.expiry > track.lineage.expiry;
  const bool binds = ceiling < track.ceiling || floor > track.floor || renews;
  if (binds) kept_.push_back(served);
  if (served.lineage.expiry && served.span.earliest > track.passed) {
    track.passed = served.span.earliest;
    track.highest = binds ? std::nullopt : std::optional(served);
  }
  if (renews) track.lineage = served.lineage;
  track.ceiling = std::min(track.ceiling, ceiling);
  track.floor = std::max(track.floor, floor);
}

void RateSieve::take(std::vector<ServedSpan>& kept) {
  kept.insert(kept.end(), kept_.begin(), kept_.end());
  for (const Track& track : tracks_) {
    if (track.highest) kept.push_back(*track.highest);
  }
  kept_.clear();
  tracks_.clear();
}

}  // namespace sc::lab
