#include "config/table.h"

#include <algorithm>
#include <cmath>
#include <deque>

// Compiled in, so that the agent links statically and servers need one library less.
#define TOML_ENABLE_FORMATTERS 0
// Version 3.3 asserts, or under NDEBUG assumes, that no table header is like `[=`. Left to go on,
// it reports such a header properly.
#undef NDEBUG
#define TOML_ASSERT(condition) static_assert(true)
#include <toml++/toml.h>

#include "config/suggest.h"

namespace sc {

// One table of the file, and the keys that were asked of it.
struct Table::Place {
  const toml::table* table = nullptr;
  std::string title;  // such as "[[server]]"; empty at the top
  std::vector<std::string> known;

  const toml::node* ask(std::string_view key) {
    if (std::ranges::count(known, key) == 0) known.emplace_back(key);
    return table->get(key);
  }
};

struct Table::Document {
  Path file;
  toml::table root;
  std::deque<toml::table> absent;  // stand-ins for tables that the file leaves out
  std::deque<Place> places;
  std::optional<std::string> bad_value;
  std::optional<std::string> missing_key;

  std::string at(const toml::source_region& source) const {
    return fmt::format("{}:{}", file.native(), std::max<uint32_t>(source.begin.line, 1));
  }

  Place* place_of(const toml::table& table, std::string title) {
    const auto found = std::ranges::find(places, &table, &Place::table);
    return found != places.end() ? &*found : &places.emplace_back(Place{&table, std::move(title)});
  }

