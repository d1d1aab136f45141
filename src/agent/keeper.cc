#include "agent/keeper.h"

#include <algorithm>
#include <array>

namespace sc {
namespace {

// A clock that has just been caught may not be done, and even the exchange that caught it is
// suspect.
constexpr uint8_t kRoundsOnProbation = 4;
// Doubtful windows that are closer than this become one.
constexpr Duration kSameDoubt = 2s;
// Sliding goes on for a few rounds, since late packets may have hidden a part of the slip.
constexpr uint8_t kWaryRounds = 4;
// The least round trip follows longer ones by this fraction, so that it adapts to a longer route.
constexpr int kRoundTripMemory = 32;

bool overlap(const Span& a, const Span& b) { return !intersect(a, b).crossed(); }

// A round's fresh samples, all as of the latest one's arrival.
class Ballot {
 public:
  Ballot(std::span<Source> sources, const Rates& rates) {
    for (Source& source : sources) {
      if (!source.fresh || !source.sample) continue;
      ticks_ = size_ == 0 ? source.sample->as_of : std::max(ticks_, source.sample->as_of);
      voters_.at(size_) = &source;
      votes_.at(size_++) = *source.sample;
    }
    for (Estimate& vote : std::span{votes_}.first(size_)) {
      vote = {ticks_, vote.at(ticks_, rates), vote.basis};
    }
  }

  size_t size() const { return size_; }
  LocalTime ticks() const { return ticks_; }
  std::span<const Estimate> votes() const { return std::span{votes_}.first(size_); }
  Source& voter(size_t n) const { return *voters_.at(n); }
  const Span& span(size_t n) const { return votes_.at(n).span; }

  bool seconded(size_t n) const {
    const auto agrees = [&](const Estimate& vote) { return overlap(vote.span, span(n)); };
    return std::ranges::count_if(votes(), agrees) > 1;
  }
  // The half-width that the second-best answer would have had, had no packet been late.
  Duration prompt_half_width() const {
    std::array<Duration, kListedServers> widths{};
    for (size_t n = 0; n < size_; ++n) widths.at(n) = span(n).half_width() - voter(n).lateness / 2;
    std::ranges::sort(std::span{widths}.first(size_));
    return widths[1];
  }

