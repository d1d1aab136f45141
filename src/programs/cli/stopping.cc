#include "programs/cli/stopping.h"

#include <algorithm>
#include <thread>

#include "common/base/vectors.h"
#include "platform/config/key_files.h"
#include "platform/config/node_config.h"
#include "platform/os/resolve.h"
#include "programs/cli/commands.h"
#include "programs/cli/seen.h"
#include "programs/cli/session.h"
#include "tools/admin/client.h"
#include "tools/admin/cuts.h"

namespace sc::cli {
namespace {

constexpr int64_t kSecondsPerTurn = 3;
constexpr Duration kBetweenLooks = 300ms;
constexpr Duration kAimIntoTurn = 300ms;
constexpr Duration kLongestLook = 2s;
// A server that has only stalled may have seemed ready to the one whose turn it was. By now, that
// one has stopped.
constexpr Duration kDownForCertainAfter = kSecondsPerTurn * 1s;
// Longer than a takeover, in which no server is ready.
constexpr Duration kGiveUpOnItAfter = 10s;
// Lets the first of several servers that were told to stop come back, and stay.
constexpr Duration kGiveUpOnAllAfter = 30s;

bool is_ready(const ClusterView& view, const Member& member) {
  const ServerStatus* status = view.status_of(member.id());
  return view.serves(member.id()) && !status->wait && status->steerer != 0;
}

bool has_seat(const ClusterView& view, const Member& member) {
  const ServerStatus* status = view.status_of(member.id());
  return status != nullptr && status->standing != Standing::catching_up &&
         status->standing != Standing::removed;
}

// While a member is silent the servers can't go on by their disks, so a seat that is given up may
// be the one that the next election lacks.
bool seat_is_needed(const ClusterView& view, const Member& self) {
  const auto others = std::ranges::count_if(view.roster.members, [&](const Member& member) {
    return member.name != self.name && has_seat(view, member);
  });
  return has_seat(view, self) && !view.silent().empty() && std::cmp_less(others, view.majority());
}

// From the configuration each time, so that a cluster whose names are gone counts as gone. The
// chart's pods keep no admin.toml.seen.
std::optional<ClusterView> look(const Path& config, const std::string& name,
                                std::set<std::string>& members_ever) {
  // Servers that may be strays can speak for one of themselves, but not say that it was removed.
  const auto usable = [&](const AdminResult& view) {
    return view && !view->strays && (!view->unvouched || view->roster.find(id_of(name)) != nullptr);
  };
  Seen seen;
  auto target = load_admin_target(config, [&](ClusterId cluster) {
    seen = load_seen(weakly_canonical(config), cluster).value_or(Seen{});
    seen.latest = load_latest(weakly_canonical(config), cluster).value_or(Latest{});
    return addresses_in(seen);
  });
  if (!target) return std::nullopt;
  target->latest = seen.latest;
  const AdminResult view = AdminClient(*target).run(Look{Survey::Extent::links}, kLongestLook);
  if (!usable(view)) return std::nullopt;
  members_ever.merge(seen.names);
  for (const Member& member : view->roster.members) members_ever.insert(member.name);
  if (cuts_in(*view).empty()) return *view;
  // It takes a while to be sure of a cut, and meanwhile another server may have had its turn.
  AdminResult fresh = AdminClient(*target).run(Look{}, kLongestLook);
  if (!usable(fresh)) return std::nullopt;
  for (auto& [server, status] : fresh->statuses) {
    if (const ServerStatus* probed = view->status_of(server)) status.unheard = probed->unheard;
  }
  return *fresh;
}

Duration round_of(const Roster& roster) {
  return kSecondsPerTurn * std::ssize(roster.members) * 1s;
}

Duration since_turn_began(const Roster& roster, const std::string& name, ClusterTime now) {
  const int64_t place = std::ranges::count_if(
      roster.members, [&](const Member& member) { return member.name < name; });
  return (now - ClusterTime{} - kSecondsPerTurn * place * 1s) % round_of(roster);
}

struct Lasting {
  using Time = std::chrono::steady_clock::time_point;

  Duration needed;
  Time until = Time::max();

  // Whether the condition has held at every look for as long as is needed.
  bool see(bool holds, Time now) {
    until = holds ? std::min(until, now + needed) : Time::max();
    return now > until;
  }
};

// A change of members moves all turns at once, so the next may begin just as another has been used.
class SettledTurns {
 public:
  // Whether looks have shown these same members for a whole turn.
  bool see(const Roster& roster, std::chrono::steady_clock::time_point now) {
    if (auto names = mapped(roster.members, &Member::name); names != names_) {
      names_ = std::move(names);
      since_ = now;
    }
    return names_.size() == 1 || now - since_ >= kSecondsPerTurn * 1s;
  }

