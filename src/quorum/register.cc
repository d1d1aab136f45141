#include "quorum/register.h"

namespace sc::quorum {

bool Head::refutes(const Head& other) const {
  return other.position > position && lineage.prevails(other.lineage);
}

}  // namespace sc::quorum
