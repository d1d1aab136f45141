#pragma once

// The largest encoding of a value. It goes through `fields`, so a new field can't be forgotten.

#include <gtest/gtest.h>

#include <typeinfo>

#include "common/wire/codec.h"

namespace sc::test {

// Gives each optional a value, and makes each number other than 0, so that no later field is left
// out. Only the caller knows how long a list can be, so an empty one fails the test.
class Filler {
 public:
  template <class... T>
  void operator()(T&&... values) {
    (fill(values), ...);
  }

 private:
  template <class T>
  void fill(T& value) {
    if constexpr (requires { value.fields(*this); }) {
      value.fields(*this);
    } else if constexpr (std::ranges::range<T>) {
      EXPECT_FALSE(value.empty()) << "give this list its greatest length: " << typeid(T).name();
      for (auto& element : value) fill(element);
    } else if constexpr (requires { value.time_since_epoch(); }) {
      value += 1ns;
    } else if (value == T{}) {
      value = static_cast<T>(1);
    }
  }
  template <class T>
  void fill(std::optional<T>& value) {
    fill(value ? *value : value.emplace());
  }
  template <class... T>
  void fill(std::variant<T...>& value) {
    std::visit(*this, value);
  }
  template <class... T>
  void fill(Later<T...>& tail) {
    std::apply(*this, tail.fields);
  }
};

template <class T>
T fullest(T value = {}) {
  Filler{}(value);
  return value;
}

}  // namespace sc::test
