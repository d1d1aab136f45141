#include "protocol/recovery/stored_frames.h"

#include <algorithm>
#include <functional>

#include "common/base/random.h"

namespace sc {

HostName HostName::of(const Address& from, uint64_t machine) {
  uint64_t digest = 0;
  for (const uint8_t byte : from.ip) digest = Random(digest + byte)();
  return {static_cast<uint32_t>(digest),
          machine != 0 ? static_cast<uint32_t>(Random(machine)()) : 0};
}

void StoredFrames::hear(const HostName& host, const LastEra& stored, const Address& from) {
  if (WallEstimate::dated(stored.read.time_since_epoch())) read_ = std::max(read_, stored.read);
  const ClusterTime horizon = stored.basis;
  const File file{.host = host, .horizon = horizon, .from = from};
  if (horizon == ClusterTime{} || !file.valid()) return;
  const auto same = [&](const File& old) { return old.host.is_host(host); };
  const auto known = std::ranges::find_if(files_, same);
  if (known != files_.end() && known->horizon == horizon && from != Address{}) known->from = from;
  if (known != files_.end() && known->horizon >= horizon) return;
  std::erase_if(files_, same);
  files_.insert(std::ranges::upper_bound(files_, horizon, std::greater{}, &File::horizon), file);
  if (files_.size() > kKept) files_.pop_back();
}

void StoredFrames::merge(const StoredFrames& other) {
  for (const File& file : other.files_)
    hear(file.host, {.basis = file.horizon, .read = other.read_}, file.from);
}

NewestStored StoredFrames::newest() const {
  const auto nth = [&](size_t n) { return n < files_.size() ? files_[n] : File{}; };
  return {.by_one = nth(0).horizon, .by_two = nth(1).horizon, .read = read_, .from = nth(0).from};
}

}  // namespace sc
