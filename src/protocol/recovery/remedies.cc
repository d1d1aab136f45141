#include "protocol/recovery/remedies.h"

#include <fmt/format.h>

namespace sc {
namespace {

constexpr size_t kMostNamesShown = 8;

bool ends_by_an_era(Outage::Cause cause) {
  using enum Outage::Cause;
  return cause == unfounded || cause == time_lost || cause == few_hosts;
}

std::string down_flag(const std::vector<std::string>& silent) {
  if (silent.size() > kMostNamesShown) return " --down NAMES";
  return silent.empty() ? "" : fmt::format(" --down {}", fmt::join(silent, ","));
}

std::string lone_file_remedy(const LoneFile& file, const std::vector<std::string>& silent) {
  return fmt::format(
      "the data folder of {} holds a time {} s ahead of the servers' wall clocks, so set those "
      "right if they are slow. If they are right, switch that host off, or delete its .reach file "
      "and restart its agent. A minute later run `spanclock recover --no-host-survived "
      "--trust-wall-clocks{}`, which vouches that every host and silent server has rebooted, and "
      "that the servers' wall clocks ran true through the outage",
      file.host != Address{} ? "the host at " + file.host.text() : "one host", file.ahead / 1s,
      down_flag(silent));
}

std::string era_remedy(const EraAdvice& advice) {
  const auto& [needed, silent, old_disks, era_missed, may_go_on, given, walls_behind, lone_file] =
      advice;
  if (old_disks && era_missed) return std::string(kOldDisksMissedAnEra);
  const bool trusting = needed == Word::hosts_gone_walls_right;
  if (ends_old_spans(given) && (!trusting || given == needed)) {
    return "wait: the servers have your word, and no other would help. Set their wall clocks right "
           "if they are behind";
  }
  const std::string flags = (trusting ? " --trust-wall-clocks" : "") + down_flag(silent);
  return fmt::format(
      "reconnect hosts or servers that kept running, or run `spanclock recover "
      "--no-host-survived{}`, which vouches that every host and silent server has rebooted, and "
      "{}{}{}",
      flags,
      trusting ? "that the servers' wall clocks ran true through the outage"
               : "that the servers' wall clocks are right if the disks are old copies",
      old_disks ? " and their disks are no backup" : "",
      needed == Word::none
          ? ". The era then still waits for the wall clocks to pass all that could be read, so set "
            "them right if they are behind"
          : "");
}

}  // namespace

std::optional<Wait> wait_in(Outage::Cause cause, Duration so_far, Duration left,
                            const EraAdvice& advice) {
  const std::string why(Outage{cause}.why());
  const auto for_an_era = [&](std::string remedy) {
    if (advice.old_disks) {
      return Wait{fmt::format("{}; no era begins by itself on disks from below feature level {}",
                              why, kDatedErasLevel),
                  std::move(remedy), so_far};
    }
    if (advice.lone_file && cause != Outage::Cause::few_hosts && !advice.may_go_on) {
      remedy = lone_file_remedy(*advice.lone_file, advice.silent);
    } else if (advice.walls_behind > 0ns) {
      remedy += fmt::format(
          ". The servers' wall clocks are at least {} s behind the hosts' or the operator's, and "
          "the era "
          "still waits for that unless you vouch for them. First set those right that are wrong, "
          "and give your word again if yours was",
          advice.walls_behind / 1s);
    }
    return Wait{why + "; a new era begins once every older span must be past the refusal limit",
                std::move(remedy), so_far, left};
  };
  switch (cause) {
    case Outage::Cause::unfounded:
      return for_an_era(
          "start the hosts if the cluster has run before, or else run `spanclock found`, which "
          "vouches that it never has. If it has, and every host has rebooted since, " +
          std::string(advice.old_disks
                          ? kOldDisksMissedAnEra
                          : "vouch for that with `spanclock recover --no-host-survived`"));
    case Outage::Cause::time_lost:
      return for_an_era(advice.may_go_on ? fmt::format("to go on in the same era, {}", kRunDownFor)
                                         : era_remedy(advice));
    case Outage::Cause::few_hosts:
      return for_an_era(
          "reconnect more hosts that kept running, or run `spanclock recover --trust-hosts`, which "
          "vouches that `spanclock now` is right on every host that can still read");
    case Outage::Cause::few_servers:
      return Wait{why,
                  "start or add a second server in one site, or run `spanclock settings set "
                  "--unmasked-site SITE`, which vouches for the clocks of that site's one server"};
    default:
      return std::nullopt;
  }
}

Wait wait_for_other_steerer(const Address& host, Duration so_far) {
  return {fmt::format("no era can begin, since the host at {} gets new frames from elsewhere",
                      host.text()),
          "mend the network to the servers that still steer, or stop them", so_far};
}

Wait wait_for_walls(const std::string& server, Duration so_far) {
  return {"no era can begin, since the wall clock of " + server +
              " is over an hour ahead of another, and not all servers answer",
          "set the wall clocks right or start the silent servers, or run `spanclock member remove "
          "NAME` for each, which vouches that no era went by that clock",
          so_far};
}

Outage outage_of(Outage::Cause cause, uint32_t seconds_to_era, Word word) {
  if (!ends_by_an_era(cause)) return {cause};
  // The operator has done all that was asked for.
  if (ends_old_spans(word) && seconds_to_era <= 1) return {};
  return {cause, seconds_to_era};
}

std::optional<Wait> wait_in(const Outage& outage, Duration so_far) {
  // A steerer that doesn't count down has a reason of its own to give.
  if (ends_by_an_era(outage.cause) && outage.seconds_left == 0) return std::nullopt;
  return wait_in(outage.cause, so_far, outage.seconds_left * 1s, {});
}

}  // namespace sc
