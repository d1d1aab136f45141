#include "programs/cli/seen.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <limits>

#include "platform/config/table.h"

namespace sc::cli {
namespace {

constexpr int64_t kVersion = 2;

std::string cluster_text(ClusterId cluster) { return fmt::format("{:016x}", cluster); }

}  // namespace

Path seen_file(const Path& config) { return config.native() + ".seen"; }

Result<Seen> load_seen(const Path& config, ClusterId cluster) {
  const Path file = seen_file(config);
  const auto content = TRY(read_file_if_present(file));
  if (!content) return Seen{};
  const Table table = TRY(Table::parse(as_text(*content), file));
  table.require({"version", "cluster", "names", "addresses"});
  const auto version = table.integer("version", 1, kVersion);
  const bool ours = table.text("cluster") == cluster_text(cluster);
  const auto set_of = [&](std::string_view key) {
    const auto texts = table.texts(key).value_or(std::vector<std::string>{});
    return std::set(texts.begin(), texts.end());
  };
  Seen seen{set_of("names"), set_of("addresses")};
  if (version == 1) {
    seen.era = table.flag("era").value_or(false) ? kSomeEra : 0;
  } else {
    table.require({"era"});
    seen.era = table.integer("era", 0, std::numeric_limits<int64_t>::max()).value_or(0);
  }
  return table.finish(ours ? seen : Seen{});
}

std::vector<Address> addresses_in(const Seen& seen) {
  std::vector<Address> addresses;
  for (const std::string& text : seen.addresses) {
    if (const auto address = Address::parse(text)) addresses.push_back(*address);
  }
  return addresses;
}

Result<> store_seen(const Path& config, ClusterId cluster, Seen seen) {
  // A lock file of its own would belong to the first of several operators.
  // Over NFS only a file that is open for writing can be locked.
  const int mode = access(config.c_str(), W_OK) == 0 ? O_RDWR : O_RDONLY;
  const Fd only_writer(open(config.c_str(), mode | O_CLOEXEC));
  TRY(take_lock(only_writer, config, kLockPatience));
  Seen stored = TRY(load_seen(config, cluster));
  seen.names.merge(stored.names);
  seen.era = std::max(seen.era, stored.era);
  const std::string text = fmt::format(
      "# What `spanclock` has seen of the cluster. `found` and `recover` check your word by it.\n"
      "version = {}\ncluster = \"{}\"\nnames = {}\naddresses = {}\nera = {}\n",
      kVersion, cluster_text(cluster), toml_list({seen.names.begin(), seen.names.end()}),
      toml_list({seen.addresses.begin(), seen.addresses.end()}), seen.era);
  return replace_file(seen_file(config), as_bytes(text), Sync::durable);
}

}  // namespace sc::cli
