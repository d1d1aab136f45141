#include "run/disks.h"

#include "run/lan.h"
#include "run/shared_array.h"

namespace sc::lab {

Disks::Disks(const Testbed& testbed)
    : testbed_(&testbed), random_(random_for(testbed.scenario().seed, "disks")) {}

Result<Disks> Disks::open(const Testbed& testbed, const FilePath& shim) {
  Disks disks(testbed);
  std::error_code error;
  if (!exists(shim, error)) return fail("{} is missing: build it with the lab", shim.string());
  // LD_PRELOAD has no way to spell a path with a space or a colon.
  create_symlink(shim, disks.shim_link(), error);
  if (error) return fail("can't link to {}: {}", shim.string(), error.message());
  for (NodeId server = 0; server < testbed.first_host(); ++server) {
    auto switches = map_shared<DiskSwitches>(disks.switch_file(server));
    if (!switches) return tl::unexpected(switches.error());
    disks.switches_.push_back(*switches);
    auto first = read_file_if_present(state_file(disks.data_dir(server)));
    if (!first) return tl::unexpected(first.error());
    disks.first_records_.push_back(std::move(*first));
  }
  return disks;
}

FilePath Disks::data_dir(NodeId server) const {
  return testbed_->layout().data_dir(testbed_->node(server).name);
}

FilePath Disks::switch_file(NodeId server) const {
  return testbed_->workspace().memory() / ("disk-" + testbed_->node(server).name);
}

FilePath Disks::shim_link() const { return testbed_->workspace().memory() / "disk.so"; }

std::vector<std::string> Disks::environment(NodeId server) const {
  const char* asan = secure_getenv("ASAN_OPTIONS");
  std::string shims = shim_link();
  if (testbed_->lans() == Lans::endpoints)
    shims += ':' + lan_shim_link(testbed_->workspace()).string();
  return {"LD_PRELOAD=" + shims,
          fmt::format("{}={}", DiskSwitches::kVariable, switch_file(server).string()),
          fmt::format("ASAN_OPTIONS=verify_asan_link_order=0:{}", asan == nullptr ? "" : asan)};
}

uint64_t Disks::fsyncs() const {
  uint64_t sum = 0;
  for (const auto& switches : switches_) sum += switches->fsyncs;
  return sum;
}

// The record is all that a server keeps there, and it is replaced in one step.
Result<> Disks::take_copies() {
  for (NodeId server = 0; server < testbed_->first_host(); ++server) {
    auto record = read_file_if_present(state_file(data_dir(server)));
    if (!record) return tl::unexpected(record.error());
    copies_.push_back(std::move(*record));
  }
  return {};
}

Result<> Disks::impose(NodeId server, DiskFate fate) {
  if (fate == DiskFate::kept) return {};
  const FilePath folder = data_dir(server);
  auto found = read_file_if_present(state_file(folder));
  if (!found) return tl::unexpected(found.error());
  std::optional<Bytes> record = fate == DiskFate::old ? copies_[server] : *found;
  if (fate == DiskFate::init) record = first_records_[server];
  if (fate == DiskFate::empty) record.reset();
  if (record && !record->empty()) {
    const size_t place = random_.below(record->size());
    if (fate == DiskFate::torn) record->resize(place);
    if (fate == DiskFate::corrupt) (*record)[place] ^= 1U << random_.below(8);
  }
  std::error_code error;
  remove_all(folder, error);
  if (error) return fail("can't empty {}: {}", folder.string(), error.message());
  return make_folder(folder).and_then(
      [&] { return record ? replace_file(state_file(folder), *record, Sync::none) : Result<>{}; });
}

}  // namespace sc::lab
