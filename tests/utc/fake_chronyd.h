#pragma once

// Answers requests as chronyd does, on a loopback port of its own.

#include <atomic>
#include <thread>

#include "platform/os/udp.h"

namespace sc::test {

// The fields of a reply, with times in seconds.
struct Tracked {
  uint32_t source = 0xc0000201;
  uint16_t stratum = 2;
  uint16_t leap = 0;
  double correction = 0;
  double delay = 100e-6;
  double dispersion = 50e-6;
  uint32_t updated = 0;
  double interval = 64;
  double last_offset = 0;
  double frequency_ppm = 0;
};

struct Source {
  uint16_t state = 0;  // selected
  uint32_t age = 0;
  double ahead = 0;
  double error = 100e-6;
};

Bytes tracking_reply(const Tracked& tracked, uint32_t sequence);
// With no source, the index was past the end of the list.
Bytes source_reply(const std::optional<Source>& source, uint32_t sequence);

class FakeChronyd {
 public:
  FakeChronyd();

  const Address& address() const { return socket_.local(); }

  std::atomic<double> correction = 0;
  std::atomic<bool> answers = true;
  std::atomic<bool> measures = true;   // anew for each request
  std::atomic<uint32_t> selected = 1;  // of its three sources

 private:
  void serve(const std::stop_token& stop);

  UdpSocket socket_;
  std::jthread thread_;
};

}  // namespace sc::test
