#include "tools/admin/cuts.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "common/wire/datagram.h"

namespace sc {
namespace {

constexpr size_t kMostCutsShown = 4;

// Whether the cuts would leave no server in reach of a majority, once this one stops.
bool bridges(const ClusterView& view, const std::set<Cut>& cuts, ServerId stopped) {
  const auto running = std::views::keys(view.statuses);
  return std::ranges::none_of(running, [&](ServerId candidate) {
    const auto reached = std::ranges::count_if(running, [&](ServerId voter) {
      return voter != stopped && !cuts.contains(std::minmax(candidate, voter));
    });
    return candidate != stopped && std::cmp_greater_equal(reached, view.majority());
  });
}

}  // namespace

std::set<Cut> cuts_in(const ClusterView& view) {
  std::set<Cut> cuts;
  for (const auto& [server, status] : view.statuses) {
    for (const ServerId other : status.unheard) {
      if (view.answered(other)) cuts.insert(std::minmax(server, other));
    }
  }
  return cuts;
}

std::vector<std::string> bridges_in(const ClusterView& view) {
  std::vector<std::string> names;
  const std::set<Cut> cuts = cuts_in(view);
  if (cuts.empty()) return names;
  for (const Member& member : view.roster.members) {
    if (view.answered(member.id()) && bridges(view, cuts, member.id()))
      names.push_back(member.name);
  }
  return names;
}

std::optional<std::string> cut_warning(const ClusterView& view) {
  const std::set<Cut> cuts = cuts_in(view);
  if (cuts.empty()) return std::nullopt;
  std::vector<std::string> pairs;
  for (const auto& [one, other] : cuts | std::views::take(kMostCutsShown)) {
    const auto [first, second] =
        std::minmax(view.roster.find(one)->name, view.roster.find(other)->name);
    pairs.push_back(fmt::format("{} and {}", first, second));
  }
  if (cuts.size() > pairs.size())
    pairs.push_back(fmt::format("{} more pairs", cuts.size() - pairs.size()));
  std::string text = fmt::format("the link is cut between {}", fmt::join(pairs, ", "));
  if (const auto needed = bridges_in(view); !needed.empty())
    text += fmt::format(", so no majority is left if {} stops", needed.front());
  return text + "; check the network and the firewall";
}

std::optional<std::string> mtu_warning(const ClusterView& view) {
  const std::set<Cut> cuts = cuts_in(view);
  std::vector<std::string> paths;
  for (const auto& [server, status] : view.statuses) {
    for (const ServerId other : status.drops_large_to) {
      if (!view.answered(other) || cuts.contains(std::minmax(server, other))) continue;
      paths.push_back(fmt::format("from {} to {}", view.roster.find(server)->name,
                                  view.roster.find(other)->name));
    }
  }
  if (paths.empty()) return std::nullopt;
  std::ranges::sort(paths);
  if (const size_t count = paths.size(); count > kMostCutsShown) {
    paths.resize(kMostCutsShown);
    paths.push_back(fmt::format("and on {} more paths", count - kMostCutsShown));
  }
  return fmt::format("large packets are dropped {}; raise the MTU there to {} bytes or more",
                     fmt::join(paths, ", "), kSmallestMtu);
}

bool links_are_sound(const ClusterView& view) {
  return cuts_in(view).empty() && !mtu_warning(view);
}

}  // namespace sc
