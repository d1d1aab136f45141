#include "protocol/utc/leap_list.h"

#include "common/base/number.h"
#include "common/base/vectors.h"

namespace sc {
namespace {

constexpr std::string_view kBlanks = " \t\r";

// The list counts seconds from 1900.
std::optional<UtcTime> first_time_in(std::string_view line) {
  constexpr int64_t kUnixEpoch = 2'208'988'800;
  line.remove_prefix(std::min(line.find_first_not_of(kBlanks), line.size()));
  line = line.substr(0, line.find_first_of(kBlanks));
  const int64_t seconds = parse_number<int64_t>(line).value_or(0);
  if (seconds < kUnixEpoch || seconds - kUnixEpoch > kLargestDuration / 1s) return std::nullopt;
  return UtcTime{(seconds - kUnixEpoch) * 1s};
}

}  // namespace

LeapList LeapList::needless() {
  LeapList list;
  list.expires_ = UtcTime::max();
  return list;
}

Result<LeapList> LeapList::parse(std::string_view text) {
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  LeapList list;
  bool whole = false;
  for (size_t number = 1; !text.empty(); ++number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    whole |= line.starts_with("#h");
    const bool expiry = line.starts_with("#@");
    if (!expiry &&
        (line.starts_with('#') || line.find_first_not_of(kBlanks) == std::string_view::npos))
      continue;
    const auto time = first_time_in(line.substr(expiry ? 2 : 0));
    if (!time) return fail("line {} doesn't begin with seconds since 1900", number);
    (expiry ? list.expires_ : list.leaps_.emplace_back()) = *time;
  }
  if (list.expires_ == UtcTime{}) return fail("it has no line that gives its expiry (#@)");
  // The newest leap second comes last, so a list that was cut short would hide it.
  if (!whole) return fail("it lacks its last line (#h), so it may have been cut short");
  return list;
}

std::optional<UtcTime> LeapList::may_be_smeared(UtcTime now) const {
  using namespace std::chrono;
  const auto today = floor<days>(now.time_since_epoch());
  for (const days day : {today, today + days{1}}) {
    const year_month_day date{sys_days{day}};
    const UtcTime midnight{day};
    const bool possible = date.day() == 1d && (date.month() == January || date.month() == July);
    if (possible && abs(now - midnight) <= kSmearReach &&
        (midnight > expires_ || has(leaps_, midnight)))
      return midnight;
  }
  return std::nullopt;
}

}  // namespace sc
