#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "operator.h"
#include "world.h"

namespace sc::test {

// A cluster that has been founded, and whose history is judged when the test ends.
class Story : public World {
 public:
  explicit Story(const Layout& layout) : World(layout) {
    EXPECT_TRUE(calm_down());
    run(100ms);
    founding_elections_ = history.elections();
  }
  ~Story() {
    EXPECT_THAT(history.faults(), testing::IsEmpty());
    if (testing::Test::HasFailure()) fmt::print("{}", report());
  }
  Story(const Story&) = delete;
  Story& operator=(const Story&) = delete;

  Index leader() const { return steerer().value(); }
  size_t takeovers() const { return history.elections() - founding_elections_; }
  std::string wait_of(Index server) {
    const auto wait = status(server).wait;
    return wait ? wait->why + "; " + wait->remedy : "";
  }
  bool is_member(Index server) {
    return quorum(leader()).roster()->find((*this)[server].member.id()) != nullptr;
  }
  // How long it takes until a new steerer commits a payload.
  Duration takeover_time() {
    const LocalTime start = now();
    const Epoch before = history.last_epoch();
    EXPECT_TRUE(run_until([&] { return history.last_commit_epoch() > before; }));
    return now() - start;
  }

 private:
  size_t founding_elections_ = 0;
};

MATCHER_P(is_of_kind, kind, "") {
  *result_listener << "which says: " << arg.text;
  return arg.kind == kind;
}
inline const auto kDone = is_of_kind(Outcome::Kind::done);
inline const auto kPending = is_of_kind(Outcome::Kind::pending);
inline const auto kStale = is_of_kind(Outcome::Kind::stale);
inline const auto kRefused = is_of_kind(Outcome::Kind::refused);

}  // namespace sc::test
