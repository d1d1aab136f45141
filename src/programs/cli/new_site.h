#pragma once

// What a new site does to commit waits. Sites share the distance between them, so a far one
// lengthens everyone's wait in the cluster's scope.

#include <optional>
#include <string>
#include <vector>

#include "tools/admin/commit_waits.h"
#include "tools/admin/status_json.h"

namespace sc::cli {

struct NewSite {
  std::string name;
  SiteWaits before;
  SiteWaits after;       // once it gives time
  bool guessed = false;  // one of its round trips is, from coordinates

  // Nothing if the site of `joiner` gives time already. `given` replace those of `geography`.
  static std::optional<NewSite> of(const Member& joiner, const Roster& roster, Geography geography,
                                   const std::vector<SitePair>& given);

  std::string text() const;
  Json json() const;
};

}  // namespace sc::cli
