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

std::string era_command(const EraAdvice& advice) {
  const auto command = [&](std::string_view flags, std::string_view vouched) {
    return fmt::format(
        "`spanclock recover --no-host-survived{}{}`, which vouches that every host and silent "
        "server has rebooted, and that {}",
        flags, down_flag(advice.silent), vouched);
  };
  if (advice.needed == Word::hosts_gone)
    return command("", "the servers' wall clocks are right if the disks are old copies");
  if (advice.needed == Word::hosts_gone_walls_right)
    return command(" --trust-wall-clocks", "the servers' wall clocks ran true through the outage");
  return command(" --not-before TIME", "no scope's time has ever passed TIME");
}

std::string era_remedy(const EraAdvice& advice) {
  if (advice.all_given) return "wait: the servers have your word";
  const bool clocks_suspect = advice.needed == Word::none || !advice.objections.empty();
  return fmt::format("{}reconnect hosts or servers that kept running, or run {}",
                     clocks_suspect ? "correct any wall clock that is wrong, " : "",
                     era_command(advice));
}

}  // namespace

std::optional<Wait> wait_in(Outage::Cause cause, Duration so_far, std::optional<Duration> left,
                            const EraAdvice& advice) {
  const std::string why(Outage{cause}.why());
  const auto for_an_era = [&](std::string remedy) {
    std::string text = why + (left ? "; a new era begins once every older span must be past the "
                                     "refusal limit"
                                   : "; no era begins by itself");
    for (const std::string& objection : advice.objections) text += "; objection: " + objection;
    return Wait{.why = text, .remedy = std::move(remedy), .so_far = so_far, .left = left};
  };
  switch (cause) {
    case Outage::Cause::unfounded:
      return for_an_era(
          "start the hosts if the cluster has run before, or else run `spanclock found`, which "
          "vouches that it never has. If it has, and no host kept running, use " +
          era_command(advice));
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