 private:
  std::array<Source*, kListedServers> voters_{};
  std::array<Estimate, kListedServers> votes_{};
  size_t size_ = 0;
  LocalTime ticks_;
};

void outvote(Source& source, AgentCounts& counts) {
  if (source.verdict != Verdict::disagrees) ++counts.outvoted;
  source.verdict = Verdict::disagrees;
}

// `floor` is the link's. One that this very exchange disproves is left out.
LeadBounds lead_of(const Source& source, const HostReply& reply, LocalTime received, Duration floor,
                   const Rates& rates) {
  const Duration flight =
      2 * floor <= source.round_trip ? floor - counter_drift(floor, rates) : 0ns;
  const Duration least = reply.replied.ticks - received;
  const Duration most =
      least + source.round_trip + counter_drift(received - source.sent, rates) + kReadMargin;
  return {received, least + flight, most - flight, source.lateness};
}

// If a shift of this round matches another server's: when the host's counter last kept step.
std::optional<LocalTime> own_shift(std::span<const Source> sources) {
  std::optional<LocalTime> since;
  for (const Source& source : sources) {
    const auto& shift = source.watch.shift();
    if (!source.fresh || !source.shifted || !shift) continue;
    for (const Source& other : sources) {
      const auto& second = other.watch.shift();
      if (&other == &source || !second || !shift->matches(*second)) continue;
      const auto [earlier, later] = std::minmax(shift->since, second->since);
      since =
          std::min(since.value_or(kNever), shift->sustained && second->sustained ? earlier : later);
    }
  }
  return since;
}

// A shift that two other servers didn't see was that server's own, and must match no later one.
void dismiss_cleared(std::span<Source> sources) {
  for (Source& source : sources) {
    const auto shift = source.watch.shift();
    const auto clears = [&](const Source& other) { return other.watch.clears(*shift); };
    if (shift && !source.shifted && std::ranges::count_if(sources, clears) >= 2)
      source.watch.dismiss();
  }
}

// As much of `news` as is no wider than `own`. It contains their intersection.
Span slid(const Span& own, const Span& news) {
  const Span both = intersect(own, news);
  const Duration width = own.latest - own.earliest;
  return intersect(news, {both.latest - width, both.earliest + width});
}

}  // namespace

PerScope<HostWidth> Keeper::width() const {
  if (!held_) return {};
  PerScope<HostWidth> widths = scope_widths_;
  HostWidth& width =
      widths.cluster() = {held_->as_of, server_parts_.unpacked(), hop_, {}, kReadMargin};
  width.poll_age = held_->span.half_width() - width.server.total() - hop_;
  return widths;
}

PerScope<HeldTime> Keeper::times() const {
  PerScope<HeldTime> times = scopes_;
  times.cluster().estimate = held_;
  return times;
}

void Keeper::set_scopes(const PerScope<ScopeId>& ids) {
  for (const Scope scope : kScopes) {
    if (scopes_[scope].id != ids[scope]) scopes_[scope] = {ids[scope]};
  }
}

void Keeper::take_scopes(const Pool& pool, size_t fewest) {
  for (const Scope scope : {Scope::region, Scope::site}) {
    auto& [id, held] = scopes_[scope];
    std::vector<Estimate> votes;
    WidthParts parts;
    for (const Source& source : pool.sources()) {
      if (!held_ || !source.good() || id == 0 || source.times[scope].id != id) continue;
      votes.push_back(
          learn(source.times[scope].answer, source.sent, source.heard, pool.floor(), rates_));
      parts = source.times[scope].parts.unpacked();
    }
    if (!held_ || votes.size() < fewest) continue;
    const Estimate news = votes.size() == 1 ? votes[0] : outvoted(votes, held_->as_of, rates_);
    held = held && probation_ == 0 && wary_ == 0 ? narrowed(*held, news, rates_) : news;
    scope_widths_[scope] = {
        held->as_of, parts, held->span.half_width() - parts.total(), {}, kReadMargin};
    if (held->span.crossed()) held.reset();
  }
}

void Keeper::resume(const Era& era, const PerScope<HeldTime>& left) {
  const auto crossed = [](const HeldTime& time) {
    return time.estimate && time.estimate->span.crossed();
  };
  if (era.id == 0 || !era.valid() || std::ranges::any_of(left.all, crossed)) return;
  enter(era);
  held_ = left.cluster().estimate;
  scopes_ = left;
  scopes_.cluster().estimate.reset();
}

void Keeper::enter(const Era& era) {
  era_ = era;
  rates_ = era.rates();
  if (!planted("eras-intersected")) drop();
}

void Keeper::change_oscillator(const Parting* parting) {
  synced_ = LocalTime{-kLargestTicks};
  if (held_ && parting != nullptr) {
    held_ = carried(*held_, *parting, rates_);
    from_home_.reset();
    for (HeldTime& time : scopes_.all) {
      if (time.estimate) time.estimate = carried(*time.estimate, *parting, rates_);
    }
  } else if (!planted("span-outlives-oscillator")) {
    drop();
  }
}

void Keeper::distrust_counter(Duration by, AgentCounts& counts) {
  if (!held_) return;
  begin_round();
  report_jump(by, counts);
  probation_ = kRoundsOnProbation;
  drop();
}

void Keeper::drop() {
  held_.reset();
  for (HeldTime& time : scopes_.all) time.estimate.reset();
  from_home_.reset();
}

void Keeper::come_home() {
  away_ = false;
  from_home_.reset();
}

void Keeper::begin_round() {
  jumped_ = false;
  first_offset_.reset();
  regret_ = {};
  probation_ -= probation_ > 0 ? 1 : 0;
  wary_ -= wary_ > 0 ? 1 : 0;
  if (!held_) return;
  confirmed_ = held_->span.earliest - kReadMargin;
  synced_ = held_->as_of;
}

void Keeper::report_jump(Duration jump, AgentCounts& counts) {
  if (jumped_) return;
  jumped_ = doubt_open_ = true;
  // A wild rate is caught again and again, and only the latest window is kept.
  const bool goes_on = counts.jumps > 0 && confirmed_ - doubt_.until <= kSameDoubt &&
                       (jump > 0ns) == (doubt_.jump > 0ns);
  if (goes_on && std::chrono::abs(doubt_.jump) > std::chrono::abs(jump)) jump = doubt_.jump;
  doubt_ = {goes_on ? std::min(doubt_.from, confirmed_) : confirmed_, ClusterTime{kLargestDuration},
            jump};
  ++counts.jumps;
}

void Keeper::give_up(AgentCounts& counts) {
  ++counts.alarms;
  drop();
}

void Keeper::sample(Source& source, const HostReply& reply, LocalTime received,
                    const Pool& pool) const {
  Estimate after = learn(reply.times.cluster().answer, source.sent, received, pool.floor(), rates_);
  if (after.span.crossed() || received < source.sent) {
    source.verdict = Verdict::impossible;
    source.sample.reset();
    return;
  }
  const bool comparable = source.sample && !source.rebooted;
  if (!comparable) source.watch = {};
  source.round_trip = std::max(received - source.sent - Duration{reply.queued_ns}, 0ns);
  // A counter that jumps back during an exchange shortens its round trip, and so lowers its upper
  // edge. A shorter round trip therefore counts only from the next round on.
  const Duration usual =
      comparable ? std::min(pool.distance(), source.least_round_trip) : pool.distance();
  const Duration round_trip = std::max(source.round_trip, usual - kReadMargin);
  after.span.latest += round_trip - source.round_trip;
  source.lateness = comparable ? std::max(round_trip - source.least_round_trip, 0ns) : 0ns;
  source.least_round_trip = round_trip - source.lateness + source.lateness / kRoundTripMemory;
  source.shifted =
      source.watch.add(lead_of(source, reply, received, pool.floor(), rates_), synced_, rates_);
  source.sample = after;
  source.times = reply.times;
  source.fresh = true;
  source.verdict = Verdict::used;
}

// A held edge may stand in for one that a late packet spoiled. If the held span cuts more than that
// off the news, the host's counter may have slipped unnoticed. The edge would then be wrong, so it
// gives way by all that the other one gains, and the span slides toward the news.
Estimate Keeper::combined(const Estimate& held, const Estimate& news, Duration prompt_half_width) {
  Estimate result = narrowed(held, news, rates_);
  const Span offered = news.at(result.as_of, rates_);
  const Duration left = result.span.half_width() + kReadMargin / 2;
  if (probation_ > 0 && left < offered.half_width()) {
    doubt_open_ = true;
    return {result.as_of, offered, news.basis};
  }
  if (result.span.half_width() < prompt_half_width && !planted("wrong-edge-kept"))
    wary_ = kWaryRounds;
  if (wary_ > 0) result.span = slid(held.at(result.as_of, rates_), offered);
  return result;
}

void Keeper::take(const Estimate& news, const Source& typical, Duration prompt_half_width) {
  const bool combine = held_ && !planted("no-intersection");
  const Estimate result = combine ? combined(*held_, news, prompt_half_width) : news;
  const bool narrower = !combine || result.span != held_->at(result.as_of, rates_);
  held_ = result;
  if (doubt_open_) doubt_.until = result.span.latest + kReadMargin;
  doubt_open_ = false;
  if (!narrower) return;
  // The edges come from several answers, so one of them stands for all, trimmed to fit.
  server_parts_ = typical.times.cluster().parts;
  hop_ = result.span.half_width();
  for (int32_t& part : server_parts_.nanoseconds) {
    part = static_cast<int32_t>(std::clamp<int64_t>(part, 0, std::max(hop_, 0ns).count()));
    hop_ -= Duration{part};
  }
}

// Reports a jump of the host's clocks, and drops the span unless the last syncs bear it out. That
// spares a host that has healed since.
void Keeper::judge_own_clock(const Estimate& news, Duration prompt_half_width, Duration jitter,
                             std::optional<LocalTime> shifted_since, AgentCounts& counts) {
  if (!held_) return;
  const Span own = held_->at(news.as_of, rates_);
  if (!first_offset_) first_offset_ = own.center() - news.span.center();
  if (overlap(own, news.span) && (!shifted_since || planted("host-jump-ignored"))) return;
  if (shifted_since)
    confirmed_ = std::min(confirmed_, held_->at(*shifted_since, rates_).earliest - kReadMargin);
  report_jump(*first_offset_, counts);
  const Span both = intersect(own, news.span);
  const bool old = shifted_since && news.as_of - *shifted_since > kSameDoubt;
  const bool borne_out = old ? both.half_width() + jitter >= prompt_half_width
                             : both.half_width() >= prompt_half_width && wary_ == 0;
  if (!both.crossed() && borne_out && probation_ == 0) return;
  probation_ = kRoundsOnProbation;
  drop();
}

Tally Keeper::tally(std::span<Source> sources, AgentCounts& counts) {
  const Ballot ballot(sources, rates_);
  if (ballot.size() < 2) return Tally::too_few;
  const Estimate second = outvoted(ballot.votes(), ballot.ticks(), rates_);
  const auto agrees = [&](size_t n) {
    return ballot.seconded(n) && overlap(ballot.span(n), second.span);
  };
  std::array<size_t, kListedServers> order{};
  size_t majority = 0;
  for (size_t n = 0; n < ballot.size(); ++n) {
    if (agrees(n)) order.at(majority++) = n;
  }
  if (majority < 2) return Tally::split;
  for (size_t n = 0; n < ballot.size(); ++n) {
    if (!agrees(n)) outvote(ballot.voter(n), counts);
  }
  const std::span agreeing = std::span{order}.first(majority);
  std::ranges::partial_sort(agreeing, agreeing.begin() + 2, {},
                            [&](size_t n) { return ballot.span(n).half_width(); });
  for (size_t place = 0; place < majority; ++place) {
    ballot.voter(agreeing[place]).verdict = place < 2 ? Verdict::used : Verdict::wide;
  }

  dismiss_cleared(sources);
  const auto shifted_since = own_shift(sources);
  const bool shifted = std::ranges::any_of(sources, &Source::shifted);
  judge_own_clock(second, ballot.prompt_half_width(), ballot.voter(agreeing[1]).watch.jitter(),
                  shifted_since, counts);
  take(second, ballot.voter(agreeing[1]), ballot.prompt_half_width());
  const Span result = held_ ? held_->span : second.span;
  Span best = result;
  for (const size_t n : agreeing) best = intersect(best, ballot.span(n));
  regret_ = result.half_width() - best.half_width();
  return shifted && !shifted_since && !jumped_ && ballot.size() == 2 ? Tally::suspect
                                                                     : Tally::agreed;
}

bool Keeper::disputes(const Source& source) const {
  if (!held_ || !source.sample) return false;
  return source.shifted || !overlap(held_->at(source.sample->as_of, rates_), source.sample->span);
}

bool Keeper::take_unmasked(const Source& source, AgentCounts& counts) {
  if (!source.sample) return false;
  // Either clock may be the one that jumped, so the window is doubtful in any case.
  const bool had_span = held_.has_value();
  const auto& shift = source.watch.shift();
  const bool shifted = source.shifted && shift && source.watch.conclusive();
  const Duration prompt_half_width = source.sample->span.half_width() - source.lateness / 2;
  judge_own_clock(*source.sample, prompt_half_width, source.watch.jitter(),
                  shifted ? std::optional{shift->since} : std::nullopt, counts);
  if (had_span && !held_) {
    give_up(counts);
    return false;
  }
  take(*source.sample, source, prompt_half_width);
  return true;
}

// With at most one wrong clock among two servers that disagree, the host's own is sound. Its span
// then outvotes the server that misses it, and the outer edges of the two hold in any case.
bool Keeper::break_tie(std::span<Source> sources, AgentCounts& counts) {
  const Ballot ballot(sources, rates_);
  if (held_ && ballot.size() == 2) {
    const Span own = held_->at(ballot.ticks(), rates_);
    const bool first = overlap(own, ballot.span(0));
    const bool second = overlap(own, ballot.span(1));
    if (first != second) outvote(ballot.voter(first ? 1 : 0), counts);
    if (first || second) {
      take(outvoted(ballot.votes(), ballot.ticks(), rates_), ballot.voter(first ? 0 : 1),
           ballot.prompt_half_width());
      return true;
    }
  }
  for (size_t n = 0; n < ballot.size(); ++n) ballot.voter(n).verdict = Verdict::disagrees;
  give_up(counts);
  return false;
}

}  // namespace sc
