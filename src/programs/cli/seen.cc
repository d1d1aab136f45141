#include "programs/cli/seen.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <limits>
#include <tuple>

#include "platform/config/table.h"

namespace sc::cli {
namespace {

constexpr int64_t kVersion = 2;
constexpr int64_t kLatestVersion = 1;
constexpr int64_t kLargest = std::numeric_limits<int64_t>::max();

std::string cluster_text(ClusterId cluster) { return fmt::format("{:016x}", cluster); }

Path latest_file(const Path& config) { return config.native() + ".latest"; }

Path vouched_file(const Path& config) { return config.native() + ".vouched"; }

std::set<std::string> set_of(const Table& table, std::string_view key) {
  const auto texts = table.texts(key).value_or(std::vector<std::string>{});
  return {texts.begin(), texts.end()};
}

struct LatestNote {
  Latest latest;
  std::optional<uint64_t> lost_change;
};

// Nothing if there is no such file, or if it is another cluster's.
Result<std::optional<LatestNote>> read_latest(const Path& file, ClusterId cluster) {
  const auto content = TRY(read_file_if_present(file));
  if (!content) return std::nullopt;
  const Table table = TRY(Table::parse(as_text(*content), file));
  table.require({"version", "cluster", "addresses", "saved", "branch"});
  table.integer("version", 1, kLatestVersion);
  const bool ours = table.text("cluster") == cluster_text(cluster);
  LatestNote note;
  note.lost_change = table.integer("lost", 1, kLargest);
  note.latest.addresses = set_of(table, "addresses");
  note.latest.saved = table.integer("saved", 0, kLargest).value_or(0);
  note.latest.branch = table.integer("branch", 0, kLargest).value_or(0);
  note = TRY(table.finish(std::move(note)));
  if (!ours) return std::nullopt;
  return note;
}

Result<> write_latest(const Path& file, ClusterId cluster, const LatestNote& note) {
  const auto& [latest, lost_change] = note;
  const std::string text = fmt::format(
      "# The cluster as `spanclock` last saw it. Commands tell strays by it.\n"
      "version = {}\ncluster = \"{}\"\naddresses = {}\nsaved = {}\nbranch = {}\n{}",
      kLatestVersion, cluster_text(cluster),
      toml_list({latest.addresses.begin(), latest.addresses.end()}), latest.saved, latest.branch,
      lost_change ? fmt::format("lost = {}\n", *lost_change) : "");
  return replace_file(file, as_bytes(text), Sync::durable);
}

// The copy comes first, since an old one counts again once the other file is back.
Result<> store_latest(const Path& config, ClusterId cluster, const Seen& seen) {
  Latest copy = seen.latest;
  copy.branch = copy.vouched_branch.value_or(copy.branch);
  TRY(write_latest(vouched_file(config), cluster, {copy, seen.lost_change}));
  return write_latest(latest_file(config), cluster, {seen.latest});
}

// The copy counts only beside the file that operators delete. A later change that an older
// command has written there exposes strays like any other, but vouches for no `recover`.
Result<> add_latest(const Path& config, ClusterId cluster, Seen& seen) {
  const auto shared = TRY(read_latest(latest_file(config), cluster));
  if (!shared) return {};
  seen.latest = shared->latest;
  const auto copy = read_latest(vouched_file(config), cluster).value_or(std::nullopt);
  if (!copy) return {};
  seen.latest_is_copied = copy->latest == shared->latest;
  seen.lost_change = copy->lost_change;
  if (shared->latest.saved < copy->latest.saved) {
    seen.latest = copy->latest;
  } else if (shared->latest.branch != copy->latest.branch) {
    seen.latest.vouched_branch = copy->latest.branch;
  }
  return {};
}

Result<Seen> read_seen(const Path& file, ClusterId cluster) {
  const auto content = TRY(read_file_if_present(file));
  if (!content) return Seen{};
  const Table table = TRY(Table::parse(as_text(*content), file));
  table.require({"version", "cluster", "names", "addresses"});
  const auto version = table.integer("version", 1, kVersion);
  const bool ours = table.text("cluster") == cluster_text(cluster);
  Seen seen{set_of(table, "names"), set_of(table, "addresses")};
  if (version == 1) {
    seen.era = table.flag("era").value_or(false) ? kSomeEra : 0;
  } else {
    table.require({"era"});
    seen.era = table.integer("era", 0, kLargest).value_or(0);
  }
  return table.finish(ours ? seen : Seen{});
}

}  // namespace

Path seen_file(const Path& config) { return config.native() + ".seen"; }

Result<Latest> load_latest(const Path& config, ClusterId cluster) {
  Seen seen;
  TRY(add_latest(config, cluster, seen));
  return seen.latest;
}

Result<Seen> load_seen(const Path& config, ClusterId cluster) {
  Seen seen = TRY(read_seen(seen_file(config), cluster));
  std::ignore = add_latest(config, cluster, seen);
  return seen;
}

std::vector<Address> addresses_in(const Seen& seen) {
  std::vector<Address> addresses;
  for (const std::string& text : seen.addresses) {
    if (const auto address = Address::parse(text)) addresses.push_back(*address);
  }
  return addresses;
}

Result<> store_seen(const Path& config, ClusterId cluster, Seen seen, const Latest& began_with) {
  // A lock file of its own would belong to the first of several operators.
  // Over NFS only a file that is open for writing can be locked.
  const int mode = access(config.c_str(), W_OK) == 0 ? O_RDWR : O_RDONLY;
  const Fd only_writer(open(config.c_str(), mode | O_CLOEXEC));
  TRY(take_lock(only_writer, config, kLockPatience));
  Result<Seen> loaded = load_seen(config, cluster);
  // Commands go by the other file all the same, so that one must not fall behind.
  if (!loaded && seen.latest != began_with) TRY(store_latest(config, cluster, seen));
  Seen stored = TRY(std::move(loaded));
  seen.names.merge(stored.names);
  seen.era = std::max(seen.era, stored.era);
  if (stored.latest != began_with && stored.latest.saved > seen.latest.saved) {
    seen.addresses = stored.addresses;
    seen.latest = stored.latest;
  }
  const std::string text = fmt::format(
      "# What `spanclock` has seen of the cluster. `found` and `recover` check your word by it.\n"
      "version = {}\ncluster = \"{}\"\nnames = {}\naddresses = {}\nera = {}\n",
      kVersion, cluster_text(cluster), toml_list({seen.names.begin(), seen.names.end()}),
      toml_list({seen.addresses.begin(), seen.addresses.end()}), seen.era);
  TRY(replace_file(seen_file(config), as_bytes(text), Sync::durable));
  if (seen.latest == stored.latest && seen.lost_change == stored.lost_change &&
      (stored.latest_is_copied || !seen.latest_is_copied))
    return {};
  return store_latest(config, cluster, seen);
}

}  // namespace sc::cli
