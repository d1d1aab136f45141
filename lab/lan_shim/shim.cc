// A site's network, acted out in the process that receives. Each datagram from a node of the same
// site is held for a drawn delay, and the kernel's stamp of its arrival is moved by as much.
//
// So the program sees just what it would see on a slower network. A process that is short of CPU
// takes the datagram late, as it would anyway, but that adds nothing to the delay.

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <cstring>
#include <map>
#include <random>
#include <span>
#include <vector>

#include "delays.h"

// <poll.h> may define ppoll inline, to check its arguments.
#include <linux/poll.h>

namespace {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;

constexpr Duration kForever = 24h;
constexpr size_t kBatch = 8;
// Beyond this many, datagrams wait in the socket, which drops what it can't hold. That holds only
// while the program has one to take: those that are still on their way need no room in a socket.
constexpr size_t kMostHeld = 256;

// The clock of the kernel's stamps.
Duration wall() { return std::chrono::system_clock::now().time_since_epoch(); }
Duration duration_of(const timespec& time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; }
timespec timespec_of(Duration time) { return {time / 1s, (time % 1s).count()}; }

struct Lan {
  int64_t first = 0;
  int64_t last = 0;
  Duration delay{};
  Duration jitter{};
};

const std::vector<Lan>& lans() {
  static const std::vector<Lan> all = [] {
    char* text = secure_getenv(sc::lab::kLanDelaysVariable);
    if (text == nullptr) abort();  // a delay that is silently left out would pass for a result
    const auto next = [&text] { return std::strtoll(text, &text, 10); };
    std::vector<Lan> found;
    while (const int64_t first = next())
      found.push_back(
          {.first = first, .last = next(), .delay = next() * 1ns, .jitter = next() * 1ns});
    return found;
  }();
  return all;
}

Duration draw_delay(const sockaddr_in& from) {
  static thread_local std::minstd_rand random(wall().count() + gettid());
  const int64_t ip = from.sin_family == AF_INET ? ntohl(from.sin_addr.s_addr) : 0;
  for (const Lan& lan : lans()) {
    if (ip < lan.first || ip > lan.last) continue;
    const double jitters = std::exponential_distribution()(random);
    return lan.delay + std::chrono::round<Duration>(lan.jitter * jitters);
  }
  return 0ns;
}

struct Datagram {
  sockaddr_in6 from{};
  alignas(cmsghdr) std::array<char, 160> ancillary{};
  std::array<char, 1536> bytes;
  mmsghdr header{};  // its sizes and flags; the pointers are stale once it is held

  // Returns when it arrives.
  Duration delay() {
    const Duration more = draw_delay(reinterpret_cast<const sockaddr_in&>(from));
    msghdr* message = &header.msg_hdr;
    for (cmsghdr* item = CMSG_FIRSTHDR(message); item != nullptr;
         item = CMSG_NXTHDR(message, item)) {
      if (item->cmsg_level != SOL_SOCKET || item->cmsg_type != SCM_TIMESTAMPING) continue;
      auto& stamp = *reinterpret_cast<timespec*>(CMSG_DATA(item));
      stamp = timespec_of(duration_of(stamp) + more);
      return duration_of(stamp);
    }
    return wall() + more;
  }

