#include "platform/xdp/preparer.h"

#include <atomic>

#include "platform/xdp/frames.h"
#include "protocol/sync/kernel_form.h"

namespace sc {
namespace {

constexpr size_t kWord = sizeof(uint64_t);
static_assert(kWord * kPacketWords == kTimePacket && kWord * kMacWord == kTimePacket - kMacSize);
static_assert(kWord * kPassWord == kPassAt && kWord * kPassCoversWords == kPassCovers);
static_assert(kWord * kMacCoversWords == kKernelMacCovers);
static_assert(kWord * kDigestWords == sizeof(CommonDigest));
static_assert(kCardMarkAt == kWord * kPassWord - 1);
static_assert(kSlewParts == WallHistory::kFastestSlew);

}  // namespace

std::optional<std::string_view> why_no_kernel_replies(const ClockOptions& clocks) {
  if (!clocks.software_clock.empty()) return "the clock is a software clock";
  if (clocks.vmclock != "none") return "it can't watch the VMClock";
  if (!counter_is_cycles()) return "the clock source isn't tsc, and it can't check the witness";
  return std::nullopt;
}

std::optional<Prepared> prepared_from(const HostReply& common, const ServerKeys& keys,
                                      BootTimes instant, Duration renew_after) {
  const auto packet = blank_kernel_reply(keys.cluster, common);
  if (!packet) return std::nullopt;
  Prepared prepared{.before_ns = static_cast<uint64_t>(instant.before.count()),
                    .after_ns = static_cast<uint64_t>(instant.after.count()),
                    .renew_after_ns = static_cast<uint64_t>(renew_after.count()),
                    .sum = sum_for_checksum(ByteView{*packet}.subspan(kKernelMacCovers))};
  std::memcpy(prepared.reply, packet->data(), sizeof(prepared.reply));
  std::memcpy(prepared.digest, digest_of_common(*packet).data(), sizeof(prepared.digest));
  for (size_t n = 0; n < kKernelKeys; ++n) {
    KernelKey& master = prepared.masters[n];
    master.generation = UINT64_MAX;
    if (n >= keys.host_master.size()) continue;
    master.generation = keys.host_master[n].generation;
    std::memcpy(master.secret, keys.host_master[n].secret.data(), sizeof(master.secret));
  }
  return prepared;
}

// A sequence lock. The program looks at the serial again once it has used the prepared reply.
void Preparer::replace(const std::optional<Prepared>& prepared) {
  if (!std::exchange(granted_, prepared.has_value()) && !prepared) return;
  const __u64 serial = shared_->serial + 1;
  Prepared& place = shared_->both[serial % 2];
  std::atomic_ref(place.serial).store(0, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_release);  // enough on x86-64
  place = prepared.value_or(Prepared{});
  std::atomic_ref(place.serial).store(serial, std::memory_order_release);
  std::atomic_ref(shared_->serial).store(serial, std::memory_order_release);
}

void Preparer::take_kept(const std::function<void(const Address&, ByteView)>& inspect) {
  const __u64 kept = std::atomic_ref(shared_->use.kept).load(std::memory_order_acquire);
  for (__u64 taken = shared_->taken; taken < kept; ++taken) {
    const auto* frame = reinterpret_cast<const uint8_t*>(shared_->kept[taken % kKeptFrames]);
    const Redirected request = read_frame({frame, kWord * kFrameWords});
    inspect(request.flow.from, request.payload);
    std::atomic_ref(shared_->taken).store(taken + 1, std::memory_order_release);
  }
}

KernelWork Preparer::new_work() {
  const KernelWork total{std::atomic_ref(shared_->use.replies).load(),
                         Duration{std::atomic_ref(shared_->use.busy_ns).load()}};
  const KernelWork before = std::exchange(seen_, total);
  return {total.replies - before.replies, total.busy - before.busy};
}

}  // namespace sc
