#pragma once

// A reply thread's side of the prepared replies of one queue. See prepared.h.

#include <functional>
#include <memory>

#include "platform/clock/machine.h"
#include "platform/clock/options.h"
#include "platform/xdp/prepared.h"
#include "protocol/sync/messages.h"

namespace sc {

// The kernel's program sees neither the witness nor a VMClock. So it may answer only where neither
// would notice anything: this is the reason why it can't, on the clocks that these options name.
std::optional<std::string_view> why_no_kernel_replies(const ClockOptions& clocks);

// An instant lay between these two readings of CLOCK_BOOTTIME.
struct BootTimes {
  Duration before{};
  Duration after{};
};

// `common` is the Responder's, of that instant. Nothing if it doesn't fit the kernel's reply.
std::optional<Prepared> prepared_from(const HostReply& common, const ServerKeys& keys,
                                      BootTimes instant, Duration renew_after);

struct KernelWork {
  uint64_t replies = 0;
  Duration busy{};  // an estimate
};

class Preparer {
 public:
  Preparer(std::shared_ptr<Preparations> shared, const Machine& machine)
      : shared_(std::move(shared)), machine_(machine) {}

  // As the program reads it.
  Duration boot_time() const { return system_clock(CLOCK_BOOTTIME) - machine_.boottime_offset; }
  // Ends the last prepared reply. The new one runs out by itself.
  void replace(const std::optional<Prepared>& prepared);
  // Shows each request with a card that the program has answered since the last call. It has
  // checked only their passes.
  void take_kept(const std::function<void(const Address& from, ByteView request)>& inspect);
  // Since the last call.
  KernelWork new_work();

 private:
  std::shared_ptr<Preparations> shared_;
  Machine machine_;
  bool granted_ = false;
  KernelWork seen_;
};

}  // namespace sc
