#include "tools/ledger/block.h"

#include <algorithm>

namespace sc::ledger {
namespace {

std::string_view from_line(const Block& block, uint32_t line) {
  std::string_view text = block.text;
  for (uint32_t i = 0; i < line; ++i) take_line(text);
  return text;
}

// What the first bytes of a file that is no text show it to be.
std::string_view kind_of_binary(std::string_view start) {
  using namespace std::string_view_literals;
  const auto starts = [&](auto... marks) { return (start.starts_with(marks) || ...); };
  const auto all_nul = [&](size_t first) {
    for (size_t at = first; at < start.size(); at += 2) {
      if (start[at] != '\0') return false;
    }
    return true;
  };
  if (starts("\0\0\0\0"sv)) {
    return "It begins with a hole, as a log does that was truncated under a writer that doesn't "
           "append. Take the hole out with `tr -d '\\0'`, and have the writer append";
  }
  if (starts("\xFF\xFE"sv, "\xFE\xFF"sv) || all_nul(0) || all_nul(1))
    return "It looks like UTF-16 or UTF-32; save it as UTF-8";
  if (starts("PK\3\4"sv, "\xD0\xCF\x11\xE0"sv))
    return "It is a workbook or a ZIP archive; save it as UTF-8 CSV, or unpack it";
  if (starts("\x1F\x8B"sv, "\x28\xB5\x2F\xFD"sv, "\xFD\x37zXZ"sv, "BZh"sv))
    return "It is compressed; unpack it";
  return "What it is instead is not known";
}

}  // namespace

bool Source::shows_format(std::string_view text) {
  const std::string_view first = trimmed(take_line(text));
  if (text.empty() || first.empty()) return false;
  return first.starts_with('{') || std::ranges::count(text, '\n') >= kMostTitleRows;
}

void Source::find_line_end(std::string_view text) {
  const size_t end = text.find_first_of("\r\n");
  const size_t next = text.find_first_not_of('\r', end);
  bare_carriage_returns = next != std::string_view::npos && text[next] != '\n';
}

void Source::end_lines_in_line_feeds(std::span<char> text) const {
  if (bare_carriage_returns) std::ranges::replace(text, '\r', '\n');
}

Result<> Source::find_format(std::string_view& text, const FieldNames& names) {
  std::string_view rest = text;
  std::string_view first;
  while (first.empty() && !rest.empty()) first = trimmed(take_line(rest));
  if (const auto start = text.substr(0, 64); start.find('\0') != std::string_view::npos)
    return fail("this has NUL bytes, so it is not UTF-8 text. {}", kind_of_binary(start));
  if (first == "[" || (first.starts_with('[') && trimmed(first.substr(1)).starts_with('{')))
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
  line += csv_.take(text, source.csv->separator);
  return csv_.event(*source.csv, builder_);
}

Result<> BlockParser::located(std::string_view error, const Block& block, uint32_t line) {
  std::string_view text = from_line(block, line);
  const bool mixed = trimmed(take_line(text)).find('\r') != std::string_view::npos;
  return fail("{}:{}: {}{}", block.source->name(), block.start.line() + line, error,
              mixed ? ". This line holds a bare carriage return, which ends a line only in a file "
                      "whose first line ends in one"
                    : "");
}

const Event* BlockParser::first_event(const Block& block) {
  std::string_view text = block.text;
  uint32_t line = 0;
  builder_.start(block.start);
  return next(*block.source, text, line).value_or(nullptr);
}

}  // namespace sc::ledger
