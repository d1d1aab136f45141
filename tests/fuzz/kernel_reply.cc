// The kernel's code answers a changed request under a changed prepared reply, and a host opens the
// reply.

#include "protocol/sync/kernel_form.h"

#include <cstring>

#include "platform/xdp/kernel_reply.h"
#include "platform/xdp/preparer.h"
#include "protocol/responder/responder.h"
#include "tampering.h"

namespace sc {
namespace {

constexpr Instant kNow{7, LocalTime{5s}};
constexpr ClusterTime kNoon{1'800'000'000s};
constexpr Duration kGranted = 1000s;  // on the boot clock

Prepared truly_prepared(const ServerKeys& keys) {
  const auto roster = std::make_shared<Roster>(Roster{.members = {{"s1", "a"}}});
  const ScopeTime time{kClusterScope, Estimate{kNow.ticks, Span{kNoon, kNoon}.padded(20us)}};
  Service service{id_of("s1"), id_of("a"), roster, true, Era{1, 100, 150, 250ms}, kNow.oscillator};
  service.times.all.fill(time);
  service.utc.emplace();
  const auto common = Responder(keys).common_reply(kNow, service);
  return prepared_from(common.value(), keys, {kGranted, kGranted}, Duration{kPreparedNs / 2})
      .value();
}

// As a faulty server would grant it, with the right digest.
void change_common_part(Prepared& prepared, FuzzedDataProvider& input) {
  Bytes reply(kTimePacket);
  std::memcpy(reply.data(), prepared.reply, kTimePacket);
  while (input.ConsumeBool()) overwrite_part(reply, input);
  std::memcpy(prepared.reply, reply.data(), kTimePacket);
  std::memcpy(prepared.digest, digest_of_common(reply).data(), sizeof(prepared.digest));
}

}  // namespace
}  // namespace sc

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace sc;
  static const ServerKeys keys{.cluster = 9, .host_master = {Key{1, {1, 2, 3}}}};
  static const HostKeys host{9, 5, {derive_host_key(keys.host_master[0], 5)}};
  FuzzedDataProvider input(data, size);
  Prepared prepared = truly_prepared(keys);
  change_common_part(prepared, input);
  const auto nonce = input.ConsumeIntegral<uint64_t>();
  const Bytes request = seal_request({.nonce = nonce}, host);
  Bytes packet = request;
  while (input.ConsumeBool()) overwrite_part(packet, input);

  const Bytes asked = packet;
  const uint64_t now =
      kGranted.count() + input.ConsumeIntegralInRange<uint64_t>(0, kPreparedNs - 1);
  if (reply_under(&prepared, now, packet.data()) == 0) {
    check(packet == asked, "a request that is left to the server is unchanged");
    return 0;
  }
  check(
      std::ranges::equal(ByteView{asked}.first(kPassCovers), ByteView{request}.first(kPassCovers)),
      "only a true header and nonce are answered");
  if (const auto reply = open_reply(packet, host)) {
    check(reply->nonce == nonce, "a reply has its request's nonce");
    if (reply->offer == Offer::time) std::ignore = reply->half_width(1ms, 0ns);
  }
  return 0;
}
