#pragma once

#include <optional>
#include <string>

namespace sc {

inline constexpr const char* kVmClockDevice = "/dev/vmclock0";
inline constexpr const char* kNoVmClock = "none";

// Which clocks a node reads. An agent puts this on its page, so that readers use the same.
struct ClockOptions {
  std::string software_clock;  // see software_clocks.h; empty: the machine's clocks
  // A VMClock device, or a file laid out like one. Empty: /dev/vmclock0 if everyone may read it
  // and the clocks are the machine's. "none": no device.
  std::string vmclock;

  bool operator==(const ClockOptions&) const = default;
  void fields(auto& visit) { visit(software_clock, vmclock); }
};

// Whether these options, as a page gives them, name the default VMClock, and this process has no
// such device or may not open it, as in most containers. It then reads only if the page began
// without the device.
bool lacks_vmclock(const ClockOptions& in_use);

// A sentence with the remedy, if the machine has a VMClock and these options, as a Clock or a page
// gives them, have this process watch none.
std::optional<std::string> unused_vmclock(const ClockOptions& in_use);

}  // namespace sc
