#include "agent/agent.h"

#include <algorithm>
#include <utility>

#include "agent/finder.h"
#include "agent/keeper.h"

namespace sc {
namespace {

// The worst age counts, so the period varies only enough to keep hosts from falling into step.
constexpr double kJitter = 0.04;
constexpr Duration kFirstRetry = 15ms;  // while a host has no span and nobody replies
constexpr Duration kLongestRetry = 600ms;
constexpr uint32_t kRoundsUntilLost = 8;

// Requests beyond a round's two are paid from an allowance, so that no fault can add more than a
// quarter to the traffic. Each round earns one unit, and busy servers allow no burst.
constexpr uint32_t kFollowUpCost = 2;
constexpr uint32_t kFullAllowance = 3 * kFollowUpCost;
// A delayed packet spoils an edge for a whole round. A third answer is worth asking for if the
// loss is this large, and unusual for this host.
constexpr Duration kLeastRegret = 15us;
constexpr int kUnusualRegret = 3;
// A first span has no older edges to fall back on, so one from a delayed packet would last a whole
// poll. A cold host passes over a few unhealthy answers; if all are that wide, it is no accident,
// and it goes on only with those that came late.
constexpr uint8_t kMostPassedOver = 2;

Duration scaled(Duration length, double factor) {
  return std::chrono::duration_cast<Duration>(length * factor);
}

}  // namespace

class Agent::Parts {
 public:
  Parts(std::shared_ptr<const AgentSetup> setup, uint64_t entropy, const Instant& now)
      : setup_(std::move(setup)),
        random_(entropy),
        host_(random_()),
        finder_(setup_->site, random_()),
        now_(now),
        next_round_(now.ticks) {}

 private:
  friend class Agent;

  void observe(const Instant& now);
  void restart_clock();
  void start_round(Outbox& out);
  Duration poll() const;
  Duration steady_period();
  Duration period();
  void ask(Source& source, Listing listing, Outbox& out);
  void send(const Address& to, HostRequest request, bool stamped, Outbox& out);
  void receive(HostReply reply, LocalTime received, Outbox& out);
  void hear(Pool& pool, Source& source, const HostReply& reply, LocalTime received);
  void count_answers(Pool& pool, const Source& newest);
  void trust_alone(const Source& source);
  size_t answers_wanted() const;
  void pursue(bool timed_out, Outbox& out);
  void end_pursuit();
  void mark(AgentState state);