 private:
  std::vector<std::string> names_;
  std::chrono::steady_clock::time_point since_;
};

// This machine's wall clock stands in where no server has the time.
ClusterTime time_for_turns(const ClusterView& view, const std::string& name, ClusterTime wall) {
  if (view.serves(id_of(name))) return view.status_of(id_of(name))->span->latest;
  for (const auto& [server, status] : view.statuses) {
    if (view.serves(server)) return status.span->latest;
  }
  return wall;
}

// An outage of DNS doesn't show that the cluster is gone.
Spare judge_unseen(const Path& config) {
  const auto loaded = load_admin_config(config);
  if (loaded && std::ranges::any_of(loaded->seeds, awaits_name_server))
    return {Spare::Verdict::needed, "the name server"};
  return {Spare::Verdict::of_no_use};
}

void reject_bad_input(const WaitToStopOptions& options) {
  or_reject(load_admin_keys(or_reject(load_admin_config(options.config)).keys));
  for (const std::string& name : options.staying) or_reject(split_host(name));
  if (!options.published.empty()) or_reject(split_host(options.published));
}

bool is_denied(const std::string& name) { return !resolve(name) && !awaits_name_server(name); }

// DNS denies a name that has no nodes just as one that has been withdrawn.
bool nobody_stays(const WaitToStopOptions& options) {
  return !options.staying.empty() && std::ranges::all_of(options.staying, is_denied) &&
         (options.published.empty() || resolve(options.published));
}

// Whether it gives time in a cluster that would give none without it. A lone source has no peer to
// wait for.
bool is_one_of_last_two_sources(const Roster& roster, const Member& self) {
  Roster rest = roster;
  std::erase_if(rest.members, [&](const Member& member) { return member.name == self.name; });
  return roster.members_in(self.site_id()) == 2 && !rest.any_site_gives_time();
}

bool gives_time(const ClusterView& view, const Member& member, Scope scope) {
  const auto time =
      view.serves(member.id()) ? time_in(*view.status_of(member.id()), scope) : std::nullopt;
  return time && time->span.half_width() <= view.status_of(member.id())->era.refuse;
}

// A server that is ready may have yet to get the time of its site's or its region's scope. This is
// one whose site would have too few sources in a scope if `self` stopped first.
const Member* source_to_wait_for(const ClusterView& view, const Member& self) {
  for (const Scope scope : kScopes) {
    if (!gives_time(view, self, scope)) continue;
    size_t sources = 0;
    const Member* lacking = nullptr;
    for (const Member& member : view.roster.members) {
      if (member.site != self.site || member.name == self.name) continue;
      if (gives_time(view, member, scope)) {
        ++sources;
      } else {
        lacking = &member;
      }
    }
    // With fewer, the site has no time in this scope as it is.
    if (lacking != nullptr && sources + 1 == view.roster.sources_needed(self.site_id()))
      return lacking;
  }
  return nullptr;
}

// A site's outage is refused only now, in the server's turn, for a caller that goes on whatever the
// answer is, as a kubelet does.
void let_stop(const WaitToStopOptions& options, const std::set<std::string>& members_ever,
              const ClusterView& view) {
  const std::string& name = options.name;
  // A name that was never a member's may be another spelling of one that is needed.
  if (!members_ever.contains(name)) throw Stop(ExitCode::failed, no_such_server(name, view.roster));
  if (site_needs(view, name)) {
    const std::string outage = fmt::format(
        "site {} gives no time while {} is down: its hosts take cluster time from another site, if "
        "there is one, and widen in their site's scope",
        view.roster.find(id_of(name))->site, name);
    if (!options.allow_site_outage) {
      stop(ExitCode::failed, "{}.\nAdd a server to that site, or accept this with {}.", outage,
           "--allow-site-outage");
    }
    warn(outage);
  }
  say("{} may stop.", name);
}

std::string what_it_waits_for(bool cluster_answers, const Spare& spare) {
  if (!cluster_answers) return "the cluster to answer";
  if (spare.verdict == Spare::Verdict::needed) return spare.lacking + " to be ready";
  return spare.verdict == Spare::Verdict::in_turn ? "its turn" : "proof that it isn't ready";
}

class Timeout {
 public:
  explicit Timeout(std::optional<Duration> length) {
    if (!length) return;
    end_ = std::chrono::steady_clock::now() + *length;
    limit_look_ups(*length / 2);
  }

  // Stops the command if the time is up by then.
  void sleep(Duration pause, const std::string& name, bool cluster_answers,
             const Spare& spare) const {
    std::this_thread::sleep_until(std::min(std::chrono::steady_clock::now() + pause, end_));
    if (std::chrono::steady_clock::now() < end_) return;
    stop(ExitCode::unavailable, "timed out while {} waited for {}", name,
         what_it_waits_for(cluster_answers, spare));
  }

