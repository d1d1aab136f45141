#include "programs/cli/utc_stamps.h"

#include <spanclock/spanclock.h>

#include "common/base/number.h"
#include "tools/ledger/event.h"

namespace sc::cli {
namespace {

// Earlier numbers are more likely seconds, or milliseconds, than stamps from 1970.
constexpr Duration kEarliestStamp = 24h * 365;

// By way of an id's text, whose first part is a date in full.
std::optional<int64_t> time_of_date(std::string_view text) {
  std::string id = "0000-00-00T00:00:00.000000000Z-00000000000000";
  if (text.ends_with('Z') || text.ends_with('z')) text.remove_suffix(1);
  const size_t size = text.size();
  if (size != 10 && size != 16 && size != 19 && (size < 21 || size > 29)) return std::nullopt;
  return ledger::time_of_id(id.replace(0, size, text));
}

}  // namespace

Result<ClusterTime> parse_stamp(std::string_view text) {
  text = ledger::trimmed(text);
  if (text.size() > 2 && text.front() == '"' && text.back() == '"')
    text = text.substr(1, text.size() - 2);
  std::optional<int64_t> time = ledger::time_of_id(text);
  if (!time) time = time_of_date(text);
  if (!time) time = parse_number<int64_t>(text);
  if (!time || Duration{*time} < kEarliestStamp || Duration{*time} > kLargestDuration - 48h) {
    return fail(
        "{} is no stamp; give nanoseconds since 1970, an id, or a date as 2027-01-06T09:30:00",
        ledger::shown(text));
  }
  return ClusterTime{Duration{*time}};
}

Result<Span> parse_span(std::string_view text) {
  text = ledger::trimmed(text);
  const size_t gap = text.find_first_of(text.find(',') != std::string_view::npos ? "," : " \t");
  const ClusterTime earliest = TRY(parse_stamp(text.substr(0, gap)));
  const ClusterTime latest =
      TRY(gap == std::string_view::npos ? earliest : parse_stamp(text.substr(gap + 1)));
  if (earliest > latest) return fail("{} ends before it begins", ledger::shown(text));
  return Span{earliest, latest};
}

std::string timescale_text(const utc_log::Timescale& timescale) {
  const spanclock_timescale numbers{timescale.cluster, timescale.era,
                                    static_cast<uint64_t>(timescale.scope), timescale.id};
  std::array<char, SPANCLOCK_NAME_SIZE> text{};
  spanclock_timescale_to_text(&numbers, text.data());
  return text.data();
}

// Takes the numbers from their places, and accepts them only if they give the same text again.
Result<utc_log::Timescale> parse_timescale(const std::string& text) {
  utc_log::Timescale timescale{.id = kClusterScope};
  const std::string_view view = text;
  const size_t era = view.find('/') + 1;
  timescale.cluster = parse_number<uint64_t>(view.substr(0, era - 1), 16).value_or(0);
  timescale.era = parse_number<uint64_t>(view.substr(era, view.rfind('/') - era), 10).value_or(0);
  if (const size_t id = view.find(':'); id != std::string_view::npos)
    timescale.id = parse_number<uint64_t>(view.substr(id + 1), 16).value_or(0);
  for (const Scope scope : kScopes) {
    timescale.scope = scope;
    if (timescale_text(timescale) == text) return timescale;
  }
  return fail("{} is no timescale; `spanclock now` prints one", ledger::shown(text));
}

}  // namespace sc::cli
