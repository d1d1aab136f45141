#include "sim/width_check.h"

#include "sim/calm.h"

namespace sc::lab {
Duration WidthCheck::outer_limit() const {
  return scenario_->expect.max_half_width.value_or(scenario_->settings.refuse);
}

// Where no fault has hit the host or its servers, the scenario's own limit binds. The other grounds
// bind more reads, to the network's limit if there is one.
std::optional<WidthCheck::Bound> WidthCheck::bound_on(const Read& read, Ground ground) {
  const auto extra = leeway_->of(read.host, read.scope, ground);
  if (!extra) return std::nullopt;
  if (ground == Ground::untouched) return Bound{outer_limit(), *extra};
  if (scenario_->expect.network_limit)
    return Bound{network_.of(read.host, read.scope, ground), *extra};
  return Bound{outer_limit(), *extra};
}

bool WidthCheck::keeps(const Read& read, const Bound& bound) const {
  if (read.span) return read.span->half_width() <= bound.limit + bound.extra;
  // An outage may leave a span that is too wide to be read.
  const Duration least =
      network_allows(*scenario_, (*nodes_)[read.host].site, read.scope) + detour(read.host);
  return bound.extra > 0ns && least + bound.extra >= scenario_->settings.refuse;
}

std::optional<Duration> WidthCheck::admit(const Read& read) {
  std::optional<Duration> admitted;
  std::optional<Bound> strictest;
  for (const Ground ground : kGrounds) {
    const auto bound = bound_on(read, ground);
    if (!bound) continue;
    bound_ += std::exchange(strictest, bound) ? 0 : 1;
    if (!keeps(read, *bound)) {
      blame(read, *bound, defect_behind(read, ground, *bound));
      return admitted;
    }
    if (ground == Ground::untouched && read.span) admitted = bound->extra;
  }
  if (!strictest || (read.span && read.span->half_width() <= strictest->limit)) return admitted;
  ++excused_;
  excused_by_restarts_ += leeway_->restarts_left_excess() ? 1 : 0;
  return admitted;
}

std::optional<KnownWidth> WidthCheck::defect_behind(const Read& read, Ground ground,
                                                    const Bound& bound) {
  if (ground == Ground::untouched) return std::nullopt;
  const SiteIndex home = (*nodes_)[read.host].site;
  const std::vector<SiteIndex> sources = leeway_->sources(read.host, read.scope, ground);
  const bool served_at_home = has(sources, home);
  // No defect makes a host wider than an outage of its site's servers would.
  const Bound as_if_down{
      outer_limit(), std::max({bound.extra, leeway_->excess(home, read.scope, Ground::untouched),
                               leeway_->excess(home, read.scope, Ground::in_reach)})};
  if (!keeps(read, as_if_down)) return std::nullopt;
  const auto disputed = [&](SiteIndex site) { return leeway_->disputed_pairs().contains(site); };
  if (disputed(home) || (!served_at_home && std::ranges::any_of(sources, disputed)))
    return KnownWidth::liar_in_a_pair;
  return std::nullopt;
}

void WidthCheck::blame(const Read& read, const Bound& bound, std::optional<KnownWidth> defect) {
  const auto kind = [&] {
    return fmt::format(
        "reads {} {}", read.span ? "too wide" : "refused",
        leeway_->quiet() ? "with no fault in force" : "with steered servers in reach");
  };
  (defect ? known_[*defect] : violations_[kind()]).add([&] {
    std::string who = fmt::format("{} at {:.3f} s", name_in_scope((*nodes_)[read.host], read.scope),
                                  to_seconds(read.began));
    if (!read.span) return who;
    return fmt::format("{} had {:.3f} ms, where the limit is {:.3g} + {:.3f}", who,
                       to_ms(read.span->half_width()), to_ms(bound.limit), to_ms(bound.extra));
  });
}

std::vector<std::string> WidthCheck::failures() const {
  std::vector<std::string> texts;
  texts.reserve(violations_.size());
  for (const auto& [kind, found] : violations_)
    texts.push_back(fmt::format("{} = {}; first: {}", kind, found.count, found.first));
  return texts;
}

}  // namespace sc::lab
