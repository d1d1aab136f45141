// One struct as two neighbouring releases declare it.

#include "common/wire/codec.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

struct Released {
  uint32_t count = 0;

  void fields(auto& visit) { visit(count, later()); }
};

struct Next {
  uint32_t count = 0;
  std::string label;
  std::optional<Released> inner;
  uint64_t total = 0;

  void fields(auto& visit) { visit(count, later(label, inner, total)); }
};

TEST(LaterFields, AreSkippedByAnOlderReaderEvenInsideAList) {
  const auto read = decode<std::vector<Released>>(
      encode(std::vector<Next>{{1, "one", Released{5}, 9}, {2}, {3, "three"}}));
  ASSERT_EQ(read.value().size(), 3);
  for (uint32_t n = 0; n < 3; ++n) EXPECT_EQ(read.value()[n].count, n + 1);
}

TEST(LaterFields, AreBlankFromAnOlderWriter) {
  Next next{0, "stale", Released{}, 4};
  const Bytes bytes = encode(Released{7});
  Decoder decoder(bytes);
  decoder(next);
  ASSERT_TRUE(decoder.ok());
  EXPECT_EQ(next.count, 7);
  EXPECT_TRUE(next.label.empty() && !next.inner && next.total == 0);
}

TEST(LaterFields, LeaveTheBytesAsTheyWereUntilOneIsUsed) {
  EXPECT_EQ(encode(Next{7}), encode(Released{7}));
  EXPECT_EQ(encode(Next{7, "a"}), (Bytes{7, 0, 0, 0, 3, 0, 1, 0, 'a'}));
  EXPECT_EQ(decode<Next>(encode(Next{.total = 9})).value().total, 9);
}

TEST(LaterFields, ThatAreCutShortAreAnError) {
  Bytes bytes = encode(Next{1, "one", Released{5}, 9});
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode<Released>(ByteView(bytes).first(size))) << size;
    EXPECT_FALSE(decode<Next>(ByteView(bytes).first(size))) << size;
  }
  bytes.pop_back();
  --bytes[4];  // the count agrees, and ends inside a field
  EXPECT_FALSE(decode<Next>(bytes));
}

TEST(LaterFields, AndListsMayOutgrowSixteenBits) {
  for (const size_t size : {65'532, 65'533, 65'534, 65'535, 65'536, 300'000}) {
    const std::vector<Next> two{{1, std::string(size, 'x')}, {2, "after"}};
    const Bytes bytes = encode(two);
    EXPECT_EQ(encoded_size(two), bytes.size());
    EXPECT_EQ(decode<std::vector<Next>>(bytes).value()[0].label, two[0].label);
    EXPECT_EQ(decode<std::vector<Released>>(bytes).value()[1].count, 2);
  }
  Bytes long_form(sizeof(kLongCount) + sizeof(kLongMark), 0xff);
  append(long_form, Bytes{1, 0, 0, 0, 7});
  EXPECT_FALSE(decode<Bytes>(long_form)) << "a value has one encoding";
}

TEST(LaterFields, KeepTheBytesOfReleasesWhoseCountsHadSixteenBits) {
  const Next largest{1, std::string(65'533, 'x')};
  Bytes stored = encode(Released{1});
  stored.resize(stored.size() - 2);
  append(stored, Bytes{0xff, 0xff, 0xfd, 0xff});
  stored.resize(stored.size() + largest.label.size(), 'x');
  EXPECT_TRUE(encode(largest) == stored);
  EXPECT_TRUE(decode<Next>(stored).value_or(Next{}).label == largest.label);
}

TEST(LaterFields, AreWrittenIntoFixedRoomAlike) {
  const Next next{1, "one", Released{5}, 9};
  std::array<uint8_t, 64> memory{};
  Room room{memory};
  EncoderTo{room}(next);
  EXPECT_TRUE(std::ranges::equal(room.filled(), encode(next)));
}

}  // namespace
}  // namespace sc
