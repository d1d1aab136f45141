#pragma once

// UDP over IPv4 and IPv6, with the kernel's stamps of arrivals. No call here blocks.
// Stamps are raw CLOCK_REALTIME values; src/platform/clock turns them into counter readings.
//
// The kernel's transmit stamps are of no use. A bridge, a firewall or a tunnel may copy a packet,
// and one copy may arrive before another is stamped. Read the clock before `send` instead.
//
// A datagram is charged to its socket until it has left the machine, which takes seconds if its
// next hop answers no ARP. What waits for one peer would so take the room of all. Therefore what
// finds a socket full goes through a spare one on the same port, which is closed at once. Only the
// kernel's own limits for each neighbour and each interface then drop anything.

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/base/result.h"
#include "common/wire/datagram.h"
#include "platform/os/fd.h"

namespace sc {

using Ip = decltype(Address::ip);

inline const Address kAnyAddress{};  // every IPv4 and IPv6 address, on a port the kernel picks

struct Received {
  Address from;
  Ip to{};         // the local address it was sent to, on a socket bound to a wildcard
  ByteView bytes;  // empty if the datagram was longer than kLargestReceived
  std::optional<Duration> stamp;
};

struct Sending {
  Address to;
  ByteView bytes;
  Ip from{};  // for a reply, the request's `to`; otherwise the kernel chooses
};

// Room for the datagrams of one `receive`: about 1.5 kB each.
class ReceiveBuffer {
 public:
  explicit ReceiveBuffer(size_t datagrams);
  ReceiveBuffer(ReceiveBuffer&&) noexcept;
  ReceiveBuffer& operator=(ReceiveBuffer&&) noexcept;
  ~ReceiveBuffer();

  size_t capacity() const;

 private:
  friend class UdpSocket;
  struct Slots;
  std::unique_ptr<Slots> slots_;
};

// By SO_REUSEPORT. The port's owner must attach a program that chooses among its own sockets.
enum class Sharing : uint8_t {
  none,
  first,    // needs the port to be free, or held by `hold_port`, and then lets others join
  further,  // joins
};

struct UdpOptions {
  bool stamps = false;  // stamp what arrives
  Sharing sharing = Sharing::none;
  int receive_bytes = 0;  // the queue's size, up to net.core.rmem_max; 0: the default
  bool urgent = false;    // an interface's queue that has priorities sends its datagrams first
};

class UdpSocket {
 public:
  static Result<UdpSocket> open(const Address& local, const UdpOptions& options = {});

  int fd() const { return fd_.get(); }
  const Address& local() const { return local_; }  // with the port that was picked
  // Of the first socket of a shared port, as a program that chooses among them counts.
  uint32_t place() const { return place_; }
  // Call it on that socket once all others have joined, so that they keep their places.
  Result<> close_ranks();
  void abandon() { fd_.abandon(); }

  // Moves to another port that the kernel picks, unless `open` was given one. A NAT or a firewall
  // whose entry for the old port has gone bad then starts afresh. Replies on their way are lost.
  void change_port();

  // What has arrived, as much as fits. It stays valid until the buffer's next use.
  std::span<const Received> receive(ReceiveBuffer& buffer) const;

  // False if the kernel refused it.
  bool send(const Address& to, ByteView bytes, const Ip& from = {}) const;
  // Returns how many the kernel took. One that it refuses doesn't hold up the rest.
  size_t send(std::span<const Sending> batch) const;

 private:
  UdpSocket(Fd fd, const Address& local, bool ipv6, bool shared)
      : fd_(std::move(fd)), local_(local), ipv6_(ipv6), shared_(shared) {}
  static Result<UdpSocket> bound_to(const Address& local, const UdpOptions& options);
  // Returns how many the kernel took, and leaves in `batch` those that found the socket full.
  size_t send_until_full(std::span<const Sending>& batch) const;
  Result<UdpSocket> open_spare() const;

  Fd fd_;
  Address local_;
  bool ipv6_;
  bool shared_;
  uint32_t place_ = 0;
  Fd last_in_rank_;
};

// Keeps other users from a port, on every address. This user's processes can open it if their
// environment has SPANCLOCK_PORTS_HELD, and then get all of its datagrams. They can't tell the
// holder from a second daemon, so whoever sets that must run only one.
Result<UdpSocket> hold_port(uint16_t port);

// For local clusters: `count` addresses on `ip` whose port, and the two above it, are free now.
// They lie below the range from which the kernel picks ports, so a restart finds its own free.
Result<std::vector<Address>> free_server_addresses(const Address& ip, size_t count);

}  // namespace sc