  std::shared_ptr<const AgentSetup> setup_;
  Random random_;
  uint64_t host_;
  Finder finder_;
  Keeper keeper_;
  AgentCounts counts_;
  Instant now_;  // of the last event
  LocalTime next_round_;
  LocalTime deadline_ = kNever;  // for the replies that the round still needs
  Duration usual_regret_ = kLeastRegret;
  uint32_t allowance_ = kFullAllowance;
  AgentMemory memory_;
  std::string region_;
  Outage outage_;
  LocalTime outage_heard_;
  bool unknown_site_ = false;
  std::optional<HostCard> card_;
  AgentState state_ = AgentState::searching;
  Tally tally_ = Tally::too_few;
  uint8_t passed_over_ = 0;
  bool settled_ = false;   // this round has had its effect on the state
  bool in_phase_ = false;  // rounds no longer start when those of hosts started alongside do
};

void Agent::Parts::observe(const Instant& now) {
  const Instant before = std::exchange(now_, now);
  const bool went_back = now.ticks < before.ticks - kReadMargin;
  if (!went_back && now.oscillator == before.oscillator) return;
  if (went_back) keeper_.distrust_counter(now.ticks - before.ticks, counts_);
  keeper_.change_oscillator(nullptr);
  ++counts_.oscillator_changes;
  restart_clock();
}

void Agent::Parts::restart_clock() {
  finder_.forget();
  deadline_ = kNever;
  // A clock that parts at every reading must not turn into a flood.
  const bool affordable = allowance_ >= kFollowUpCost;
  if (affordable) allowance_ -= kFollowUpCost;
  next_round_ = std::clamp(next_round_, now_.ticks, now_.ticks + (affordable ? 0ns : poll()));
  if (state_ != AgentState::searching)
    state_ = keeper_.held() ? AgentState::coasting : AgentState::waiting;
}

Duration Agent::Parts::poll() const {
  if (setup_->poll > 0ns) return setup_->poll;
  return finder_.host_poll() > 0ns ? finder_.host_poll() : Settings{}.host_poll;
}

Duration Agent::Parts::steady_period() {
  const Pool& pool = finder_.active();
  const Duration own = std::max(poll(), pool.timeout());
  const Duration paced = std::max(own, pool.pace());
  if (!std::exchange(in_phase_, true))
    return pool.timeout() + scaled(paced - pool.timeout(), random_.fraction());
  // A change of pace bunches hosts together, and it takes more jitter to spread them again.
  const Duration spread = scaled(own, 2 * kJitter) + std::min(paced - own, paced / 4);
  return paced + scaled(own, kJitter) - scaled(spread, random_.fraction());
}

// While nobody replies the wait grows, from a short one if the host has no span yet.
Duration Agent::Parts::period() {
  const Pool& pool = finder_.active();
  const uint32_t mute = pool.empty() ? finder_.fruitless_rounds() - 1 : pool.mute_rounds();
  const bool cold = (counts_.syncs == 0 || (!keeper_.held() && (pool.empty() || mute > 0))) &&
                    pool.dry_rounds() == pool.mute_rounds();
  if (!cold && mute == 0) return steady_period();
  if (cold) in_phase_ = false;
  Duration wait = cold ? std::max(kFirstRetry, 2 * pool.timeout()) : poll();
  const Duration longest = std::max(kLongestRetry, cold ? 0ns : std::max(wait, pool.pace()));
  for (uint32_t n = 0; n < mute && wait < longest; ++n) wait += wait / 2;
  return scaled(std::min(wait, longest), 1 - random_.fraction() / 4);
}

void Agent::Parts::start_round(Outbox& out) {
  if (deadline_ != kNever) end_pursuit();
  if (!settled_ && state_ != AgentState::no_majority && !finder_.active().empty()) {
    state_ = keeper_.held() ? AgentState::coasting : AgentState::waiting;
  }
  if (tally_ == Tally::agreed) usual_regret_ += (keeper_.regret() - usual_regret_) / 16;
  // Hosts that were frozen together would otherwise stay in step.
  if (now_.ticks - next_round_ > poll()) in_phase_ = false;
  ++counts_.rounds;
  allowance_ =
      std::min(allowance_ + 1, finder_.active().pace() > 0ns ? kFollowUpCost : kFullAllowance);
  tally_ = Tally::too_few;
  settled_ = false;
  keeper_.begin_round();
  // Or a cluster that was restored whole from old disks would never be believed again.
  const auto& held = keeper_.held();
  if (!held || held->at(now_.ticks, keeper_.rates()).half_width() > keeper_.era().refuse) {
    memory_.saved_changes = 0;
  }

  for (const Inquiry& inquiry : finder_.turn_round(setup_->seeds, now_.ticks, random_)) {
    send(inquiry.to, {.nonce = inquiry.nonce, .listing = inquiry.listing}, false, out);
  }
  Pool& pool = finder_.active();
  next_round_ = now_.ticks + period();
  pool.reshuffle(poll(), random_);
  for (size_t nth = 0; nth < 2; ++nth) {
    if (Source* source = pool.next(false)) ask(*source, finder_.listing_for(nth), out);
  }
  deadline_ = pool.empty() ? kNever : now_.ticks + pool.timeout();
  if (finder_.probes_home()) {
    if (Source* source = finder_.home().next(false)) ask(*source, Listing::none, out);
  }
}

void Agent::Parts::ask(Source& source, Listing listing, Outbox& out) {
  source.nonce = random_() | 1;
  source.sent = now_.ticks;
  source.asked = true;
  HostRequest request{.nonce = source.nonce, .listing = listing};
  const bool own_site = finder_.home().awaiting(source.nonce) != nullptr;
  if (const auto& held = keeper_.handback(own_site)) {
    request.era = keeper_.era();
    request.echo_replied = source.replied;
    PerScope<HeldTime> times = keeper_.times();
    times.cluster() = {kClusterScope, held};
    for (const Scope scope : kScopes) {
      const auto& [id, estimate] = times[scope];
      if (!estimate) continue;
      request.times[scope] = {id, estimate->at(now_.ticks, keeper_.rates()), estimate->basis,
                              estimate->at(source.heard, keeper_.rates()).latest};
    }
  }
  if (card_ && now_.ticks - source.introduced >= kCardPeriod) {
    source.introduced = now_.ticks;
    request.card = card_;
  }
  send(source.server.address, request, true, out);
}

void Agent::Parts::send(const Address& to, HostRequest request, bool stamped, Outbox& out) {
  request.host = host_;
  request.heard = memory_.heard;
  request.site = setup_->site;
  request.draw = finder_.draw();
  out.push_back({to, seal_request(request, setup_->keys), stamped ? request.nonce : 0});
  ++counts_.requests;
}

void Agent::Parts::receive(HostReply reply, LocalTime received, Outbox& out) {
  Pool& pool = finder_.home().awaiting(reply.nonce) != nullptr ? finder_.home() : finder_.active();
  Source* source = pool.awaiting(reply.nonce);
  if (source == nullptr && planted("no-nonce-check")) {
    for (Source& other : pool.sources()) source = other.server.id == reply.server ? &other : source;
  }
  if (source == nullptr && !finder_.inquired(reply.nonce)) {
    ++counts_.stale;
    return;
  }
  ++counts_.replies;
  if (reply.changes.held < memory_.saved_changes && !planted("stray-serves-hosts")) {
    // It is cut off, or on a disk that has gone back. In that case it must not be handed the time
    // either, which an echo of its reply would do.
    reply = {.nonce = reply.nonce, .server = reply.server, .offer = Offer::not_member};
  }
  outage_ = reply.outage;
  outage_heard_ = received;
  memory_.saved_changes = std::max(memory_.saved_changes, reply.changes.saved);
  memory_.heard.add({reply.changes.saved, reply.offer == Offer::time ? reply.changes.epoch : 0});
  if (reply.directory && reply.roster_version >= pool.version()) {
    keeper_.set_scopes(reply.directory->scopes(setup_->site));
    region_ = reply.directory->region;
    unknown_site_ = !reply.directory->site_known;
  }
  if (source != nullptr) hear(pool, *source, reply, received);
  if (state_ == AgentState::searching) state_ = AgentState::waiting;
  const bool home_is_back = source != nullptr && source->fresh && &pool != &finder_.active();
  if (finder_.on_reply(reply, received) || home_is_back) {
    start_round(out);
  } else if (deadline_ != kNever) {
    pursue(false, out);
  }
}

void Agent::Parts::hear(Pool& pool, Source& source, const HostReply& reply, LocalTime received) {
  source.nonce = 0;
  // Another server may have taken over the address, and must not get a second vote.
  if (reply.server != source.server.id) {
    source.verdict = Verdict::not_member;
    return;
  }
  source.slow = received - source.sent > pool.timeout();
  pool.time_reply(received - source.sent);
  source.rebooted = source.replied.oscillator != reply.replied.oscillator;
  source.replied = reply.replied;
  source.heard = received;
  source.pace_us = reply.pace_us;
  if (reply.offer != Offer::time) {
    source.verdict = reply.offer == Offer::no_time ? Verdict::no_time : Verdict::not_member;
    source.sample.reset();
    return;
  }
  // An era that began on old disks ends when a server turns up with a change that they lacked.
  const bool era_strayed =
      memory_.era == keeper_.era().id && memory_.era_changes < reply.changes.saved;
  if (reply.era.id < keeper_.era().id && !era_strayed && !planted("era-goes-back")) {
    source.verdict = Verdict::old_era;
    return;
  }
  if (reply.era.id != keeper_.era().id) {
    keeper_.enter(reply.era);
    finder_.drop_samples(/*keep_fresh=*/false);
    tally_ = Tally::too_few;
    state_ = AgentState::waiting;
  }
  memory_.era = reply.era.id;
  memory_.era_changes = reply.changes.held;
  keeper_.sample(source, reply, received, pool);
  if (!keeper_.held() && source.sample && source.sample->span.half_width() > kPromisedHalfWidth &&
      passed_over_ < (source.slow ? 2 * kMostPassedOver : kMostPassedOver)) {
    ++passed_over_;
    source.verdict = Verdict::wide;
    source.sample.reset();
    source.fresh = false;
  }
  if (&pool == &finder_.active() && source.fresh) count_answers(pool, source);
}

void Agent::Parts::count_answers(Pool& pool, const Source& newest) {
  if (finder_.is_away()) keeper_.leave_home();
  tally_ = keeper_.tally(pool.sources(), counts_);
  if (tally_ == Tally::suspect || tally_ == Tally::agreed) {
    keeper_.take_scopes(pool, 2);
    mark(AgentState::synced);
  } else if (tally_ == Tally::too_few && pool.alone(newest)) {
    // Before it doubts itself on one server's word, the host tries the silent ones once more.
    if (keeper_.disputes(newest) && pool.sources().size() > 1 && deadline_ != kNever) {
      tally_ = Tally::disputed;
    } else {
      trust_alone(newest);
    }
  } else if (tally_ == Tally::split && deadline_ == kNever) {
    end_pursuit();
  }
  if (keeper_.jumped()) finder_.drop_samples(/*keep_fresh=*/true);
}

void Agent::Parts::trust_alone(const Source& source) {
  mark(keeper_.take_unmasked(source, counts_) ? AgentState::unmasked : AgentState::no_majority);
  keeper_.take_scopes(finder_.active(), 1);
}

void Agent::Parts::mark(AgentState state) {
  if (state == AgentState::no_majority) {
    finder_.drop_samples(/*keep_fresh=*/true);
  } else {
    counts_.syncs += settled_ ? 0 : 1;
    if (!finder_.is_away()) keeper_.come_home();
  }
  const bool retrying = !in_phase_ || finder_.active().mute_rounds() > 0;
  const bool paced = finder_.active().pace() > 0ns || next_round_ - now_.ticks > 2 * poll();
  if (!settled_ && (retrying || paced)) next_round_ = now_.ticks + steady_period();
  settled_ = true;
  state_ = state;
}

size_t Agent::Parts::answers_wanted() const {
  const Pool& pool = finder_.active();
  if (tally_ == Tally::split || tally_ == Tally::suspect || tally_ == Tally::disputed) return 1;
  if (tally_ == Tally::too_few) {
    // Where the last round found nothing either, the rounds themselves go through the servers.
    const bool hopeless = settled_ || (pool.dry_rounds() > 0 && pool.good() == 0);
    return hopeless ? 0 : 2 - std::min<size_t>(pool.good(), 2);
  }
  const bool spoiled = keeper_.regret() > std::max(kLeastRegret, kUnusualRegret * usual_regret_);
  const bool spare = allowance_ >= 2 * kFollowUpCost;
  return spoiled && spare && pool.good() == 2 ? 1 : 0;
}

void Agent::Parts::pursue(bool timed_out, Outbox& out) {
  Pool& pool = finder_.active();
  const size_t wanted = answers_wanted();
  size_t expected = timed_out ? 0 : pool.awaited();
  for (; expected < wanted && allowance_ >= kFollowUpCost; ++expected) {
    Source* source = pool.next(timed_out);
    if (source == nullptr) break;
    ask(*source, Listing::none, out);
    allowance_ -= kFollowUpCost;
    ++counts_.follow_ups;
    deadline_ = now_.ticks + pool.timeout();
  }
  if (expected == 0) end_pursuit();
}

// Replies that come later in the round still count.
void Agent::Parts::end_pursuit() {
  deadline_ = kNever;
  Pool& pool = finder_.active();
  const auto impossible =
      static_cast<size_t>(std::ranges::count_if(pool.sources(), [](const Source& source) {
        return source.asked && source.nonce == 0 && source.verdict == Verdict::impossible;
      }));
  if (tally_ == Tally::split) {
    tally_ = Tally::too_few;
    if (!keeper_.break_tie(pool.sources(), counts_)) mark(AgentState::no_majority);
  } else if (tally_ == Tally::disputed) {
    tally_ = Tally::too_few;
    const auto lone = std::ranges::find_if(pool.sources(), &Source::fresh);
    if (lone != pool.sources().end()) trust_alone(*lone);
  } else if (!settled_ && impossible > 0 &&
             impossible >= std::min<size_t>(2, pool.sources().size())) {
    // With no floor to blame, the host's counter lost time during the exchange.
    if (pool.floor() == 0ns) keeper_.distrust_counter(-pool.timeout(), counts_);
    keeper_.give_up(counts_);
    mark(AgentState::no_majority);
  }
}

Agent::Agent(std::shared_ptr<const AgentSetup> setup, uint64_t entropy, const Instant& now)
    : parts_(std::make_unique<Parts>(std::move(setup), entropy, now)) {}
Agent::Agent(Agent&&) noexcept = default;
Agent& Agent::operator=(Agent&&) noexcept = default;
Agent::~Agent() = default;

void Agent::resume(const Published& left) {
  if (!planted("restart-forgets-changes")) parts_->memory_ = left.memory;
  const auto& estimate = left.times.cluster().estimate;
  if (left.oscillator != parts_->now_.oscillator || !estimate) return;
  if (estimate->as_of > parts_->now_.ticks) return;
  parts_->keeper_.resume(left.era, left.times);
}

void Agent::set_setup(std::shared_ptr<const AgentSetup> setup) {
  parts_->setup_ = std::move(setup);
}

void Agent::set_card(HostCard card) { parts_->card_ = std::move(card); }

void Agent::on_packet(const Incoming& packet, const Instant& now, Outbox& out) {
  parts_->observe(now);
  if (auto reply = open_reply(packet.bytes, parts_->setup_->keys)) {
    parts_->receive(std::move(*reply), packet.received, out);
  } else {
    ++parts_->counts_.rejected;
  }
}

void Agent::on_departure(const Departure& departure, const Instant& now) {
  parts_->observe(now);
  for (Pool* pool : {&parts_->finder_.home(), &parts_->finder_.away()}) {
    if (Source* source = pool->awaiting(departure.tag)) {
      source->sent = std::max(source->sent, departure.sent);
    }
  }
}

void Agent::on_timer(const Instant& now, Outbox& out) {
  parts_->observe(now);
  if (now.ticks >= parts_->next_round_) {
    parts_->start_round(out);
  } else if (now.ticks >= parts_->deadline_) {
    parts_->pursue(true, out);
  }
}

void Agent::on_parting(const Parting& parting) {
  if (parting.before.oscillator != parts_->now_.oscillator) return;
  parts_->keeper_.change_oscillator(&parting);
  parts_->now_ = parting.after;
  ++parts_->counts_.oscillator_changes;
  parts_->restart_clock();
}

LocalTime Agent::next_timer() const { return std::min(parts_->next_round_, parts_->deadline_); }

bool Agent::awaits_replies() const { return parts_->deadline_ != kNever; }

bool Agent::lost() const { return parts_->finder_.fruitless_rounds() >= kRoundsUntilLost; }

Published Agent::published() const {
  return {parts_->keeper_.era(), parts_->now_.oscillator, parts_->keeper_.times(), parts_->memory_};
}

const AgentCounts& Agent::counts() const { return parts_->counts_; }

AgentReport Agent::report() const {
  const Finder& finder = parts_->finder_;
  AgentReport report{.state = parts_->state_,
                     .other_site = static_cast<uint8_t>(finder.is_away()),
                     .poll = std::max(parts_->poll(), finder.active().pace()),
                     .width = parts_->keeper_.width(),
                     .region = parts_->region_,
                     .unknown_site = parts_->unknown_site_,
                     .outage = parts_->outage_,
                     .outage_heard = parts_->outage_heard_,
                     .doubt = parts_->keeper_.doubt(),
                     .counts = parts_->counts_};
  const bool round_over = parts_->deadline_ == kNever;
  const size_t filled =
      finder.home().describe(report.sources, round_over && !finder.is_away(), false);
  finder.away().describe(std::span{report.sources}.subspan(filled), round_over, true);
  return report;
}

}  // namespace sc