 private:
  std::chrono::steady_clock::time_point end_ = std::chrono::steady_clock::time_point::max();
};

[[noreturn]] void give_up(const std::string& name, bool cluster_answers) {
  stop(ExitCode::unavailable, "{}, so there is nothing to wait for",
       cluster_answers ? name + " is not ready or not found" : "the cluster doesn't answer");
}

}  // namespace

Spare judge_stopping(const ClusterView& view, const std::string& name) {
  // The view is of one half, and a member that has gone over to the other seems ready.
  if (view.rival) return {Spare::Verdict::needed, "one undivided cluster"};
  const auto& members = view.roster.members;
  const auto self = std::ranges::find(members, name, &Member::name);
  if (self == members.end()) {
    // Without a steerer, the roster may be one from before it joined.
    const bool steered = std::ranges::any_of(
        view.statuses, [](const auto& entry) { return entry.second.steerer != 0; });
    return {steered ? Spare::Verdict::yes : Spare::Verdict::of_no_use};
  }
  const auto other = std::ranges::find_if(members, [&](const Member& member) {
    return member.name != name && !is_ready(view, member);
  });
  const bool ready = is_ready(view, *self);
  const bool seated = has_seat(view, *self);
  // The one that was left would have no majority, and could not give this one its time back.
  if (other == members.end() && seated && members.size() == 2)
    return {Spare::Verdict::needed, "a third server"};
  if (other == members.end() && view.serves(self->id()) &&
      is_one_of_last_two_sources(view.roster, *self))
    return {Spare::Verdict::needed, "a third server in site " + self->site};
  if (seated && has(bridges_in(view), name))
    return {Spare::Verdict::needed, "every link between the other servers"};
  if (const Member* source = source_to_wait_for(view, *self))
    return {Spare::Verdict::needed, source->name};
  if (other == members.end()) return {ready ? Spare::Verdict::in_turn : Spare::Verdict::yes};
  const bool needed = ready || seat_is_needed(view, *self);
  return {needed ? Spare::Verdict::needed : Spare::Verdict::of_no_use, other->name, seated};
}

bool site_needs(const ClusterView& view, const std::string& name) {
  const Member* self = view.roster.find(id_of(name));
  return self != nullptr && view.serves(self->id()) &&
         view.roster.members_in(self->site_id()) == view.roster.sources_needed(self->site_id());
}

bool has_turn(const Roster& roster, const std::string& name, ClusterTime now) {
  return since_turn_began(roster, name, now) < 1s;
}

Duration pause_for_turn(const Roster& roster, const std::string& name, ClusterTime now,
                        Duration look_takes) {
  const Duration left =
      round_of(roster) - since_turn_began(roster, name, now + look_takes - kAimIntoTurn);
  return left < look_takes + 2 * kBetweenLooks ? left : kBetweenLooks;
}

void run_member_wait_to_stop(const WaitToStopOptions& options) {
  using std::chrono::steady_clock;
  // Counted from the end of a look, since one that waits for DNS may itself outlast the limit.
  Lasting down{kDownForCertainAfter};
  Lasting of_no_use{kGiveUpOnItAfter};
  Lasting all_stopping{kGiveUpOnAllAfter};
  std::string told;
  std::set<std::string> members_ever;
  SettledTurns turns;
  const Timeout timeout(options.timeout);
  reject_bad_input(options);
  while (true) {
    const auto began = steady_clock::now();
    const bool none_stays = nobody_stays(options);
    const ClusterTime wall{std::chrono::system_clock::now().time_since_epoch()};
    const auto view = look(options.config, options.name, members_ever);
    const Spare spare = view ? judge_stopping(*view, options.name) : judge_unseen(options.config);
    const auto now = steady_clock::now();
    const bool settled = view && turns.see(view->roster, now);
    const auto time = spare.takes_turns() ? std::optional(time_for_turns(*view, options.name, wall))
                                          : std::nullopt;
    const bool its_turn = settled && time && has_turn(view->roster, options.name, *time);
    if (down.see(spare.verdict == Spare::Verdict::yes, now) ||
        (its_turn && spare.verdict == Spare::Verdict::in_turn)) {
      let_stop(options, members_ever, *view);
      return;
    }
    if (of_no_use.see(spare.verdict == Spare::Verdict::of_no_use, now) &&
        (its_turn || !spare.takes_turns())) {
      give_up(options.name, view.has_value());
    }
    if (all_stopping.see(none_stays, now))
      stop(ExitCode::unavailable, "all servers are stopping, so there is nothing to wait for");
    if (spare.verdict == Spare::Verdict::needed && spare.lacking != told) {
      note(fmt::format("Waiting for {} to be ready.", told = spare.lacking));
    }
    const Duration pause =
        time ? pause_for_turn(view->roster, options.name, *time, now - began) : kBetweenLooks;
    timeout.sleep(pause, options.name, view.has_value(), spare);
  }
}

}  // namespace sc::cli
