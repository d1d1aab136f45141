#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace sc {

// The remedy for a word that is none of `known`: the one that was probably meant, or else them all.
std::string suggest(std::string_view word, const std::vector<std::string>& known);

}  // namespace sc
