#pragma once

// Input is cut into blocks of whole records, so that each can be parsed on its own thread.

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "tools/ledger/csv.h"
#include "tools/ledger/event.h"
#include "tools/ledger/json_line.h"

namespace sc::ledger {

// The most that is read at once.
inline constexpr size_t kBlockSize = kLongestRecord;

struct Source {
  std::string path;  // "-" is standard input
  std::optional<CsvHeader> csv;
  bool bare_carriage_returns = false;  // end its lines

  std::string_view name() const { return path == "-" ? "stdin" : std::string_view(path); }
  // Whether these first bytes are all that the two `find_` functions would look at.
  static bool shows_format(std::string_view text);
  // Goes by the end of the first line.
  void find_line_end(std::string_view text);
  void end_lines_in_line_feeds(std::span<char> text) const;
  // Finds the format from a file's first bytes, and takes a CSV header off their front.
  Result<> find_format(std::string_view& text, const FieldNames& names);
  // The length of the whole records at the front of `text`.
  size_t whole_records(std::string_view text) const;
};

struct Block {
  const Source* source = nullptr;
  Location start;
  std::string_view text;  // followed by kPadding readable bytes
};

class BlockParser {
 public:
  explicit BlockParser(const Schema& schema) : builder_(schema) {}

  // Calls `Result<> take(const Event&)` for each event, up to the first error, whether the
  // block's or its own. That error comes back with the file and the line in front.
  Result<> parse(const Block& block, const auto& take) {
    std::string_view text = block.text;
    for (uint32_t line = 0; !text.empty();) {
      const uint32_t first_line = line;
      builder_.start(block.start.further(line, block.text.size() - text.size()));
      const auto done = next(*block.source, text, line).and_then([&](const Event* event) {
        return event != nullptr ? take(*event) : Result<>{};
      });
      if (!done) return located(done.error(), block, first_line);
    }
    return {};
  }

  // The event that the block starts with, or null.
  const Event* first_event(const Block& block);

 private:
  static Result<> located(std::string_view error, const Block& block, uint32_t line);
  Result<const Event*> next(const Source& source, std::string_view& text, uint32_t& line);

  EventBuilder builder_;
  CsvRecord csv_;
  JsonLine json_;
};

}  // namespace sc::ledger
