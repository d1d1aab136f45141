// The responder alone, without sockets.

#include <benchmark/benchmark.h>
#include <sodium.h>

#include "protocol/responder/responder.h"

namespace sc {
namespace {

enum class Load : uint8_t { time, directory, forged };

Service busy_service() {
  auto roster = std::make_shared<Roster>();
  for (uint16_t n = 0; n < 48; ++n) {
    roster->members.push_back(
        {fmt::format("s{}", n), fmt::format("{}", n % 4), Address::v4(1, n), Address::v4(2, n)});
  }
  const ClusterTime noon{1'800'000'000s};
  return {id_of("s0"),
          id_of("0"),
          roster,
          true,
          Era{1, 100, 150, 250ms},
          1,
          {{ScopeTime{kClusterScope, Estimate{{}, {noon, noon + 40us}, noon}}}}};
}

// The argument is the number of distinct host keys.
void respond(benchmark::State& state, Load load) {
  const ServerKeys keys{.cluster = 1, .host_master = {Key{1, {1, 2, 3}}}};
  const Service service = busy_service();
  HostRequest request{.site = service.site,
                      .listing = load == Load::directory ? Listing::hosts_site : Listing::none,
                      .era = service.era};
  Bytes packets;
  for (uint64_t id = 0; id < static_cast<uint64_t>(state.range(0)); ++id) {
    request.nonce = request.draw = id;
    const Key key = derive_host_key(keys.host_master[0], load == Load::forged ? id + 1 : id);
    const Bytes packet = seal_request(request, {keys.cluster, id, {key}});
    packets.insert(packets.end(), packet.begin(), packet.end());
  }
  Responder responder(keys);
  ReplyBuffer buffer;
  Instant now{1, {}};
  ByteView rest;
  while (state.KeepRunning()) {
    if (rest.empty()) rest = packets;
    now.ticks += 1us;
    const Response response =
        responder.respond(rest.first(request.least_size()), now.ticks - 5us, now, service, buffer);
    rest = rest.subspan(request.least_size());
    if (response.reply.empty() != (load == Load::forged)) state.SkipWithError("wrong outcome");
  }
}

void derive_by_siphash(benchmark::State& state) {
  const Key master{1, {1, 2, 3}};
  for (uint64_t id = 0; state.KeepRunning(); ++id)
    benchmark::DoNotOptimize(derive_host_key(master, id));
}

// The alternative that was not chosen.
void derive_by_blake2b(benchmark::State& state) {
  if (sodium_init() < 0) state.SkipWithError("libsodium did not start");
  const Secret master{1, 2, 3};
  Secret derived;
  for (uint64_t id = 0; state.KeepRunning(); ++id) {
    crypto_kdf_derive_from_key(derived.data(), derived.size(), id, "spanhost", master.data());
  }
}

BENCHMARK_CAPTURE(respond, time, Load::time)->Arg(1)->Arg(1'000'000);
BENCHMARK_CAPTURE(respond, directory, Load::directory)->Arg(10'000);
BENCHMARK_CAPTURE(respond, forged, Load::forged)->Arg(10'000);
BENCHMARK(derive_by_siphash);
BENCHMARK(derive_by_blake2b);

}  // namespace
}  // namespace sc
