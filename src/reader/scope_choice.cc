#include "reader/scope_choice.h"

#include "cluster/roster.h"
#include "spanclock/spanclock.h"

namespace sc {

ScopeChoice::ScopeChoice(std::string_view name) {
  if (name == "cluster") {
    scope_ = Scope::cluster;
  } else if (name == "site") {
    scope_ = Scope::site;
  } else {
    region_ = id_of(name);
  }
}

int ScopeChoice::find_in(const ScopesRecord& scopes) const {
  if (const uint64_t cluster = cluster_.load(); cluster != 0 && cluster != scopes.cluster)
    return SPANCLOCK_ERR_OTHER_CLUSTER;
  if (scope_ != Scope::cluster && !scopes.known()) return SPANCLOCK_ERR_NOT_SYNCED;
  if (const uint64_t key = key_.load(); key != 0 && key != scopes.key(scope_))
    return SPANCLOCK_ERR_LEFT_SCOPE;
  const ScopeId id = scopes.id(scope_);
  return id == 0 || (region_ != 0 && id != region_) ? SPANCLOCK_ERR_NO_SCOPE : SPANCLOCK_OK;
}

int ScopeChoice::settle_on(const ScopesRecord& scopes) {
  if (const int error = find_in(scopes); error != SPANCLOCK_OK) return error;
  uint64_t none = 0;
  if (key_.compare_exchange_strong(none, scopes.key(scope_))) cluster_.store(scopes.cluster);
  return find_in(scopes);  // another thread may have come first
}

}  // namespace sc
