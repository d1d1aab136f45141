#include <gtest/gtest.h>

#include "protocol/server/anchors.h"

namespace sc {
namespace {

// Of a cluster in which every server is an anchor. It makes no frames.
struct MostAnchors final : Mandate {
  MostAnchors() {
    Roster all;
    for (size_t n = 0; n < kMostAnchors; ++n)
      all.members.push_back({std::to_string(n), std::to_string(n % kMostSites)});
    members = std::make_shared<const Roster>(all);
  }

  const std::shared_ptr<const Roster>& roster() const override { return members; }
  bool responsive(ServerId server, Duration /*within*/, LocalTime /*now*/) const override {
    return server != dead;
  }
  Scope scope() const override { return Scope::cluster; }
  ServerId cluster_steerer() const override { return id_of("0"); }
  bool committed() const override { return true; }
  bool settled() const override { return true; }
  void on_probe() override {}
  std::optional<Frame> propose(Framer& /*framer*/, const Frame& /*last*/,
                               std::vector<ProbeReply> /*replies*/,
                               const std::vector<ServerId>& /*anchors*/, Mail& /*out*/) override {
    return std::nullopt;
  }
  void on_announce() override {}

  std::shared_ptr<const Roster> members;
  ServerId dead = 0;
};

// It answered the last probe, and yet has long been silent. Counted as both, it was one too many.
TEST(MostAnchors, OneThatDiesBetweenLongFramesIsCountedOnce) {
  MostAnchors mandate;
  const ServerId steerer = id_of("0");
  Anchors anchors({});
  Mail mail;
  LocalTime now{1h};
  for (int round = 0; round < 8; ++round, now += 5s) {
    if (round == 5) mandate.dead = id_of("40");
    ASSERT_NO_THROW(anchors.review(mandate, steerer, 100ms, now, mail));
    for (const ServerId server : anchors.servers()) {
      if (server != 0 && server != mandate.dead) anchors.post_of(server)->answered = now;
    }
  }
  EXPECT_EQ(anchors.servers().size(), kMostAnchors);
  EXPECT_EQ(anchors.better_steerer(), 0);
}

}  // namespace
}  // namespace sc
