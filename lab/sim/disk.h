#pragma once

// A server's one stored record, which each save replaces by a rename.

#include <optional>

#include "common/base/bytes.h"
#include "common/base/random.h"
#include "scenario/scenario.h"

namespace sc::lab {

// A save that is cut short or fails may still have replaced the record, and that may or may not
// outlast the next loss of power.
class Disk {
 public:
  // `from_init` is what DiskFate::init puts back.
  explicit Disk(std::optional<Bytes> record, std::optional<Bytes> from_init = std::nullopt)
      : from_init_(std::move(from_init)), visible_(record), durable_(std::move(record)) {}

  void begin_save(Bytes record) { pending_ = std::move(record); }
  void complete_save();
  void abandon_save(Random& random);

  void take_backup() { backup_ = visible_; }
  // What a starting process finds.
  const std::optional<Bytes>& mount(DiskFate fate, bool power_lost, Random& random);

 private:
  std::optional<Bytes> from_init_;
  std::optional<Bytes> visible_;
  std::optional<Bytes> durable_;
  std::optional<Bytes> pending_;
  std::optional<Bytes> backup_;
};

}  // namespace sc::lab
