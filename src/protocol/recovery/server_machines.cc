#include "protocol/recovery/server_machines.h"

#include <algorithm>

#include "common/time/slot.h"

namespace sc {

void ServerMachines::note(ServerId server, uint64_t machine, LocalTime at) {
  if (machine == 0) return;
  Word& word = words_[server];
  if (word.at < at) word = {machine, at};
}

void ServerMachines::on_news(const std::vector<MachineNews>& news, LocalTime asked,
                             const Topology& topology) {
  for (const auto& [server, machine, ago] : news) {
    if (topology.site_of(server) != 0) note(server, machine, asked - ago);
  }
}

std::vector<MachineNews> ServerMachines::news(uint64_t draw, LocalTime now) const {
  constexpr size_t kMostAtOnce = 12;  // so that a reply stays one datagram
  std::vector<MachineNews> all;
  all.reserve(words_.size());
  for (const auto& [server, word] : words_) {
    all.push_back({server, word.machine,
                   word.at ? std::clamp(now - *word.at, 0ns, kLongestElapsed) : kLongestElapsed});
  }
  if (all.size() <= kMostAtOnce) return all;
  std::ranges::rotate(all, all.begin() + static_cast<ptrdiff_t>(draw % all.size()));
  all.resize(kMostAtOnce);
  return all;
}

void ServerMachines::on_new_counter() {
  for (auto& [server, word] : words_) word.at.reset();
}

void ServerMachines::keep_members(const Topology& topology) {
  std::erase_if(words_, [&](const auto& entry) { return topology.site_of(entry.first) == 0; });
}

bool ServerMachines::contains(uint64_t machine) const {
  return std::ranges::any_of(words_,
                             [&](const auto& entry) { return entry.second.machine == machine; });
}

}  // namespace sc
