#include "server/timekeeper.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/contains.h"
#include "base/planted.h"
#include "wire/codec.h"

namespace sc {
namespace {

// A new oscillator looks to its peers first, and then for a while to its hosts.
constexpr Duration kHandbackFrom = 150ms;
constexpr Duration kSearchFor = 5s;
constexpr uint64_t kMostHastyStarts = 3;

}  // namespace

Timekeeper::Timekeeper(Member self, ByteView saved, uint64_t seed, const Now& now)
    : self_(std::move(self)),
      id_(self_.id()),
      site_(self_.site_id()),
      random_(seed),
      now_(now),
      last_round_(ticks() - 1h),
      round_before_(last_round_),
      next_round_(ticks()) {
  auto state = decode<State>(saved);
  if (state && state->hardware == now.instant.oscillator && state->contacts.vouched() <= ticks()) {
    state_ = std::move(*state);
    state_.time.restore();
  } else {
    begin_oscillator(false);
  }
}

Bytes Timekeeper::save() const { return encode(state_); }

void Timekeeper::begin_oscillator(bool shaken) {
  state_.hardware = now_.instant.oscillator;
  state_.oscillator = random_() | 1;
  state_.began = ticks();
  state_.shaken_until = ticks() + (shaken ? kShakenFor : 0ns);
  state_.contacts = {};
  state_.gauge = {};
  state_.contacts.vouch(site_, ticks());
  clock_faults_ += shaken ? 1 : 0;
  handbacks_ = {};
  polls_ = {};
  callers_ = {};
  probes_ = {};
  // Each reply brings another reading, so clocks that part at every one would feed a flood.
  next_round_ =
      ticks() + (++hasty_starts_ > kMostHastyStarts && roster_ ? settings().frame_period : 0ns);
  last_round_ = round_before_ = ticks() - 1h;
}

void Timekeeper::start_afresh(std::string_view why, Mail& out) {
  out.alarm(fmt::format("{}; this server drops its time and starts afresh", why));
  state_.time.forget();
  begin_oscillator(true);
}

void Timekeeper::advance(const Now& now, Mail& out) {
  const Instant before = now_.instant;
  now_ = now;
  if (now.instant.oscillator != before.oscillator) {
    start_afresh("the machine was suspended or migrated", out);
  } else if (now.instant.ticks < before.ticks) {
    start_afresh("the clocks went back", out);
  }
  if (roster_ && !state_.time.refresh(ticks(), settings().frame_period)) {
    out.alarm("this server's span crossed its committed pin");
  }
}

void Timekeeper::on_parting(const Parting& parting) {
  if (parting.before.oscillator != now_.instant.oscillator) return;
  state_.time.carry_over(parting);
  now_.instant = parting.after;
  begin_oscillator(true);
  state_.parted = true;
}

void Timekeeper::disown() {
  if (planted("stray-keeps-time")) return;
  state_.time = {};
  begin_oscillator(false);
}

void Timekeeper::set_roster(std::shared_ptr<const Roster> roster) {
  roster_ = std::move(roster);
  neighbours_.set_roster(*roster_, self_);

  disproved_floors_.clear();
  next_round_ = ticks();
}

void Timekeeper::set_frame(Frame frame) {
  const Row* before = frame_.row(site_);
  const Row* after = frame.row(site_);
  if (after && (!before || before->at.oscillator != after->at.oscillator)) next_round_ = ticks();
  frame_ = std::move(frame);
  if (frame_.era.id > state_.time.era().id) state_.time.forget();
}

void Timekeeper::on_timer(Mail& out) {
  if (ticks() < next_round_) return;
  if (!roster_) {
    next_round_ = ticks() + 1s;
    return;
  }
  if (ticks() - state_.began >= settings().frame_period) hasty_starts_ = 0;
  poll_round(out);
  // Jitter keeps a server's polls from meeting its anchor at the same busy moment every time.
  next_round_ =
      ticks() + settings().frame_period * static_cast<int64_t>(90 + random_.below(21)) / 100;
}

void Timekeeper::poll_round(Mail& out) {
  Contacts& contacts = state_.contacts;
  const bool lacking = lacks_time();
  const bool looks_away =
      frame_.row(site_) == nullptr || state_.time.home_is_stale(ticks()) || lacking;
  std::vector<ServerId> targets =
      probes_.is_anchor(ticks()) ? probes_.anchors() : std::vector<ServerId>{};
  for (const Row& row : frame_.rows) {
    if ((row.site == site_ || looks_away) && !has(targets, row.anchor))
      targets.push_back(row.anchor);
  }
  std::erase(targets, id_);
  neighbours_.add_local(contacts, targets);
  if (looks_away && frame_.era.id != 0) neighbours_.add_remote(lacking, contacts, targets);

  if (ticks() - last_round_ >= settings().frame_period / 2) {
    round_before_ = std::exchange(last_round_, ticks());
    contacts.count_round();
  }
  for (const ServerId server : targets) {
    const Contact* contact = contacts.of(server);
    const Poll poll{random_() | 1, contact && contact->disagreements > 0 ? contact->link.peer : 0,
                    believable(now_.wall)};
    polls_.sent(poll.nonce, server, ticks(), state_.gauge.slip());
    out.letters.push_back({server, poll});
  }
  contacts.vouch(site_, ticks());
  unseen_ = contacts.unseen(site_, settings().frame_period, state_.time.rates());
  report_if_vouched(out);

  take_handbacks();
}

void Timekeeper::take_handbacks() {
  OwnTime& time = state_.time;
  const auto own = time.readable(ticks());
  const Row* row = frame_.row(site_);
  state_.parted &= !own || own->span.half_width() > kPromisedHalfWidth + (row ? row->reserve : 0ns);
  if (!wants_handback()) {
    handbacks_ = {};
    return;
  }
  Handbacks::Known known{&frame_, backing_,   site_,        settings().scopes_of(site_),
                         {},      time.era(), state_.parted};
  if (own) known.spans.cluster() = own->span;
  const auto agreed = handbacks_.take(ticks(), known);
  if (agreed && agreed->estimates.cluster() && time.enter(agreed->era)) {
    time.learn(Provenance::hosts, *agreed->estimates.cluster(), {});
  }
}

bool Timekeeper::deserted() const {
  return roster_ &&
         state_.contacts.deserted() > ticks() - Contacts::kLocalPatience * settings().frame_period;
}

Unseen Timekeeper::unseen() const {
  if (planted("unseen-error-ignored")) return {};
  return state_.gauge.completed(unseen_, ticks(), state_.time.rates());
}

void Timekeeper::on_message(ServerId from, const Poll& poll, LocalTime received, Mail& out) {
  const bool local = neighbours_.site_of(from) == site_;
  const OscillatorId oscillator = state_.oscillator;
  callers_.on_poll(from, local, poll, oscillator, received, ticks());
  if (poll.accused == oscillator) judge_own_clock(out);
  if (oscillator != state_.oscillator) return;

  const OwnTime& time = state_.time;
  state_.contacts.vouch(site_, ticks());
  PollReply reply{poll.nonce, oscillator, received, ticks(), state_.contacts.vouched(), time.era()};
  reply.slip = state_.gauge.slip();
  reply.deserted = deserted();
  // If it was cut off, its peers must have a round in which to speak.
  if (reply.deserted) reply.vouched = std::min(reply.vouched, round_before_);
  if (auto given = local ? time.local(ticks()) : time.served(ticks())) {
    const bool follower = local && frame_.pins(oscillator);
    given->span =
        follower ? unseen().for_followers(given->span) : given->span.padded(unseen().total());
    reply.answer = answer(*given, received, ticks(), time.rates());
    reply.parts = time.parts(given->at(ticks(), time.rates()).half_width());
  }
  out.letters.push_back({from, reply});
}

void Timekeeper::on_message(ServerId from, const PollReply& reply, LocalTime received, Mail& out) {
  const SiteId site = neighbours_.site_of(from);
  if (site == 0) return;
  const OscillatorId oscillator = state_.oscillator;
  for (const Exchange& exchange : polls_.on_reply(from, site, site == site_, reply, received)) {
    if (oscillator == state_.oscillator) use(exchange, reply, out);
  }
}

// `latest` is the same server's reply that made the exchange usable.
void Timekeeper::use(const Exchange& exchange, const PollReply& latest, Mail& out) {
  const Link& link = exchange.link;
  Contacts& contacts = state_.contacts;
  const Rates rates = frame_.era.id != 0 ? frame_.era.rates()
                                         : Rates{settings().oscillator_ppm, settings().slew_ppm};
  // A jump in the middle of an exchange can make it contradict itself.
  if (link.contradicts(link, rates) && !contacts.of(exchange.server)) return;
  const Duration blind =
      link.site == site_ ? contacts.blind_spot(link, settings().frame_period, rates) : 0ns;
  Link charged = link;
  charged.out.received += blind;
  charged.back.sent -= blind;
  charged.charge_own(state_.gauge.slip().since(exchange.own_slip));
  charged.charge_peer(latest.slip);
  const auto verdict = contacts.add(exchange.server, link, charged, latest.vouched, frame_, rates);
  if (verdict == Contacts::Verdict::disagrees) {
    judge_own_clock(out);
  } else if (verdict == Contacts::Verdict::forgotten) {
    out.alarm("this server's clock and a peer's disagree, and no third one says which is wrong");
  } else if (link.site == site_) {
    const auto more = state_.gauge.add(link, settings().frame_period, rates);
    if (!more) {
      begin_oscillator(
          false);  // whose slip starts at zero; the counter and the span are as good as ever
      return;
    }
    contacts.charge(*more);
    state_.time.charge(*more);
  }
  if (verdict == Contacts::Verdict::usable) learn_from(exchange, latest, blind, out);
  contacts.vouch(site_, ticks());
  report_if_vouched(out);
}

// One wrong clock disagrees with every other, and a right one only with the wrong one.
void Timekeeper::judge_own_clock(Mail& out) {
  std::vector<ServerId> against = callers_.accusers();
  for (const Contact& contact : state_.contacts.all()) {
    if (contact.disagreements > 0 && contact.silence < Contacts::kLocalPatience &&
        !has(against, contact.server)) {
      against.push_back(contact.server);
    }
  }
  if (against.size() >= 2)
    start_afresh("two servers prove that these clocks jumped or ran wild", out);
}

Duration Timekeeper::floor_to(const Link& exchange, Mail& out) {
  if (exchange.site == site_ || has(disproved_floors_, exchange.site)) return 0ns;
  const Duration floor = settings().floor(site_, exchange.site);
  if (exchange.round_trip(state_.time.rates()) + kContradictionTolerance >= 2 * floor) return floor;
  disproved_floors_.push_back(exchange.site);
  out.alarm("a round trip to another site was shorter than its floor allows; correct the floor");
  return 0ns;
}

void Timekeeper::learn_from(const Exchange& exchange, const PollReply& latest, Duration blind,
                            Mail& out) {
  const auto& [from, reply, link, own_slip] = exchange;
  OwnTime& time = state_.time;
  if (!reply.answer || reply.era.id < frame_.era.id || !time.enter(reply.era)) return;
  const bool local = link.site == site_;
  Estimate news =
      learn(*reply.answer, link.out.sent, link.back.received, floor_to(link, out), time.rates());
  WidthParts parts = reply.parts;
  if (local) {
    // The peer may have leapt since it last gauged its own counter.
    const Movement leap = state_.gauge.leap(link.peer);
    news.span = Span{news.span.earliest - leap.behind, news.span.latest + leap.ahead}.padded(blind);
  } else {
    news.span = latest.slip.since(reply.slip).widen(news.span);
    news.span = state_.gauge.slip().since(own_slip).widen(news.span);
    parts = {.geography = kLargestDuration};
  }
  if (state_.contacts.unmasked()) state_.gauge.waive(link.out.sent, settings().frame_period);
  if (news.span.crossed() || time.learn(local ? Provenance::home : Provenance::away, news, parts)) {
    if (crossed_with_ == from) crossed_with_ = 0;
    return;
  }
  // Edges crossed, though both clocks seem sound. This server yields to its anchor, or to two.
  const Row* row = frame_.row(site_);
  if ((row && row->anchor == from) || (crossed_with_ != 0 && crossed_with_ != from)) {
    out.alarm("this server's span crossed those of others; it drops its time and starts afresh");
    time.forget();
    crossed_with_ = 0;
  } else {
    crossed_with_ = from;
  }
}

void Timekeeper::on_message(ServerId from, const Probe& probe, LocalTime received, Mail& out) {
  if (!roster_) return;
  if (probe.doubted == state_.oscillator) {
    start_afresh("the other sites' measurements contradict this server's", out);
  }
  if (probe.pin) on_message(from, *probe.pin, received, out);
  probes_.add(from, probe, ticks(), 4 * settings().takeover_after);
  poll_round(out);
  next_round_ = ticks() + settings().frame_period * 3 / 2;
}

void Timekeeper::on_message(ServerId /*from*/, const Pin& pin, LocalTime /*received*/, Mail& out) {
  if (!roster_ || pin.at.oscillator != state_.oscillator) return;
  if (state_.contacts.unmasked()) state_.gauge.waive(pin.at.ticks, settings().frame_period);
  Pin charged = pin;
  charged.span = state_.gauge.slip().since(pin.slip).widen(pin.span);
  if (!state_.time.pin(charged, ticks(), settings().frame_period)) {
    out.alarm("a committed pin crossed this server's span");
  }
}

void Timekeeper::report_if_vouched(Mail& out) {
  const auto probed = probes_.take(state_.contacts.vouched());
  if (!probed) return;
  Report report{.site = site_,
                .anchor = id_,
                .at = {state_.oscillator, probed->at},
                .estimates = state_.time.each(probed->at),
                .links = probes_.links(state_.contacts, frame_),
                .unseen = unseen().total(),
                .slip = state_.gauge.slip(),
                .unsure = state_.gauge.unsure()};
  callers_.add_wall_clocks(report, now_.wall - ticks().time_since_epoch());
  out.letters.push_back(
      {probed->steerer, ProbeReply{probed->nonce, ticks() < state_.shaken_until, deserted(),
                                   state_.time.era(), std::move(report)}});
}

void Timekeeper::on_handback(const Handback& handback) {
  if (wants_handback()) handbacks_.add(handback, now_.instant, state_.began);
}

// True with no readable span, with one that a parting made wide, or for a while on a new oscillator
// with a needlessly wide one.
bool Timekeeper::lacks_time() const {
  const auto served = state_.time.readable(ticks());
  const Row* row = frame_.row(site_);
  return !served || state_.parted ||
         (ticks() - state_.began < kSearchFor && row != nullptr &&
          served->span.half_width() > row->reserve + 500us);
}

bool Timekeeper::wants_handback() const {
  return ticks() - state_.began >= kHandbackFrom && lacks_time();
}

void Timekeeper::describe(Service& service) const {
  service.server = id_;
  service.site = site_;
  service.era = state_.time.era();
  service.oscillator = state_.hardware;
  const auto served = state_.time.served(ticks());
  service.times.cluster() = {kClusterScope, served,
                             state_.time.parts(served ? served->span.half_width() : 0ns)};
  service.unseen = unseen().total();
  service.wants_handback = wants_handback();
}

void Timekeeper::describe(ServerStatus& status, LocalTime now) const {
  status.era = state_.time.era();
  if (const auto served = state_.time.served(now)) {
    status.span = served->span;
    status.parts = state_.time.parts(served->span.half_width());
  }
  for (const Row& row : frame_.rows) {
    status.anchors.push_back({row.site, row.anchor});
    const Contact* contact = state_.contacts.of(row.anchor);
    if (probes_.is_anchor(ticks()) && row.site != site_ && contact) {
      status.distances.push_back({row.site, contact->link.round_trip(frame_.era.rates())});
    }
  }
  status.unmasked = state_.contacts.unmasked();
  status.clock_faults = clock_faults_;
}

}  // namespace sc
