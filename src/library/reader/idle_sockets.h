#pragma once

// The sockets of a handle for remote reads. Each new one leaves entries in every NAT on the way, so
// a read passes its socket on to a later one. No two reads have the same at once, even across a
// fork, so they can't take each other's replies. It needs no lock.

#include <array>
#include <atomic>
#include <memory>

#include "platform/clock/mapping.h"
#include "platform/os/udp.h"

namespace sc {

class KeptSocket {
 public:
  explicit KeptSocket(UdpSocket socket);
  KeptSocket(const KeptSocket&) = delete;
  KeptSocket& operator=(const KeptSocket&) = delete;
  ~KeptSocket();

  UdpSocket& socket() { return socket_; }
  bool usable() const;

 private:
  // A program may close all its descriptors, as one does to become a daemon, and reuse the numbers.
  bool still_open() const;

  UdpSocket socket_;
  std::optional<FileId> id_;
  uint64_t process_;
};

class IdleSockets {
 public:
  IdleSockets() = default;
  IdleSockets(const IdleSockets&) = delete;
  IdleSockets& operator=(const IdleSockets&) = delete;
  ~IdleSockets();

  // An idle one, or else a new one on `local`. Null if none can be opened.
  std::unique_ptr<KeptSocket> take(const Address& local);
  void put_back(std::unique_ptr<KeptSocket> socket);
  // Lends each in turn.
  void for_each(const auto& visit) {
    for (auto& slot : slots_) {
      std::unique_ptr<KeptSocket> idle(slot.exchange(nullptr));
      if (!idle || !idle->usable()) continue;
      visit(idle->socket());
      idle.reset(slot.exchange(idle.release()));
      if (idle) put_back(std::move(idle));
    }
  }

 private:
  static constexpr size_t kMost = 64;

  std::array<std::atomic<KeptSocket*>, kMost> slots_{};
};

}  // namespace sc
