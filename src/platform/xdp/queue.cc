#include "platform/xdp/queue.h"

#include <sys/socket.h>
#include <xdp/xsk.h>

#include <thread>

#include "common/base/check.h"
#include "platform/os/files.h"

namespace sc {
namespace {

constexpr uint32_t kFrameSize = 2048;
// A few milliseconds of one thread's work. A longer queue would only age what is in it.
constexpr uint32_t kReceiveFrames = 2048;
// The kernel hands a frame over before it frees the frame's place in the fill ring. So every frame
// may come back while it still has its old place.
constexpr uint32_t kFillPlaces = 2 * kReceiveFrames;
constexpr uint32_t kSendFrames = 256;
constexpr size_t kCacheLine = 64;
constexpr size_t kLargestPage = 65536;

}  // namespace

// The kernel and libxdp keep pointers into this.
struct XdpQueue::Rings {
  alignas(
      kLargestPage) std::array<uint8_t, size_t{kFrameSize} * (kReceiveFrames + kSendFrames)> memory;
  xsk_ring_prod fill{};  // empty frames, for the kernel
  xsk_ring_cons rx{};
  xsk_ring_prod tx{};
  xsk_ring_cons completion{};  // frames that have been sent
  std::unique_ptr<xsk_umem, decltype(&xsk_umem__delete)> umem{nullptr, xsk_umem__delete};
  std::unique_ptr<xsk_socket, decltype(&xsk_socket__delete)> socket{nullptr, xsk_socket__delete};

  // Returns an errno value, or 0.
  int bind(const std::string& interface, unsigned queue) {
    umem.reset();
    const xsk_umem_config frames{
        .fill_size = kFillPlaces, .comp_size = kSendFrames, .frame_size = kFrameSize};
    xsk_umem* new_umem = nullptr;
    const int error =
        xsk_umem__create(&new_umem, memory.data(), memory.size(), &fill, &completion, &frames);
    if (error != 0) return -error;
    umem.reset(new_umem);

    // Without copying, the card would receive all of the queue's traffic into our frames. A paused
    // server, which returns none, would then cut the machine off.
    xsk_socket_config config{
        .rx_size = kReceiveFrames, .tx_size = kSendFrames, .bind_flags = XDP_COPY};
    config.libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD;
    xsk_socket* new_socket = nullptr;
    const int result =
        xsk_socket__create(&new_socket, interface.c_str(), queue, umem.get(), &rx, &tx, &config);
    socket.reset(new_socket);
    return -result;
  }

  void give_back(std::vector<uint64_t>& frames) {
    uint32_t at = 0;
    check(xsk_ring_prod__reserve(&fill, frames.size(), &at) == frames.size(),
          "a frame has a place");
    for (const uint64_t frame : frames) *xsk_ring_prod__fill_addr(&fill, at++) = frame;
    xsk_ring_prod__submit(&fill, frames.size());
    frames.clear();
  }
};

Result<XdpQueue> XdpQueue::open(const Interface& interface, unsigned queue) {
  const auto machine = TRY(Machine::identify());
  auto rings = std::make_unique<Rings>();
  // The kernel frees a queue some time after the process that had it has ended.
  const auto deadline = std::chrono::steady_clock::now() + 3 * kLockPatience;
  int error = 0;
  while ((error = rings->bind(interface.name, queue)) == EBUSY) {
    if (std::chrono::steady_clock::now() > deadline) {
      return fail("another program's AF_XDP socket has queue {}", queue);
    }
    std::this_thread::sleep_for(5ms);
  }
  if (error != 0) {
    return fail(
        "can't open an AF_XDP socket on queue {}: {}; that takes CAP_NET_RAW, and "
        "CAP_IPC_LOCK or 5 MB of locked memory for each queue",
        queue, error_text(error));
  }
  return XdpQueue(std::move(rings), interface.link_address, machine);
}

XdpQueue::XdpQueue(std::unique_ptr<Rings> rings, const LinkAddress& own, const Machine& machine)
    : rings_(std::move(rings)), own_(own), machine_(machine) {
  for (uint64_t frame = 0; frame < kReceiveFrames + kSendFrames; ++frame) {
    (frame < kReceiveFrames ? lent_ : spare_).push_back(frame * kFrameSize);
  }
  rings_->give_back(lent_);
}

XdpQueue::XdpQueue(XdpQueue&&) noexcept = default;
XdpQueue& XdpQueue::operator=(XdpQueue&&) noexcept = default;
XdpQueue::~XdpQueue() = default;

int XdpQueue::fd() const { return xsk_socket__fd(rings_->socket.get()); }

std::span<const Received> XdpQueue::receive() {
  rings_->give_back(lent_);
  received_.clear();
  flows_.clear();
  uint32_t at = 0;
  const uint32_t count = xsk_ring_cons__peek(&rings_->rx, kBatch, &at);
  if (count == 0) return {};
  // The kernel may have written the frames on another core. Fetching all at once overlaps the
  // waits.
  for (uint32_t n = 0; n < count; ++n) {
    const xdp_desc& place = *xsk_ring_cons__rx_desc(&rings_->rx, at + n);
    for (size_t offset = 0; offset < place.len; offset += kCacheLine) {
      __builtin_prefetch(&rings_->memory[place.addr + offset]);
    }
  }
  // The two clocks differ by the wall clock's steps alone. After a step, WallHistory starts anew
  // and places no arrival before it, so it doesn't matter on which side of one this is read.
  const Duration to_wall = machine_.wall_steps();
  for (uint32_t n = 0; n < count; ++n) {
    const xdp_desc& place = *xsk_ring_cons__rx_desc(&rings_->rx, at + n);
    const auto [flow, monotonic, payload] = read_frame({&rings_->memory[place.addr], place.len});
    received_.push_back(
        {.from = flow.from, .to = flow.to.ip, .bytes = payload, .stamp = monotonic + to_wall});
    flows_.push_back(flow);
    lent_.push_back(place.addr);
  }
  xsk_ring_cons__release(&rings_->rx, count);
  return received_;
}

Flow XdpQueue::way_back(const Received& datagram) const {
  Flow flow = flows_.at(&datagram - received_.data()).reversed();
  flow.from_link = own_;
  return flow;
}

bool XdpQueue::stage(const Flow& flow, ByteView payload) {
  uint32_t at = 0;
  if (spare_.empty() || xsk_ring_prod__reserve(&rings_->tx, 1, &at) == 0) return false;
  const uint64_t frame = spare_.back();
  spare_.pop_back();
  const size_t size = write_frame(flow, payload, {&rings_->memory[frame], kFrameSize});
  *xsk_ring_prod__tx_desc(&rings_->tx, at) = {.addr = frame, .len = static_cast<uint32_t>(size)};
  xsk_ring_prod__submit(&rings_->tx, 1);
  return true;
}

void XdpQueue::flush() {
  // One call sends up to 32 frames, and stops at one that the driver drops or has no room for.
  for (uint32_t free = 0, before = UINT32_MAX;
       (free = xsk_prod_nb_free(&rings_->tx, kSendFrames)) < kSendFrames && free != before;
       before = free) {
    sendto(fd(), nullptr, 0, MSG_DONTWAIT, nullptr, 0);
  }
  uint32_t at = 0;
  const uint32_t count = xsk_ring_cons__peek(&rings_->completion, kSendFrames, &at);
  for (uint32_t n = 0; n < count; ++n) {
    spare_.push_back(*xsk_ring_cons__comp_addr(&rings_->completion, at + n));
  }
  xsk_ring_cons__release(&rings_->completion, count);
}

}  // namespace sc
