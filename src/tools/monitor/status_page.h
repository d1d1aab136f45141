#pragma once

// The text of status_page.html and status_page.js, which the build embeds.

#include <string_view>

namespace sc {

std::string_view status_page_html();
std::string_view status_page_script();

}  // namespace sc
