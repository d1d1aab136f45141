#include "ledger/json_line.h"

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

// JSON sets no limit on numbers, but simdjson does. Any field may be written as text instead.
void quote_large_numbers(std::string_view line, std::string& out) {
  const auto in_number = [](char c) {
    return (c >= '0' && c <= '9') || c == '-' || c == '+' || c == '.' || c == 'e' || c == 'E';
  };
  out.clear();
  for (bool in_text = false; !line.empty();) {
    const size_t digits = in_text ? 0 : std::ranges::find_if_not(line, in_number) - line.begin();
    const std::string_view token =
        line.substr(0, std::max<size_t>(digits, line.front() == '\\' ? 2 : 1));
    if (token == "\"") in_text = !in_text;
    const std::string_view quote = digits > 0 && is_large_number(token) ? "\"" : "";
    out.append(quote).append(token).append(quote);
    line.remove_prefix(token.size());
  }
}

}  // namespace

struct JsonLine::Parser {
  simdjson::dom::parser dom;
  std::deque<std::string> numbers;  // the text of ids that are written as numbers
  std::string quoted;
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
    if (error != simdjson::NUMBER_ERROR) return error;
    quote_large_numbers(line, quoted);
    quoted.reserve(quoted.size() + kPadding);
    return dom.parse(quoted).get(object);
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
        if (!holds_integer(field)) return set_digits(field, value.get_int64(), builder);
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
    for (const simdjson::dom::element item : list)
      if (auto done = set(field, item, builder); !done) return done;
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
  if (error == simdjson::NUMBER_ERROR) return fail("{} has a malformed number", shown(line));
  if (error == simdjson::UTF8_ERROR) return fail("this line is not UTF-8. Save the file as UTF-8");
  if (error != simdjson::SUCCESS)
    return fail("{} is not one valid JSON object. Is it cut short, or spread over several lines?",
                shown(line));

  parser_->numbers.clear();
  std::bitset<kOther> seen;
  for (size_t position = 0; const auto [key, value] : object) {
    const Field field = parser_->field_at(position++, key, builder.names());
    if (field == kOther) continue;
    if (seen[field]) return fail("this event has two fields named {}", builder.names()[field]);
    seen[field] = true;
    if (auto set = parser_->set_each(field, value, builder); !set)
      return tl::unexpected(set.error());
  }
  return builder.finish();
}

}  // namespace sc::ledger
