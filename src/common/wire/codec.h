#pragma once

// The one encoding of packets and stored state: fields in order, little-endian, no padding.
// A struct takes part through `void fields(auto& visit) { visit(a, b, c); }`, and may add
// `bool valid() const`, which decoding enforces. Lists and strings have a 16-bit count, optionals
// a flag byte, and variants an index byte. A struct that may grow ends in `later(...)`.
// A count above kLongCount is written as kLongCount, then kLongMark, and then in 32 bits. So what
// has a count of just kLongCount keeps the bytes of release 0.6.0, and must not begin as the mark.

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <variant>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/check.h"
#include "common/time/units.h"
#include "common/wire/later.h"

namespace sc {

static_assert(std::endian::native == std::endian::little);

inline constexpr uint16_t kLongCount = std::numeric_limits<uint16_t>::max();
inline constexpr uint64_t kLongMark = std::numeric_limits<uint64_t>::max();

template <class T>
concept Number = (std::is_integral_v<T> || std::is_enum_v<T>) && !std::is_same_v<T, bool>;
template <class T>
concept List = requires(T list) { list.resize(1); };
template <class T>
concept ByteList = List<T> && Number<typename T::value_type> && sizeof(typename T::value_type) == 1;

template <class T>
bool is_blank(const T& value) {
  if constexpr (List<T>) {
    return value.empty();
  } else if constexpr (requires { value.has_value(); }) {
    return !value.has_value();
  } else {
    return value == T{};
  }
}

// Memory of a fixed size to encode into, where an allocation would cost too much.
struct Room {
  std::span<uint8_t> memory;
  size_t used = 0;

  std::span<uint8_t> filled() const { return memory.first(used); }
};

// Counts the bytes of an encoding, and keeps none.
struct Ruler {
  size_t used = 0;
};

inline void append(Ruler& out, ByteView bytes) { out.used += bytes.size(); }
inline void append(Bytes& out, ByteView bytes) {
  const size_t used = out.size();
  out.resize(used + bytes.size());
  std::ranges::copy(bytes, out.data() + used);
}
inline void append(Room& out, ByteView bytes) {
  check(bytes.size() <= out.memory.size() - out.used, "a message fits its room");
  std::ranges::copy(bytes, out.memory.data() + out.used);
  out.used += bytes.size();
}
inline std::span<uint8_t> written(Bytes& out) { return out; }
inline std::span<uint8_t> written(Room& out) { return out.filled(); }

template <class Out>
class EncoderTo {
 public:
  explicit EncoderTo(Out& out) : out_(&out) {}

  template <class... T>
  void operator()(const T&... values) {
    (put(values), ...);
  }

 private:
  template <Number T>
  void put(const T& value) {
    append(*out_, std::bit_cast<std::array<uint8_t, sizeof(T)>>(value));
  }
  void put(bool value) { put(static_cast<uint8_t>(value)); }
  void put(Duration value) { put(value.count()); }
  template <class Timescale>
  void put(const std::chrono::time_point<Timescale, Duration>& value) {
    put(value.time_since_epoch());
  }
  template <class T, size_t N>
  void put(const std::array<T, N>& values) {
    for (const T& value : values) put(value);
  }
  template <size_t N>
  void put(const std::array<uint8_t, N>& bytes) {
    append(*out_, bytes);
  }
  template <List T>
  void put(const T& values) {
    put(short_count(values.size()));
    put_long_count(values.size());
    if constexpr (ByteList<T>) {
      append(*out_, {reinterpret_cast<const uint8_t*>(values.data()), values.size()});
    } else {
      for (const auto& value : values) put(value);
    }
  }
  template <class... T>
  void put(const Later<T...>& tail) {
    put(uint16_t{0});
    const auto put_all = [this](const auto&... values) { this->put_until_blank(values...); };
    if constexpr (std::is_same_v<Out, Ruler>) {
      const size_t start = out_->used;
      std::apply(put_all, tail.fields);
      put_long_count(out_->used - start);
    } else {
      const size_t start = written(*out_).size();
      std::apply(put_all, tail.fields);
      const size_t size = written(*out_).size() - start;
      const uint16_t count = short_count(size);
      std::memcpy(&written(*out_)[start - sizeof(count)], &count, sizeof(count));
      if (size <= kLongCount) return;
      put_long_count(size);
      const std::span<uint8_t> bytes = written(*out_).subspan(start);
      std::ranges::rotate(bytes, bytes.end() - sizeof(kLongMark) - sizeof(uint32_t));
    }
  }
  static uint16_t short_count(size_t count) {
    return static_cast<uint16_t>(std::min<size_t>(count, kLongCount));
  }
  void put_long_count(size_t count) {
    if (count <= kLongCount) return;
    check(count <= std::numeric_limits<uint32_t>::max(), "a count fits its 32 bits");
    put(kLongMark);
    put(static_cast<uint32_t>(count));
  }
  void put_until_blank() {}
  void put_until_blank(const auto& first, const auto&... others) {
    if (is_blank(first) && (is_blank(others) && ...)) return;
    put(first);
    put_until_blank(others...);
  }
  template <class T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }
  template <class... T>
  void put(const std::variant<T...>& value) {
    put(static_cast<uint8_t>(value.index()));
    std::visit([this](const auto& held) { this->put(held); }, value);
  }
  template <class T>
    requires requires(T value, EncoderTo& self) { value.fields(self); }
  void put(const T& value) {
    const_cast<T&>(value).fields(*this);  // `fields` serves both directions; nothing is changed
  }

