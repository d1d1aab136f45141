#include "judge/severity.h"

#include <algorithm>
#include <initializer_list>

namespace sc::lab {

Severity severity_of(std::string_view failure) {
  const auto starts = [&](std::initializer_list<std::string_view> texts) {
    return std::ranges::any_of(texts, [&](auto text) { return failure.starts_with(text); });
  };
  const auto has = [&](std::string_view text) {
    return failure.find(text) != std::string_view::npos;
  };
  if (starts({"reads refused", "not settled", "a needless", "after ", "hung", "crashed"}) ||
      has(" ended by itself, with "))
    return Severity::outage;
  if (!starts({"reads too wide", "max_", "final_half", "headline_", "site_headline_",
               "region_headline_", "median_", "calm_width", "in ", "UTC's ", "a limit was broken"}))
    return Severity::wrong;
  const bool had_no_read = has("had inf") || has("no answer") || has("can't be judged");
  return had_no_read ? Severity::outage : Severity::limit;
}

Severity worst_of(std::span<const std::string> failures) {
  Severity worst = Severity::none;
  for (const std::string& failure : failures) worst = std::max(worst, severity_of(failure));
  return worst;
}

}  // namespace sc::lab
