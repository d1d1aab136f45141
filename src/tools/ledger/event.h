#pragma once

// One record of a ledger, whatever its format.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/result.h"
#include "tools/ledger/doubts.h"
#include "tools/ledger/timescales.h"

namespace sc::ledger {

enum Field : uint8_t {
  kId,
  kHost,
  kEarliest,
  kLatest,
  kSeq,
  kAfter,
  kTimescale,
  kRegionEarliest,
  kRegionLatest,
  kRegionTimescale,
  kSiteEarliest,
  kSiteLatest,
  kSiteTimescale,
  kStamp,
  kRebootFrom,  // the rest are of a host's list
  kRebootTo,
  kRebootDrift,
  kMargin,
  kUnbrokenSince,
  kListFormat,
  kOther
};

constexpr bool holds_integer(Field field) {
  return field == kEarliest || field == kLatest || field == kSeq || field == kRegionEarliest ||
         field == kRegionLatest || field == kSiteEarliest || field == kSiteLatest ||
         (field >= kStamp && field != kOther);
}

// What the ledger calls each field. A field with an empty name is not read, and several fields may
// have one name. kStamp is a commit stamp or an id. If the edges have no names, it stands for a
// single instant, so that the order of the spans is the serial order of the stamps.
using FieldNames = std::array<std::string, kOther>;

inline FieldNames usual_field_names() {
  return {"id",
          "host",
          "earliest_ns",
          "latest_ns",
          "seq",
          "after",
          "timescale",
          "region_earliest_ns",
          "region_latest_ns",
          "region_timescale",
          "site_earliest_ns",
          "site_latest_ns",
          "site_timescale"};
}

// Ignores letter case, and takes a space or a hyphen for an underscore. An empty name is no match.
bool same_name(std::string_view a, std::string_view b);

// A column's title, or a key. Spaces and a leading # are no part of the name that it gives.
class Title {
 public:
  explicit Title(std::string_view text);
  bool gives(std::string_view name) const;

 private:
  std::string_view trimmed_;
  std::string_view unmarked_;
};

// The first of the fields that have this title.
Field field_named(std::string_view title, const FieldNames& names);

// What all the threads that read one ledger share.
struct Schema {
  FieldNames names;
  Doubts doubts;
  mutable Timescales timescales;
};

struct CommitStamp {
  int64_t time = 0;
  uint16_t timescale = 0;  // its number
  uint64_t unique = Stamp::kNoUnique;

  bool operator==(const CommitStamp&) const = default;
};

// Its texts last until the next record is read.
struct Event {
  Stamp stamp;
  std::optional<CommitStamp> commit_stamp;
  std::optional<int64_t> seq;
  std::string_view id;
  std::string_view host;
  bool names_timescale = false;
  bool is_zero = false;   // its only span is, or its commit stamp
  bool is_dated = false;  // its time may be a real cluster's
  std::vector<std::string_view> after;
  std::optional<Doubts::Reboot> reboot;  // these four are of a host's list
  std::optional<int64_t> margin_ns;
  std::optional<int64_t> unbroken_since_ns;
  std::optional<int64_t> version;
};

// Gathers one record's fields into an Event.
class EventBuilder {
 public:
  explicit EventBuilder(const Schema& schema);

  const FieldNames& names() const { return schema_->names; }
  // Whether a verdict can depend on this field.
  bool decides(Field field) const {
    return field != kOther && (field != kHost || schema_->doubts.in_use());
  }
  void start(Location place);
  // Sets the later fields of the same name too. Blank text counts as a missing field.
  Result<> set(Field field, std::string_view text);
  // Whether `set_integer` will do in place of `set`.
  bool takes_integer(Field field) const {
    return holds_integer(field) && namesakes_[field] == kOther;
  }
  void set_integer(Field field, int64_t value);
  Result<const Event*> finish();

 private:
  struct SpanFields {
    Field earliest;
    Field latest;
    Field timescale;
  };
  static constexpr SpanFields kMain{kEarliest, kLatest, kTimescale};
  static constexpr SpanFields kRegion{kRegionEarliest, kRegionLatest, kRegionTimescale};
  static constexpr SpanFields kSite{kSiteEarliest, kSiteLatest, kSiteTimescale};

  bool has(Field field) const { return (given_ >> field & 1U) != 0; }
  std::optional<int64_t> integer(Field field) const {
    return has(field) ? std::optional(integers_[field]) : std::nullopt;
  }
  bool has_span(SpanFields fields) const;
  bool has_narrower_span() const { return has_span(kRegion) || has_span(kSite); }
  bool has_span_in_stamps_timescale(Scope scope) const;
  void drop_unread_span();
  tl::unexpected<std::string> lacks(Field field, std::string_view advice = "") const;
  Result<> set_commit_stamp(std::string_view text);
  Result<> check_timescale_is_plain() const;
  Result<> take_edges_from_stamp();
  Result<> take_reboot();
  Result<> add_span(Scope scope, SpanFields fields, OriginNames& timescales);
  Result<> add_narrower_span(Scope scope, SpanFields fields, OriginNames& timescales);

  const Schema* schema_;
  std::array<Field, kOther> namesakes_{};  // the next field of the same name, or kOther
  OriginCache origins_;

  Event event_;
  unsigned given_ = 0;  // a bit for each field
  std::array<int64_t, kOther> integers_{};
  uint64_t unique_ = Stamp::kNoUnique;  // of the commit stamp
  std::array<std::string_view, kOther> texts_;
};

// Without the blanks around it, or the byte order mark that some programs put before a file.
constexpr std::string_view trimmed(std::string_view text) {
  const auto blank = [](char c) { return c == ' ' || c == '\t' || c == '\r'; };
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  while (!text.empty() && blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && blank(text.back())) text.remove_suffix(1);
  return text;
}

// Takes a line off the front of `text`, and returns it without its line feed.
std::string_view take_line(std::string_view& text);
// For a message: in quotes, cut short, and with control characters escaped.
std::string shown(std::string_view text);
// The time of an id from spanclock_next_id, written as text or as a UUID.
std::optional<int64_t> time_of_id(std::string_view text);
// Why a number with a fraction or an exponent is no use.
std::string rounded_number(std::string_view name, std::string_view text);

}  // namespace sc::ledger
