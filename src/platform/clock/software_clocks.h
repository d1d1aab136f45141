#pragma once

// Software clocks for tests: a shared file of BentClocks, one per node. Nodes and their readers
// name one as "PATH#INDEX", or the first as "PATH". They are told nothing when it is bent.

#include <memory>
#include <string>

#include "common/base/result.h"
#include "platform/clock/bent_clock.h"
#include "platform/clock/machine.h"
#include "platform/clock/twin.h"

namespace sc {

class Mapping;

struct SharedClock {
  BentClock clock;
  Duration changing_until = Duration::min();  // by the machine's counter; readers wait meanwhile
};

// Holds one mapping and no file descriptor. Each clock may be bent by one thread at a time.
class SoftwareClocks {
 public:
  // Keeps the clocks that the file has from this boot of the machine, and adds new ones up to
  // `count`, just booted and running true.
  static Result<SoftwareClocks> open_or_create(const std::string& path, size_t count = 1);

  // For ClockOptions::software_clock.
  std::string name(size_t index) const;
  BentClock state(size_t index) const;

  // No reader sees a step. A second call for the same clock within 2 ms waits for the rest of them.
  void set_rate(size_t index, double ppm);
  void jump(size_t index, Hand hand, Duration by);
  // Counters from zero, under a new boot id.
  void reboot(size_t index);
  // Call it after the node's processes have been stopped for `length`, before they continue.
  void suspend(size_t index, Duration length);

 private:
  SoftwareClocks() = default;
  Twin<SharedClock>& twin(size_t index) const;

  std::string path_;
  std::shared_ptr<Mapping> file_;
  size_t count_ = 0;
  Machine machine_;
};

// One clock of such a file, for reading. A process maps each file once.
class SoftwareClock {
 public:
  static Result<SoftwareClock> open(const std::string& name, uint64_t machine_boot);

  BentClock state() const { return twin_->load().value.clock; }
  // It waits only for a change of rate that is under way.
  RawReading read(const Machine& machine) const;
  uint64_t wall_step_count() const { return *wall_step_count_; }  // as in WallStepAlarm
  const Mapping& file() const { return *file_; }

 private:
  std::shared_ptr<const Mapping> file_;
  const Twin<SharedClock>* twin_ = nullptr;
  const std::atomic<uint64_t>* wall_step_count_ = nullptr;
};

}  // namespace sc
