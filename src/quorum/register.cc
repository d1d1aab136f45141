#include "quorum/register.h"

namespace sc::quorum {

bool Head::refutes(const Head& other) const {
  return other.position > position && history.prevails(other.history);
}

}  // namespace sc::quorum
