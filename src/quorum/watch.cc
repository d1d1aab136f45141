#include "quorum/watch.h"

#include <fmt/core.h>

namespace sc {

void Watch::add(const Watch& other) {
  listened = listened && other.listened;
  keeps_time = keeps_time || other.keeps_time;
  if (!reader) reader = other.reader;
  if (!fed) fed = other.fed;
  era = std::max(era, other.era);
  basis = std::max(basis, other.basis);
}

std::optional<std::string> Watch::objection(Word word) const {
  if (fed) {
    return fmt::format(
        "the host at {} gets new frames from elsewhere, so the silent servers still steer; mend "
        "the network, or stop them",
        fed->text());
  }
  if (word == Word::never_ran && era != 0) {
    return "this cluster has run before, since hosts have had its time; see `spanclock status`";
  }
  if (ends_old_spans(word) && reader) {
    return fmt::format(
        "the host at {} has survived, and its span can still be read; reboot it, or see "
        "`spanclock status`",
        reader->text());
  }
  if (word == Word::hosts_right && listened && !reader) {
    return "no host that can be reached has a readable span; see `spanclock status`";
  }
  return std::nullopt;
}

namespace quorum {

void Watcher::hear(const HostClaim& claim, LocalTime now) {
  if (claim.era.id == 0 || claim.era.id > kLargestCounter ||
      !Reckoning{claim.era, claim.span}.valid() ||
      !Reckoning::dated(claim.basis.time_since_epoch())) {
    return;
  }
  const Sign sign{claim.from, now + kHostsReturnIn};
  if (claim.live && claim.span.half_width() <= claim.era.refuse) reader_ = sign;
  if (claim.live && claim.ahead && claim.basis > basis_ &&
      claim.span.earliest < claim.basis + kHostsReturnIn) {
    // At first this may be news of the last frames, so it only prolongs the listening.
    if (now < began_ + kHostsReturnIn) {
      listens_until_ = sign.until;
    } else {
      fed_ = sign;
    }
  }
  era_ = std::max(era_, claim.era.id);
  basis_ = std::max(basis_, claim.basis);
}

Watch Watcher::watch(LocalTime now) const {
  const auto lately = [&](const Sign& sign) {
    return now < sign.until ? std::optional{sign.from} : std::nullopt;
  };
  return {.listened = now >= listens_until_,
          .reader = lately(reader_),
          .fed = lately(fed_),
          .era = era_,
          .basis = basis_};
}

}  // namespace quorum
}  // namespace sc
