#include "library/feeds/ntp.h"

#include <algorithm>
#include <string_view>

namespace sc {
namespace {

constexpr uint8_t kClientMode = 3;
constexpr uint8_t kServerMode = 4;
// The last that counts as synchronized. A machine that follows this feed can then be followed by
// no other, so cluster time can't come back to a server's wall clock by way of a third machine.
constexpr uint8_t kStratum = 15;
constexpr int8_t kPrecision = -20;  // log2 seconds
constexpr Duration kUnixEpoch = 2'208'988'800s;

// Seconds with this many binary places, rounded up. What doesn't fit wraps, as NTP's eras do.
uint64_t fixed_point(Duration length, int places) {
  constexpr int64_t kNsPerSecond = 1'000'000'000;
  return static_cast<uint64_t>(((__int128_t{length.count()} << places) + kNsPerSecond - 1) /
                               kNsPerSecond);
}

void put_big_endian(NtpPacket& packet, size_t at, size_t size, uint64_t value) {
  for (size_t i = size; i-- > 0; value >>= 8) packet.at(at + i) = static_cast<uint8_t>(value);
}

}  // namespace

std::optional<NtpPacket> ntp_reply(ByteView request, const Span& span) {
  NtpPacket reply{};
  if (request.size() < reply.size()) return std::nullopt;
  const int version = request[0] >> 3 & 7;
  if ((request[0] & 7) != kClientMode || (version != 3 && version != 4)) return std::nullopt;

  reply[0] = static_cast<uint8_t>(version << 3 | kServerMode);
  reply[1] = kStratum;
  reply[2] = request[2];  // the poll interval
  reply[3] = static_cast<uint8_t>(kPrecision);
  put_big_endian(reply, 8, 4, fixed_point(span.half_width() + 1ns, 16));
  std::ranges::copy(std::string_view("SPAN"), reply.begin() + 12);
  std::ranges::copy(request.subspan(40, 8), reply.begin() + 24);  // the origin: when it was sent
  const uint64_t time =
      fixed_point(span.center().time_since_epoch(), 32) + fixed_point(kUnixEpoch, 32);
  for (const size_t at : {16, 32, 40}) put_big_endian(reply, at, 8, time);  // set, received, sent
  return reply;
}

}  // namespace sc