  Out* out_;
};

using Encoder = EncoderTo<Bytes>;

class Decoder {
 public:
  explicit Decoder(ByteView in) : in_(in) {}

  template <class... T>
  void operator()(T&&... values) {
    (get(values), ...);
  }
  bool ok() const { return ok_; }
  ByteView rest() const { return in_; }

 private:
  void require(bool holds) { ok_ = ok_ && holds; }

  template <Number T>
  void get(T& value) {
    require(in_.size() >= sizeof(T));
    if (!ok_) return;
    std::memcpy(&value, in_.data(), sizeof(T));
    in_ = in_.subspan(sizeof(T));
  }
  void get(bool& value) {
    const auto flag = take<uint8_t>();
    require(flag <= 1);
    value = flag == 1;
  }
  void get(Duration& value) {
    value = Duration{take<int64_t>()};
    require(value >= -kLargestDuration && value <= kLargestDuration);
  }
  template <class Timescale>
  void get(std::chrono::time_point<Timescale, Duration>& value) {
    value = std::chrono::time_point<Timescale, Duration>{take<Duration>()};
  }
  template <class T, size_t N>
  void get(std::array<T, N>& values) {
    for (T& value : values) get(value);
  }
  template <size_t N>
  void get(std::array<uint8_t, N>& bytes) {
    require(in_.size() >= N);
    if (!ok_) return;
    std::memcpy(bytes.data(), in_.data(), N);
    in_ = in_.subspan(N);
  }
  template <List T>
  void get(T& values) {
    const size_t count = take_count();
    values.resize(ok_ ? count : 0);
    if constexpr (ByteList<T>) {
      std::ranges::copy(in_.first(values.size()), reinterpret_cast<uint8_t*>(values.data()));
      in_ = in_.subspan(values.size());
    } else {
      for (auto& value : values) get(value);
    }
  }
  template <class... T>
  void get(Later<T...>& tail) {
    const size_t size = take_count();
    if (!ok_) return;
    const ByteView after = in_.subspan(size);
    in_ = in_.first(size);
    std::apply([&](T&... values) { ((values = in_.empty() ? T{} : take<T>()), ...); }, tail.fields);
    in_ = after;
  }
  template <class T>
  void get(std::optional<T>& value) {
    value.reset();
    if (take<bool>()) value = take<T>();
  }
  template <class... T>
  void get(std::variant<T...>& value) {
    const auto index = take<uint8_t>();
    require(index < sizeof...(T));
    size_t n = 0;
    ((n++ == index ? get(value.template emplace<T>()) : void()), ...);
  }
  template <class T>
    requires requires(T value, Decoder& self) { value.fields(self); }
  void get(T& value) {
    value.fields(*this);
    if constexpr (requires { value.valid(); }) require(ok_ && value.valid());
  }
  template <class T>
  T take() {
    T value{};
    get(value);
    return value;
  }
  // Each item takes a byte at least.
  size_t take_count() {
    size_t count = take<uint16_t>();
    if (count == kLongCount && Decoder(in_).take<uint64_t>() == kLongMark) {
      take<uint64_t>();
      count = take<uint32_t>();
      require(count > kLongCount);
    }
    require(count <= in_.size());
    return count;
  }

  ByteView in_;
  bool ok_ = true;
};

template <class T>
Bytes encode(const T& value) {
  Bytes out;
  out.reserve(128);
  Encoder{out}(value);
  return out;
}

template <class T>
size_t encoded_size(const T& value) {
  Ruler ruler;
  EncoderTo{ruler}(value);
  return ruler.used;
}

// Nothing, unless `in` is exactly one valid T.
template <class T>
std::optional<T> decode(ByteView in) {
  T value{};
  Decoder decoder(in);  // NOLINT(misc-const-correctness): the call advances it
  decoder(value);
  if (!decoder.ok() || !decoder.rest().empty()) return std::nullopt;
  return value;
}

}  // namespace sc
