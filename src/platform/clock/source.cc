#include "platform/clock/source.h"

#include <cerrno>
#include <filesystem>

#include "platform/clock/mapping.h"
#include "platform/os/fd.h"

namespace sc {
namespace {

// From Linux's include/uapi/linux/vmclock-abi.h.
constexpr uint32_t kVmClockMagic = 0x4b4c4356;
constexpr size_t kSizeAt = 4;
constexpr size_t kVersionAt = 8;
constexpr size_t kDisruptionMarkerAt = 16;
constexpr size_t kGenerationCounterAt = 104;

// Readers must be able to open what the agent names.
bool everyone_may_read(const char* path) {
  struct stat status{};
  return stat(path, &status) == 0 && (status.st_mode & S_IROTH) != 0;
}

ClockOptions settled(ClockOptions options) {
  const bool software = !options.software_clock.empty();
  if (software) options.software_clock = std::filesystem::absolute(options.software_clock);
  if (options.vmclock.empty())
    options.vmclock = !software && everyone_may_read(kVmClockDevice) ? kVmClockDevice : kNoVmClock;
  if (options.vmclock != kNoVmClock) options.vmclock = std::filesystem::absolute(options.vmclock);
  return options;
}

}  // namespace

// Other errors, such as a lack of descriptors, say nothing of the device.
bool lacks_vmclock(const ClockOptions& in_use) {
  if (in_use.vmclock != kVmClockDevice) return false;
  const auto file = Mapping::read_only(kVmClockDevice);
  return !file && (file.error() == ENOENT || file.error() == EACCES || file.error() == EPERM);
}

std::optional<std::string> unused_vmclock(const ClockOptions& in_use) {
  if (lacks_vmclock(in_use))
    return fmt::format(
        "the agent watches the VMClock {}, but this process can't open it, so reads here fail, or "
        "miss a migration if the agent took the device up late; pass the device in, or set vmclock "
        "= \"none\" in agent.toml",
        kVmClockDevice);
  if (in_use != ClockOptions{"", kNoVmClock} || !FileId::at(kVmClockDevice)) return std::nullopt;
  const char* cause = everyone_may_read(kVmClockDevice)
                          ? "it is turned off in the configuration, or this process can't use it"
                          : "not everyone may read it; give it mode 0444, as the udev rule does";
  return fmt::format(
      "the VMClock {} is not watched, so a migration or a restore goes unnoticed: {}",
      kVmClockDevice, cause);
}

Result<ClockSource> ClockSource::open(const ClockOptions& options) {
  ClockSource source;
  source.machine_ = TRY(Machine::identify());
  source.options_ = settled(options);
  if (!options.software_clock.empty())
    source.software_ =
        TRY(SoftwareClock::open(source.options_.software_clock, source.machine_.boot));
  TRY(source.open_vmclock(source.options_.vmclock));
  source.wants_default_vmclock_ = options == ClockOptions{};
  return source;
}

bool ClockSource::adopt_vmclock() {
  if (!wants_default_vmclock_ || options_.vmclock != kNoVmClock ||
      !everyone_may_read(kVmClockDevice) || !open_vmclock(kVmClockDevice))
    return false;
  options_.vmclock = kVmClockDevice;
  return true;
}

Result<> ClockSource::open_vmclock(const std::string& path) {
  if (path == kNoVmClock) return {};
  const auto file = Mapping::read_only(path);
  if (!file) return fail("can't open the VMClock {}: {}", path, error_text(file.error()));
  vmclock_ = *file;
  if (vmclock_->size() < kDisruptionMarkerAt + 8 || *vmclock_->at<uint32_t>() != kVmClockMagic)
    return fail("{} is not a VMClock device", path);
  if (const uint16_t version = *vmclock_->at<uint16_t>(kVersionAt); version != 1)
    return fail("{} has VMClock version {}, and only 1 is known", path, version);
  std::atomic_ref{disruptions_} = vmclock_->at<std::atomic<uint64_t>>(kDisruptionMarkerAt);
  // A hypervisor that doesn't count restores leaves that field constant.
  if (std::min<size_t>(vmclock_->size(), *vmclock_->at<uint32_t>(kSizeAt)) >=
      kGenerationCounterAt + 8)
    std::atomic_ref{restores_} = vmclock_->at<std::atomic<uint64_t>>(kGenerationCounterAt);
  return {};
}

// The hypervisor's marker comes last. It changes only while this CPU is stopped, and a CPU stops
// between instructions: so if the clocks were read after a disruption, the marker is too.
RawReading ClockSource::read() const {
  RawReading reading = software_ ? software_->read(machine_) : machine_.read();
  reading.markers.vm = vm_marker();
  return reading;
}

bool ClockSource::same_as(const ClockSource& other) const {
  const auto files = [](const ClockSource& source) {
    return std::pair(source.software_ ? source.software_->file().id() : FileId{},
                     source.vmclock_ ? source.vmclock_->id() : FileId{});
  };
  return machine_ == other.machine_ && options_ == other.options_ && files(*this) == files(other);
}

LocalTime ClockSource::from_machine(Duration machine_counter) const {
  return software_ ? software_->state().counter(machine_counter) : LocalTime{machine_counter};
}

Duration ClockSource::machine_duration(Duration ticks) const {
  return software_ ? software_->state().real_duration(ticks) : ticks;
}

Duration ClockSource::wall_steps() const {
  return machine_.wall_steps() + (software_ ? software_->state().wall_steps() : 0ns);
}

Duration ClockSource::wall_steps(Duration known) const {
  const Duration software = software_ ? software_->state().wall_steps() : 0ns;
  return machine_.wall_steps(known - software) + software;
}

Duration ClockSource::wall_error() const {
  return software_ ? software_->state().wall_error() : 0ns;
}

}  // namespace sc
