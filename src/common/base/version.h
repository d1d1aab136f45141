#pragma once

#include <string_view>

namespace sc {

// Of this build, such as "0.1.0".
std::string_view version();

}  // namespace sc
