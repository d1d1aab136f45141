#include "sim/width_check.h"

#include "sim/calm.h"

namespace sc::lab {

std::optional<Duration> WidthCheck::admit(const Read& read) {
  const auto extra = leeway_->of(read.host, read.scope);
  if (!extra) return std::nullopt;
  const Node& host = (*nodes_)[read.host];
  const Duration limit = scenario_->expect.max_half_width.value_or(scenario_->settings.refuse);
  ++bound_;
  if (read.span && read.span->half_width() <= limit + *extra) {
    excused_ += read.span->half_width() > limit ? 1 : 0;
    return extra;
  }
  // An outage may leave a span that is too wide to be read.
  if (!read.span && *extra > 0ns &&
      network_allows(*scenario_, host.site, read.scope) + detour(read.host) + *extra >=
          scenario_->settings.refuse) {
    ++excused_;
    return std::nullopt;
  }
  const std::string kind =
      fmt::format("reads {} {}", read.span ? "too wide" : "refused",
                  leeway_->quiet() ? "with no fault in force" : "with steered servers in reach");
  violations_[kind].add([&] {
    const std::string who =
        fmt::format("{} at {:.3f} s", name_in_scope(host, read.scope), to_seconds(read.began));
    return !read.span ? who
                      : fmt::format("{} had {:.3f} ms, where the limit is {:g} + {:.3f}", who,
                                    to_ms(read.span->half_width()), to_ms(limit), to_ms(*extra));
  });
  return std::nullopt;
}

Duration WidthCheck::detour(NodeId host) const {
  const SiteIndex home = (*nodes_)[host].site;
  if (leeway_->serves(home, home)) return 0ns;
  const Situation calm = calm_situation(*scenario_, {});
  Duration at_first = scenario_->sites[home].servers > 0 ? 0ns : kLargestDuration;
  Duration now = kLargestDuration;
  for (SiteIndex other = 0; other < scenario_->sites.size(); ++other) {
    const Duration hop = slack(*scenario_, calm, home, other) / 2;
    if (scenario_->sites[other].servers > 0) at_first = std::min(at_first, hop);
    if (leeway_->serves(other, home)) now = std::min(now, hop);
  }
  return now == kLargestDuration ? 0ns : std::max(now - at_first, 0ns);
}

std::vector<std::string> WidthCheck::failures() const {
  std::vector<std::string> texts;
  texts.reserve(violations_.size());
  for (const auto& [kind, found] : violations_)
    texts.push_back(fmt::format("{} = {}; first: {}", kind, found.count, found.first));
  return texts;
}

}  // namespace sc::lab
