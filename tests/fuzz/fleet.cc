// Any cards in a server's table of hosts, any signed request about them, and the reply as the
// commands print it.

#include <fuzzer/FuzzedDataProvider.h>

#include <nlohmann/json.hpp>

#include "common/wire/datagram.h"
#include "tools/admin/hosts.h"
#include "tools/fleet/table.h"

namespace sc {
namespace {

template <class T>
std::optional<T> drawn(FuzzedDataProvider& input) {
  const std::string bytes = input.ConsumeRandomLengthString(kLargestReceived);
  T value;
  Decoder decoder(as_bytes(bytes));  // NOLINT(misc-const-correctness): the call advances it
  decoder(value);
  return decoder.ok() ? std::optional(value) : std::nullopt;
}

void print(const FleetReply& reply) {
  Census census;
  if (const auto* page = std::get_if<HostPage>(&reply.answer)) census.hosts = page->hosts;
  if (const auto* spreads = std::get_if<Spreads>(&reply.answer)) census.spreads = spreads->sites;
  const ClusterView view;
  check(Json::accept(json_text(status_json(view, census))), "the status is JSON");
  for (const HostRecord& host : census.hosts)
    check(Json::accept(json_text(host_json(host, view))), "a host's entry is JSON");
}

}  // namespace
}  // namespace sc

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace sc;
  FuzzedDataProvider input(data, size);
  const ServerKeys keys{7, {{1, {1}}}, {{1, {2}}}, {{1, {3}}}};
  HostTable table(0, "0.2.0", keys, 20);
  for (Duration now{}; input.remaining_bytes() > 0; now += input.ConsumeIntegral<uint8_t>() * 1s) {
    if (const auto card = drawn<HostCard>(input)) {
      table.add({*card, input.ConsumeIntegral<uint8_t>(), card->newest_key,
                 Duration{input.ConsumeIntegralInRange<int64_t>(0, kLargestDuration.count())}},
                now);
    }
    table.measure(now);
    if (const auto told = drawn<FleetReply>(input)) print(*told);
    const auto ask = drawn<decltype(FleetRequest::ask)>(input).value_or(AskHosts{.all = true});
    const auto packet = table.respond(
        seal(Channel::fleet_request, keys.cluster, keys.admin[0], encode(FleetRequest{.ask = ask})),
        now);
    check(packet && packet->size() <= kLargestDatagram, "a request gets one datagram");
    const auto opened = open_sealed(*packet, Channel::fleet_reply, keys.cluster, keys.admin);
    const auto reply = opened ? decode<FleetReply>(opened->body) : std::nullopt;
    check(reply.has_value(), "a reply decodes");
    print(*reply);
  }
  return 0;
}
