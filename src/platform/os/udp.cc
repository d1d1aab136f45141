#include "platform/os/udp.h"

#include <linux/filter.h>
#include <linux/net_tstamp.h>
#include <linux/pkt_sched.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>

#include "platform/os/entropy.h"
#include "platform/os/files.h"
#include "platform/os/socket_address.h"

namespace sc {
namespace {

constexpr size_t kSendBatch = 32;

// Room for the control messages of one datagram.
struct alignas(cmsghdr) Ancillary {
  std::array<uint8_t, 160> bytes;
};

template <class T>
T payload_of(cmsghdr* message) {
  T value{};
  std::memcpy(&value, CMSG_DATA(message), sizeof(T));
  return value;
}

void read_ancillary(msghdr& header, Received& out) {
  for (cmsghdr* item = CMSG_FIRSTHDR(&header); item != nullptr; item = CMSG_NXTHDR(&header, item)) {
    if (item->cmsg_level == SOL_SOCKET && item->cmsg_type == SCM_TIMESTAMPING) {
      const auto time = payload_of<timespec>(item);  // the software stamp is the first of three
      const Duration stamp = std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
      if (stamp != 0ns) out.stamp = stamp;
    } else if (item->cmsg_level == IPPROTO_IP && item->cmsg_type == IP_PKTINFO) {
      out.to = Address::v4(ntohl(payload_of<in_pktinfo>(item).ipi_spec_dst.s_addr), 0).ip;
    } else if (item->cmsg_level == IPPROTO_IPV6 && item->cmsg_type == IPV6_PKTINFO) {
      out.to = payload_of<Ip>(item);
    }
  }
}

// What a msghdr for sending points to.
class Envelope {
 public:
  msghdr address(const Sending& sending, bool ipv6) {
    to_ = SocketAddress(sending.to, ipv6);
    vector_ = {const_cast<uint8_t*>(sending.bytes.data()), sending.bytes.size()};
    used_ = 0;
    if (sending.from != Ip{}) add_source(sending.from, ipv6);
    return {.msg_name = to_.raw(),
            .msg_namelen = to_.size,
            .msg_iov = &vector_,
            .msg_iovlen = 1,
            .msg_control = used_ == 0 ? nullptr : ancillary_.bytes.data(),
            .msg_controllen = used_};
  }

 private:
  void add_source(const Ip& from, bool ipv6) {
    if (ipv6) {
      add(IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = std::bit_cast<in6_addr>(from)});
      return;
    }
    in_pktinfo info{};
    std::memcpy(&info.ipi_spec_dst, &from[kIpv4Offset], sizeof(in_addr));
    add(IPPROTO_IP, IP_PKTINFO, info);
  }

  template <class T>
  void add(int level, int type, const T& value) {
    const cmsghdr header{.cmsg_len = CMSG_LEN(sizeof(T)), .cmsg_level = level, .cmsg_type = type};
    uint8_t* at = &ancillary_.bytes[used_];
    std::memset(at, 0, CMSG_SPACE(sizeof(T)));
    std::memcpy(at, &header, sizeof(header));
    std::memcpy(at + CMSG_LEN(0), &value, sizeof(T));
    used_ += CMSG_SPACE(sizeof(T));
  }

  SocketAddress to_;
  iovec vector_{};
  Ancillary ancillary_;
  size_t used_ = 0;
};

bool set_option(const Fd& fd, int level, int name, int value) {
  return setsockopt(fd.get(), level, name, &value, sizeof(value)) == 0;
}

bool configure(const Fd& fd, const Address& local, bool ipv6, const UdpOptions& options) {
  // A kernel without stamps costs width, and nothing else.
  if (options.stamps) {
    set_option(fd, SOL_SOCKET, SO_TIMESTAMPING,
               SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE);
  }
  if (options.receive_bytes > 0) set_option(fd, SOL_SOCKET, SO_RCVBUF, options.receive_bytes);
  if (options.urgent) set_option(fd, SOL_SOCKET, SO_PRIORITY, TC_PRIO_INTERACTIVE);
  if (options.sharing == Sharing::further && !set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1))
    return false;
  if (local.ip != Ip{} && local.ip != Address::v4(INADDR_ANY, 0).ip) return true;
  return ipv6 ? set_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, 0) &&
                    set_option(fd, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1)
              : set_option(fd, IPPROTO_IP, IP_PKTINFO, 1);
}

