#include "fake_chronyd.h"

#include <endian.h>

#include <cmath>
#include <cstring>

#include "support/basics.h"

namespace sc::test {
namespace {

void put(Bytes& reply, size_t at, size_t size, uint32_t value) {
  for (size_t n = size; n-- > 0; value >>= 8) reply.at(at + n) = static_cast<uint8_t>(value);
}

uint32_t packed(double seconds) {
  int exponent = 0;
  const double fraction = std::frexp(seconds, &exponent);
  const auto coefficient = static_cast<int32_t>(std::ldexp(fraction, 24));
  return static_cast<uint32_t>(exponent + 1) << 25 | (coefficient & 0x1ffffff);
}

}  // namespace

Bytes tracking_reply(const Tracked& tracked, uint32_t sequence) {
  Bytes reply{6, 2, 0, 0, 0, 33, 0, 5};
  reply.resize(104);
  put(reply, 16, 4, sequence);
  put(reply, 28, 4, tracked.source);
  put(reply, 52, 2, tracked.stratum);
  put(reply, 54, 2, tracked.leap);
  put(reply, 60, 4, tracked.updated);
  put(reply, 68, 4, packed(tracked.correction));
  put(reply, 72, 4, packed(tracked.last_offset));
  put(reply, 80, 4, packed(tracked.frequency_ppm));
  put(reply, 92, 4, packed(tracked.delay));
  put(reply, 96, 4, packed(tracked.dispersion));
  put(reply, 100, 4, packed(tracked.interval));
  return reply;
}

Bytes source_reply(const std::optional<Source>& source, uint32_t sequence) {
  Bytes reply{6, 2, 0, 0, 0, 15};
  reply.resize(source ? 76 : 28);
  put(reply, 6, 2, source ? 3 : 1);
  put(reply, 8, 2, source ? 0 : 4);
  put(reply, 16, 4, sequence);
  if (!source) return reply;
  put(reply, 52, 2, source->state);
  put(reply, 60, 4, source->age);
  put(reply, 64, 4, packed(source->ahead));
  put(reply, 72, 4, packed(source->error));
  return reply;
}

FakeChronyd::FakeChronyd()
    : socket_(must(UdpSocket::open(Address::v4(0x7f000001, 0)))),
      thread_([this](const std::stop_token& stop) { serve(stop); }) {}

void FakeChronyd::serve(const std::stop_token& stop) {
  ReceiveBuffer buffer(4);
  int measured = 0;
  while (!stop.stop_requested()) {
    wait_readable(socket_.fd(), 20ms);
    for (const Received& request : socket_.receive(buffer)) {
      if (!answers || request.bytes.size() != 104) continue;
      uint32_t sequence = 0;
      std::memcpy(&sequence, &request.bytes[8], sizeof sequence);
      if (request.bytes[5] == 15) {
        const uint32_t index = request.bytes[23];
        if (measures) measured = (measured + 1) % 100;
        const Source source{.state = index == selected ? uint16_t{0} : uint16_t{4},
                            .ahead = measured * 1e-8};
        socket_.send(request.from, source_reply(index < 3 ? std::optional(source) : std::nullopt,
                                                be32toh(sequence)));
        continue;
      }
      const Tracked tracked{.correction = correction,
                            .updated = static_cast<uint32_t>(std::time(nullptr))};
      socket_.send(request.from, tracking_reply(tracked, be32toh(sequence)));
    }
  }
}

}  // namespace sc::test
