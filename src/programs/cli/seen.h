#pragma once

// The files beside an admin configuration, in which commands note what they have seen of the
// cluster. With them they find the cluster once all seeds are replaced, tell it from strays, and
// tell that its servers' disks have gone back.

#include <set>
#include <string>
#include <vector>

#include "common/wire/address.h"
#include "common/wire/keys.h"
#include "platform/os/files.h"
#include "tools/admin/survey.h"

namespace sc::cli {

struct Seen {
  std::set<std::string> names;      // of all members ever
  std::set<std::string> addresses;  // of the latest members
  uint64_t era = 0;                 // the id of the newest; 0: none
  Latest latest;                    // in a file of its own, so that it can be deleted alone
  // Commands of 0.6.0 write there whatever servers they meet, so another file has a copy that they
  // don't know of. False while the two differ.
  bool latest_is_copied = false;
  // A change that was seen from here, and that the cluster has lost, until `recover` has said so.
  std::optional<uint64_t> lost_change;

  bool operator==(const Seen&) const = default;
};

inline constexpr uint64_t kSomeEra = 1;  // no id is lower

Path seen_file(const Path& config);

// Empty if there is no such file, or if it is another cluster's. A file of `latest` that can't be
// read counts as deleted.
Result<Seen> load_seen(const Path& config, ClusterId cluster);
Result<Latest> load_latest(const Path& config, ClusterId cluster);

std::vector<Address> addresses_in(const Seen& seen);

// Keeps the names and the era that other commands have noted meanwhile, and the members too if
// they come with a later change. `began_with` is the note from before the look behind `seen`.
// A `seen_file` that can't be read is left as it is, since it may know of a later era.
Result<> store_seen(const Path& config, ClusterId cluster, Seen seen, const Latest& began_with);

}  // namespace sc::cli
