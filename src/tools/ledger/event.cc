#include "tools/ledger/event.h"

#include <fmt/format.h>
#include <sodium.h>
#include <spanclock/spanclock.h>

#include <algorithm>
#include <charconv>
#include <utility>

namespace sc::ledger {
namespace {

// The library's text for the timescale of a reading that failed.
constexpr std::string_view kNoTimescale = "0000000000000000/0/cluster";
// A real cluster's time lies between these, which are in 2001 and 2096.
constexpr int64_t kFirstDateNs = 1'000'000'000'000'000'000;
constexpr int64_t kLastDateNs = 4 * kFirstDateNs;

constexpr char folded(char c) {
  if (c == ' ' || c == '-') return '_';
  return c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
}

// Without the # that makes a header a comment, the quotes that it hides from the CSV reader, or the
// unseen spaces that pasting leaves.
std::string_view without_marks(std::string_view title) {
  constexpr std::array<std::string_view, 9> kUnseen{
      "\u00A0", "\u2007", "\u2009", "\u200B", "\u200E", "\u202F", "\u2060", "\u3000", "\uFEFF"};
  for (size_t size = 0; size != title.size();) {
    size = title.size();
    title = trimmed(title);
    if (title.starts_with('#')) title.remove_prefix(1);
    if (title.size() > 1 && title.starts_with('"') && title.ends_with('"'))
      title = title.substr(1, title.size() - 2);
    for (const std::string_view mark : kUnseen) {
      if (title.starts_with(mark)) title.remove_prefix(mark.size());
      if (title.ends_with(mark)) title.remove_suffix(mark.size());
    }
  }
  return title;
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

std::optional<spanclock_id> id_in(std::string_view text) {
  spanclock_id id{};
  if (std::array<char, SPANCLOCK_ID_TEXT_SIZE> form{}; text.size() == form.size() - 1) {
    text.copy(form.data(), text.size());
    if (spanclock_id_from_text(form.data(), &id) == SPANCLOCK_OK) return id;
  }
  std::array<uint8_t, SPANCLOCK_UUID_SIZE> uuid{};
  size_t size = 0;
  if (text.size() >= 2 * uuid.size() &&
      sodium_hex2bin(uuid.data(), uuid.size(), text.data(), text.size(), "-", &size, nullptr) ==
          0 &&
      size == uuid.size() && spanclock_id_from_uuid(uuid.data(), &id) == SPANCLOCK_OK)
    return id;
  return std::nullopt;
}

}  // namespace

std::optional<int64_t> time_of_id(std::string_view text) {
  const auto id = id_in(text);
  return id ? std::optional(id->time_ns) : std::nullopt;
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

bool same_name(std::string_view a, std::string_view b) {
  return !a.empty() && a.size() == b.size() &&
         (a == b || std::ranges::equal(a, b, {}, folded, folded));
}

Title::Title(std::string_view text) : trimmed_(trimmed(text)), unmarked_(without_marks(text)) {}

bool Title::gives(std::string_view name) const {
  return same_name(name, trimmed_) || same_name(name, unmarked_);
}

Field field_named(std::string_view title, const FieldNames& names) {
  const auto* const found = std::ranges::find_if(
      names, [read = Title(title)](std::string_view name) { return read.gives(name); });
  return static_cast<Field>(found - names.begin());
}

EventBuilder::EventBuilder(const Schema& schema) : schema_(&schema), origins_(schema.timescales) {
  FieldNames later = names();
  for (size_t field = 0; field < kOther; ++field)
    namesakes_[field] = field_named(std::exchange(later[field], ""), later);
}

void EventBuilder::start(Location place) {
  event_.stamp = {.place = place};
  event_.after.clear();
  given_ = 0;
  unique_ = Stamp::kNoUnique;
}

Result<> EventBuilder::set_commit_stamp(std::string_view text) {
  const auto id = id_in(text);
  const auto time = id ? Result<int64_t>(id->time_ns) : parse_integer(names()[kStamp], text);
  if (!time)
    return fail("{}. An id from spanclock_next_id will do too, as text or as a UUID", time.error());
  integers_[kStamp] = *time;
  unique_ = id ? id->unique : Stamp::kNoUnique;
  return {};
}

Result<> EventBuilder::set(Field field, std::string_view text) {
  text = trimmed(text);
  if (text.empty()) return {};
  for (; field != kOther; field = namesakes_[field]) {
    if (field == kStamp)
      TRY(set_commit_stamp(text));
    else if (holds_integer(field))
      integers_[field] = TRY(parse_integer(names()[field], text));
    if (field == kAfter) event_.after.push_back(text);
    texts_[field] = text;
    given_ |= 1U << field;
  }
  return {};
}

void EventBuilder::set_integer(Field field, int64_t value) {
  integers_[field] = value;
  if (field == kStamp) unique_ = Stamp::kNoUnique;
  given_ |= 1U << field;
}

Result<> EventBuilder::add_span(Scope scope, SpanFields fields, OriginNames& timescales) {
  const Edges span{integers_[fields.earliest], integers_[fields.latest]};
  if (span.earliest > span.latest)
    return fail("{} ({}) is above {} ({}). Are they swapped, or has one lost digits?",
                names()[fields.earliest], span.earliest, names()[fields.latest], span.latest);
  if (timescales[scope])
    return fail("{} and {} are spans in the same scope", names()[kEarliest],
                names()[fields.earliest]);
  event_.stamp.spans[scope] = span;
  timescales[scope] = has(fields.timescale) ? texts_[fields.timescale] : "";
  return {};
}

// spanclock_read_all gives zeros for a scope that it could not read, the cluster's included.
bool EventBuilder::has_span(SpanFields fields) const {
  const auto given = [this](Field field) { return has(field) && integers_[field] != 0; };
  return given(fields.earliest) || given(fields.latest);
}

void EventBuilder::drop_unread_span() {
  if (!has_span(kMain) && has_narrower_span()) given_ &= ~(1U << kEarliest | 1U << kLatest);
}

bool EventBuilder::has_span_in_stamps_timescale(Scope scope) const {
  const SpanFields fields = scope == Scope::site ? kSite : kRegion;
  return scope != Scope::cluster && has_span(fields) && has(fields.timescale) &&
         same_name(texts_[fields.timescale], texts_[kTimescale]);
}

tl::unexpected<std::string> EventBuilder::lacks(Field field, std::string_view advice) const {
  const bool may_be_list = schema_->doubts.in_use() && (given_ & ~(1U << kHost)) == 0;
  return fail("this event has no {}{}{}", names()[field],
              may_be_list ? ". If this file is a host's list, it needs a --doubtful of its own, as "
                            "each list does. Or join the lists in one file"
                          : "",
              advice);
}

Result<> EventBuilder::add_narrower_span(Scope scope, SpanFields fields, OriginNames& timescales) {
  if (!has_span(fields)) return {};
  for (const Field field : {fields.earliest, fields.latest, fields.timescale})
    if (!has(field))
      return fail("this event has a span in a narrower scope, but no {}", names()[field]);
  return add_span(scope, fields, timescales);
}

// A record with a commit stamp needs no span of its own.
Result<> EventBuilder::take_edges_from_stamp() {
  if (names()[kStamp].empty())
    return lacks(has(kEarliest) ? kLatest : kEarliest,
                 fmt::format(". If the field has another name, give it with --{}-field. "
                             "For commit stamps or ids, use --stamp-field",
                             has(kEarliest) ? "latest" : "earliest"));
  const int64_t stamp = integers_[kStamp];
  set_integer(kEarliest, names()[kEarliest].empty() ? stamp : earliest_behind(stamp));
  set_integer(kLatest, stamp);
  return {};
}

// Spans and stamps that name no timescale are all related, so they must not be in a narrower scope
// whose timescale the record gives under another name.
Result<> EventBuilder::check_timescale_is_plain() const {
  const bool stamped = !names()[kStamp].empty();
  if (has(kTimescale)) {
    if (texts_[kTimescale] == kNoTimescale && (stamped || !has_narrower_span()))
      return fail("{} is {}, which is that of a read that failed", names()[kTimescale],
                  shown(kNoTimescale));
    return {};
  }
  for (const SpanFields narrower : {kRegion, kSite}) {
    if (!has(narrower.timescale)) continue;
    if (stamped && !names()[kTimescale].empty())
      return fail(
          "this event has a {}, but no {}. Name the timescale of {} with --timescale-field, or "
          "give "
          "that '' if all stamps are in the cluster's",
          names()[narrower.timescale], names()[kTimescale], names()[kStamp]);
    if (!stamped && has_span(kMain) && !has_span(narrower))
      return fail(
          "this event has a {}, but no span in that scope. If it is the timescale of {}, give it "
          "with --timescale-field",
          names()[narrower.timescale], names()[kEarliest]);
  }
  return {};
}

Result<> EventBuilder::take_reboot() {
  for (const Field field : {kRebootFrom, kRebootTo, kRebootDrift})
    if (!has(field)) return lacks(field);
  if (integers_[kRebootDrift] < 1)
    return fail("{} is {}, but must be positive", names()[kRebootDrift], integers_[kRebootDrift]);
  event_.reboot = {{integers_[kRebootFrom], integers_[kRebootTo]}, integers_[kRebootDrift]};
  return {};
}

Result<const Event*> EventBuilder::finish() {
  event_.reboot.reset();
  if (has(kRebootFrom) || has(kRebootTo) || has(kRebootDrift)) TRY(take_reboot());
  event_.margin_ns = integer(kMargin);
  event_.unbroken_since_ns = integer(kUnbrokenSince);
  event_.version = integer(kListFormat);
  event_.id = has(kId) ? texts_[kId] : "";
  event_.host = has(kHost) ? texts_[kHost] : "";
  event_.names_timescale = has(kTimescale);
  event_.seq = integer(kSeq);
  drop_unread_span();
  TRY(check_timescale_is_plain());

  OriginNames timescales;
  const Scope scope = has(kTimescale) ? scope_of_timescale(texts_[kTimescale]) : Scope::cluster;
  const bool stamped = !names()[kStamp].empty();
  if (stamped && !has(kStamp)) return lacks(kStamp);
  if (has_span(kMain) || (stamped ? !has_span_in_stamps_timescale(scope) : !has_narrower_span())) {
    if (!has(kEarliest) || !has(kLatest)) TRY(take_edges_from_stamp());
    TRY(add_span(scope, kMain, timescales));
  }
  TRY(add_narrower_span(Scope::region, kRegion, timescales));
  TRY(add_narrower_span(Scope::site, kSite, timescales));
  event_.stamp.origin = TRY(origins_.origin(timescales));
  if (has(kStamp)) event_.commit_stamp = {integers_[kStamp], event_.stamp.origin[scope], unique_};
  if (names()[kEarliest].empty()) event_.stamp.unique = unique_;
  const Edges widest = event_.stamp.spans[event_.stamp.widest_scope()];
  event_.is_zero = widest == Edges{} || (stamped && integers_[kStamp] == 0);
  event_.is_dated = widest.earliest >= kFirstDateNs && widest.latest < kLastDateNs;

  if (!schema_->doubts.in_use()) return &event_;
  if (event_.host.empty())
    return fail("this event has no {}, so the doubtful windows can't be applied", names()[kHost]);
  schema_->doubts.widen(event_.host, names()[kEarliest].empty(), event_.names_timescale,
                        event_.stamp);
  return &event_;
}

}  // namespace sc::ledger
