#pragma once

#include <optional>
#include <string>

#include "common/time/units.h"

namespace sc {

// Why a server can't go on.
struct Wait {
  std::string why;
  std::string remedy;  // what the operator can do
  Duration so_far{};
  std::optional<Duration> left;  // if it ends by itself at a known time

  void fields(auto& visit) { visit(why, remedy, so_far, left); }
};

}  // namespace sc