// Of the sockets that share its port.
void direct_all_to(const Fd& fd, uint32_t place) {
  sock_filter choice{BPF_RET | BPF_K, 0, 0, place};
  const sock_fprog program{1, &choice};
  setsockopt(fd.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program));
}

Fd udp_fd(bool ipv6) {
  return Fd(socket(ipv6 ? AF_INET6 : AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

}  // namespace

struct ReceiveBuffer::Slots {
  struct Slot {
    SocketAddress from;
    iovec vector;
    Ancillary ancillary;
    std::array<uint8_t, kLargestReceived> bytes;
  };

  explicit Slots(size_t count) : slots(count), headers(count), received(count) {
    for (size_t n = 0; n < count; ++n) {
      slots[n].vector = {slots[n].bytes.data(), slots[n].bytes.size()};
      rearm(n);
    }
  }

  void rearm(size_t n) {
    headers[n].msg_hdr = {.msg_name = slots[n].from.raw(),
                          .msg_namelen = sizeof(sockaddr_in6),
                          .msg_iov = &slots[n].vector,
                          .msg_iovlen = 1,
                          .msg_control = slots[n].ancillary.bytes.data(),
                          .msg_controllen = sizeof(Ancillary)};
  }

  std::vector<Slot> slots;
  std::vector<mmsghdr> headers;
  std::vector<Received> received;
};

ReceiveBuffer::ReceiveBuffer(size_t datagrams) : slots_(std::make_unique<Slots>(datagrams)) {}
ReceiveBuffer::ReceiveBuffer(ReceiveBuffer&&) noexcept = default;
ReceiveBuffer& ReceiveBuffer::operator=(ReceiveBuffer&&) noexcept = default;
ReceiveBuffer::~ReceiveBuffer() = default;
size_t ReceiveBuffer::capacity() const { return slots_->slots.size(); }

Result<UdpSocket> UdpSocket::open(const Address& local, const UdpOptions& options) {
  auto socket = bound_to(local, options);
  if (options.sharing != Sharing::first || !secure_getenv("SPANCLOCK_PORTS_HELD")) return socket;
  if (!socket) {
    UdpOptions joining = options;
    joining.sharing = Sharing::further;
    socket = bound_to(local, joining);
    if (!socket) return fail("{} (`spanclock hold-ports` must run as this user)", socket.error());
    // The kernel prefers a socket with any other address to the holder's.
    const UdpSocket like_holders = TRY(bound_to(kAnyAddress, {}));
    socket->place_ = socket->local_.ip == like_holders.local_.ip ? 1 : 0;
  }
  direct_all_to(socket->fd_, socket->place_);
  return socket;
}

// When a holder ends, the kernel moves the last socket into its place, so that is one which nothing
// chooses. A holder that starts later comes behind it.
Result<> UdpSocket::close_ranks() {
  if (place_ == 0) return {};
  UdpSocket last = TRY(bound_to(local_, {.sharing = Sharing::further}));
  last_in_rank_ = std::move(last.fd_);
  return {};
}

Result<UdpSocket> hold_port(uint16_t port) {
  return UdpSocket::open({.port = port}, {.sharing = Sharing::further, .receive_bytes = 1});
}

Result<UdpSocket> UdpSocket::bound_to(const Address& local, const UdpOptions& options) {
  bool ipv6 = !local.is_v4();
  Fd fd = udp_fd(ipv6);
  if (!fd && errno == EAFNOSUPPORT && local.ip == Ip{}) {
    ipv6 = false;
    fd = udp_fd(ipv6);
  }
  SocketAddress bound(local, ipv6);
  if (!fd || !configure(fd, local, ipv6, options) || bind(fd.get(), bound.raw(), bound.size) != 0 ||
      getsockname(fd.get(), bound.raw(), &bound.size) != 0 ||
      (options.sharing == Sharing::first && !set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1))) {
    return fail("can't listen on UDP {}: {}", local.text(), last_error());
  }
  return UdpSocket(std::move(fd), bound.address(), ipv6, options.sharing != Sharing::none);
}

// Dissolving the association gives up a port that the kernel picked, and keeps one that was asked
// for, in which case `bind` fails. Should `bind` find none free, the next send picks one.
void UdpSocket::change_port() {
  const sockaddr nobody{.sa_family = AF_UNSPEC};
  SocketAddress bound({local_.ip, 0}, ipv6_);
  if (connect(fd(), &nobody, sizeof(nobody)) == 0 && bind(fd(), bound.raw(), bound.size) == 0 &&
      getsockname(fd(), bound.raw(), &bound.size) == 0) {
    local_ = bound.address();
  }
}

std::span<const Received> UdpSocket::receive(ReceiveBuffer& buffer) const {
  auto& room = *buffer.slots_;
  const auto count = static_cast<size_t>(
      std::max(0, recvmmsg(fd(), room.headers.data(), room.headers.size(), 0, nullptr)));
  for (size_t n = 0; n < count; ++n) {
    mmsghdr& header = room.headers[n];
    const size_t size = (header.msg_hdr.msg_flags & MSG_TRUNC) != 0 ? 0 : header.msg_len;
    room.received[n] = {.from = room.slots[n].from.address(),
                        .bytes = {room.slots[n].bytes.data(), size}};
    read_ancillary(header.msg_hdr, room.received[n]);
    room.rearm(n);
  }
  return {room.received.data(), count};
}

bool UdpSocket::send(const Address& to, ByteView bytes, const Ip& from) const {
  const Sending one{to, bytes, from};
  return send({&one, 1}) == 1;
}

size_t UdpSocket::send(std::span<const Sending> batch) const {
  size_t taken = send_until_full(batch);
  while (!batch.empty()) {
    const auto spare = open_spare();
    const size_t more = spare ? spare->send_until_full(batch) : 0;
    if (more == 0) break;
    taken += more;
  }
  return taken;
}

size_t UdpSocket::send_until_full(std::span<const Sending>& batch) const {
  size_t taken = 0;
  std::array<Envelope, kSendBatch> envelopes;
  std::array<mmsghdr, kSendBatch> headers;
  while (!batch.empty()) {
    size_t count = 0;
    for (; count < std::min(kSendBatch, batch.size()) && (ipv6_ || batch[count].to.is_v4());
         ++count)
      headers[count].msg_hdr = envelopes[count].address(batch[count], ipv6_);
    const int sent = count == 0 ? 0 : sendmmsg(fd(), headers.data(), count, 0);
    if (sent < 0 && errno == EAGAIN) break;
    taken += std::max(sent, 0);
    batch = batch.subspan(std::max(sent, 1));  // if none was sent, the first is refused
  }
  return taken;
}

// Only this user's sockets can join a port, and one that wasn't shared is closed to them again.
Result<UdpSocket> UdpSocket::open_spare() const {
  if (shared_) return open(local_, {.sharing = Sharing::further});
  set_option(fd_, SOL_SOCKET, SO_REUSEPORT, 1);
  auto spare = open(local_, {.sharing = Sharing::further});
  direct_all_to(fd_, 0);
  set_option(fd_, SOL_SOCKET, SO_REUSEPORT, 0);
  return spare;
}

Result<std::vector<Address>> free_server_addresses(const Address& ip, size_t count) {
  constexpr uint64_t kFirstPort = 10'000;
  constexpr uint64_t kPortsEach = 3;
  constexpr uint64_t kBlocks = 7'500;
  std::vector<Address> found;
  std::string error = "too many servers";
  const uint64_t start = random_u64() % kBlocks;
  for (uint64_t n = 0; n < kBlocks && found.size() < count; ++n) {
    const Address first{ip.ip,
                        static_cast<uint16_t>(kFirstPort + (start + n) % kBlocks * kPortsEach)};
    const auto all_free =
        UdpSocket::open(first)
            .and_then([&](const UdpSocket&) { return UdpSocket::open(first.control()); })
            .and_then([&](const UdpSocket&) { return UdpSocket::open(first.control().control()); });
    if (all_free) {
      found.push_back(first);
    } else {
      error = all_free.error();
    }
  }
  if (found.size() < count) return fail("found no free ports for {} servers: {}", count, error);
  return found;
}

}  // namespace sc
