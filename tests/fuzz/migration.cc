// A server starts on a disk and a note from release 0.1.0, with any changes behind right checksums.

#include <fuzzer/FuzzedDataProvider.h>

#include "platform/os/files.h"
#include "protocol/server/server.h"
#include "tampering.h"

namespace sc {
namespace {

struct Sample {
  ServerSetup setup;
  Bytes time_note;  // the note's two parts
  Bytes quorum_note;
};

Sample load_sample() {
  constexpr size_t kFirstSlot = 4096;  // of the note's file
  const std::string disk = read_file(SAMPLES "/s1.state").value();
  const std::string note = read_file(SAMPLES "/s1.note").value();
  const auto split = note.begin() + static_cast<ptrdiff_t>(note.find("SPANNOTE"));
  Sample sample{{.disk = Bytes(disk.begin(), disk.end())},
                {note.begin() + kFirstSlot, split},
                {split, note.end()}};
  const auto stored = quorum::read_stored(as_bytes(disk), sample.quorum_note);
  if (!stored.disk || !stored.disk->configuration || !stored.note) std::abort();
  sample.setup.self = stored.disk->configuration->seats.front().member;
  sample.setup.keys = {stored.disk->cluster, {{1, {1}}}, {{1, {2}}}, {{1, {3}}}};
  return sample;
}

}  // namespace
}  // namespace sc

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace sc;
  static const Sample kSample = load_sample();
  FuzzedDataProvider input(data, size);
  auto [setup, time_note, quorum_note] = kSample;
  const bool rebooted = input.ConsumeBool();
  while (input.remaining_bytes() > 0) {
    const int part = input.ConsumeIntegralInRange(0, 2);
    if (part == 0) overwrite_part(time_note, input);
    if (part == 1) overwrite_behind_checksum(quorum_note, input);
    if (part == 2 && setup.disk) overwrite_behind_checksum(*setup.disk, input);
  }
  time_note.insert(time_note.end(), quorum_note.begin(), quorum_note.end());
  if (!rebooted) setup.note = time_note;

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
