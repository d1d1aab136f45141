#pragma once

// From a request and its reply to an estimate, and from several estimates to one.

#include <optional>
#include <span>

#include "common/time/span.h"

namespace sc {

// What a node tells one that asked it for the time. Its time in queues drops out, since each edge
// belongs to its own direction. The two may cross by that time.
struct Answer {
  ClusterTime latest_at_receipt;  // the upper edge, no sooner than the request arrived
  ClusterTime earliest_at_reply;  // the lower edge, no later than the reply left
  ClusterTime basis;

  void fields(auto& visit) { visit(latest_at_receipt, earliest_at_reply, basis); }
};

inline Answer answer(const Estimate& own, LocalTime received, LocalTime replying,
                     const Rates& rates) {
  return {own.at(received, rates).latest, own.at(replying, rates).earliest, own.basis};
}

// The asker's estimate as of `received`. `sent` may be early and `received` late, never the
// reverse. `floor` is the link's least one-way delay. The result may be crossed.
Estimate learn(const Answer& answer, LocalTime sent, LocalTime received, Duration floor,
               const Rates& rates);

// The best edges of both, as of the later one. The result may be crossed.
Estimate narrowed(const Estimate& held, const Estimate& news, const Rates& rates);

// `held`, on the oscillator after a parting. Nothing once it is too wide to be of any use, so that
// a clock that jumps again and again can't make it overflow.
std::optional<Estimate> carried(const Estimate& held, const Parting& parting, const Rates& rates);

// The second-best of each edge as of `ticks`, which is right even if one source is wrong.
// It needs two sources or more. The result is crossed only if several are wrong.
Estimate outvoted(std::span<const Estimate> sources, LocalTime ticks, const Rates& rates);

// The same if `needed` is two, or the best edges if it is one. Nothing with fewer sources.
std::optional<Estimate> borne_out(std::span<const Estimate> sources, size_t needed, LocalTime ticks,
                                  const Rates& rates);

}  // namespace sc
