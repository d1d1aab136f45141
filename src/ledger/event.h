#pragma once

// One record of a ledger, whatever its format.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace sc::ledger {

enum Field : uint8_t { kId, kHost, kEarliest, kLatest, kSeq, kAfter, kOther };

// What the ledger calls each field. A field with an empty name is not read. If both edges
// have one name, it is that of a commit stamp, which stands for a single instant.
using FieldNames = std::array<std::string, kOther>;

// Ignores letter case and surrounding blanks, and takes a space or a hyphen for an underscore.
Field field_named(std::string_view name, const FieldNames& names);

// Where a record starts, in eight bytes. Places sort as the input does.
struct Place {
  uint32_t block = 0;
  uint32_t line = 0;  // within the block, from 0

  auto operator<=>(const Place&) const = default;
};

// All that is kept of an event while its order is judged. Edges may be any 64-bit integers.
struct Stamp {
  int64_t earliest = 0;
  int64_t latest = 0;
  Place place;

  bool same_span(const Stamp& other) const {
    return earliest == other.earliest && latest == other.latest;
  }
};

// Its texts last until the next record is read.
struct Event {
  Stamp stamp;
  std::optional<int64_t> seq;
  std::string_view id;
  std::string_view host;
  std::vector<std::string_view> after;
};

// Gathers one record's fields into an Event.
class EventBuilder {
 public:
  explicit EventBuilder(const FieldNames& names) : names_(&names) {}

  const FieldNames& names() const { return *names_; }
  void start(Place place);
  // Blank text counts as a missing field.
  Result<> set(Field field, std::string_view text);
  void set_integer(Field field, int64_t value);
  Result<const Event*> finish();

 private:
  const FieldNames* names_;
  Event event_;
  std::optional<int64_t> earliest_;
  std::optional<int64_t> latest_;
};

constexpr bool holds_integer(Field field) {
  return field == kEarliest || field == kLatest || field == kSeq;
}

// Without the blanks around it, or the byte order mark that some programs put before a file.
std::string_view trimmed(std::string_view text);
// Takes a line off the front of `text`, and returns it without its line feed.
std::string_view take_line(std::string_view& text);
// For a message: in quotes, cut short, and with control characters escaped.
std::string shown(std::string_view text);
// Why a number with a fraction or an exponent is no use.
std::string rounded_number(std::string_view name, std::string_view text);

}  // namespace sc::ledger
