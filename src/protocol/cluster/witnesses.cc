#include "protocol/cluster/witnesses.h"

#include "common/base/vectors.h"

namespace sc {

void Witnesses::note(const Witness& witness, size_t needed) {
  if (!has(all_, witness)) all_.push_back(witness);
  if (count_in(witness.site) >= needed && !enough_in(witness.site))
    enough_in_.push_back(witness.site);
}

size_t Witnesses::count_in(SiteId site) const {
  return std::ranges::count(all_, site, &Witness::site);
}

bool Witnesses::enough_in(SiteId site) const { return has(enough_in_, site); }

size_t Witnesses::count_where_enough() const {
  return std::ranges::count_if(all_, [&](const Witness& one) { return enough_in(one.site); });
}

}  // namespace sc
