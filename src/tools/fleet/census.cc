#include "tools/fleet/census.h"

#include <algorithm>
#include <bitset>
#include <map>
#include <unordered_map>

#include "common/base/vectors.h"
#include "tools/fleet/caller.h"

namespace sc {
namespace {

using Time = FleetCaller::Time;
using Answer = FleetCaller::Answer;

// A listing that outgrows one page is fetched in this many ranges of ids at once.
constexpr uint64_t kRanges = 64;
// Twice what the sites of a roster can fill. Hosts may claim any number of others.
constexpr size_t kMostSpreadPages = 2 * (kMostSites + kMostHostSites) / kMostSpreads + 1;
// One server's word is enough for these, however old. Servers differ on the first two during a
// rotation or an upgrade, and only one that hears both of two hosts can see the last.
constexpr Troubles kByAnyServer{Trouble::old_key, Trouble::old_version, Trouble::duplicate};
// A goodbye ends the others, which are about the present.
constexpr Troubles kOutlastAGoodbye{Trouble::doubtful, Trouble::duplicate};

Result<FleetCaller> open_caller(const CensusTarget& target) {
  auto socket = target.socket;
  if (!socket) socket = TRY(CommandSocket::open());
  return FleetCaller(std::move(socket), target.keys, target.servers,
                     std::chrono::steady_clock::now() + target.timeout, target.round_trip);
}

std::vector<std::string> unanswered(const FleetCaller& caller, const CensusTarget& target) {
  std::vector<std::string> names;
  for (size_t n = 0; n < target.servers.size(); ++n) {
    if (!caller.answered(n)) names.push_back(target.servers[n].name);
  }
  return names;
}

std::vector<std::vector<uint64_t>> in_requests(std::span<const uint64_t> hosts) {
  std::vector<std::vector<uint64_t>> parts;
  while (!hosts.empty()) {
    const auto some = hosts.first(std::min(hosts.size(), kUsualAskedHosts));
    hosts = hosts.subspan(some.size());
    parts.emplace_back(some.begin(), some.end());
  }
  return parts;
}

// The first answer brings a ticket. One that runs out on the way is replaced likewise.
void ask_to_forget(FleetCaller& caller, size_t server, const AskVerdicts& ask) {
  caller.ask(server, ask, [&caller, server, ask](Answer& answer, Time /*received*/) {
    const uint64_t ticket = std::get<Verdicts>(answer).ticket;
    if (ticket != 0 && !ask.is_valid_at(ticket))
      ask_to_forget(caller, server,
                    {.hosts = ask.hosts, .forget = true, .ticket = ticket, .retire = ask.retire});
  });
}

void ask_to_forget(FleetCaller& caller, size_t server, std::span<const uint64_t> hosts,
                   bool retire) {
  for (auto& some : in_requests(hosts))
    ask_to_forget(caller, server,
                  AskVerdicts{.hosts = std::move(some),
                              .forget = true,
                              .ticket = AskVerdicts::kTicketWanted,
                              .retire = retire});
}

class CensusTaker {
 public:
  CensusTaker(FleetCaller caller, const CensusTarget& target, bool all)
      : caller_(std::move(caller)), target_(&target), all_(all) {}

  Census take() {
    for (size_t server = 0; server < target_->servers.size(); ++server) {
      ask_spreads(server);
      list(server, {.all = all_}, /*split=*/true);
    }
    caller_.run();
    cross_check_troubles();
    forget_where_hosts_have_moved();
    return finish();
  }

 private:
  struct Host {
    HostRecord record;
    Time heard = Time::min();
    size_t freshest = 0;  // the server that heard it then
    std::bitset<kMostServers> silent_at;
    Duration silent_for = Duration::max();  // the least, among those
    Troubles anywhere;
    Time retired = Time::min();
    std::vector<uint16_t> goodbyes;  // the runs of its agent that have said one

    // Whatever a server says that missed the goodbye.
    bool has_left() const { return has(goodbyes, record.last.card.run); }

    // Only servers that missed the operator's command still list it.
    bool is_retired() const {
      return record.verdict.troubles.has(Trouble::silent) && heard < retired;
    }

