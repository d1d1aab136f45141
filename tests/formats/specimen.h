#pragma once

// Fills a value through its `fields`, so that its encoding shows every field's place and size.

#include "common/wire/codec.h"
#include "protocol/steering/messages.h"

namespace sc::test {

template <class T>
constexpr bool kIsLater = false;
template <class... T>
constexpr bool kIsLater<Later<T...>> = true;

// Numbers count up, lists get one item, and optionals a value. Later fields stay blank, so adding
// one changes nothing. The first variant takes `alternative`, and any other its first.
class Specimen {
 public:
  explicit Specimen(size_t alternative) : alternative_(alternative) {}

  template <class... T>
  void operator()(T&&... values) {
    ((has_retired_ |= !std::is_reference_v<T> && !kIsLater<T>, fill(values)), ...);
  }
  // The encoding, were retired fields still written with what they hold.
  const Bytes& bytes() const { return bytes_; }
  bool has_retired() const { return has_retired_; }
  // Of the first variant; 1 if there was none.
  size_t alternatives() const { return alternatives_.value_or(1); }
  // Whether the last field of all was `later(...)`.
  bool ends_in_later() const { return ends_in_later_; }

 private:
  uint8_t next() {
    ends_in_later_ = false;
    return count_ = count_ % 100 + 1;
  }

  template <class T>
    requires Number<T> || std::is_same_v<T, bool> || std::is_same_v<T, Duration>
  void fill(T& value) {
    // The released samples have a plain number where that one is.
    if constexpr (std::is_enum_v<T> && !std::is_same_v<T, ClockFault>) {
      value = static_cast<T>(next() % 2);
    } else {
      value = static_cast<T>(next());
    }
    Encoder{bytes_}(value);
  }
  template <class Timescale>
  void fill(std::chrono::time_point<Timescale, Duration>& value) {
    value = std::chrono::time_point<Timescale, Duration>{Duration{next()}};
    Encoder{bytes_}(value);
  }
  template <class T, size_t N>
  void fill(std::array<T, N>& values) {
    for (T& value : values) fill(value);
  }
  template <List T>
  void fill(T& values) {
    values.resize(1);
    Encoder{bytes_}(uint16_t{1});
    fill(values.front());
  }
  template <class T>
  void fill(std::optional<T>& value) {
    Encoder{bytes_}(true);
    fill(value.emplace());
  }
  template <class... T>
  void fill(std::variant<T...>& value) {
    const size_t wanted = alternatives_ ? 0 : alternative_;
    alternatives_ = alternatives_.value_or(sizeof...(T));
    Encoder{bytes_}(static_cast<uint8_t>(wanted));
    size_t n = 0;
    ((n++ == wanted ? fill(value.template emplace<T>()) : void()), ...);
  }
  template <class... T>
  void fill(Later<T...>& tail) {
    std::apply([](T&... values) { ((values = T{}), ...); }, tail.fields);
    Encoder{bytes_}(tail);
    ends_in_later_ = true;
  }
  template <class T>
    requires requires(T value, Specimen& self) { value.fields(self); }
  void fill(T& value) {
    value.fields(*this);
  }

  size_t alternative_;
  std::optional<size_t> alternatives_;
  uint8_t count_ = 0;
  bool ends_in_later_ = false;
  bool has_retired_ = false;
  Bytes bytes_;
};

}  // namespace sc::test
