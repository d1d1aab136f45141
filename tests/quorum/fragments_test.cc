// Payloads, bodies and replies that take several datagrams.

#include "common/wire/codec.h"
#include "protocol/quorum/compression.h"
#include "story.h"

namespace sc::test {
namespace {

Bytes noise(size_t size, uint64_t seed) {
  Random random(seed);
  Bytes bytes(size);
  for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random());
  return bytes;
}

// Numbers that share their upper bytes, as the times of a frame do.
Bytes near_times(size_t size, uint64_t seed) {
  Bytes bytes = noise(size, seed);
  for (size_t n = 8; n < size; ++n) bytes[n] = n % 8 < 3 ? bytes[n] : bytes[n - 8];
  return bytes;
}

TEST(Compression, LosesNothing) {
  for (size_t size = 0; size < 2 * kLargestPayload; size += 1 + size / 16) {
    Bytes twice = noise(size / 2, size);
    append(twice, Bytes(twice));
    for (const Bytes& plain : {noise(size, size), near_times(size, size), Bytes(size), twice})
      ASSERT_EQ(decompress(compress(plain), size), plain);
  }
}

TEST(Compression, RefusesWhatIsMalformedOrTooLong) {
  EXPECT_EQ(decompress(Bytes{0x12, 7, 1}, 9), (Bytes{7, 7, 7}));
  for (const Bytes& bad : {Bytes{0x20, 7}, Bytes{0x12, 7}, Bytes{0x12, 7, 0}, Bytes{0x12, 7, 2},
                           Bytes{0x12, 7, 0x80}, Bytes{0x19, 7, 1}})
    EXPECT_FALSE(decompress(bad, 9));
}

TEST(Compression, SavesFragmentsOfTheSameValue) {
  const Bytes value = near_times(8000, 1);
  const auto fragments = cut_into_fragments(value, 800, Form::compressed);
  EXPECT_LT(fragments.size(), cut_into_fragments(value, 800).size() * 3 / 4);
  Reassembly reassembly;
  for (const Fragment& fragment : fragments) reassembly.add(1, fragment);
  EXPECT_THAT(reassembly.find(1, digest_of(value)), testing::Pointee(value));
}

// A payload's size, and how many commit in a minute at least. With no loss, 1,200 do.
class Lossy : public testing::TestWithParam<std::pair<size_t, uint64_t>> {};

TEST_P(Lossy, PayloadsKeepCommittingWhenAFifthOfAllDatagramsAreLostAndTheRestReordered) {
  Story world({.members = 9, .sites = 3});
  world.history.padding = GetParam().first;
  world.passes = [&](const Packet&) { return world.random.below(5) != 0; };
  world.delay = [&](Index, Index) { return 100us + world.random.below(500) * 1us; };
  const uint64_t before = world.history.commits();
  world.run(60s);
  fmt::print("{} bytes: {} commits\n", GetParam().first, world.history.commits() - before);
  EXPECT_GE(world.history.commits() - before, GetParam().second);
  EXPECT_EQ(world.takeovers(), 0);
  world.kill(world.leader());
  EXPECT_LT(world.takeover_time(), 3s);
  EXPECT_EQ(world.quorum(world.leader()).payload().size(), GetParam().first);
}

INSTANTIATE_TEST_SUITE_P(Bytes, Lossy,
                         testing::Values(std::pair{900, 1100}, std::pair{3000, 900},
                                         std::pair{kLargestPayload, 300}));

TEST(LargePayload, ReachesACandidateWithAVote) {
  Story world({.members = 3});
  world.history.padding = kLargestPayload;
  const Index steerer = world.leader();
  const Index behind = world.followers().front();
  world.isolate({behind});
  world.run(200ms);
  world.kill(steerer);
  // Only the one that is behind can stand.
  world.passes = [&](const Packet& packet) {
    return packet.from == behind || !packet.as<quorum::VoteRequest>();
  };
  world.takeover_time();
  EXPECT_EQ(world.leader(), behind);
}

TEST(LargeBody, ArrivesOnceAtEverySizeAroundTheDatagramsAndThroughARelay) {
  Story world({.members = 3});
  for (size_t size = 1000; size <= kLargestBody; size += size < 1300 ? 1 : 1723) {
    const Bytes body = noise(size, size);
    world.send(0, 1, body, Route::direct);
    world.run(1ms);
    ASSERT_EQ(world[1].deliveries.size(), 1) << size;
    ASSERT_EQ(std::exchange(world[1].deliveries, {})[0].body, body);
  }
  const Index steerer = world.leader();
  const Index far = world.followers().front();
  world.passes = [&](const Packet& packet) { return packet.from != steerer || packet.to != far; };
  world.run(1s);
  world.send(steerer, far, noise(kLargestBody, 1), Route::any);
  world.run(1ms);
  ASSERT_EQ(world[far].deliveries.size(), 1);
  EXPECT_NE(world[far].deliveries[0].via, 0);
  EXPECT_EQ(world[far].deliveries[0].body, noise(kLargestBody, 1));
}

TEST(Reassembly, AddsUpAttemptsAndForgetsTheStalestValues) {
  Reassembly reassembly;
  const auto fragments = cut_into_fragments(noise(1500, 1), 1000);
  ASSERT_EQ(fragments.size(), 2);
  EXPECT_EQ(reassembly.add(1, fragments[1]), nullptr);
  for (uint64_t value = 0; value < 1000; ++value) reassembly.add(2, {value, {0, 2, {1}}});
  EXPECT_EQ(reassembly.values(), 1 + Reassembly::kValuesPerSender);
  EXPECT_THAT(reassembly.add(1, fragments[0]), testing::Pointee(noise(1500, 1)));
  for (uint64_t sender = 3; sender < 1000; ++sender) reassembly.add(sender, fragments[0]);
  EXPECT_EQ(reassembly.values(), Reassembly::kMostValues);
}

TEST(Reassembly, GivesNoValueThatDiffersFromItsDigest) {
  Reassembly reassembly;
  auto fragments = cut_into_fragments(noise(1500, 1), 1000);
  ++fragments[0].piece.bytes[0];
  for (const Fragment& fragment : fragments) EXPECT_EQ(reassembly.add(1, fragment), nullptr);
}

TEST(LargeStatus, ReachesTheAdministrator) {
  ServerStatus status;
  status.anchors.assign(96, {1, 2});
  status.distances.resize(kMostSites);
  status.wait = {std::string(900, 'w'), std::string(900, 'r')};
  const AdminReply reply{5, status};
  const AdminKeys keys{7, {{1, {2}}}};
  AdminReplies replies;
  std::optional<AdminReply> opened;
  for (const Bytes& datagram : seal_admin_reply(reply, keys.cluster, keys.ring[0])) {
    EXPECT_LE(datagram.size(), kLargestDatagram);
    EXPECT_FALSE(opened);
    opened = replies.open(datagram, keys);
  }
  EXPECT_EQ(encode(opened.value()), encode(reply));
}

}  // namespace
}  // namespace sc::test
