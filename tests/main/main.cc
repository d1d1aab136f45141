// The start of every GoogleTest program. Its exit status tells lateness from a wrong answer.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>

#include "support/late.h"

namespace {

class FailureKinds : public testing::EmptyTestEventListener {
 public:
  bool only_late() const { return late_ && !wrong_; }

 private:
  void OnTestPartResult(const testing::TestPartResult& result) override {
    if (!result.failed()) return;
    const bool marked = std::string_view(result.message()).find(sc::kLate) != std::string::npos;
    (marked ? late_ : wrong_) = true;
  }

  std::atomic<bool> late_ = false;
  std::atomic<bool> wrong_ = false;
};

}  // namespace

int main(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  auto* const kinds = new FailureKinds;  // GoogleTest deletes it
  testing::UnitTest::GetInstance()->listeners().Append(kinds);
  const int status = RUN_ALL_TESTS();
  return status != 0 && kinds->only_late() ? sc::kLateStatus : status;
}