  // The product gives each datagram one buffer.
  void hand_over(mmsghdr& to) const {
    msghdr& message = to.msg_hdr;
    to.msg_len = std::min<size_t>(header.msg_len, message.msg_iov->iov_len);
    message.msg_flags = header.msg_hdr.msg_flags | (to.msg_len < header.msg_len ? MSG_TRUNC : 0);
    message.msg_namelen = std::min(message.msg_namelen, header.msg_hdr.msg_namelen);
    message.msg_controllen = std::min(message.msg_controllen, header.msg_hdr.msg_controllen);
    std::memcpy(message.msg_iov->iov_base, bytes.data(), to.msg_len);
    std::memcpy(message.msg_name, &from, message.msg_namelen);
    std::memcpy(message.msg_control, ancillary.data(), message.msg_controllen);
  }
};

// The datagrams that are on their way to one socket, by their time of arrival.
using Wire = std::multimap<Duration, Datagram>;

// Of the sockets that this thread has read. No two threads of the product read the same.
std::map<int, Wire>& wires() {
  static thread_local std::map<int, Wire> all;
  return all;
}

Duration next_arrival(const Wire* wire) {
  return wire == nullptr || wire->empty() ? Duration::max() : wire->begin()->first;
}

// False if `fd` can't be read as a socket.
bool take_from_kernel(int fd, Wire& wire) {
  static thread_local std::array<Datagram, kBatch> room;
  std::array<iovec, kBatch> parts;
  std::array<mmsghdr, kBatch> headers;
  for (long count = kBatch;
       count == kBatch && (wire.size() < kMostHeld || next_arrival(&wire) > wall());) {
    for (size_t n = 0; n < kBatch; ++n) {
      parts[n] = {room[n].bytes.data(), room[n].bytes.size()};
      headers[n].msg_hdr = {.msg_name = &room[n].from,
                            .msg_namelen = sizeof room[n].from,
                            .msg_iov = &parts[n],
                            .msg_iovlen = 1,
                            .msg_control = room[n].ancillary.data(),
                            .msg_controllen = room[n].ancillary.size()};
    }
    count = syscall(SYS_recvmmsg, fd, headers.data(), kBatch, MSG_DONTWAIT, nullptr);
    if (count < 0) return errno == EAGAIN;
    for (long n = 0; n < count; ++n) {
      room[n].header = headers[n];
      const Duration arrival = room[n].delay();
      wire.emplace(arrival, room[n]);
    }
  }
  return true;
}

Wire* wire_of(const pollfd& entry) {
  const auto found = wires().find(entry.fd);
  return found != wires().end() && (entry.events & POLLIN) != 0 ? &found->second : nullptr;
}

// Sleeps until `end` at most. A socket is ready only if a datagram has reached the end of its wire.
int poll_once(std::span<pollfd> fds, Duration end, const sigset_t* mask) {
  for (const pollfd& entry : fds) end = std::min(end, next_arrival(wire_of(entry)));
  timespec timeout = timespec_of(std::max(end - wall(), 0ns));
  if (syscall(SYS_ppoll, fds.data(), fds.size(), &timeout, mask, sizeof(uint64_t)) < 0) return -1;
  for (pollfd& entry : fds) {
    Wire* wire = wire_of(entry);
    if (wire == nullptr || ((entry.revents & POLLIN) != 0 && !take_from_kernel(entry.fd, *wire)))
      continue;
    entry.revents =
        static_cast<short>((entry.revents & ~POLLIN) | (next_arrival(wire) <= wall() ? POLLIN : 0));
  }
  return static_cast<int>(
      std::ranges::count_if(fds, [](const pollfd& entry) { return entry.revents != 0; }));
}

}  // namespace

extern "C" int recvmmsg(int fd, mmsghdr* vmessages, unsigned vlen, int /*flags*/,
                        timespec* /*tmo*/) {
  Wire& wire = wires()[fd];
  if (!take_from_kernel(fd, wire)) return -1;
  unsigned count = 0;
  for (const Duration now = wall(); count < vlen && next_arrival(&wire) <= now; ++count)
    wire.extract(wire.begin()).mapped().hand_over(vmessages[count]);
  errno = EAGAIN;
  return count > 0 ? static_cast<int>(count) : -1;
}

extern "C" int ppoll(pollfd* fds, unsigned long count, const timespec* timeout,
                     const sigset_t* mask) {
  const Duration end = timeout != nullptr ? wall() + duration_of(*timeout) : Duration::max();
  int ready = 0;
  do {
    ready = poll_once({fds, count}, std::min(end, wall() + kForever), mask);
  } while (ready == 0 && wall() < end);
  return ready;
}
