#include "server/steerer.h"

#include <algorithm>

#include "base/planted.h"
#include "wire/codec.h"

namespace sc {
namespace {

constexpr size_t kRoundsRemembered = 32;
constexpr Duration kLongestPatience = 1500ms;
// For this many frames a shaken anchor's reports wait for a better anchor to be found.
constexpr uint32_t kHesitation = 3;
// For this many frames an anchor that should have witnesses gets no pin without them.
constexpr uint64_t kWaitForWitnesses = 8;
// A link keeps its best messages. While newer ones arrive, one beats them sooner than this.
constexpr Duration kLinkLifetime = 2s;

// Without this its first pin would be as wide as its span, and narrow only slowly.
bool tied_to_last_pin(const Report& report, const Frame& frame) {
  const Row* row = frame.row(report.site);
  return row == nullptr || row->at.oscillator == report.at.oscillator ||
         std::ranges::count(report.links, row->at.oscillator, &Link::peer) > 0;
}

// An anchor can't tell whether its peers are down or it was cut off, and vouches for itself in both
// cases. A steerer can tell, unless it hears no majority: then it may be that very anchor.
bool lacks_witnesses(Anchors::Seat& seat, const Quorum& quorum, Duration within, LocalTime now) {
  const std::vector<Member>& members = quorum.roster()->members;
  size_t heard = 0;
  bool peer_runs = false;
  for (const Member& member : members) {
    if (!quorum.responsive(member.id(), within, now)) continue;
    ++heard;
    peer_runs |= member.site_id() == seat.site && member.id() != seat.server;
  }
  if (2 * heard <= members.size()) return true;
  return peer_runs && ++seat.distrusted <= kWaitForWitnesses;
}

std::vector<SiteId> sites_heard(const Report& report) {
  std::vector<SiteId> sites;
  for (const Link& link : report.links) {
    if (report.at.ticks - std::max(link.out.sent, link.back.received) < kLinkLifetime)
      sites.push_back(link.site);
  }
  return sites;
}

}  // namespace

Steerer::Steerer(ServerId self, Epoch epoch, Frame adopted, uint64_t seed, LocalTime now)
    : self_(self), epoch_(epoch), random_(seed), frame_(std::move(adopted)), next_probe_(now) {}

void Steerer::on_reply(ServerId from, const ProbeReply& reply, LocalTime now) {
  Anchors::Seat* seat = anchors_.seat_of(from);
  if (!seat || reply.report.anchor != from || reply.report.site != seat->site) return;
  const bool current = round_ && round_->nonce == reply.nonce;
  const auto earlier = std::ranges::find(earlier_, reply.nonce, &Round::nonce);
  if (!current && earlier == earlier_.end()) return;
  const LocalTime asked = current ? round_->sent : earlier->sent;
  if (seat->answered && asked <= *seat->answered) return;  // a duplicate, or overtaken
  seat->answered = asked;
  // One very late reply, as from an anchor that was paused, must not hold up the other sites.
  const Duration took = now - asked;
  slowest_reply_ = std::max(slowest_reply_, std::min(took, patience_));
  seat->reported = now;
  seat->hears = sites_heard(reply.report);
  // A server that has just joined may have no time to be pinned by, while its peers do.
  const bool timeless = frame_.era.id != 0 && reply.report.estimates.empty();
  seat->shaken = reply.shaken || !tied_to_last_pin(reply.report, frame_) ||
                 (timeless && seat->passed_over > kHesitation);
  if (!seat->shaken && !timeless) seat->spared_until = now;
  // Only a reply to this round's probe is known to be later than every pin so far.
  if (current) round_->replies.push_back(reply);
}

void Steerer::step(Quorum& quorum, LocalTime now, Actions& actions, Mail& out) {
  const auto announce_if_committed = [&] {
    if (!announced_ && !quorum.payload_incomplete() &&
        (quorum.settled() || planted("pin-before-commit"))) {
      announce(out);
    }
  };
  announce_if_committed();
  if (round_) {
    const bool overdue = now >= round_->sent + patience_;
    const bool ready = quorum.settled() && (overdue || round_->replies.size() >= round_->expected);
    if (ready) conclude(*round_, quorum, now, actions, out);
    if (ready || overdue) {
      earlier_.push_back({round_->nonce, round_->sent});
      if (earlier_.size() > kRoundsRemembered) earlier_.pop_front();
      round_.reset();
    }
    announce_if_committed();
  }
  if (!round_ && now >= next_probe_) probe(quorum, now, out);
}

void Steerer::probe(const Quorum& quorum, LocalTime now, Mail& out) {
  const Duration period = quorum.roster()->settings.frame_period;
  patience_ = std::max(std::min(slowest_reply_ * 3 / 2, kLongestPatience), period);
  slowest_reply_ -= slowest_reply_ / 8;
  anchors_.review(quorum, self_, frame_, patience_, now, out);

  Probe probe{.nonce = random_(), .doubted = framer_.doubted()};
  for (const Anchors::Seat& seat : anchors_.seats()) {
    if (seat.server != 0) probe.anchors.push_back(seat.server);
  }
  for (const ServerId anchor : probe.anchors) {
    const auto pin = std::ranges::find(pins_, anchor, &std::pair<ServerId, Pin>::first);
    probe.pin = pin == pins_.end() ? std::nullopt : std::optional{pin->second};
    out.letters.push_back({anchor, probe});
  }
  round_ = Round{probe.nonce, now, probe.anchors.size()};
  next_probe_ = now + period;
}

void Steerer::conclude(const Round& round, Quorum& quorum, LocalTime now, Actions& actions,
                       Mail& out) {
  Aims aims;
  for (const Anchors::Seat& seat : anchors_.seats()) {
    aims.sites.push_back(seat.site);
    aims.standing_in |= seat.stand_in;
  }
  std::vector<ProbeReply> replies = round.replies;
  const Duration lately = patience_ + quorum.roster()->settings.takeover_after / 4;
  std::erase_if(replies, [&](const ProbeReply& reply) {
    Anchors::Seat* seat = anchors_.seat_of(reply.report.anchor);
    if (!seat) return false;
    if (!reply.deserted || planted("cut-off-anchor-trusted")) {
      seat->distrusted = 0;
    } else if (lacks_witnesses(*seat, quorum, lately, now)) {
      return true;
    }
    return seat->shaken && seat->passed_over < kHesitation;
  });
  auto proposal = framer_.build(frame_, replies, std::move(aims), quorum, now, out);
  if (!proposal && !replies.empty() && framer_.reports_served()) return;
  for (const ProbeReply& reply : round.replies) {
    Anchors::Seat* seat = anchors_.seat_of(reply.report.anchor);
    const Row* row = proposal ? proposal->frame.row(reply.report.site) : nullptr;
    if (!seat) continue;
    if (!row || row->at != reply.report.at) {
      ++seat->passed_over;
    } else {
      seat->passed_over = seat->shaken ? kHesitation : 0;
    }
  }
  if (!proposal) return;
  frame_ = std::move(proposal->frame);
  announced_ = false;
  quorum.propose(encode(frame_), proposal->durability, now, actions);
}

void Steerer::announce(Mail& out) {
  announced_ = true;
  for (const Row& row : frame_.rows) {
    if (row.own.horizon != frame_.horizon) continue;
    const Pin pin{frame_.era, row.at, row.pin, frame_.hold, frame_.horizon, row.slip};
    std::erase_if(pins_, [&](const auto& held) {
      return held.first == row.anchor || !frame_.pins(held.second.at.oscillator);
    });
    pins_.emplace_back(row.anchor, pin);
    out.letters.push_back({row.anchor, pin});
  }
}

}  // namespace sc
