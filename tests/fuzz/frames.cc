// Any bytes as an Ethernet frame that the kernel's program has handed to a server.

#include "platform/xdp/frames.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/wire/datagram.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace sc;
  constexpr size_t kLongestHeaders = 14 + 40 + 8;  // the program hands over nothing shorter
  if (size < kLongestHeaders) return 0;
  const Redirected request = read_frame({data, size});

  std::array<uint8_t, kLongestHeaders + kLargestReceived> memory{};
  const size_t written = write_frame(request.flow.reversed(), request.payload, memory);
  const Redirected reply = read_frame({memory.data(), std::max(written, kLongestHeaders)});
  check(reply.flow.to == request.flow.from && reply.flow.from.port == request.flow.to.port &&
            std::ranges::equal(reply.payload, request.payload),
        "a reply goes back whole to where its request came from");
  return 0;
}
