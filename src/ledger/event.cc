#include "ledger/event.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace sc::ledger {
namespace {

constexpr char folded(char c) {
  if (c == ' ' || c == '-') return '_';
  return c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
}

Result<int64_t> parse_integer(std::string_view name, std::string_view text) {
  const std::string_view digits =
      text.substr(text.starts_with('+') && !text.starts_with("+-") ? 1 : 0);
  int64_t value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
  if (error == std::errc{} && end == digits.end()) [[likely]]
    return value;
  if (error == std::errc::result_out_of_range)
    return fail("{} is {}, which does not fit in 64 bits", name, shown(text));
  if (error == std::errc{} &&
      text.find_first_not_of("0123456789.,eE+-", 1) == std::string_view::npos &&
      text.find_first_of(".,eE") != std::string_view::npos)
    return tl::unexpected(rounded_number(name, text));
  return fail("{} is {}, but must be a whole number in plain digits", name, shown(text));
}

}  // namespace

std::string_view trimmed(std::string_view text) {
  const auto blank = [](char c) { return c == ' ' || c == '\t' || c == '\r'; };
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  while (!text.empty() && blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && blank(text.back())) text.remove_suffix(1);
  return text;
}

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(text.size(), line.size() + 1));
  return line;
}

std::string shown(std::string_view text) {
  constexpr size_t kLongest = 60;
  return fmt::format("{:?}{}", text.substr(0, kLongest), text.size() > kLongest ? "..." : "");
}

std::string rounded_number(std::string_view name, std::string_view text) {
  return fmt::format(
      "{} is {}, not a whole number in plain digits. A spreadsheet, or another program that holds "
      "numbers as floating point, has probably rounded it. Go back to the original ledger, and "
      "keep this field as text or as a 64-bit integer",
      name, shown(text));
}

Field field_named(std::string_view name, const FieldNames& names) {
  name = trimmed(name);
  if (name.empty()) return kOther;
  const auto* const found = std::ranges::find_if(names, [name](std::string_view known) {
    return known.size() == name.size() &&
           (known == name || std::ranges::equal(known, name, {}, folded, folded));
  });
  return static_cast<Field>(found - names.begin());
}

void EventBuilder::start(Place place) {
  event_.stamp.place = place;
  event_.id = event_.host = {};
  event_.after.clear();
  event_.seq = earliest_ = latest_ = std::nullopt;
}

Result<> EventBuilder::set(Field field, std::string_view text) {
  text = trimmed(text);
  if (text.empty()) return {};
  if (holds_integer(field))
    return parse_integer((*names_)[field], text).map([&](int64_t n) { set_integer(field, n); });
  if (field == kId) event_.id = text;
  if (field == kHost) event_.host = text;
  if (field == kAfter) event_.after.push_back(text);
  return {};
}

void EventBuilder::set_integer(Field field, int64_t value) {
  if (field == kEarliest) earliest_ = value;
  if (field == kLatest) latest_ = value;
  if (field == kSeq) event_.seq = value;
}

Result<const Event*> EventBuilder::finish() {
  const FieldNames& names = *names_;
  if (!latest_ && field_named(names[kLatest], names) == kEarliest) latest_ = earliest_;
  if (!earliest_ || !latest_)
    return fail("this event has no {}. If the field has another name, give it with --{}-field",
                names[earliest_ ? kLatest : kEarliest], earliest_ ? "latest" : "earliest");
  if (*earliest_ > *latest_)
    return fail("{} ({}) is above {} ({}). Are they swapped, or is the line cut short?",
                names[kEarliest], *earliest_, names[kLatest], *latest_);
  event_.stamp.earliest = *earliest_;
  event_.stamp.latest = *latest_;
  return &event_;
}

}  // namespace sc::ledger
