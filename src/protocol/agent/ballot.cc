#include "protocol/agent/ballot.h"

#include <algorithm>
#include <array>

namespace sc {

bool apart(const std::optional<Estimate>& a, const std::optional<Estimate>& b, const Rates& rates) {
  return a && b && narrowed(*a, *b, rates).span.crossed();
}

News second_best(std::span<Source> sources, const Rates& rates) {
  News second;
  for (const Scope scope : kScopes) {
    std::array<Estimate, kListedServers> times;
    size_t count = 0;
    for (const Source& source : sources) {
      if (!source.fresh) continue;
      const ScopeNews& vote = source.samples->last[scope];
      if (!vote.time) continue;
      if (count == 0 || vote.prompt < second[scope].prompt)
        second[scope] = {{}, vote.prompt, vote.parts};
      times.at(count++) = *vote.time;
    }
    const std::span cast = std::span{times}.first(count);
    if (count >= 2)
      second[scope].time =
          outvoted(cast, std::ranges::max(cast, {}, &Estimate::as_of).as_of, rates);
  }
  return second;
}

bool seconded(const Source& source, std::span<Source> sources, const News& second,
              const Rates& rates) {
  const auto agrees = [&](const News& news) {
    return std::ranges::none_of(kScopes, [&](Scope scope) {
      return apart(source.samples->last[scope].time, news[scope].time, rates);
    });
  };
  return agrees(second) && std::ranges::any_of(sources, [&](const Source& other) {
           return other.fresh && &other != &source && agrees(other.samples->last);
         });
}

}  // namespace sc
