// Any bytes as a page, also behind a right header and right checksums. The clocks that a page
// names are not opened, since a made-up path could be any file on this machine.

#include <fuzzer/FuzzedDataProvider.h>

#include "platform/page/layout.h"
#include "scratch_file.h"

namespace sc {
namespace {

template <class Record>
Record drawn_record(FuzzedDataProvider& input) {
  std::array<uint8_t, sizeof(Record)> bytes{};
  input.ConsumeData(bytes.data(), bytes.size());
  auto record = std::bit_cast<Record>(bytes);
  record.checksum = checksum_of(record);
  return record;
}

Bytes drawn_page(FuzzedDataProvider& input) {
  if (input.ConsumeBool()) return input.ConsumeRemainingBytes<uint8_t>();
  PageLayout page{};
  const auto slot = drawn_record<SlotRecord>(input);
  auto more = drawn_record<HeldRecord>(input);
  more.slot_checksum = slot.checksum;
  more.checksum = checksum_of(more);
  page.second.held.cluster().store(1, more);
  page.first.slot.store(slot);
  if (input.remaining_bytes() > 0) page.first.notes.store(drawn_record<NotesRecord>(input));
  if (input.remaining_bytes() > 0) page.second.scopes.store(drawn_record<ScopesRecord>(input));
  if (input.remaining_bytes() > 0) page.second.utc.store(drawn_record<UtcRecord>(input));
  if (input.remaining_bytes() > 0) page.second.doubts.store(drawn_record<DoubtsRecord>(input));
  if (input.remaining_bytes() > 0) page.fourth.margins.store(drawn_record<MarginsRecord>(input));
  if (input.remaining_bytes() > 0) page.fifth.lists.store(drawn_record<ListNotesRecord>(input));
  auto further = drawn_record<CourseRecord>(input);
  further.slot_checksum = slot.checksum;
  further.checksum = checksum_of(further);
  page.second.courses.cluster().store(1, further);
  const auto* bytes = reinterpret_cast<const uint8_t*>(&page);
  return {bytes, bytes + sizeof page};
}

}  // namespace
}  // namespace sc

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace sc;
  FuzzedDataProvider input(data, size);
  const Duration counter{input.ConsumeIntegralInRange<int64_t>(0, int64_t{1} << 59)};
  const auto witness = input.ConsumeIntegral<uint64_t>();
  const ScratchFile file(drawn_page(input));
  const auto page = read_page(file.path());
  if (!page) return 0;

  RawReading now = page->slot.baseline.reading;
  for (const bool moved : {false, true}) {
    if (moved) {
      now.counter = LocalTime{counter};
      now.witness = witness;
    }
    const SlotRead read = read_slot(page->slot, now, kLargestDuration, page->slots.cluster().held,
                                    page->slots.cluster().course);
    check(read.refusal != Refusal::none || read.span.half_width() <= page->slot.era.refuse,
          "no read is wider than the limit");
  }
  return 0;
}
