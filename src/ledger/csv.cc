#include "ledger/csv.h"

#include <algorithm>
#include <span>

namespace sc::ledger {
namespace {

constexpr size_t kNone = std::string_view::npos;
constexpr int kMostTitleRows = 50;

bool is_blank(std::string_view cell) { return trimmed(cell).empty(); }

// Where the quoted cell that opens at `open` closes, passing over doubled quotes.
size_t closing_quote(std::string_view text, size_t open) {
  size_t at = text.find('"', open + 1);
  while (at != kNone && text.substr(at + 1).starts_with('"')) at = text.find('"', at + 2);
  return at;
}

// A quote opens a cell only at the cell's start. Elsewhere it is text, as in: 5" disk.
// Returns where the text after it starts to count again: past the closing quote, or past the cell.
size_t past_quote(std::string_view text, size_t quote, char separator) {
  const auto ends_cell = [separator](char c) { return c == separator || c == '\n'; };
  size_t start = quote;
  while (start > 0 && !ends_cell(text[start - 1])) --start;
  if (!is_blank(text.substr(start, quote - start)))
    return std::find_if(text.begin() + quote, text.end(), ends_cell) - text.begin();
  const size_t close = closing_quote(text, quote);
  return close == kNone ? kNone : close + 1;
}

Result<CsvHeader> checked(CsvHeader header, const FieldNames& names) {
  for (const Field field : header.fields)
    if (field != kOther && std::ranges::count(header.fields, field) > 1)
      return fail("the header has two columns named {}", names[field]);
  return header;
}

Result<> set_references(std::string_view list, EventBuilder& builder) {
  for (size_t end = 0; end != kNone; list.remove_prefix(end + 1)) {
    end = list.find(';');
    if (auto set = builder.set(kAfter, list.substr(0, end)); !set) return set;
  }
  return {};
}

}  // namespace

Result<CsvHeader> take_csv_header(std::string_view& text, const FieldNames& names) {
  const std::string start = shown(trimmed(text.substr(0, text.find('\n'))));
  CsvRecord record;
  for (int row = 0; row < kMostTitleRows && !text.empty(); ++row) {
    const std::string_view line = take_line(text);
    for (const char separator : {',', ';', '\t', '|'}) {
      std::string_view rest = line;
      if (!record.take(rest, separator)) continue;
      CsvHeader header{separator};
      for (const std::string_view cell : record.cells()) {
        header.titles.emplace_back(trimmed(cell));
        header.fields.push_back(field_named(cell, names));
      }
      while (!header.titles.empty() && header.titles.back().empty()) header.titles.pop_back();
      if (std::ranges::count(header.fields, field_named(names[kEarliest], names)) > 0 &&
          std::ranges::count(header.fields, field_named(names[kLatest], names)) > 0)
        return checked(std::move(header), names);
    }
  }
  return fail(
      "this starts with {}, so is not JSON Lines, and is not CSV with a header that names {} and "
      "{}. If the columns have "
      "other names, give them with --earliest-field and --latest-field, or --stamp-field",
      start, names[kEarliest], names[kLatest]);
}

size_t whole_csv_records(std::string_view text, char separator) {
  size_t whole = 0;
  for (size_t from = 0;;) {
    const size_t quote = text.find('"', from);
    const size_t line_end = text.substr(from, quote - from).rfind('\n');
    if (line_end != kNone) whole = from + line_end + 1;
    if (quote == kNone) return whole;
    from = past_quote(text, quote, separator);
    if (from == kNone) return whole;
  }
}

Result<std::string_view> CsvRecord::take_quoted(std::string_view& text) {
  const size_t open = text.find('"');
  const size_t close = closing_quote(text, open);
  if (close == kNone) return fail("a quote is opened and never closed");
  const std::string_view cell = text.substr(open + 1, close - open - 1);
  text.remove_prefix(close + 1);
  if (cell.find('"') == kNone) return cell;
  std::string& plain = unescaped_.emplace_back();
  for (size_t i = 0; i < cell.size(); i += cell[i] == '"' ? 2 : 1) plain += cell[i];
  return plain;
}

Result<uint32_t> CsvRecord::take(std::string_view& text, char separator) {
  cells_.clear();
  unescaped_.clear();
  uint32_t breaks = 0;
  std::string_view line = text.substr(0, text.find('\n'));
  for (;;) {
    std::string_view cell = line.substr(0, line.find(separator));
    size_t length = cell.size();
    if (trimmed(cell).starts_with('"')) {
      const auto inside = take_quoted(text);
      if (!inside) return tl::unexpected(inside.error());
      cell = *inside;
      breaks += std::ranges::count(cell, '\n');
      line = text.begin() <= line.end() ? std::string_view(text.begin(), line.end())
                                        : text.substr(0, text.find('\n'));
      length = std::min(line.find(separator), line.size());
      if (!is_blank(line.substr(0, length)))
        return fail("{} follows a closing quote", shown(line.substr(0, length)));
    }
    cells_.push_back(cell);
    text.remove_prefix(std::min(text.size(), length + 1));
    if (length == line.size()) return breaks + 1;
    line.remove_prefix(length + 1);
  }
}

Result<const Event*> CsvRecord::event(const CsvHeader& header, EventBuilder& builder) const {
  const size_t columns = header.titles.size();
  if (std::ranges::all_of(cells_, is_blank)) return nullptr;
  if (cells_.size() < columns ||
      !std::all_of(cells_.begin() + static_cast<ptrdiff_t>(columns), cells_.end(), is_blank))
    return fail("this row has {} cells, but the header has {}. Is it cut short, or a {} unquoted?",
                cells_.size(), columns, shown({&header.separator, 1}));
  for (size_t i = 0; i < columns; ++i) {
    const Field field = header.fields[i];
    if (field == kOther) continue;
    const auto set =
        field == kAfter ? set_references(cells_[i], builder) : builder.set(field, cells_[i]);
    if (set) continue;
    if (std::ranges::equal(header.titles, std::span(cells_).first(columns), {}, {}, trimmed))
      return nullptr;
    return tl::unexpected(set.error());
  }
  return builder.finish();
}

}  // namespace sc::ledger
