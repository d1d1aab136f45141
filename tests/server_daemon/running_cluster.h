#pragma once

#include <gmock/gmock.h>

#include <memory>

#include "rig/rig.h"

namespace sc::test {

// Every test on this also checks that no answer lay before an earlier one, that no server ended by
// itself, and that no sanitizer spoke in a server.
class RunningCluster : public testing::Test {
 protected:
  void bring_up(RigOptions options = {}) {
    rig = std::make_unique<Rig>(std::move(options));
    rig->start_all();
    expect_all_to_serve();
  }

  void expect_all_to_serve() {
    EXPECT_TRUE(eventually([&] { return rig->all_serve(); }));
  }

  void expect_in_log(size_t server, std::string_view text) {
    EXPECT_TRUE(eventually([&] { return rig->log(server).find(text) != std::string::npos; }))
        << text;
  }

  size_t steerer() {
    const auto found = rig->steerer();
    EXPECT_TRUE(found) << "nobody steers";
    return found.value_or(0);
  }

  ClusterView view() { return rig->administer(Look{}).value_or(ClusterView{}); }

  void TearDown() override {
    if (!rig) return;
    EXPECT_GT(rig->answers(), 0);
    EXPECT_EQ(rig->misordered(), 0);
    for (size_t server = 0; server < rig->size(); ++server) {
      rig->process(server).signal(SIGTERM);
      EXPECT_EQ(rig->process(server).wait_for(30s).value_or(Exit{.code = -1}).code, 0);
      EXPECT_THAT(rig->log(server), testing::Not(testing::HasSubstr("Sanitizer")));
    }
    for (size_t server = 0; HasFailure() && server < rig->size(); ++server) {
      fmt::print("--- {}\n{}", rig->member(server).name, rig->log(server));
    }
  }

  std::unique_ptr<Rig> rig;
};

}  // namespace sc::test
