#pragma once

// UDP over IPv4 and IPv6, with the kernel's packet stamps. No call here blocks.
// Stamps are raw CLOCK_REALTIME values; src/platform/clock turns them into counter readings.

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

struct TransmitStamp {
  uint64_t tag = 0;
  Duration stamp{};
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

// By SO_REUSEPORT.
enum class Sharing : uint8_t {
  none,
  first,    // needs the port to be free, and lets others join once it has it
  further,  // joins
};

struct UdpOptions {
  bool stamps = false;  // stamp what arrives, and what is sent with a tag
  Sharing sharing = Sharing::none;
  int receive_bytes = 0;  // the queue's size, up to net.core.rmem_max; 0: the default
};

class UdpSocket {
 public:
  static Result<UdpSocket> open(const Address& local, const UdpOptions& options = {});

  // Poll it for POLLIN. POLLERR means that a transmit stamp waits: take them all, or spin.
  int fd() const { return fd_.get(); }
  const Address& local() const { return local_; }  // with the port that was picked
  void abandon() { fd_.abandon(); }

  // Moves to another port that the kernel picks, unless `open` was given one. A NAT or a firewall
  // whose entry for the old port has gone bad then starts afresh. Replies on their way are lost.
  void change_port();

  // What has arrived, as much as fits. It stays valid until the buffer's next use.
  std::span<const Received> receive(ReceiveBuffer& buffer) const;

  // False if the kernel refused it. With a tag other than 0, a transmit stamp may follow.
  bool send(const Address& to, ByteView bytes, uint64_t tag = 0, const Ip& from = {});
  // Returns how many the kernel took. One that it refuses doesn't hold up the rest.
  size_t send(std::span<const Sending> batch) const;

  std::optional<TransmitStamp> next_transmit_stamp();

 private:
  // A datagram whose stamp has not come yet.
  struct Awaited {
    uint64_t tag = 0;
    size_t size = 0;
    size_t fingerprint = 0;
  };

  UdpSocket(Fd fd, const Address& local, bool ipv6)
      : fd_(std::move(fd)), local_(local), ipv6_(ipv6) {}
  bool await_stamp(const Address& to, ByteView bytes, uint64_t tag);

  Fd fd_;
  Address local_;
  bool ipv6_;
  std::vector<Awaited> awaited_;  // oldest first
};

// For local clusters: `count` addresses on `ip` whose port, and the two above it, are free now.
// They lie below the range from which the kernel picks ports, so a restart finds its own free.
Result<std::vector<Address>> free_server_addresses(const Address& ip, size_t count);

}  // namespace sc
