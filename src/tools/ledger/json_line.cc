#include "tools/ledger/json_line.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <bitset>
#include <charconv>
#include <deque>

namespace sc::ledger {

static_assert(kPadding >= simdjson::SIMDJSON_PADDING);

namespace {

// Whether this is a number that may be beyond a 64-bit integer or a double.
bool is_large_number(std::string_view token) {
  constexpr size_t kDigitsThatFit = 18;
  double value = 0;
  const auto [end, error] = std::from_chars(token.begin(), token.end(), value);
  return end == token.end() &&
         (error == std::errc::result_out_of_range ||
          (token.size() > kDigitsThatFit && token.find_first_of(".eE") == std::string_view::npos));
}

// 0 unless `text` begins with an escape such as \u00e9.
unsigned escaped_code(std::string_view text) {
  unsigned code = 0;
  if (text.size() >= 6 && text.starts_with("\\u"))
    std::from_chars(&text[2], text.data() + 6, code, 16);
  return code;
}

// Moves one escape or character of a string from `line` to `out`. Half a surrogate pair, which is
// left where a string was clipped, has its backslash doubled.
void move_text(std::string_view& line, std::string& out) {
  constexpr unsigned kHigh = 0xD800 >> 10;
  constexpr unsigned kLow = 0xDC00 >> 10;
  size_t size = line.front() == '\\' ? 2 : 1;
  const unsigned kind = escaped_code(line) >> 10;
  if (kind == kHigh && escaped_code(line.substr(6)) >> 10 == kLow)
    size = 12;
  else if (kind == kHigh || kind == kLow)
    out += '\\';
  out += line.substr(0, size);
  line.remove_prefix(std::min(size, line.size()));
}

// Rewrites what common JSON writers produce and simdjson refuses. A large number becomes text, as
// any field may be. NaN and Infinity become null.
void rewrite_for_simdjson(std::string_view line, std::string& out) {
  out.clear();
  for (bool in_text = false; !line.empty();) {
    if (line.front() == '"') in_text = !in_text;
    if (in_text) {
      move_text(line, out);
      continue;
    }
    const std::string_view token =
        line.substr(0, std::max<size_t>(line.find_first_of("\"{}[]:, \t"), 1));
    if (token == "NaN" || token == "Infinity" || token == "-Infinity")
      out += "null";
    else if (is_large_number(token))
      out.append("\"").append(token).append("\"");
    else
      out += token;
    line.remove_prefix(token.size());
  }
}

std::string_view fault_of(std::string_view line, simdjson::error_code error) {
  if (!line.starts_with('{')) return "is not a JSON object, as every line of this file must be";
  if (error == simdjson::UTF8_ERROR) return "is not UTF-8. Save the file as UTF-8";
  if (error == simdjson::UNESCAPED_CHARS)
    return "has a tab or another control character in a string, where JSON needs an escape";
  if (error == simdjson::STRING_ERROR) return "has a backslash that begins no escape of JSON";
  if (error == simdjson::DEPTH_ERROR) return "is nested deeper than the limit of 1,024 levels";
  if (line.ends_with("},")) return "has a comma after its object";
  if (line.find('}') == std::string_view::npos)
    return "has no closing brace. Is it cut short, or spread over several lines?";
  if (error == simdjson::NUMBER_ERROR) return "has a malformed number";
  return "is not exactly one valid JSON object";
}

}  // namespace

struct JsonLine::Parser {
  simdjson::dom::parser dom;
  std::deque<std::string> numbers;  // the text of ids that are written as numbers
  std::string rewritten;
  // Lines mostly repeat the keys of the line before, in the same order.
  std::array<std::pair<std::string, std::optional<Field>>, 32> last_keys;

  Field field_at(size_t position, std::string_view key, const FieldNames& names) {
    if (position >= last_keys.size()) return field_named(key, names);
    auto& [last_key, field] = last_keys[position];
    if (!field || last_key != key) {
      last_key = key;
      field = field_named(key, names);
    }
    return *field;
  }

  simdjson::error_code parse(std::string_view line, simdjson::dom::object& object) {
    const auto error = dom.parse(line.data(), line.size(), false).get(object);
    if (error == simdjson::SUCCESS) return error;
    rewrite_for_simdjson(line, rewritten);
    rewritten.reserve(rewritten.size() + kPadding);
    return dom.parse(rewritten).get(object);
  }

  Result<> set(Field field, simdjson::dom::element value, EventBuilder& builder) {
    using Type = simdjson::dom::element_type;
    const std::string& name = builder.names()[field];
    switch (value.type()) {
      case Type::NULL_VALUE:
        return {};
      case Type::STRING:
        return builder.set(field, value.get_string().value_unsafe());
      case Type::INT64:
        if (!builder.takes_integer(field)) return set_digits(field, value.get_int64(), builder);
        builder.set_integer(field, value.get_int64().value_unsafe());
        return {};
      case Type::UINT64:
        return set_digits(field, value.get_uint64(), builder);
      case Type::DOUBLE:
        return tl::unexpected(
            rounded_number(name, fmt::format("{:#}", value.get_double().value_unsafe())));
      default:
        return fail("{} is {}, but must be a whole number or text", name,
                    shown(simdjson::minify(value)));
    }
  }

  template <class Integer>
  Result<> set_digits(Field field, simdjson::simdjson_result<Integer> value,
                      EventBuilder& builder) {
    return builder.set(field, numbers.emplace_back(fmt::to_string(value.value_unsafe())));
  }

  Result<> set_each(Field field, simdjson::dom::element value, EventBuilder& builder) {
    simdjson::dom::array list;
    if (field != kAfter || value.get(list) != simdjson::SUCCESS) return set(field, value, builder);
    for (const simdjson::dom::element item : list) TRY(set(field, item, builder));
    return {};
  }
};

JsonLine::JsonLine() : parser_(std::make_unique<Parser>()) {}
JsonLine::~JsonLine() = default;

Result<const Event*> JsonLine::event(std::string_view line, EventBuilder& builder) {
  line = trimmed(line);
  if (line.empty()) return nullptr;
  simdjson::dom::object object;
  const auto error = parser_->parse(line, object);
  if (error != simdjson::SUCCESS) return fail("{} {}", shown(line), fault_of(line, error));

  parser_->numbers.clear();
  std::bitset<kOther> seen;
  for (size_t position = 0; const auto [key, value] : object) {
    const Field field = parser_->field_at(position++, key, builder.names());
    if (field == kOther) continue;
    if (seen[field]) return fail("this event has two fields named {}", builder.names()[field]);
    seen[field] = true;
    TRY(parser_->set_each(field, value, builder));
  }
  return builder.finish();
}

}  // namespace sc::ledger