    // Returns whether this is the freshest word.
    bool hear(size_t server, const HostVerdict& verdict, Time received) {
      if (verdict.troubles.has(Trouble::silent)) {
        silent_at.set(server);
        silent_for = std::min(silent_for, verdict.age);
      }
      anywhere.take(verdict.troubles, kByAnyServer);
      anywhere.take(verdict.troubles, kOutlastAGoodbye);
      if (received - verdict.age <= heard) return false;
      heard = received - verdict.age;
      freshest = server;
      record.verdict = verdict;
      return true;
    }
  };

  void ask_spreads(size_t server) {
    caller_.ask(server, AskSpreads{}, [this, server](Answer& answer, Time /*received*/) {
      const auto& [sites, full, listening, missing, rates] = std::get<Spreads>(answer);
      census_.rates[target_->servers[server].id()] = rates;
      if (listening && *listening < 2 * target_->host_poll)
        starting_.push_back(&target_->servers[server]);
      if (missing != 0) ask_who_is_missed(server, missing);
      if (full) census_.full.push_back(target_->servers[server].name);
      add_spreads(sites);
      if (sites.size() == kMostSpreads) page_spreads(server, 0, kMostSpreadPages);
    });
  }

  void page_spreads(size_t server, SiteId first, size_t pages) {
    caller_.ask(server, AskSpreads{first}, [=, this](Answer& answer, Time /*received*/) {
      const auto& sites = std::get<Spreads>(answer).sites;
      add_spreads(sites);
      if (sites.size() < kMostSpreads || pages == 1) return;
      const SiteId next = std::ranges::max(sites, {}, &Spread::site).site + 1;
      if (next > first) page_spreads(server, next, pages - 1);
    });
  }

  void add_spreads(const std::vector<Spread>& sites) {
    for (const Spread& spread : sites)
      spreads_.try_emplace(spread.site, spread).first->second.widen_to(spread);
  }

  void ask_who_is_missed(size_t server, uint64_t host) {
    caller_.ask(server, AskHosts{host, host, true}, [this](Answer& answer, Time /*received*/) {
      for (const HostRecord& record : std::get<HostPage>(answer).hosts) {
        const auto missed =
            std::ranges::find(target_->servers, record.last.card.missed, &Member::id);
        if (missed != target_->servers.end())
          census_.missed_by[missed->name] = record.last.card.name;
      }
    });
  }

  void list(size_t server, const AskHosts& range, bool split) {
    caller_.ask(server, range, [=, this](Answer& answer, Time received) {
      auto& [records, next] = std::get<HostPage>(answer);
      for (HostRecord& record : records) {
        Host& host = hosts_[record.last.card.id];
        if (record.has_left()) host.goodbyes.push_back(record.last.card.run);
        if (host.hear(server, record.verdict, received)) host.record.last = std::move(record.last);
      }
      if (!next || *next <= range.first || *next > range.last) return;
      uint64_t first = *next;
      const uint64_t step = split ? (range.last - first) / kRanges : 0;
      for (uint64_t n = 1; step > 0 && n < kRanges; ++n, first += step) {
        list(server, {first, first + step - 1, all_}, /*split=*/false);
      }
      list(server, {first, range.last, all_}, /*split=*/false);
    });
  }

  void ask_verdicts(size_t server, const std::vector<uint64_t>& ids) {
    caller_.ask(server, AskVerdicts{ids}, [=, this](Answer& answer, Time received) {
      const Verdicts& verdicts = std::get<Verdicts>(answer);
      for (size_t n = 0; n < std::min(ids.size(), verdicts.hosts.size()); ++n) {
        if (const auto& verdict = verdicts.hosts[n])
          hosts_.at(ids[n]).hear(server, *verdict, received);
      }
      for (const auto& [index, run] : verdicts.goodbyes) {
        if (index < ids.size()) hosts_.at(ids[index]).goodbyes.push_back(run);
      }
      for (const auto& [index, ago] : verdicts.retired) {
        if (index >= ids.size()) continue;
        Time& retired = hosts_.at(ids[index]).retired;
        retired = std::max<Time>(retired, received - ago);
      }
    });
  }

