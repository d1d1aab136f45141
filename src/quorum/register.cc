#include "quorum/register.h"

#include "base/planted.h"

namespace sc::quorum {

bool Head::refutes(const Head& other) const {
  return other.position > position && lineage.prevails(other.lineage) && !planted("stray-believed");
}

}  // namespace sc::quorum
