#pragma once

// Messages quote what people pass, and people pass a key where its path belongs.

#include <string>
#include <string_view>

namespace sc {

// The text, less whatever looks like a secret of a file of keys, or like such a file in base64.
std::string without_secrets(std::string_view text);

}  // namespace sc
