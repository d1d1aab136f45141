// A server starts on a disk from release 0.1.0, with any changes behind right checksums.

#include <fuzzer/FuzzedDataProvider.h>

#include "platform/os/files.h"
#include "protocol/server/server.h"
#include "tampering.h"

namespace sc {
namespace {

ServerSetup load_sample() {
  const std::string disk = read_file(SAMPLES "/s1.state").value();
  const auto stored = quorum::read_stored(as_bytes(disk), {});
  if (!stored.disk || !stored.disk->configuration) std::abort();
  ServerSetup setup{.disk = Bytes(disk.begin(), disk.end())};
  setup.self = stored.disk->configuration->seats.front().member;
  setup.keys = {stored.disk->cluster, {{1, {1}}}, {{1, {2}}}, {{1, {3}}}};
  return setup;
}

}  // namespace
}  // namespace sc

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace sc;
  static const ServerSetup kSample = load_sample();
  FuzzedDataProvider input(data, size);
  ServerSetup setup = kSample;
  while (input.remaining_bytes() > 0 && setup.disk) overwrite_behind_checksum(*setup.disk, input);

  Now now{{1, LocalTime{1h}}, 1'800'000'000s};
  Server server(setup, now);
  for (int step = 0; step < 20; ++step) {
    now.instant.ticks += 100ms;
    Actions work;
    server.on_timer(now, work);
    if (work.save)
      check(quorum::read_stored(work.save->record, {}).disk.has_value(), "what it saves opens");
  }
  return 0;
}
