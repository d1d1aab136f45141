#include "run/block.h"

#include "run/shared_array.h"

namespace sc::lab {

Result<std::shared_ptr<HostSlot>> Block::map_slots() const {
  return map_shared<HostSlot>(slot_file, hosts.size());
}

std::string SlotKeeper::config_file(size_t index) const {
  return fmt::format("{}/{}", block_.config_folder, block_.hosts[index]);
}

std::string SlotKeeper::log_file(size_t index) const {
  return fmt::format("{}/{}.log", block_.log_folder, block_.hosts[index]);
}

Result<> SlotKeeper::obey() {
  Result<> done;
  for (size_t index = 0; done && index < size(); ++index) {
    HostSlot& own = slot(index);
    // First, since an agent that starts now reads the new keys anyway.
    if (own.keys_changed.exchange(false) && own.done != HostSlot::kDown) done = reload_keys(index);
    if (const uint32_t wanted = own.wanted; done && wanted != own.done) {
      done = change(index, own.done, wanted);
      own.done = wanted;
    }
  }
  return done;
}

Result<> SlotKeeper::change(size_t index, uint32_t from, uint32_t to) {
  const bool same_run = (from & ~HostSlot::kPaused) == (to & ~HostSlot::kPaused);
  if (!same_run && from != HostSlot::kDown) stop(index);
  if (to == HostSlot::kDown) return {};
  return (same_run ? Result<>{} : start(index)).map([&] {
    set_paused(index, (to & HostSlot::kPaused) != 0);
  });
}

}  // namespace sc::lab
