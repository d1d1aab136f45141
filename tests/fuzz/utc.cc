// Any bytes as chronyd's reply, as a leap list, as votes, as a log and as a stamp.

#include <sodium.h>

#include <ranges>

#include "common/base/check.h"
#include "common/wire/codec.h"
#include "programs/cli/utc_stamps.h"
#include "protocol/utc/chrony.h"
#include "protocol/utc/keeper.h"
#include "tools/utc_log/format.h"

namespace sc {
namespace {

constexpr ClusterTime kNow{1'814'400'000s};
constexpr Era kEra{1, kLargestPpm, kLargestPpm, 250ms};

void use(const std::optional<UtcOffset>& offset) {
  if (!offset) return;
  check(offset->reasonable(), "only a reasonable offset is kept");
  for (const ClusterTime time : {ClusterTime{}, kNow, ClusterTime{kLargestDuration}})
    check(utc_of({time, time}, *offset, kEra.rates().real_per_cluster).half_width() >= 0ns,
          "edges don't cross");
}

void vote(ByteView bytes, const LeapList& leaps) {
  UtcKeeper keeper(0);
  keeper.set_references({0, 1, 2});
  keeper.advance(kEra, Span{kNow, kNow});
  Reference reference;
  reference.set_leap_list(leaps);
  const WallReading clocks{kNow.time_since_epoch()};
  // A reply about a source may follow the one about the clock.
  const auto source =
      parse_source(bytes.subspan(std::min(bytes.size(), TrackingRequest{}.size())), 0);
  const auto news = parse_tracking(bytes, 0).and_then([&](Tracking tracking) {
    const auto last = source ? source->selected : Measurement{.error = tracking.bound};
    tracking.measurement = Measurement{.source = last ? last->source : 0};  // the one before
    for (Duration before = 2s; before > 0s; before -= 250ms) {
      const WallReading earlier{clocks.wall - before};
      std::ignore = reference.read(tracking, 1, earlier, earlier, kLargestPpm);
    }
    tracking.measurement = last;
    return reference.read(tracking, 1, clocks, clocks, kLargestPpm);
  });
  if (const auto own = keeper.on_reference(news, Estimate{{}, {kNow, kNow}}, {1}))
    keeper.on_vote(0, *own);
  Decoder decoder(bytes);
  for (uint8_t from = 0; decoder.ok();) {
    UtcOffset offset;
    decoder(from, offset);
    if (decoder.ok())
      from < 128 ? keeper.on_vote(from % 4, {kEra.id, offset}) : keeper.on_offset(kEra.id, offset);
    use(keeper.offset(kEra));
    keeper.status();
    keeper.aim();
  }
}

// With their checksums, which no fuzzer would find.
void parse_lines(std::string_view text) {
  utc_log::Parser raw;
  utc_log::Parser sealed;
  std::string header;
  for (const auto part : std::views::split(text, '\n')) {
    const std::string line(part.begin(), part.end());
    std::ignore = raw.parse(line);
    const bool is_header = line.starts_with("spanclock-utc ");
    const std::string covered = is_header ? (header = line) : header + line;
    std::array<uint8_t, 64> hash{};
    crypto_generichash(hash.data(), hash.size(), as_bytes(covered).data(), covered.size(), nullptr,
                       0);
    const auto record = sealed.parse(
        fmt::format("{} {:02x}{:02x}{:02x}{:02x}", line, hash[0], hash[1], hash[2], hash[3]));
    if (record && *record) use((*record)->offset);
    utc_log::parse_file_name(line);
    std::ignore = cli::parse_span(line);
    if (const auto timescale = cli::parse_timescale(line))
      check(cli::timescale_text(*timescale) == line, "a timescale has one text");
  }
}

}  // namespace
}  // namespace sc

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const sc::ByteView bytes(data, size);
  sc::vote(bytes, sc::LeapList::parse(sc::as_text(bytes)).value_or(sc::LeapList{}));
  sc::parse_lines(sc::as_text(bytes));
  return 0;
}
