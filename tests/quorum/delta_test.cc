#include "protocol/quorum/delta.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace sc {
namespace {

Bytes noise(size_t size, Random& random) {
  Bytes bytes(size);
  for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random());
  return bytes;
}

TEST(Delta, GivesTheValueAndIsAsShortAsItsEdits) {
  Random random(1);
  for (size_t trial = 0; trial < 100; ++trial) {
    const Bytes base = noise(random.below(4000), random);
    Bytes wanted = base;
    const size_t edits = random.below(5);
    for (size_t edit = 0; edit < edits; ++edit) {
      const auto at = wanted.begin() + static_cast<ptrdiff_t>(random.below(wanted.size() + 1));
      const Bytes added = noise(random.below(30), random);
      const auto removed = std::min(static_cast<ptrdiff_t>(random.below(100)), wanted.end() - at);
      wanted.insert(wanted.erase(at, at + removed), added.begin(), added.end());
    }
    const Bytes delta = make_delta(base, wanted);
    ASSERT_EQ(apply_delta(base, delta, wanted.size()), wanted);
    EXPECT_LE(delta.size(), 64 * (edits + 1));
  }
}

TEST(Delta, CarriesALargeValueThatHasNothingOfItsBase) {
  Random random(2);
  const Bytes wanted = noise(70'000, random);
  EXPECT_EQ(apply_delta({}, make_delta({}, wanted), wanted.size()), wanted);
}

TEST(Delta, IsRefusedIfCutShortOrOfALongerBaseOrTooLarge) {
  Random random(3);
  const Bytes base = noise(100, random);
  const Bytes delta = make_delta(base, base);
  EXPECT_FALSE(apply_delta(base, ByteView(delta).first(delta.size() - 1), 100));
  EXPECT_FALSE(apply_delta(ByteView(base).first(99), delta, 100));
  EXPECT_FALSE(apply_delta(base, delta, 99));
}

}  // namespace
}  // namespace sc
