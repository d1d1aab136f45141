#pragma once

// CSV as RFC 4180 has it, with commas, semicolons, tabs or bars between the cells. Many
// programs write such files without quoting, so a quote that can't be RFC 4180's is text.

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "tools/ledger/event.h"

namespace sc::ledger {

inline constexpr size_t kLongestRecord = size_t{1} << 20;
inline constexpr int kMostTitleRows = 50;

struct CsvHeader {
  char separator = ',';
  std::vector<std::string> titles;    // without blank ones at the end
  std::vector<Field> fields;          // of each column, those included
  std::vector<size_t> stamp_columns;  // which no event can do without
};

// Takes the header, and any title rows above it, off the front of `text`.
Result<CsvHeader> take_csv_header(std::string_view& text, const FieldNames& names);

// The length of the whole records at the front of `text`. A quoted cell may hold line breaks.
size_t whole_csv_records(std::string_view text, char separator);

class CsvRecord {
 public:
  // Takes one record off the front of `text`. Returns how many lines it had.
  uint32_t take(std::string_view& text, char separator);
  const std::vector<std::string_view>& cells() const { return cells_; }
  // Null for a row that holds no data, such as a blank one or a repeat of the header.
  Result<const Event*> event(const CsvHeader& header, EventBuilder& builder) const;

 private:
  std::string_view unescaped(std::string_view cell);
  Result<> check_shape(const CsvHeader& header) const;
  Result<> check_is_whole(const CsvHeader& header, const EventBuilder& builder) const;
  Result<> set_fields(const CsvHeader& header, EventBuilder& builder) const;
  bool holds_no_data(const CsvHeader& header) const;

  std::string_view text_;  // of the whole record
  uint32_t lines_ = 0;
  std::vector<size_t> stray_quotes_;  // the cells that begin with a quote, but are not quoted
  std::vector<std::string_view> cells_;
  std::deque<std::string> unescaped_;
};

}  // namespace sc::ledger
