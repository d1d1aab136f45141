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

// A server's edges only ever tighten. If one seems to have given way while the other moved in, by
// more than this exchange and drift can explain, the server's clocks or the host's have jumped.
// This finds jumps far smaller than the span, which leave it wrong but still overlapping.
int8_t shift(const Estimate& before, const Estimate& after, Duration round_trip,
             const Rates& rates) {
  const Duration elapsed = after.as_of - before.as_of;
  const Duration slack = round_trip + kReadMargin + rates.real_per_tick.most(elapsed) -
                         rates.real_per_tick.least(elapsed);
  const Span expected = before.at(after.as_of, rates);
  const auto [least, most] =
      std::minmax({after.span.earliest - expected.earliest, after.span.latest - expected.latest});
  if (least > slack) return 1;
  return most < -slack ? -1 : 0;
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
    held_->span =
        aged(held_->at(parting->before.ticks, rates_), parting->least, parting->most, rates_);
    held_->as_of = parting->after.ticks;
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
  replaced_.reset();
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
                    Duration floor) const {
  const std::optional<Estimate> before = source.sample;
  const Estimate after = learn(reply.answer, source.sent, received, floor, rates_);
  if (after.span.crossed() || received < source.sent) {
    source.verdict = Verdict::impossible;
    source.sample.reset();
    return;
  }
  source.sample = after;
  source.parts = reply.parts;
  source.fresh = true;
  source.verdict = Verdict::used;
  if (before && !source.rebooted)
    source.shifted = shift(*before, after, source.round_trip(floor), rates_);
}

void Keeper::take(const Estimate& news, const Source& typical, bool afresh) {
  const bool keep = held_ && !afresh && !planted("no-intersection");
  const Estimate result = keep ? narrowed(*held_, news, rates_) : news;
  const bool narrower = !keep || result.span != held_->at(result.as_of, rates_);
  if (afresh) drop();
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

bool Keeper::must_start_afresh(const Span& own, const Span& news, int shifted,
                               AgentCounts& counts) {
  if (planted("host-jump-ignored")) shifted = 0;
  const bool jumped = !overlap(own, news) || shifted > 1;
  // On one server's word the old edges go only if that doesn't widen the span.
  if (!jumped && (shifted == 0 || news.half_width() > own.half_width())) return false;
  if (!replaced_) replaced_ = own.center() - news.center();
  if (jumped) report_jump(*replaced_, counts);
  return true;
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
  const bool afresh =
      held_ && must_start_afresh(held_->at(ballot.ticks(), rates_), second.span, shifted, counts);
  take(second, ballot.voter(agreeing[1]), afresh);
  const Span result = held_ ? held_->span : second.span;
  Span best = result;
  for (const size_t n : agreeing) best = intersect(best, ballot.span(n));
  regret_ = result.half_width() - best.half_width();
  return shifted == 1 && ballot.size() == 2 ? Tally::suspect : Tally::agreed;
}

bool Keeper::take_unmasked(const Source& source, AgentCounts& counts) {
  if (!source.sample) return false;
  const Estimate& news = *source.sample;
  const Span own = held_ ? held_->at(news.as_of, rates_) : news.span;
  // Either clock may be the one that jumped, so the window is doubtful in any case.
  const bool moved = source.shifted != 0 && news.span.half_width() <= own.half_width();
  if (held_ && (moved || !overlap(own, news.span))) {
    report_jump(own.center() - news.span.center(), counts);
    give_up(counts);
    return false;
  }
  take(news, source, false);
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
