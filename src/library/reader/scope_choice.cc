#include "library/reader/scope_choice.h"

#include "protocol/cluster/roster.h"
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
  const ScopeId id = scopes.id(scope_);
  if (const ScopeId own = id_.load(); own != 0 && own != id) return SPANCLOCK_ERR_LEFT_SCOPE;
  return id == 0 || (region_ != 0 && id != region_) ? SPANCLOCK_ERR_NO_SCOPE : SPANCLOCK_OK;
}

// It checks again after each step, because another thread may have come first.
int ScopeChoice::settle_on(const ScopesRecord& scopes) {
  for (const auto& [word, value] : {std::pair{&cluster_, scopes.cluster},
                                    {&id_, scopes.id(scope_)},
                                    {&key_, scopes.key(scope_)}}) {
    if (const int error = find_in(scopes); error != SPANCLOCK_OK) return error;
    uint64_t unset = 0;
    word->compare_exchange_strong(unset, value);
  }
  return SPANCLOCK_OK;
}

}  // namespace sc
