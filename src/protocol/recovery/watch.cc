#include "protocol/recovery/watch.h"

#include <fmt/core.h>

#include <algorithm>

namespace sc {

Age Age::between(const std::optional<Instant>& from, const Instant& until, const Instant& now) {
  const auto since = [&](const Instant& then, Duration unknown) {
    if (then.oscillator != now.oscillator) return unknown;
    return std::clamp(now.ticks - then.ticks, 0ns, kLongestElapsed);
  };
  return {since(until, 0ns), from ? since(*from, kLongestElapsed) : kLongestElapsed};
}

void Watch::add(const Watch& other, const Age& age) {
  listened = listened && other.listened;
  keeps_time = keeps_time || other.keeps_time;
  for (HostTime reader : other.readers) {
    reader.time += age.least;
    const auto same = [&](const HostTime& known) { return known.is_of_host(reader); };
    if (readers.size() == kEnoughHosts || std::ranges::any_of(readers, same)) continue;
    readers.push_back(reader);
    lag = std::max(lag, std::clamp(other.lag, 0ns, kLongestElapsed) + (age.most - age.least));
  }
  readers_disagree = readers_disagree || other.has_two_that_disagree();
  had_frames = had_frames || other.had_frames;
  if (!fed) fed = other.fed;
  if (!once_read) once_read = other.once_read;
  era = std::max(era, other.era);
  basis = std::max(basis, other.basis);
  epoch = std::max(epoch, other.epoch);
}

// Hosts that ask different servers are compared roughly: two readable spans that both hold the time
// are no further apart than this.
bool Watch::has_two_that_disagree() const {
  return readers.size() == 2 && readers[0].era == readers[1].era &&
         (readers_disagree ||
          std::chrono::abs(readers[0].time - readers[1].time) - 2 * readers[0].era.refuse > lag);
}

std::optional<std::string> Watch::objection(Word word) const {
  if (fed) {
    return fmt::format(
        "the host at {} gets new frames from elsewhere, so the silent servers still steer; mend "
        "the network, or stop them",
        fed->text());
  }
  if (word == Word::never_ran && (era != 0 || keeps_time)) {
    return "this cluster has run before, since hosts or servers have had its time; see `spanclock "
           "status`";
  }
  if (ends_old_spans(word) && !readers.empty()) {
    return fmt::format(
        "the host at {} has survived, and its span can still be read; reboot it, or see "
        "`spanclock status`",
        readers.front().from.text());
  }
  if (word == Word::hosts_right && listened && readers.empty()) {
    return "no host that can be reached has a readable span; see `spanclock status`";
  }
  if (word == Word::hosts_right && has_two_that_disagree()) {
    return fmt::format(
        "the hosts at {} and {} disagree; compare `spanclock now` on them, and reboot the one that "
        "is wrong",
        readers[0].from.text(), readers[1].from.text());
  }
  return std::nullopt;
}

namespace {

// Of the length that a host states, which is two of its rounds. A full search takes three, and a
// paced host's about seventeen.
constexpr int kMostSearchRounds = 30;
// Any further host's search is waited out by the clock, since its end can't be recognized.
constexpr size_t kMostSearches = 64;

}  // namespace

bool Watcher::is_ahead(const Reader& one, const Reader& other) {
  if (!one.bounds || !other.bounds || one.bounds->oscillator != other.bounds->oscillator ||
      one.said.era != other.said.era) {
    return false;
  }
  const Estimate ceiling{other.bounds->replied, {other.bounds->latest, other.bounds->latest}};
  return one.bounds->earliest >
         ceiling.at(std::max(one.bounds->received, ceiling.as_of), one.said.era.rates()).latest;
}

void Watcher::hear_reader(const HostClaim& claim, AwakeTime now) {
  Reader reader{.heard = now,
                .said = {claim.from, claim.era, claim.span.center(), claim.clock},
                .received = claim.received};
  if (claim.bounds && WallEstimate::dated(claim.bounds->latest.time_since_epoch())) {
    const HostBounds& bounds = reader.bounds.emplace(*claim.bounds);
    const ClusterTime ceiling = bounds.latest + (bounds.received - bounds.replied);
    reader.lag = std::clamp(ceiling - claim.span.latest, 0ns, kLongestElapsed);
  }
  const auto same = [&](const Reader& old) { return old.said.is_of_host(reader.said); };
  // A request that is late or replayed shows too early a time, but still shows that its host reads.
  if (const auto known = std::ranges::find_if(readers_, same); known != readers_.end()) {
    const Age age = Age::between(known->received, known->received, claim.received);
    if (age.most < window_ && known->said.era == claim.era &&
        reader.said.time + claim.era.refuse / 2 < known->said.time + age.least) {
      reader = *known;
      reader.heard = now;
    }
  }
  std::erase_if(readers_, same);
  if (readers_.size() == kEnoughHosts) readers_.erase(readers_.begin());
  readers_.push_back(reader);
}

// A search counts as over once its host says so, or has been silent for longer than an agent can
// be.
void Watcher::hear_search(OscillatorId host, bool searching, AwakeTime now) {
  std::erase_if(searches_, [&](const Search& old) { return old.host == host || old.until <= now; });
  if (!searching) return;
  if (searches_.size() < kMostSearches) {
    searches_.push_back({host, now + window_});
  } else {
    listen_again(now);
  }
}

void Watcher::hear(const HostClaim& claim, AwakeTime now) {
  has_witness_ |= claim.live || (claim.clock != 0 && claim.searching == 0ns);
  if (claim.era.id == 0 && claim.clock != 0) heard_.hear_without_span(claim.from, claim.clock);
  if (claim.era.id == 0 || claim.era.id > kLargestCounter ||
      !WallEstimate{claim.era, claim.span}.valid() ||
      !WallEstimate::dated(claim.basis.time_since_epoch())) {
    return;
  }
  // `searching` is two of this host's own polls, which may be longer than the cluster's.
  const Duration searching = std::min(claim.searching, kLongestSearchRound);
  if (claim.live) window_ = std::max(window_, searching);
  if (claim.live && (claim.span.half_width() <= claim.era.refuse || claim.reads_in_a_scope)) {
    hear_reader(claim, now);
    heard_.hear_reader(claim.from, claim.clock, now + claim.era.readable_for());
  } else if (claim.live) {
    heard_.hear_without_span(claim.from, claim.clock);
  }
  if (claim.live && claim.ahead && claim.basis > live_basis_ &&
      claim.span.earliest < claim.basis + window_) {
    // In the first seconds a host may merely have had the last frames before the stall, which this
    // server missed. That prolongs the listening, but is no objection.
    if (now < began_ + window_) {
      listens_until_ = std::max(listens_until_, now + window_);
    } else {
      fed_ = claim.from;
      fed_until_ = now + window_;
    }
  }
  // A host that hasn't looked elsewhere yet is no witness that nobody steers there. But one whose
  // agent keeps restarting never will have.
  const Duration frameless = std::min(now - began_, claim.span.earliest - claim.basis);
  if (claim.live) hear_search(claim.clock, frameless < kMostSearchRounds * searching, now);
  if (claim.live) live_basis_ = std::max(live_basis_, claim.basis);
  era_ = std::max(era_, claim.era.id);
  basis_ = std::max(basis_, claim.basis);
}

Watch Watcher::watch(AwakeTime now, const Instant& instant) const {
  const bool searched = searches_.empty() || now >= searches_.back().until;
  Watch watch{.listened = searched && now >= listens_until_, .era = era_, .basis = basis_};
  if (now < fed_until_) watch.fed = fed_;
  watch.once_read = heard_.any();
  std::vector<const Reader*> current;
  for (const Reader& reader : readers_) {
    if (now - reader.heard >= window_) continue;
    const Age age = Age::between(reader.received, reader.received, instant);
    HostTime aged = reader.said;
    aged.time += age.least;
    if (!aged.valid()) continue;
    watch.readers.push_back(aged);
    watch.lag = std::max(watch.lag, reader.lag + (age.most - age.least));
    current.push_back(&reader);
  }
  watch.readers_disagree = current.size() == 2 && (is_ahead(*current[0], *current[1]) ||
                                                   is_ahead(*current[1], *current[0]));
  return watch;
}

}  // namespace sc
