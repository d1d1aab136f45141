// An id as text and as a UUID. Both lose nothing, and sort as the ids do.

#include <strings.h>
#include <array>
#include <charconv>
#include <chrono>
#include <cstring>
#include <string_view>
#include <tuple>

#include "library/reader/ids.h"

namespace sc {
namespace {

namespace chrono = std::chrono;

constexpr int64_t kNsPerMs = 1'000'000;
constexpr size_t kTextLength = SPANCLOCK_ID_TEXT_SIZE - 1;

bool valid(spanclock_id id) { return id.time_ns >= 0 && id.unique >> kUniqueBits == 0; }

// The time is `whole * per_whole + rest`, if an id can have that.
bool assemble(int64_t whole, int64_t per_whole, int64_t rest, uint64_t unique, spanclock_id& out) {
  out.unique = unique;
  return rest < per_whole && !__builtin_mul_overflow(whole, per_whole, &out.time_ns) &&
         !__builtin_add_overflow(out.time_ns, rest, &out.time_ns) && valid(out);
}

// Zero if there are no digits at that place.
template <class Number>
Number number_at(std::string_view text, size_t at, size_t length, int base = 10) {
  Number number = 0;
  std::from_chars(text.data() + at, text.data() + at + length, number, base);
  return number;
}

// The inverse, with leading zeros. It takes a fifth of the time that fmt does.
template <unsigned Base = 10>
void put_number(char* text, size_t at, size_t length, uint64_t number) {
  for (; length > 0; number /= Base) text[at + --length] = "0123456789abcdef"[number % Base];
}

}  // namespace
}  // namespace sc

using namespace sc;

extern "C" {

int spanclock_id_compare(spanclock_id a, spanclock_id b) {
  const auto order = std::tie(a.time_ns, a.unique) <=> std::tie(b.time_ns, b.unique);
  return static_cast<int>(std::is_gt(order)) - static_cast<int>(std::is_lt(order));
}

int spanclock_id_to_text(spanclock_id id, char* out) {
  if (out == nullptr || !valid(id)) return SPANCLOCK_ERR_ARGUMENT;
  const chrono::sys_time<Duration> time{Duration{id.time_ns}};
  const auto day = chrono::floor<chrono::days>(time);
  const chrono::year_month_day date{day};
  const chrono::hh_mm_ss clock{time - day};
  std::memcpy(out, "YYYY-MM-DDThh:mm:ss.nnnnnnnnnZ-uuuuuuuuuuuuuu", SPANCLOCK_ID_TEXT_SIZE);
  put_number(out, 0, 4, int{date.year()});
  put_number(out, 5, 2, unsigned{date.month()});
  put_number(out, 8, 2, unsigned{date.day()});
  put_number(out, 11, 2, clock.hours().count());
  put_number(out, 14, 2, clock.minutes().count());
  put_number(out, 17, 2, clock.seconds().count());
  put_number(out, 20, 9, clock.subseconds().count());
  put_number<16>(out, 31, 14, id.unique);
  return SPANCLOCK_OK;
}

// Takes the numbers from their places, and accepts them only if they give the same text again.
int spanclock_id_from_text(const char* text, spanclock_id* out) {
  if (text == nullptr || out == nullptr || strnlen(text, kTextLength + 1) != kTextLength)
    return SPANCLOCK_ERR_ARGUMENT;
  const std::string_view view(text, kTextLength);
  const auto pair_at = [&](size_t at) { return number_at<uint8_t>(view, at, 2); };
  const auto date = chrono::year{number_at<uint16_t>(view, 0, 4)} / pair_at(5) / pair_at(8);
  if (!date.ok()) return SPANCLOCK_ERR_ARGUMENT;
  const chrono::sys_seconds second = chrono::sys_days{date} + chrono::hours{pair_at(11)} +
                                     chrono::minutes{pair_at(14)} + chrono::seconds{pair_at(17)};
  spanclock_id id{};
  std::array<char, SPANCLOCK_ID_TEXT_SIZE> again{};
  if (!assemble(second.time_since_epoch().count(), std::nano::den, number_at<uint32_t>(view, 20, 9),
                number_at<uint64_t>(view, 31, 14, 16), id) ||
      spanclock_id_to_text(id, again.data()) != SPANCLOCK_OK || strcasecmp(text, again.data()) != 0)
    return SPANCLOCK_ERR_ARGUMENT;
  *out = id;
  return SPANCLOCK_OK;
}

// RFC 9562's layout: 48 bits of milliseconds, the version, 12 free bits, the variant, and 62 free
// bits. The free ones hold 20 bits of nanoseconds, and then `unique`.
int spanclock_id_to_uuid(spanclock_id id, uint8_t* out) {
  if (out == nullptr || !valid(id)) return SPANCLOCK_ERR_ARGUMENT;
  const uint64_t ms = id.time_ns / kNsPerMs;
  const uint64_t ns = id.time_ns % kNsPerMs;
  const std::array halves{htobe64(ms << 16 | 0x7000 | ns >> 8),
                          htobe64(uint64_t{2} << 62 | (ns & 0xff) << kUniqueBits | id.unique)};
  std::memcpy(out, halves.data(), SPANCLOCK_UUID_SIZE);
  return SPANCLOCK_OK;
}

int spanclock_id_from_uuid(const uint8_t* uuid, spanclock_id* out) {
  if (uuid == nullptr || out == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  std::array<uint64_t, 2> halves{};
  std::memcpy(halves.data(), uuid, SPANCLOCK_UUID_SIZE);
  const uint64_t high = be64toh(halves[0]);
  const uint64_t low = be64toh(halves[1]);
  const auto ns = static_cast<int64_t>((high & 0xfff) << 8 | (low >> kUniqueBits & 0xff));
  spanclock_id id{};
  if ((high & 0xf000) != 0x7000 || low >> 62 != 2 ||
      !assemble(static_cast<int64_t>(high >> 16), kNsPerMs, ns,
                low & ((uint64_t{1} << kUniqueBits) - 1), id))
    return SPANCLOCK_ERR_ARGUMENT;
  *out = id;
  return SPANCLOCK_OK;
}

}  // extern "C"
