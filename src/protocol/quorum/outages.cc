#include "protocol/quorum/outages.h"

#include <algorithm>

namespace sc {

using Cause = Outage::Cause;

Outage outage_of(const Quorum& quorum, Duration era_wait) {
  const Cause cause = quorum.outage();
  if (cause == Cause::none || cause == Cause::no_steerer || cause == Cause::few_servers)
    return {cause};
  if (ends_old_spans(quorum.word())) return {};
  const Duration left = std::max(era_wait - quorum.frameless(), 0ns);
  return {cause, static_cast<uint32_t>(left / 1s + 1)};
}

std::optional<Wait> wait_in(const Outage& outage, const Quorum& quorum) {
  const auto wait = [&](const char* remedy) {
    return Wait{std::string(outage.why()) +
                    "; a new era begins once every older span must be past the refusal limit",
                remedy, quorum.frameless(), outage.seconds_left * 1s};
  };
  switch (outage.cause) {
    case Cause::unfounded:
      return wait("if the cluster has never run, run `spanclock found`; otherwise start the hosts");
    case Cause::time_lost:
      return wait(
          "reconnect hosts or servers that kept running or, if no host survived, run `spanclock "
          "recover --no-host-survived`");
    case Cause::few_hosts:
      return wait(
          "reconnect more hosts that kept running; if "
          "`spanclock now` is right on those hosts, run `spanclock recover --trust-hosts`");
    case Cause::few_servers:
      return Wait{std::string(outage.why()),
                  "start or add a second server in one site or, to believe a single "
                  "server's clock, run `spanclock settings set --unmasked-site SITE`"};
    default:
      return std::nullopt;
  }
}

}  // namespace sc
