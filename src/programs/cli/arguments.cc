#include "programs/cli/arguments.h"

namespace sc::cli {

CLI::Validator between(double least, double most) {
  const auto judge = [=](const std::string& text) {
    char* end = nullptr;
    const double value = std::strtod(text.c_str(), &end);
    const bool good = !text.empty() && *end == '\0' && value >= least && value <= most;
    return good ? "" : fmt::format("'{}' is not a number from {} to {}", text, least, most);
  };
  return {judge, ""};
}

CLI::Validator decimal() {
  const auto mend = [](std::string& text) -> std::string {
    if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos)
      return fmt::format("'{}' is not a number of plain digits", text);
    text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
    return "";
  };
  return {mend, ""};
}

}  // namespace sc::cli
