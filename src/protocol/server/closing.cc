#include "protocol/server/closing.h"

#include <algorithm>

#include "protocol/steering/limits.h"

namespace sc {

Duration left_to_close(const OldLeases& old, const Permit& permit) {
  const Era& era = permit.era;
  const Rates rates = era.rates();
  const ClusterTime now = old.cluster.earliest;
  // The old time lay within a spread of the cluster's when it was last seen, and the new one will.
  Duration lead = 2 * scopes_spread(era);
  if (permit.near_at) {
    lead += parted(rates.real_per_cluster.most(old.cluster.latest - *permit.near_at), rates);
  }
  // Otherwise the cluster's time may have begun anew since, and only the floor relates the two. An
  // operator's word stands in for disks, but not for frames that running voters remember.
  const bool needs_floor = !permit.near_at || (permit.past && old.remembered);
  const Duration by_floor = needs_floor ? old.floor + scopes_spread(era) - now : 0ns;
  // An operator who sees no cluster time may not know of leases, so no word cuts those short.
  const Duration reads_last = old.endless && permit.past != Past::ended
                                  ? beyond_reads(era, now) - now + kLongestHold
                                  : kLease;
  const Duration wait = rates.real_per_cluster.most(reads_last + lead);
  return std::max({wait + rates.parting(wait) - old.counted, by_floor, 0ns});
}

}  // namespace sc
