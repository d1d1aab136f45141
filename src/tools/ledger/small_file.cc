#include "tools/ledger/small_file.h"

#include <fstream>
#include <iostream>

#include "platform/os/fd.h"
#include "tools/ledger/block.h"

namespace sc::ledger {
namespace {

constexpr size_t kMostMib = 64;

std::vector<std::string_view> ids_in(const CsvRecord& row) {
  std::vector<std::string_view> ids;
  for (const std::string_view cell : row.cells())
    if (!trimmed(cell).empty()) ids.push_back(trimmed(cell));
  return ids;
}

// The first that parts the first row in two, and not within quotes.
char separator_of(std::string_view text) {
  for (std::string_view rest = text; !rest.empty() && trimmed(take_line(rest)).empty();)
    text = rest;
  CsvRecord row;
  for (const char separator : {'\t', ',', ';', '|', ' '}) {
    std::string_view rest = text;
    row.take(rest, separator);
    if (ids_in(row).size() == 2 && std::ranges::count(ids_in(row)[0], '"') % 2 == 0)
      return separator;
  }
  return ',';
}

}  // namespace

Result<std::string> read_small_file(const std::string& path) {
  Source source{path};
  std::ifstream file;
  if (path != "-") file.open(path);
  std::istream& in = path == "-" ? std::cin : file;
  std::string text;
  for (std::array<char, 8192> piece{}; in;) {
    text.append(piece.data(), in.read(piece.data(), piece.size()).gcount());
    if (text.size() > kMostMib << 20)
      return fail("{}: this is longer than the limit of {} MiB", source.name(), kMostMib);
  }
  if (!in.eof()) return fail("{}: {}", source.name(), last_error());
  if (text.find('\0') != std::string::npos)
    return fail("{}: this has NUL bytes, so it is not UTF-8 text", source.name());
  source.find_line_end(text);
  source.end_lines_in_line_feeds(text);
  return text;
}

Result<std::vector<Question>> read_questions(const std::string& path) {
  const std::string all = TRY(read_small_file(path));
  const Source source{path};
  const char separator = separator_of(all);
  std::vector<Question> questions;
  CsvRecord row;
  uint64_t line = 1;
  bool has_header = false;
  for (std::string_view text = all; !text.empty();) {
    std::string at = fmt::format("{}:{}: ", source.name(), line);
    line += row.take(text, separator);
    const auto ids = ids_in(row);
    if (ids.empty()) continue;
    if (ids.size() != 2)
      return fail("{}a row must have two ids with {} between them, but this has {}", at,
                  shown({&separator, 1}), ids.size());
    // Files that were joined repeat their header. With none at the top, these are ids.
    if ((questions.empty() || has_header) && Title(ids[0]).gives("first") &&
        Title(ids[1]).gives("second")) {
      has_header = true;
      continue;
    }
    questions.push_back({std::string(ids[0]), std::string(ids[1]), std::move(at),
                         text.empty() && all.ends_with(ids[1])});
  }
  if (questions.empty()) return fail("{}: this has no pairs", source.name());
  return questions;
}

}  // namespace sc::ledger
