#include "protocol/quorum/waits.h"

#include "common/base/vectors.h"

namespace sc::quorum {
namespace {

constexpr size_t kMostNamesShown = 3;
// A sound disk may take a second or two when it is busy.
constexpr Duration kLongestSave = 5s;

std::string name_of(ServerId server, const Membership& membership) {
  const Seat* seat = membership.find(server);
  return seat ? seat->member.name : "a new member";
}

std::string list(const std::vector<ServerId>& servers, const Membership& membership) {
  std::string names;
  for (size_t n = 0; n < std::min(servers.size(), kMostNamesShown); ++n) {
    names += (n == 0 ? "" : ", ") + name_of(servers[n], membership);
  }
  if (servers.size() <= kMostNamesShown) return names;
  return fmt::format("{} and {} more", names, servers.size() - kMostNamesShown);
}

Wait as_outsider(const Store& store) {
  if (!store.membership()) {
    return {store.damaged() ? "this server's stored state is damaged, and no member has answered it"
                            : "this server has no stored state, and no member has answered it",
            "start one that has kept its disk, and check the seeds and keys; if none has, put back "
            "the `state` files from the newest backup, or those that `spanclock init` wrote"};
  }
  if (store.state().was_member) {
    return {"this server has been removed from the cluster",
            "stop it, or take it back with `spanclock member add`"};
  }
  return {"this server is not a member", "run `spanclock member add`"};
}

Wait without_steerer(const Turnout& turnout, const Context& context) {
  const Membership& membership = context.membership();
  const size_t members = membership.seats().size();
  if (turnout.steerer != 0) {
    return {fmt::format("other servers hear the steerer {}, but this one doesn't",
                        name_of(turnout.steerer, membership)),
            "check the network between them"};
  }
  if (turnout.votes_unsaved) {
    return {"too few servers have saved their vote", "look for slow, full or failing disks"};
  }
  if (turnout.watch.fed) {
    return {"hosts get new frames from servers that this one can't reach",
            "check the network between the servers"};
  }
  if (context.store.contradicted()) {
    return {"hosts or servers know of a later roster than these disks have",
            "start or reconnect the servers that joined since, or run `spanclock recover`, which "
            "vouches that they are down for good, and gives that roster up"};
  }
  if (turnout.roster_lost && turnout.answering >= nearly_all(members)) {
    return {"the newest roster was on disks that have been emptied or rolled back",
            "put those disks back, or run `spanclock recover`, which vouches that no server still "
            "has that roster, and gives it up"};
  }
  if (turnout.answering >= nearly_all(members) && !context.contacted()) {
    return {.why = "the servers have rebooted, and no host has reached them to confirm their disks",
            .remedy = "check the network; failing that, they go on by themselves",
            .left = context.listens_until - context.now};
  }
  if (turnout.silent.empty()) return {"the servers are electing a steerer", "wait"};
  const bool timeless = context.monitor->has_witness() && turnout.watch.listened &&
                        turnout.watch.readers.empty() && !turnout.watch.keeps_time &&
                        !context.monitor->own_time.has_span && turnout.seated == 0;
  const std::string remedy =
      fmt::format("start or reconnect {}; if they are down and will stay so, {}",
                  list(turnout.silent, membership),
                  timeless ? "run `spanclock recover`, which vouches for that. Nobody in reach has "
                             "the time, so then see `spanclock status`"
                           : way_on_without(turnout.silent, *context.store.roster()));
  if (turnout.answering < majority_of(members)) {
    return {fmt::format("only {} of {} servers answer, and a majority is {}", turnout.answering,
                        members, majority_of(members)),
            remedy};
  }
  return {fmt::format("{} of {} servers answer, but only {} can vouch for their disks; going on by "
                      "the disks takes {}",
                      turnout.answering, members, turnout.seated, nearly_all(members)),
          remedy};
}

}  // namespace

std::string_view way_on_without(const std::vector<ServerId>& lost, Roster roster) {
  std::erase_if(roster.members, [&](const Member& member) { return has(lost, member.id()); });
  if (roster.any_site_gives_time()) return kRunDownFor;
  return "run `spanclock recover`, which vouches for that; leave out --down-for DURATION, since no "
         "site would be left to give time";
}

std::optional<Wait> reason_to_wait(const Context& context, const Election& election) {
  const Store& store = context.store;
  if (store.obstacle()) return store.obstacle();
  if (context.now < context.challenged_until && election.steerer() == 0) {
    return Wait{"members hear this server, but know its name at another address",
                "stop the server there: this one takes its place once that one doesn't answer"};
  }
  if (!store.on_roster()) return as_outsider(store);
  if (context.misplaced()) {
    return Wait{fmt::format("the roster has this server in site '{}', but its server.toml says "
                            "'{}', so it gives no time",
                            context.membership().find(context.self)->member.site, context.site),
                "correct that file and restart it, or remove the server and add it again"};
  }
  if (const auto since = store.failing_since()) {
    return Wait{"this server can't write to its disk, so it acknowledges nothing as saved",
                "free space in its data directory, or replace the disk", context.now - *since};
  }
  if (const auto since = store.saving_since(); since && context.now - *since > kLongestSave) {
    return Wait{"a write to this server's disk doesn't end, so it acknowledges nothing as saved",
                "check or replace the disk", context.now - *since};
  }
  if (store.damaged()) {
    return Wait{"the state on this server's disk is damaged, and has yet to be replaced",
                "it is, once the server has caught up; then look for the cause"};
  }
  if (const Leader* leader = election.leader()) {
    if (leader->lacks_majority()) {
      return Wait{"no majority answers this steerer", "check the other servers and the network"};
    }
    const auto since = leader->waiting_for_disks();
    if (!since || context.now - *since < context.timing().longest_round_trip()) return std::nullopt;
    return Wait{"too few servers have saved the latest change",
                "look for slow, full or failing disks", context.now - *since};
  }
  if (election.unheard()) {
    return Wait{"this server hears the steerer, but the steerer doesn't hear it",
                "check the network and the firewall for what this server sends"};
  }
  if (election.steerer() != 0) {
    if (store.seated()) return std::nullopt;
    return Wait{"this server has started afresh, and the others have yet to admit it", "wait"};
  }
  if (const auto turnout = election.turnout()) return without_steerer(*turnout, context);
  return Wait{"no steerer is in office", "wait for the election"};
}

}  // namespace sc::quorum
