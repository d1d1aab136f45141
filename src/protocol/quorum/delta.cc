#include "protocol/quorum/delta.h"

#include <algorithm>
#include <string_view>
#include <unordered_map>
#include <utility>

#include "common/wire/codec.h"

namespace sc {
namespace {

// Shorter runs are mostly chance, such as the zeros in an address.
constexpr size_t kShortestCopy = 24;

// A delta is a series of these: some new bytes, and then a stretch of the base.
struct Step {
  Bytes added;
  uint32_t from = 0;
  uint32_t length = 0;

  void fields(auto& visit) { visit(added, from, length); }
};

std::string_view start_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), std::min(bytes.size(), kShortestCopy)};
}

}  // namespace

Bytes make_delta(ByteView base, ByteView wanted) {
  std::unordered_map<std::string_view, uint32_t> places;
  for (uint32_t at = 0; at + kShortestCopy <= base.size(); ++at)
    places.try_emplace(start_of(base.subspan(at)), at);
  Bytes delta;
  for (Step step; !wanted.empty();) {
    if (const auto place = places.find(start_of(wanted)); place != places.end()) {
      step.from = place->second;
      step.length = std::ranges::mismatch(wanted, base.subspan(step.from)).in1 - wanted.begin();
    } else {
      step.added.push_back(wanted.front());
    }
    wanted = wanted.subspan(std::max(step.length, 1U));
    if (step.length > 0 || wanted.empty()) Encoder{delta}(std::exchange(step, {}));
  }
  return delta;
}

std::optional<Bytes> apply_delta(ByteView base, ByteView delta, size_t most) {
  Bytes value;
  for (Decoder decoder(delta); !decoder.rest().empty();) {
    Step step;
    decoder(step);
    if (!decoder.ok() || size_t{step.from} + step.length > base.size() ||
        value.size() + step.added.size() + step.length > most)
      return std::nullopt;
    append(value, step.added);
    append(value, base.subspan(step.from, step.length));
  }
  return value;
}

}  // namespace sc
