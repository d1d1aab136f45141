#include "programs/cli/seen.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <limits>

#include "platform/config/table.h"

namespace sc::cli {
namespace {

constexpr int64_t kVersion = 2;
constexpr int64_t kLatestVersion = 1;
constexpr int64_t kLargest = std::numeric_limits<int64_t>::max();

std::string cluster_text(ClusterId cluster) { return fmt::format("{:016x}", cluster); }

Path latest_file(const Path& config) { return config.native() + ".latest"; }

std::set<std::string> set_of(const Table& table, std::string_view key) {
  const auto texts = table.texts(key).value_or(std::vector<std::string>{});
  return {texts.begin(), texts.end()};
}

Result<Latest> read_latest(const Path& file, ClusterId cluster) {
  const auto content = TRY(read_file_if_present(file));
  if (!content) return Latest{};
  const Table table = TRY(Table::parse(as_text(*content), file));
  table.require({"version", "cluster", "addresses", "saved", "branch"});
  table.integer("version", 1, kLatestVersion);
  const bool ours = table.text("cluster") == cluster_text(cluster);
  Latest latest{set_of(table, "addresses")};
  latest.saved = table.integer("saved", 0, kLargest).value_or(0);
  latest.branch = table.integer("branch", 0, kLargest).value_or(0);
  return table.finish(ours ? latest : Latest{});
}

Result<> write_latest(const Path& file, ClusterId cluster, const Latest& latest) {
  const std::string text = fmt::format(
      "# The cluster as `spanclock` last saw it. Commands tell strays by it.\n"
      "version = {}\ncluster = \"{}\"\naddresses = {}\nsaved = {}\nbranch = {}\n",
      kLatestVersion, cluster_text(cluster),
      toml_list({latest.addresses.begin(), latest.addresses.end()}), latest.saved, latest.branch);
  return replace_file(file, as_bytes(text), Sync::durable);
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
  return read_latest(latest_file(config), cluster);
}

Result<Seen> load_seen(const Path& config, ClusterId cluster) {
  Seen seen = TRY(read_seen(seen_file(config), cluster));
  seen.latest = load_latest(config, cluster).value_or(Latest{});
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
  if (!loaded && seen.latest != began_with)
    TRY(write_latest(latest_file(config), cluster, seen.latest));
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
  if (seen.latest == stored.latest) return {};
  return write_latest(latest_file(config), cluster, seen.latest);
}

}  // namespace sc::cli
