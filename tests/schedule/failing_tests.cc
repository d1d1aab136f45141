// Each of these fails on purpose. schedule_test.py looks at the program's exit status.

#include <gtest/gtest.h>

#include <stdexcept>

#include "support/late.h"

namespace sc {
namespace {

TEST(Failing, Late) { ADD_FAILURE() << kLate; }

TEST(Failing, Wrong) { ADD_FAILURE(); }

TEST(Failing, LateAndWrong) {
  ADD_FAILURE() << kLate;
  ADD_FAILURE();
}

TEST(Failing, LateAndThrowing) {
  ADD_FAILURE() << kLate;
  throw std::runtime_error("on purpose");
}

}  // namespace
}  // namespace sc
