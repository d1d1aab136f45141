#include "sim/disk.h"

#include <utility>

namespace sc::lab {

void Disk::complete_save() { durable_ = visible_ = std::exchange(pending_, std::nullopt); }

void Disk::abandon_save(Random& random) {
  if (pending_ && random.below(2) == 0) visible_ = pending_;
  pending_.reset();
}

const std::optional<Bytes>& Disk::mount(DiskFate fate, bool power_lost, Random& random) {
  if (power_lost && random.below(2) == 0) visible_ = durable_;
  if (fate == DiskFate::empty) visible_.reset();
  if (fate == DiskFate::old) visible_ = backup_;
  if (fate == DiskFate::init) visible_ = from_init_;
  if (visible_ && !visible_->empty()) {
    if (fate == DiskFate::torn) visible_->resize(random.below(visible_->size()));
    if (fate == DiskFate::corrupt) {
      const size_t position = random.below(visible_->size());
      (*visible_)[position] ^= 1U << random.below(8);
    }
  }
  if (power_lost || fate != DiskFate::kept) durable_ = visible_;
  return visible_;
}

}  // namespace sc::lab
