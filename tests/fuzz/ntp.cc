// Any bytes as a request for the agent's NTP, answered from any span.

#include "library/feeds/ntp.h"

#include <fuzzer/FuzzedDataProvider.h>

#include "common/base/check.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace sc;
  FuzzedDataProvider input(data, size);
  const ClusterTime earliest{
      Duration{input.ConsumeIntegralInRange<int64_t>(0, kLargestDuration.count())}};
  const Span span{earliest,
                  earliest + Duration{input.ConsumeIntegralInRange<int64_t>(0, 500'000'000)}};
  const Bytes request = input.ConsumeRemainingBytes<uint8_t>();
  const auto reply = ntp_reply(request, span);
  if (!reply) return 0;
  check(reply->size() <= request.size(), "no reply is larger than its request");
  check(!ntp_reply(*reply, span), "no reply is answered");

  const auto number = [&](size_t at, size_t bytes) {
    __int128_t value = 0;
    for (const uint8_t byte : ByteView{*reply}.subspan(at, bytes)) value = value << 8 | byte;
    return value;
  };
  // In units of 2^-32 ns, within one of NTP's eras.
  constexpr __int128_t kSecond = 1'000'000'000;
  constexpr __int128_t kEra = kSecond << 64;
  for (const ClusterTime edge : {span.earliest, span.latest}) {
    const __int128_t since_1900 = edge.time_since_epoch().count() + 2'208'988'800 * kSecond;
    const __int128_t apart = ((since_1900 << 32) + kEra - number(40, 8) * kSecond) % kEra;
    check(std::min(apart, kEra - apart) <= (number(8, 4) << 16) * kSecond,
          "the root dispersion covers the span");
  }
  return 0;
}
