#include "programs/cli/founding_record.h"

#include <algorithm>

#include "programs/cli/output.h"
#include "protocol/quorum/records.h"

namespace sc::cli {

Layout layout_beside(const Path& config) {
  Layout beside(absolute(config).parent_path());
  std::error_code ignored;
  if (exists(beside.cluster_keys(), ignored)) return beside;
  return Layout(weakly_canonical(absolute(config)).parent_path());
}

Result<> put_founding_record_aside(const Layout& layout, ClusterId cluster, const Path& file) {
  // Whoever can't read the file can't copy it to a server either.
  const auto bytes = read_file(file);
  const auto record = bytes ? quorum::read_stored(as_bytes(*bytes), {}).disk : std::nullopt;
  if (!record || record->cluster != cluster || record->state.incarnation != 0) return {};
  std::error_code error;
  std::filesystem::rename(file, layout.founding_record(), error);
  if (error) {
    return fail("can't move {} away: {}. Never start that server on it", file.native(),
                error.message());
  }
  TRY(sync_folder(layout.folder()));
  return sync_folder(file.parent_path());
}

void put_founding_records_aside(const Layout& layout, ClusterId cluster, const Roster& roster) {
  for (const Path& data_dir : files_below(layout.folder() / "servers", "data")) {
    const auto owns = [&](const Member& one) { return layout.data_dir(one.name) == data_dir; };
    if (std::ranges::any_of(roster.members, owns)) continue;
    const auto moved = put_founding_record_aside(layout, cluster, state_file(data_dir));
    if (!moved) warn(moved.error());
  }
}

}  // namespace sc::cli
