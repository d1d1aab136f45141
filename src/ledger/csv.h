#pragma once

// CSV as RFC 4180 has it, with commas, semicolons, tabs or bars between the cells.

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "ledger/event.h"

namespace sc::ledger {

struct CsvHeader {
  char separator = ',';
  std::vector<std::string> titles;
  std::vector<Field> fields;  // of each column
};

// Takes the header, and any title rows above it, off the front of `text`.
Result<CsvHeader> take_csv_header(std::string_view& text, const FieldNames& names);

// The length of the whole records at the front of `text`. A quoted cell may hold line breaks.
size_t whole_csv_records(std::string_view text, char separator);

class CsvRecord {
 public:
  // Takes one record off the front of `text`. Returns how many line breaks it had.
  Result<uint32_t> take(std::string_view& text, char separator);
  const std::vector<std::string_view>& cells() const { return cells_; }
  // Null for a blank row or a repeat of the header, as joining files leaves.
  Result<const Event*> event(const CsvHeader& header, EventBuilder& builder) const;

 private:
  Result<std::string_view> take_quoted(std::string_view& text);

  std::vector<std::string_view> cells_;
  std::deque<std::string> unescaped_;
};

}  // namespace sc::ledger
