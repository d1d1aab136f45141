#pragma once

// Strict reading of a TOML file. Read every key that you know, then call `finish` once: it reports
// the first bad value, else a key that nobody asked for, else a missing one, with file and line.
// Until then a getter returns nothing for a key that is absent or bad.

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/result.h"
#include "common/time/units.h"
#include "platform/os/files.h"

namespace sc {

class Table {
 public:
  static Result<Table> load(const Path& file);
  // `file` is for messages and relative paths.
  static Result<Table> parse(std::string_view content, const Path& file);

  bool has(std::string_view key) const;
  void require(std::initializer_list<std::string_view> keys) const;

  std::optional<bool> flag(std::string_view key) const;
  std::optional<int64_t> integer(std::string_view key, int64_t least, int64_t most) const;
  std::optional<double> number(std::string_view key, double least, double most) const;
  // A number of `unit`s, between `least` and `most` of them: duration("frame_ms", 1ms, 5, 1000).
  std::optional<Duration> duration(std::string_view key, Duration unit, double least,
                                   double most) const;
  std::optional<std::string> text(std::string_view key) const;
  // The index of the text among `choices`.
  std::optional<size_t> choice(std::string_view key,
                               const std::vector<std::string_view>& choices) const;
  // Absolute; a relative one starts from the file's folder.
  std::optional<Path> path(std::string_view key) const;
  // A single value counts as a list of one.
  std::optional<std::vector<std::string>> texts(std::string_view key) const;
  std::optional<std::vector<double>> numbers(std::string_view key, double least, double most) const;

  Table table(std::string_view key) const;                // [key]; an empty table if absent
  std::vector<Table> tables(std::string_view key) const;  // [[key]]

  // Records "FILE:LINE: `key` PROBLEM". With an empty key, the problem is the whole table's.
  void reject(std::string_view key, std::string_view problem) const;

  // `value`, unless the file has an error.
  template <class T>
  Result<T> finish(T value) const {
    return finish().map([&] { return std::move(value); });
  }
  // For the whole file, whichever of its tables it is called on.
  Result<> finish() const;

 private:
  struct Document;
  struct Section;
  Table(std::shared_ptr<Document> document, Section* section)
      : document_(std::move(document)), section_(section) {}

  std::shared_ptr<Document> document_;
  Section* section_;
};

// `text` as a TOML string, with its quotes.
std::string toml_string(std::string_view text);
// A list of such strings, one to a line.
std::string toml_list(const std::vector<std::string>& texts);

}  // namespace sc
