#include "agent/pool.h"

#include <algorithm>
#include <utility>

namespace sc {
namespace {

// Waiting this long for a dead server adds under 2 µs to the half-width. A shorter wait would
// mistake a server's scheduling delay for silence.
constexpr Duration kShortestTimeout = 5ms;
constexpr uint64_t kRoundsPerTrial = 32;
constexpr uint64_t kPacedRoundsPerTrial = 6;  // a host that was slowed down looks harder for room
constexpr uint32_t kLeanRoundsBeforeUnmasked = 3;
constexpr uint32_t kMostMissesBeforeUnmasked = 12;
constexpr uint32_t kCountLimit = 1 << 30;

int rank(const Source& source) {
  if (!source.asked) return 2;
  if (source.good())
    return source.slow || source.shifted || source.verdict == Verdict::wide ? 1 : 0;
  return source.rebooted && !source.fresh ? 1 : 3;
}

void count_if_else_reset(uint32_t& count, bool holds, uint32_t step = 1) {
  count = holds ? std::min(count + step, kCountLimit) : 0;
}

}  // namespace

void Pool::adopt(const Directory& directory, uint64_t version) {
  if (directory.site != site_) *this = Pool{};
  const auto listed = [&](const Source& source) {
    return std::ranges::any_of(directory.servers, [&](const ListedServer& server) {
      return server.id == source.server.id && server.address == source.server.address;
    });
  };
  const bool same_roster = version == version_;
  std::erase_if(sources_, [&](const Source& source) {
    return !listed(source) && !(same_roster && source.asked);
  });
  sources_.reserve(directory.servers.size());
  for (const ListedServer& server : directory.servers) {
    const auto same = [&](const Source& source) { return source.server.id == server.id; };
    if (sources_.size() < kListedServers && std::ranges::none_of(sources_, same)) {
      sources_.push_back({server});
    }
  }
  if (!same_roster) lean_rounds_ = misses_ = 0;
  site_ = directory.site;
  version_ = version;
  floor_ = directory.floor;
  site_servers_ = directory.site_servers;
}

bool Pool::wants_others() const {
  const uint32_t rounds = std::max(lean_rounds_, dry_rounds_);
  return site_servers_ > sources_.size() && rounds % 4 == 3;
}

Source* Pool::awaiting(uint64_t nonce) {
  const auto found = std::ranges::find(sources_, nonce, &Source::nonce);
  return nonce == 0 || found == sources_.end() ? nullptr : &*found;
}

size_t Pool::awaited() const {
  return std::ranges::count_if(sources_, [](const Source& source) { return source.nonce != 0; });
}

size_t Pool::good() const { return std::ranges::count_if(sources_, &Source::good); }

Source* Pool::next(bool again) {
  Source* silent = nullptr;
  for (Source& source : sources_) {
    if (!source.asked) return &source;
    if (source.nonce != 0 && (silent == nullptr || source.sent < silent->sent)) silent = &source;
  }
  // Once covers a lost packet. More would only add to the traffic when a server has died.
  if (!again || silent == nullptr || lean_rounds_ > 0 || std::exchange(asked_again_, true))
    return nullptr;
  return silent;
}

void Pool::close_round() {
  const auto asked = static_cast<uint32_t>(std::ranges::count_if(sources_, &Source::asked));
  if (asked == 0) return;
  const size_t answers = good();
  const auto replied = [](const Source& source) { return source.asked && source.nonce == 0; };
  count_if_else_reset(dry_rounds_, answers == 0);
  count_if_else_reset(mute_rounds_, std::ranges::none_of(sources_, replied));
  // One lost packet doesn't send a host that has only one server back to the start.
  const bool excused = dry_rounds_ == 1 && alone(sources_.front());
  if (!excused) {
    if (!sources_.front().good()) lean_rounds_ = misses_ = 0;
    count_if_else_reset(lean_rounds_, answers == 1);
    count_if_else_reset(misses_, answers == 1, asked - 1);
  }
  untroubled_ = answers == 2 && asked == 2;
  measure_distance();
  asked_again_ = false;

  // An insertion sort: it is stable, and allocates nothing.
  const auto first = sources_.begin() + (excused ? 1 : 0);
  for (auto next = first; next != sources_.end(); ++next) {
    const auto place = std::ranges::upper_bound(first, next, rank(*next), {}, rank);
    std::rotate(place, next, next + 1);
  }
  for (Source& source : sources_) {
    if (source.nonce != 0) source.verdict = Verdict::silent;

    source.nonce = 0;
    source.asked = source.fresh = source.slow = source.rebooted = source.shifted = false;
  }
}

void Pool::reshuffle(Duration poll, Random& random) {
  if (!untroubled_ || sources_.size() <= 2) return;
  const auto asked = [poll](const Source& source) {
    return std::max<Duration>(source.pace_us * 1us, poll);
  };
  if (asked(sources_[0]) > asked(sources_[1])) std::swap(sources_[0], sources_[1]);
  // Only some of a busy server's hosts leave in each round, or they would all come back at once.
  const double excess = 1 - 1.0 * asked(sources_[0]) / asked(sources_[1]);
  if (excess > 0 && random.fraction() < excess / 2) {
    sources_[1].verdict = Verdict::busy;
    std::rotate(sources_.begin() + 1, sources_.begin() + 2, sources_.end());
  } else if (random.below(pace() > poll ? kPacedRoundsPerTrial : kRoundsPerTrial) == 0) {
    if (random.below(2) == 0) std::swap(sources_[0], sources_[1]);
    // The one that makes way comes third, and steps in if the trial fails.
    const auto trial =
        sources_.begin() + 2 + static_cast<ptrdiff_t>(random.below(sources_.size() - 2));
    trial->pace_us = sources_[1].pace_us;
    std::rotate(sources_.begin() + 1, trial, trial + 1);
  }
}

Duration Pool::pace() const {
  if (sources_.empty()) return {};
  const Duration first = sources_[0].pace_us * 1us;
  const Duration second =
      sources_.size() == 1 || lean_rounds_ > 0 ? first : sources_[1].pace_us * 1us;
  return std::min({first, second, kSlowestPace});
}

void Pool::forget() {
  for (Source& source : sources_) {
    source = Source{.server = source.server, .pace_us = source.pace_us, .verdict = source.verdict};
  }
}

void Pool::drop_samples(bool keep_fresh) {
  for (Source& source : sources_) {
    source.fresh = source.fresh && keep_fresh;
    source.watch.dismiss();
    if (source.fresh) continue;
    source.sample.reset();
    source.replied = {};
  }
}

bool Pool::alone(const Source& source) const {
  if (site_servers_ == 1) return true;
  return &source == sources_.data() && lean_rounds_ >= kLeanRoundsBeforeUnmasked &&
         misses_ >= std::min(site_servers_ - 1, kMostMissesBeforeUnmasked);
}

// As TCP does (RFC 6298), but one stalled reply must not make the host patient for many rounds.
void Pool::time_reply(Duration round_trip) {
  round_trip = std::clamp<Duration>(round_trip, 1ns, smoothed_ == 0ns ? 1s : 2 * timeout());
  if (smoothed_ == 0ns) {
    smoothed_ = round_trip;
    deviation_ = round_trip / 2;
  }
  deviation_ += (std::chrono::abs(round_trip - smoothed_) - deviation_) / 4;
  smoothed_ += (round_trip - smoothed_) / 8;
}

Duration Pool::timeout() const {
  return std::min<Duration>(kShortestTimeout + smoothed_ + 4 * deviation_, 600ms);
}

void Pool::measure_distance() {
  Duration least = kLargestDuration;
  for (const Source& source : sources_) {
    if (source.sample) least = std::min(least, source.round_trip);
  }
  if (least != kLargestDuration) distance_ = least;
}

size_t Pool::describe(std::span<SourceReport> slots, bool round_over, bool other_site) const {
  size_t filled = 0;
  for (const Source& source : sources_) {
    const bool overdue = round_over && source.nonce != 0;
    const bool idle = source.verdict == Verdict::used && !source.asked;
    SourceReport& slot = slots[filled++];
    slot = {source.server.id,  source.server.address,
            source.verdict,    static_cast<uint8_t>(other_site),
            source.round_trip, source.sample ? source.sample->span.half_width() : 0ns,
            source.heard};
    if (overdue || idle) slot.verdict = idle ? Verdict::spare : Verdict::silent;
  }
  return filled;
}

}  // namespace sc
