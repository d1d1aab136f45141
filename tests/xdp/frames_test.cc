#include "platform/xdp/frames.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include "common/base/random.h"

namespace sc {
namespace {

constexpr size_t kEthernet = 14;
constexpr size_t kUdp = 8;

// Two bytes at a time, as RFC 1071 has it. A part with a right checksum adds up to 0xffff.
uint32_t plain_sum(ByteView bytes, uint32_t sum = 0) {
  for (size_t n = 0; n < bytes.size(); ++n) {
    sum += n % 2 == 0 ? bytes[n] * 256 : bytes[n];
    if (sum > 0xffff) sum -= 0xffff;
  }
  return sum;
}

class Frames : public testing::TestWithParam<bool> {
 protected:
  Bytes frame_of(ByteView payload) const {
    Bytes frame(2048);
    frame.resize(write_frame(flow, payload, frame));
    return frame;
  }

  bool v4 = GetParam();
  size_t ip_size = v4 ? 20 : 40;
  Flow flow{.from = Address::parse(v4 ? "192.0.2.1:7340" : "[2001:db8::1]:7340").value(),
            .to = Address::parse(v4 ? "203.0.113.250:65000" : "[2001:db8::ffff]:65000").value()};
};
INSTANTIATE_TEST_SUITE_P(Ipv4AndIpv6, Frames, testing::Bool());

TEST_P(Frames, OfEverySizeHaveRightChecksumsAndReadBack) {
  Random random(1);
  for (Bytes payload(20); payload.size() <= kLargestReceived; payload.push_back(random())) {
    const Bytes frame = frame_of(payload);
    const ByteView ip = ByteView{frame}.subspan(kEthernet, ip_size);
    const ByteView udp = ByteView{frame}.subspan(kEthernet + ip_size);
    ASSERT_TRUE(!v4 || plain_sum(ip) == 0xffff);
    ASSERT_EQ(plain_sum(udp, plain_sum(ip.last(v4 ? 8 : 32), IPPROTO_UDP + udp.size())), 0xffff);
    const Redirected read = read_frame(frame);
    ASSERT_EQ(read.flow.from, flow.from);
    ASSERT_EQ(read.flow.to, flow.to);
    ASSERT_TRUE(std::ranges::equal(read.payload, payload));
  }
}

TEST_P(Frames, AFalseLengthGivesNoPayload) {
  Bytes frame = frame_of(Bytes(100));
  for (const size_t length : {size_t{0}, kUdp - 1, kUdp + 101, size_t{0xffff}}) {
    frame[kEthernet + ip_size + 4] = length / 256;
    frame[kEthernet + ip_size + 5] = length % 256;
    EXPECT_TRUE(read_frame(frame).payload.empty()) << length;
  }
  const Bytes too_long = frame_of(Bytes(kLargestReceived + 1));
  EXPECT_TRUE(read_frame(too_long).payload.empty());
}

}  // namespace
}  // namespace sc
