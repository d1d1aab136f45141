#include "library/reader/token.h"

#include <array>
#include <cstring>
#include <string_view>

#include "library/reader/c_types.h"
#include "library/reader/ids.h"

namespace sc {
namespace {

constexpr std::string_view kPrefix = "sc1";
constexpr std::string_view kDigits = "0123456789abcdef";
// Of the cluster, the era, the scope, its id and the time. A dash comes before each.
constexpr std::array<size_t, 5> kWidths{16, 16, 1, 16, 16};
using Numbers = std::array<uint64_t, kWidths.size()>;

constexpr uint8_t kNoDigit = 0x10;
constexpr auto kValues = [] {
  std::array<uint8_t, 256> values{};
  values.fill(kNoDigit);
  for (size_t n = 0; n < kDigits.size(); ++n) values.at(kDigits[n]) = n;
  return values;
}();

// Takes a dash and `width` digits off `text`.
std::optional<uint64_t> take_number(std::string_view& text, size_t width) {
  if (text.size() <= width || text.front() != '-') return std::nullopt;
  uint64_t number = 0;
  uint8_t seen = 0;
  for (const char digit : text.substr(1, width)) {
    const uint8_t value = kValues[static_cast<uint8_t>(digit)];
    seen |= value;
    number = number << 4 | value;
  }
  text.remove_prefix(1 + width);
  return seen < kNoDigit ? std::optional(number) : std::nullopt;
}

bool are_later_fields(std::string_view rest) {
  return rest.front() == '.' &&
         rest.find_first_not_of("0123456789abcdefghijklmnopqrstuvwxyz.-") == std::string_view::npos;
}

}  // namespace

std::optional<Token> Token::parse(const char* text) {
  std::string_view rest(text, strnlen(text, SPANCLOCK_TOKEN_SIZE));
  if (rest.size() == SPANCLOCK_TOKEN_SIZE || !rest.starts_with(kPrefix)) return std::nullopt;
  rest.remove_prefix(kPrefix.size());
  Numbers numbers{};
  for (size_t n = 0; n < numbers.size(); ++n) {
    const auto number = take_number(rest, kWidths[n]);
    if (!number) return std::nullopt;
    numbers[n] = *number;
  }
  const auto [cluster, era, scope, scope_id, time] = numbers;
  if ((!rest.empty() && !are_later_fields(rest)) || era == 0 || scope >= SPANCLOCK_SCOPES ||
      scope_id == 0 || time > INT64_MAX)
    return std::nullopt;
  return Token{ClusterTime{Duration{time}},
               {.cluster = cluster, .era = era, .scope = scope, .scope_id = scope_id}};
}

void Token::write(char* out) const {
  const Numbers numbers{timescale.cluster, timescale.era, timescale.scope, timescale.scope_id,
                        static_cast<uint64_t>(time.time_since_epoch().count())};
  out = std::ranges::copy(kPrefix, out).out;
  for (size_t n = 0; n < numbers.size(); ++n) {
    *out++ = '-';
    for (size_t left = kWidths[n]; left-- > 0;) *out++ = kDigits[numbers[n] >> (4 * left) & 0xf];
  }
  *out = '\0';
}

// No id leads the time by more than the widest span, and the time is at most `latest`. Times rise
// through eras, so they alone decide. But a host that has yet to hear of an era can't tell how far
// ahead that began.
int Token::check_against(const spanclock_reading& reading, Duration refuse) const {
  const spanclock_timescale& own = reading.timescale;
  if (timescale.cluster != own.cluster || timescale.scope != own.scope ||
      timescale.scope_id != own.scope_id)
    return SPANCLOCK_ERR_FOREIGN_TOKEN;
  if (time.time_since_epoch() >= kLargestDuration) return SPANCLOCK_ERR_FUTURE_TOKEN;
  if ((time - span_of(reading.span).latest) / 2 <= std::max(refuse, kPromisedHalfWidth))
    return SPANCLOCK_OK;
  return timescale.era > own.era ? SPANCLOCK_ERR_TOO_WIDE : SPANCLOCK_ERR_FUTURE_TOKEN;
}

}  // namespace sc