  // A server at which a host is well has not listed it.
  void cross_check_troubles() {
    std::vector<uint64_t> in_trouble;
    for (const auto& [id, host] : hosts_) {
      if (host.record.verdict.troubles.any()) in_trouble.push_back(id);
    }
    for (size_t server = 0; server < target_->servers.size(); ++server) {
      for (const auto& some : in_requests(in_trouble)) ask_verdicts(server, some);
    }
    caller_.run();
  }

  // A host has left a server only if another has heard it much later. A dead one falls silent at
  // each of its servers at another moment, and must stay on all their lists.
  void forget_where_hosts_have_moved() {
    std::vector<std::vector<uint64_t>> left(target_->servers.size());
    for (const auto& [id, host] : hosts_) {
      const bool moved = !host.record.verdict.troubles.has(Trouble::silent) &&
                         host.goodbyes.empty() && !host.anywhere.has(Trouble::duplicate) &&
                         host.record.verdict.age <= host.silent_for / 2;
      if (!moved && !host.is_retired()) continue;
      for (size_t server = 0; server < left.size(); ++server) {
        if (host.silent_at[server] && !(moved && server == host.freshest))
          left[server].push_back(id);
      }
    }
    for (size_t server = 0; server < left.size(); ++server) {
      ask_to_forget(caller_, server, left[server], /*retire=*/false);
    }
    caller_.run();
  }

  // A host tells as many servers as it needs to believe, so one new list alone hides none.
  bool may_hide_hosts(const Member& server) const {
    return has(target_->unmasked, server.id()) ||
           std::ranges::count(starting_, server.site, &Member::site) > 1;
  }

  Census finish() {
    for (auto& [id, host] : hosts_) {
      if (host.is_retired()) continue;
      Troubles& troubles = host.record.verdict.troubles;
      host.record.last.card.leaving = host.has_left();
      if (host.has_left()) troubles = {};
      troubles.take(host.anywhere, host.has_left() ? kOutlastAGoodbye : kByAnyServer);
      if (all_ || troubles.any()) census_.hosts.push_back(std::move(host.record));
    }
    std::ranges::sort(census_.hosts, {}, [](const HostRecord& host) {
      return std::tie(host.last.card.site, host.last.card.name, host.last.card.id);
    });
    for (const auto& [site, spread] : spreads_) census_.spreads.push_back(spread);
    census_.unanswered = unanswered(caller_, *target_);
    for (const Member* server : starting_) {
      if (may_hide_hosts(*server)) census_.starting.push_back(server->name);
    }
    std::ranges::sort(census_.starting);
    census_.sites = target_->sites;
    for (size_t server = 0; server < target_->servers.size(); ++server) {
      if (caller_.answered(server)) census_.sites.insert(target_->servers[server].site);
    }
    return std::move(census_);
  }

  FleetCaller caller_;
  const CensusTarget* target_;
  bool all_;
  std::unordered_map<uint64_t, Host> hosts_;
  std::map<SiteId, Spread> spreads_;
  std::vector<const Member*> starting_;
  Census census_;
};

}  // namespace

CensusTarget CensusTarget::of(const Roster& roster, AdminKeys keys, Duration timeout) {
  CensusTarget target{.keys = std::move(keys),
                      .servers = roster.members,
                      .timeout = timeout,
                      .socket = nullptr,
                      .host_poll = roster.settings.host_poll};
  for (const Member& member : roster.members) {
    const SiteId site = id_of(member.site);
    if (roster.gives_time(site) && roster.sources_needed(site) == 1)
      target.unmasked.push_back(member.id());
  }
  return target;
}

Result<Census> take_census(const CensusTarget& target, bool all) {
  return open_caller(target).map(
      [&](FleetCaller caller) { return CensusTaker(std::move(caller), target, all).take(); });
}

Result<std::vector<std::string>> forget_hosts(const CensusTarget& target,
                                              const std::vector<uint64_t>& hosts) {
  FleetCaller caller = TRY(open_caller(target));
  for (size_t server = 0; server < target.servers.size(); ++server)
    ask_to_forget(caller, server, hosts, /*retire=*/true);
  caller.run();
  return unanswered(caller, target);
}

}  // namespace sc
