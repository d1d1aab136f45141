#include "quorum/outages.h"

#include <algorithm>

namespace sc {
namespace {

using Cause = Outage::Cause;

constexpr Duration kHandbacksTake = 2s;

}  // namespace

Outage outage_of(const Quorum& quorum, Duration era_wait, bool has_time) {
  const auto watch = quorum.watch();
  if (!watch) return {};
  if (quorum.steerer() == 0) return {Cause::no_steerer};
  const Duration frameless = quorum.frameless();
  if (has_time || watch->keeps_time || ends_old_spans(quorum.word())) return {};
  Cause cause = quorum.payload().empty() ? Cause::unfounded : Cause::time_lost;
  if (watch->era != 0) cause = watch->readers.empty() ? Cause::time_lost : Cause::few_hosts;
  if (cause != Cause::unfounded && frameless < kHandbacksTake) return {};
  return {cause, static_cast<uint32_t>(std::max<int64_t>((era_wait - frameless) / 1s, 0) + 1)};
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
          "reconnect a host or server that kept running or, if no host survived, run `spanclock "
          "recover --no-host-survived`");
    case Cause::few_hosts:
      return wait(
          "reconnect more hosts that kept running; if "
          "`spanclock now` is right on those hosts, run `spanclock recover --trust-hosts`");
    default:
      return std::nullopt;
  }
}

}  // namespace sc