  std::optional<std::string> unknown_key() const {
    for (const Place& place : places) {
      for (const auto& [key, value] : *place.table) {
        if (std::ranges::count(place.known, key.str()) != 0) continue;
        return fmt::format("{}: unknown key `{}`{}{}; {}", at(key.source()), key.str(),
                           place.title.empty() ? "" : " in ", place.title,
                           suggest(key.str(), place.known));
      }
    }
    return std::nullopt;
  }
};

namespace {

std::optional<double> number_in(const toml::node& node, double least, double most) {
  if (!node.is_number()) return std::nullopt;
  const auto value = node.value<double>();
  return value && *value >= least && *value <= most ? value : std::nullopt;
}

std::optional<std::string> text_in(const toml::node& node) {
  auto value = node.value_exact<std::string>();
  return value && value->find('\0') == std::string::npos ? value : std::nullopt;
}

template <class Convert>
auto list_in(const toml::node& node, const Convert& convert)
    -> std::optional<std::vector<typename decltype(convert(node))::value_type>> {
  std::vector<typename decltype(convert(node))::value_type> values;
  const auto append = [&](const toml::node& item) {
    const auto value = convert(item);
    if (value) values.push_back(*value);
    return value.has_value();
  };
  const toml::array* array = node.as_array();
  if (array ? std::all_of(array->begin(), array->end(), append) : append(node)) return values;
  return std::nullopt;
}

// Converts the value of `key`, if it has one, or else rejects it as not being what was `wanted`.
template <class Convert>
auto converted(const Table& table, std::string_view key, const toml::node* node,
               std::string_view wanted, const Convert& convert) -> decltype(convert(*node)) {
  if (node == nullptr) return std::nullopt;
  auto value = convert(*node);
  if (!value) table.reject(key, fmt::format("must be {}", wanted));
  return value;
}

}  // namespace

Result<Table> Table::load(const Path& file) {
  return read_file(file).and_then([&](const std::string& content) { return parse(content, file); });
}

Result<Table> Table::parse(std::string_view content, const Path& file) {
  if (content.starts_with("\xff\xfe") || content.starts_with("\xfe\xff")) {
    return fail("{}: the file is UTF-16; save it as UTF-8", file.native());
  }
  auto document = std::make_shared<Document>();
  document->file = file;
  try {
    document->root = toml::parse(content);
  } catch (const toml::parse_error& error) {
    return fail("{}: not valid TOML: {}", document->at(error.source()), error.description());
  }
  Place* top = document->place_of(document->root, "");
  return Table(std::move(document), top);
}

bool Table::has(std::string_view key) const { return place_->table->contains(key); }

void Table::require(std::initializer_list<std::string_view> keys) const {
  for (const std::string_view key : keys) {
    if (place_->ask(key) != nullptr || document_->missing_key) continue;
    document_->missing_key =
        fmt::format("{}: {} lacks `{}`; add it", document_->at(place_->table->source()),
                    place_->title.empty() ? "the file" : place_->title, key);
  }
}

std::optional<bool> Table::flag(std::string_view key) const {
  return converted(*this, key, place_->ask(key), "true or false, without quotes",
                   [](const toml::node& node) { return node.value_exact<bool>(); });
}

std::optional<int64_t> Table::integer(std::string_view key, int64_t least, int64_t most) const {
  const auto wanted = fmt::format("a whole number from {} to {}, without quotes", least, most);
  return converted(*this, key, place_->ask(key), wanted, [&](const toml::node& node) {
    auto value = node.value_exact<int64_t>();
    // 3e6 is a whole number too.
    const auto real = number_in(node, -0x1p53, 0x1p53);
    if (!value && real && *real == std::floor(*real)) value = static_cast<int64_t>(*real);
    return value && *value >= least && *value <= most ? value : std::nullopt;
  });
}

std::optional<double> Table::number(std::string_view key, double least, double most) const {
  return converted(*this, key, place_->ask(key),
                   fmt::format("a number from {} to {}, without quotes", least, most),
                   [&](const toml::node& node) { return number_in(node, least, most); });
}

std::optional<Duration> Table::duration(std::string_view key, Duration unit, double least,
                                        double most) const {
  const auto value = number(key, least, most);
  if (!value) return std::nullopt;
  return Duration{std::llround(*value * static_cast<double>(unit.count()))};
}

std::optional<std::string> Table::text(std::string_view key) const {
  return converted(*this, key, place_->ask(key), "a text in quotes", text_in);
}

std::optional<size_t> Table::choice(std::string_view key,
                                    const std::vector<std::string_view>& choices) const {
  const auto value = text(key);
  if (!value) return std::nullopt;
  const auto found = std::ranges::find(choices, *value);
  if (found != choices.end()) return found - choices.begin();
  reject(key, fmt::format("can't be {}; {}", toml_string(*value),
                          suggest(*value, {choices.begin(), choices.end()})));
  return std::nullopt;
}

std::optional<Path> Table::path(std::string_view key) const {
  const auto value = text(key);
  if (!value) return std::nullopt;
  if (value->empty() || value->starts_with("~/")) {
    reject(key, "must be a full path, or one relative to this file");
    return std::nullopt;
  }
  return (absolute(document_->file).parent_path() / *value).lexically_normal();
}

std::optional<std::vector<std::string>> Table::texts(std::string_view key) const {
  return converted(*this, key, place_->ask(key), R"(a list of texts, such as ["a", "b"])",
                   [](const toml::node& node) { return list_in(node, text_in); });
}

std::optional<std::vector<double>> Table::numbers(std::string_view key, double least,
                                                  double most) const {
  const auto item = [&](const toml::node& node) { return number_in(node, least, most); };
  return converted(*this, key, place_->ask(key),
                   fmt::format("a list of numbers from {} to {}", least, most),
                   [&](const toml::node& node) { return list_in(node, item); });
}

Table Table::table(std::string_view key) const {
  const toml::node* node = place_->ask(key);
  const toml::table* inner = node ? node->as_table() : nullptr;
  if (node && !inner) reject(key, fmt::format("must be a table; write [{}] once", key));
  return {document_, document_->place_of(inner ? *inner : document_->absent.emplace_back(),
                                         fmt::format("[{}]", key))};
}

std::vector<Table> Table::tables(std::string_view key) const {
  const toml::node* node = place_->ask(key);
  if (node == nullptr) return {};
  const toml::array* array = node->as_array();
  if (array == nullptr || (!array->empty() && !array->is_array_of_tables())) {
    reject(key, fmt::format("must be a list of tables; write [[{}]] above each", key));
    return {};
  }
  std::vector<Table> result;
  for (const toml::node& item : *array) {
    result.push_back(
        {document_, document_->place_of(*item.as_table(), fmt::format("[[{}]]", key))});
  }
  return result;
}

void Table::reject(std::string_view key, std::string_view problem) const {
  // What follows from a missing key would only hide the cause.
  if (document_->bad_value || document_->missing_key) return;
  const toml::node* node = place_->table->get(key);
  const std::string where = document_->at(node ? node->source() : place_->table->source());
  document_->bad_value = key.empty() ? fmt::format("{}: {}", where, problem)
                                     : fmt::format("{}: `{}` {}", where, key, problem);
}

Result<> Table::finish() const {
  for (const auto& error :
       {document_->bad_value, document_->unknown_key(), document_->missing_key}) {
    if (error) return tl::unexpected(*error);
  }
  return {};
}

std::string toml_string(std::string_view text) {
  std::string quoted = "\"";
  for (const char letter : text) {
    const auto code = static_cast<unsigned char>(letter);
    if (letter == '"' || letter == '\\') quoted += '\\';
    quoted += code < ' ' || code == 0x7f ? fmt::format("\\u{:04x}", code) : std::string{letter};
  }
  return quoted + '"';
}

}  // namespace sc
