#include "tools/ledger/csv.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>
#include <span>
#include <utility>

namespace sc::ledger {
namespace {

constexpr size_t kNone = std::string_view::npos;
constexpr size_t kMostDigits = 19;
constexpr std::string_view kNullOfCopy = "\\N";  // as PostgreSQL and MySQL write a missing value

bool is_blank(std::string_view cell) { return trimmed(cell).empty(); }

// Where the quoted cell that opens at `open` closes, passing over doubled quotes.
size_t closing_quote(std::string_view text, size_t open) {
  size_t at = text.find('"', open + 1);
  while (at != kNone && text.substr(at + 1).starts_with('"')) at = text.find('"', at + 2);
  return at;
}

size_t end_of_cell(std::string_view text, size_t from, char separator) {
  while (from < text.size() && text[from] != separator && text[from] != '\n') ++from;
  return from;
}

// A quote opens a cell only at the cell's start. Elsewhere it is text, as in: 5" disk.
bool starts_cell(std::string_view text, size_t quote, char separator) {
  size_t start = quote;
  while (start > 0 && text[start - 1] != separator && text[start - 1] != '\n') --start;
  return is_blank(text.substr(start, quote - start));
}

// Likewise a quote closes a cell only at its end, and not in: "Soon," she said.
bool ends_cell(std::string_view text, size_t quote, char separator) {
  return quote != kNone &&
         is_blank(text.substr(quote + 1, end_of_cell(text, quote + 1, separator) - quote - 1));
}

bool is_stamp(std::string_view cell) {
  cell = trimmed(cell);
  if (cell.size() >= 2 && cell.starts_with('"')) cell = cell.substr(1, cell.size() - 2);
  return (!cell.empty() && cell.find_first_not_of("+-0123456789") == kNone) || time_of_id(cell);
}

// As every stamp is, but a fake clock's.
bool is_date(std::string_view cell) {
  return is_stamp(cell) && trimmed(cell).size() >= kMostDigits;
}

bool is_missing(std::string_view cell) {
  cell = trimmed(cell);
  return cell.empty() || cell == kNullOfCopy || cell == "NULL";
}

// Whether this line has stamps where a row has them, if quotes are taken for text. It may have
// separators to spare, so the columns are counted from either end.
bool looks_like_row(std::string_view line, const CsvHeader& header,
                    bool (*fits)(std::string_view) = is_stamp) {
  if (std::cmp_less(std::ranges::count(line, header.separator), header.stamp_columns.back()))
    return false;
  std::vector<std::string_view> cells;
  for (size_t end = 0; end != kNone; line.remove_prefix(end + 1)) {
    end = line.find(header.separator);
    cells.push_back(line.substr(0, end));
  }
  const auto has_stamps = [&](size_t shift) {
    return std::ranges::all_of(header.stamp_columns,
                               [&](size_t column) { return fits(cells[column + shift]); });
  };
  return has_stamps(0) ||
         (cells.size() > header.fields.size() && has_stamps(cells.size() - header.fields.size()));
}

// It may lack its stamps, which is an error. A line that is blank or short of cells is no row.
bool looks_like_whole_row(std::string_view line, const CsvHeader& header) {
  return !is_blank(line) &&
         std::cmp_greater_equal(std::ranges::count(line, header.separator) + 1,
                                header.titles.size()) &&
         (looks_like_row(line, header) || looks_like_row(line, header, is_missing));
}

// What psql and its like print around a table: a rule, "(2 rows)" or "2 rows in set (0.01 sec)".
bool is_frame(std::string_view line) {
  if (line.find_first_not_of("-+|: \t") == kNone) return line.find("--") != kNone;
  const size_t gap = line.find_first_not_of("0123456789", 1);
  if (gap != kNone && line.ends_with(" sec)"))
    return line.substr(gap).starts_with(" rows in set") ||
           line.substr(gap).starts_with(" row in set");
  return line.starts_with('(') && line.ends_with(')') && gap > 1 && line[gap] == ' ' &&
         line.find_first_of("0123456789,;\t|", gap) == kNone;
}

// The names of the columns that no event can do without.
std::vector<std::string> stamp_names(const FieldNames& names) {
  if (!names[kStamp].empty()) return {names[kStamp]};
  return {names[kEarliest], names[kLatest]};
}

std::optional<CsvHeader> as_header(std::string_view line, char separator, const FieldNames& names) {
  CsvRecord record;
  record.take(line, separator);
  CsvHeader header{separator};
  for (const std::string_view cell : record.cells()) {
    header.titles.emplace_back(trimmed(cell));
    header.fields.push_back(field_named(cell, names));
  }
  while (!header.titles.empty() && header.titles.back().empty()) header.titles.pop_back();
  for (const std::string& name : stamp_names(names)) {
    const auto found = std::ranges::find_if(
        header.titles, [&](const std::string& title) { return Title(title).gives(name); });
    if (found == header.titles.end()) return std::nullopt;
    header.stamp_columns.push_back(found - header.titles.begin());
  }
  std::ranges::sort(header.stamp_columns);
  return header;
}

// `above` is passed over as a title, so it must hold no event.
Result<CsvHeader> checked(CsvHeader header, std::string_view above, const FieldNames& names) {
  for (const Field field : header.fields)
    if (field != kOther && std::ranges::count(header.fields, field) > 1)
      return fail("the header has two columns named {}", names[field]);
  for (int number = 1; !above.empty(); ++number) {
    const std::string_view line = take_line(above);
    if (looks_like_row(line, header) || trimmed(line).starts_with('{'))
      return fail("line {}, {}, looks like an event, but stands above the header", number,
                  shown(trimmed(line)));
  }
  return header;
}

// The value of a cell of digits alone, as nearly every number is. It reads eight at a time.
std::optional<int64_t> plain_integer(std::string_view cell) {
  static_assert(std::endian::native == std::endian::little);
  constexpr uint64_t kEachByte = 0x0101'0101'0101'0101;
  if (cell.empty() || cell.size() > kMostDigits) return std::nullopt;
  uint64_t value = 0;
  for (uint64_t digits = 0; cell.size() >= sizeof digits; cell.remove_prefix(sizeof digits)) {
    std::memcpy(&digits, cell.data(), sizeof digits);
    digits ^= kEachByte * '0';
    if (((digits | (digits + kEachByte * 6)) & kEachByte * 0xF0) != 0) return std::nullopt;
    digits = (digits * 10 + (digits >> 8)) & 0x00FF'00FF'00FF'00FF;
    digits = (digits * 100 + (digits >> 16)) & 0x0000'FFFF'0000'FFFF;
    value = value * 100'000'000 + static_cast<uint32_t>(digits * 10'000 + (digits >> 32));
  }
  for (const char c : cell) {
    if (c < '0' || c > '9') return std::nullopt;
    value = value * 10 + (c - '0');
  }
  if (!std::in_range<int64_t>(value)) return std::nullopt;
  return static_cast<int64_t>(value);
}

Result<> set_references(std::string_view list, EventBuilder& builder) {
  for (size_t end = 0; end != kNone; list.remove_prefix(end + 1)) {
    end = list.find(';');
    TRY(builder.set(kAfter, list.substr(0, end)));
  }
  return {};
}

}  // namespace

Result<CsvHeader> take_csv_header(std::string_view& text, const FieldNames& names) {
  const std::string_view all = text;
  for (int row = 0; row < kMostTitleRows && !text.empty(); ++row) {
    const std::string_view above = all.substr(0, all.size() - text.size());
    const std::string_view line = take_line(text);
    for (const char separator : {',', ';', '\t', '|'})
      if (auto header = as_header(line, separator, names))
        return checked(std::move(*header), above, names);
  }
  return fail(
      "this starts with {}, so is not JSON Lines, and is not CSV with a header that names {}. If "
      "the columns have other names, give them with --earliest-field and --latest-field, or "
      "--stamp-field",
      shown(trimmed(all.substr(0, all.find('\n')))), fmt::join(stamp_names(names), " and "));
}

size_t whole_csv_records(std::string_view text, char separator) {
  size_t whole = 0;
  for (size_t from = 0;;) {
    const size_t quote = text.find('"', from);
    const size_t line_end = text.substr(from, quote - from).rfind('\n');
    if (line_end != kNone) whole = from + line_end + 1;
    if (quote == kNone) return whole;
    from = quote;
    if (starts_cell(text, quote, separator)) {
      const size_t close = closing_quote(text, quote);
      // It may yet close in the next block, unless its record is already as long as any may be.
      if (close == kNone && text.size() - whole < kLongestRecord) return whole;
      if (ends_cell(text, close, separator)) from = close;
    }
    from = end_of_cell(text, from, separator);
  }
}

std::string_view CsvRecord::unescaped(std::string_view cell) {
  if (cell.find('"') == kNone) return cell;
  std::string& plain = unescaped_.emplace_back();
  for (size_t i = 0; i < cell.size(); i += cell[i] == '"' ? 2 : 1) plain += cell[i];
  return plain;
}

uint32_t CsvRecord::take(std::string_view& text, char separator) {
  cells_.clear();
  unescaped_.clear();
  stray_quotes_.clear();
  text_ = text;
  lines_ = 1;
  std::string_view line = text.substr(0, text.find('\n'));
  for (;;) {
    std::string_view cell = line.substr(0, line.find(separator));
    size_t length = cell.size();
    if (trimmed(cell).starts_with('"')) {
      const size_t open = cell.find('"');
      const size_t room = kLongestRecord - std::min(kLongestRecord, text_.size() - text.size());
      const size_t close = closing_quote(text.substr(0, room), open);
      if (ends_cell(text, close, separator)) {
        cell = unescaped(text.substr(open + 1, close - open - 1));
        length = end_of_cell(text, close, separator);
        if (close > line.size()) {
          lines_ += std::ranges::count(cell, '\n');
          line = text.substr(0, text.find('\n', close));
        }
      } else {
        stray_quotes_.push_back(cells_.size());
      }
    }
    cells_.push_back(cell);
    text.remove_prefix(std::min(text.size(), length + 1));
    if (length == line.size()) break;
    line.remove_prefix(length + 1);
  }
  text_.remove_suffix(text.size());
  return lines_;
}

Result<> CsvRecord::check_shape(const CsvHeader& header) const {
  // In a file without quoting, two rows' quotes may pair up and swallow all between them.
  if (lines_ > 1) {
    // Beside a real date, a small number alone is no stamp, but part of the cell's text.
    const size_t stamp = header.stamp_columns.front();
    const auto fits = stamp < cells_.size() && is_date(cells_[stamp]) ? is_date : is_stamp;
    int rows = 0;
    for (std::string_view rest = text_; !rest.empty();) {
      const std::string_view line = take_line(rest);
      // Only the last line can hold the record's own later stamps.
      const bool begins_row = !rest.empty() && looks_like_row(line, header, fits);
      rows += begins_row || looks_like_whole_row(line, header) ? 1 : 0;
    }
    if (rows > 1)
      return fail(
          "quotes join this line and the next {} into one row, but {} of them look like rows "
          "themselves. Export the ledger without that column, or with its quotes doubled, as "
          "`psql --csv` does",
          lines_ - 1, rows);
  }
  const size_t columns = header.titles.size();
  // A blank cell too many may be the last column's, pushed along by a separator in an earlier
  // cell. That can't be if the last column is never blank.
  const bool may_be_longer = header.stamp_columns.back() + 1 == columns;
  const bool too_few = cells_.size() < columns;
  const bool fits = !too_few && (cells_.size() <= header.fields.size() || may_be_longer) &&
                    std::ranges::all_of(std::span(cells_).subspan(columns), is_blank);
  for (const size_t column : stray_quotes_)
    if (!fits || header.fields[column] != kOther)
      return fail(
          "{} begins with a quote that is never closed within the limit of 1 MiB, or has text "
          "after its closing quote",
          shown(cells_[column]));
  if (fits) return {};
  std::string_view rest = text_;
  return fail("{} has {} cells, but the header has {}. {}", shown(trimmed(take_line(rest))),
              cells_.size(), columns,
              too_few && !text_.ends_with('\n')
                  ? "The file ends in this line, so it may be cut short"
                  : fmt::format("Every line below the header must be a row, and a cell that holds "
                                "a {} must be in quotes",
                                too_few ? "line break" : shown({&header.separator, 1})));
}

// A file that was cut off within its last cell differs from a whole one only by its last line
// break.
Result<> CsvRecord::check_is_whole(const CsvHeader& header, const EventBuilder& builder) const {
  if (text_.ends_with('\n') || text_.ends_with('\r') || cells_.size() != header.titles.size())
    return {};
  const Field field = header.fields[cells_.size() - 1];
  const std::string_view cell = trimmed(cells_.back());
  const bool whole = text_.ends_with('"') || (field != kAfter && time_of_id(cell)) ||
                     (holds_integer(field) && cell.size() == kMostDigits && is_stamp(cell));
  if (whole || !builder.decides(field)) return {};
  return fail(
      "the file ends without a line break, so this {} may be cut short. If the file is whole, add "
      "one",
      builder.names()[field]);
}

Result<> CsvRecord::set_fields(const CsvHeader& header, EventBuilder& builder) const {
  for (size_t i = 0; i < header.titles.size(); ++i) {
    const Field field = header.fields[i];
    const auto value = builder.takes_integer(field) ? plain_integer(cells_[i]) : std::nullopt;
    if (value) builder.set_integer(field, *value);
    if (value || field == kOther || is_missing(cells_[i])) continue;
    TRY(field == kAfter ? set_references(cells_[i], builder) : builder.set(field, cells_[i]));
  }
  return {};
}

bool CsvRecord::holds_no_data(const CsvHeader& header) const {
  std::string_view rest = text_;
  if (lines_ == 1 && is_frame(trimmed(take_line(rest)))) return true;
  std::span cells(cells_);
  while (!cells.empty() && is_blank(cells.back())) cells = cells.first(cells.size() - 1);
  return std::ranges::equal(header.titles, cells, {}, {}, trimmed);
}

Result<const Event*> CsvRecord::event(const CsvHeader& header, EventBuilder& builder) const {
  if (std::ranges::all_of(cells_, is_blank)) return nullptr;
  const bool plain = lines_ == 1 && stray_quotes_.empty() && cells_.size() == header.titles.size();
  const Result<> shape = plain ? Result<>{} : check_shape(header);
  const Result<> read = shape ? set_fields(header, builder) : shape;
  auto event = read ? builder.finish() : tl::unexpected(read.error());
  if (!event && holds_no_data(header)) return nullptr;
  if (event) TRY(check_is_whole(header, builder));
  return event;
}

}  // namespace sc::ledger
