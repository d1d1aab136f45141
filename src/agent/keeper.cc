#include "agent/keeper.h"

#include <algorithm>
#include <array>

namespace sc {
namespace {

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
  int shifted(int8_t direction) const {
    return static_cast<int>(std::ranges::count(std::span{voters_}.first(size_), direction,
                                               [](const Source* voter) { return voter->shifted; }));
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

// Two sound counters part at no more than twice the oscillator's error, whatever becomes of cluster
// time. So this finds a jump or a wild rate far smaller than the span, which leaves the span wrong
// but still overlapping. `earlier` is when the source's bounds held, if they do.
void compare_counters(Source& source, const HostReply& reply, LocalTime received,
                      std::optional<LocalTime> earlier, const Rates& rates) {
  const auto drift = [&](Duration elapsed) {
    const Duration length = std::chrono::abs(elapsed);
    return rates.real_per_tick.most(rates.real_per_tick.most(length)) - length;
  };
  const Duration elapsed = received - source.sent;
  source.round_trip = std::max(elapsed - Duration{reply.queued_ns}, 0ns);
  const Duration least = reply.replied.ticks - received;
  const Duration most = least + source.round_trip + drift(elapsed) + kReadMargin;
  const Duration slack = earlier ? drift(received - *earlier) : 0ns;
  if (earlier && least > source.most_lead + slack) source.shifted = 1;
  if (earlier && most < source.least_lead - slack) source.shifted = -1;
  const bool keep = earlier && source.shifted == 0;
  source.least_lead = keep ? std::max(least, source.least_lead - slack) : least;
  source.most_lead = keep ? std::min(most, source.most_lead + slack) : most;
}

// As much of `news` as is no wider than `own`. It contains their intersection.
Span slid(const Span& own, const Span& news) {
  const Span both = intersect(own, news);
  const Duration width = own.latest - own.earliest;
  return intersect(news, {both.latest - width, both.earliest + width});
}

}  // namespace

HostWidth Keeper::width() const {
  if (!held_) return {};
  HostWidth width{held_->as_of, server_parts_.unpacked(), hop_, {}, kReadMargin};
  width.poll_age = held_->span.half_width() - width.server.total() - hop_;
  return width;
}

void Keeper::resume(const Era& era, const Estimate& left) {
  if (era.id == 0 || !era.valid() || left.span.crossed()) return;
  enter(era);
  held_ = left;
}

void Keeper::enter(const Era& era) {
  era_ = era;
  rates_ = era.rates();
  if (!planted("eras-intersected")) drop();
}

void Keeper::change_oscillator(const Parting* parting) {
  if (held_ && parting != nullptr) {
    held_ = carried(*held_, *parting, rates_);
    from_home_.reset();
  } else if (!planted("span-outlives-oscillator")) {
    drop();
  }
}

void Keeper::distrust_counter(Duration by, AgentCounts& counts) {
  if (!held_) return;
  begin_round();
  report_jump(by, counts);
  drop();
}

void Keeper::drop() {
  held_.reset();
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
  if (held_) confirmed_ = held_->span.earliest - kReadMargin;
}

void Keeper::report_jump(Duration jump, AgentCounts& counts) {
  if (jumped_) return;
  jumped_ = doubt_open_ = true;
  doubt_ = {confirmed_, ClusterTime{kLargestDuration}, jump};
  ++counts.jumps;
}

void Keeper::give_up(AgentCounts& counts) {
  ++counts.alarms;
  drop();
}

void Keeper::sample(Source& source, const HostReply& reply, LocalTime received,
                    const Pool& pool) const {
  Estimate after = learn(reply.answer, source.sent, received, pool.floor(), rates_);
  if (after.span.crossed() || received < source.sent) {
    source.verdict = Verdict::impossible;
    source.sample.reset();
    return;
  }
  const bool comparable = source.sample && !source.rebooted;
  compare_counters(source, reply, received,
                   comparable ? std::optional{source.sample->as_of} : std::nullopt, rates_);
  // A counter that jumps back during an exchange shortens its round trip, and so lowers its upper
  // edge. A shorter round trip therefore counts only from the next round on.
  after.span.latest += std::max(pool.distance() - source.round_trip - kReadMargin, 0ns);
  source.sample = after;
  source.parts = reply.parts;
  source.fresh = true;
  source.verdict = Verdict::used;
}

void Keeper::take(const Estimate& news, const Source& typical, bool shaken) {
  Estimate result = news;
  bool narrower = true;
  if (held_ && !planted("no-intersection")) {
    result = narrowed(*held_, news, rates_);
    const Span own = held_->at(result.as_of, rates_);
    narrower = result.span != own;
    // If an edge moves in further than drift moved both out, the host's counter may have slipped
    // unnoticed. The other edge would then be wrong, so it gives way as far as the gain allows.
    const Duration growth = own.half_width() - held_->span.half_width();
    if (shaken || own.half_width() - result.span.half_width() > growth + kReadMargin) {
      result.span = slid(own, news.at(result.as_of, rates_));
      narrower = result.span != own;
    }
  }
  held_ = result;
  if (doubt_open_) doubt_.until = result.span.latest + kReadMargin;
  doubt_open_ = false;
  if (!narrower) return;
  // The edges come from several answers, so one of them stands for all, trimmed to fit.
  server_parts_ = typical.parts;
  hop_ = result.span.half_width();
  for (int32_t& part : server_parts_.nanoseconds) {
    part = static_cast<int32_t>(std::clamp<int64_t>(part, 0, std::max(hop_, 0ns).count()));
    hop_ -= Duration{part};
  }
}

// Drops the span if the servers show that the host's clocks jumped.
void Keeper::judge_own_clock(const Estimate& news, bool shifted, AgentCounts& counts) {
  if (!held_) return;
  const Span own = held_->at(news.as_of, rates_);
  if (!first_offset_) first_offset_ = own.center() - news.span.center();
  if (overlap(own, news.span) && (!shifted || planted("host-jump-ignored"))) return;
  report_jump(*first_offset_, counts);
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

  const int shifted = std::max(ballot.shifted(1), ballot.shifted(-1));
  judge_own_clock(second, shifted > 1, counts);
  take(second, ballot.voter(agreeing[1]), shifted > 0);
  const Span result = held_ ? held_->span : second.span;
  Span best = result;
  for (const size_t n : agreeing) best = intersect(best, ballot.span(n));
  regret_ = result.half_width() - best.half_width();
  return shifted == 1 && ballot.size() == 2 ? Tally::suspect : Tally::agreed;
}

bool Keeper::take_unmasked(const Source& source, AgentCounts& counts) {
  if (!source.sample) return false;
  // Either clock may be the one that jumped, so the window is doubtful in any case.
  const bool had_span = held_.has_value();
  judge_own_clock(*source.sample, source.shifted != 0, counts);
  if (had_span && !held_) {
    give_up(counts);
    return false;
  }
  take(*source.sample, source, false);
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
      take(outvoted(ballot.votes(), ballot.ticks(), rates_), ballot.voter(first ? 0 : 1), false);
      return true;
    }
  }
  for (size_t n = 0; n < ballot.size(); ++n) ballot.voter(n).verdict = Verdict::disagrees;
  give_up(counts);
  return false;
}

}  // namespace sc
