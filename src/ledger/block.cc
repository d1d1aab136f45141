#include "ledger/block.h"

namespace sc::ledger {

Result<> Source::find_format(std::string_view& text, const FieldNames& names) {
  std::string_view rest = text;
  std::string_view first;
  while (first.empty() && !rest.empty()) first = trimmed(take_line(rest));
  if (text.substr(0, 64).find('\0') != std::string_view::npos)
    return fail(
        "this has NUL bytes, so it is not UTF-8 text. Save a UTF-16 file or a workbook as UTF-8 "
        "CSV, and unpack "
        "a compressed one");
  if (first.find('\r') != std::string_view::npos)
    return fail("lines end in a bare carriage return. Convert them with: tr '\\r' '\\n'");
  if (first.starts_with('['))
    return fail(
        "this is a JSON array. `jq -c '.[]'` turns it into one object a line; use jq 1.7 "
        "or later, since older ones round 64-bit integers");
  if (first.empty() || first.starts_with('{')) return {};
  return take_csv_header(text, names).map([this](CsvHeader header) { csv = std::move(header); });
}

size_t Source::whole_records(std::string_view text) const {
  return csv ? whole_csv_records(text, csv->separator) : text.rfind('\n') + 1;
}

Result<const Event*> BlockParser::next(const Source& source, std::string_view& text,
                                       uint32_t& line) {
  if (!source.csv) {
    ++line;
    return json_.event(take_line(text), builder_);
  }
  return csv_.take(text, source.csv->separator).and_then([&](uint32_t breaks) {
    line += breaks;
    return csv_.event(*source.csv, builder_);
  });
}

const Event* BlockParser::event_at(const Block& block, uint32_t line) {
  std::string_view text = block.text;
  for (uint32_t i = 0; i < line; ++i) take_line(text);
  builder_.start({block.index, line});
  return next(*block.source, text, line).value_or(nullptr);
}

}  // namespace sc::ledger
