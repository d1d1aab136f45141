#include "protocol/client/trust.h"

#include <algorithm>
#include <utility>

namespace sc {
namespace {

// A silent seed is asked so often, at least so far apart, before time is taken without its word.
constexpr uint32_t kTries = 3;
constexpr Duration kBetweenTries = 60ms;
constexpr Duration kBetweenLaterInquiries = 5s;
constexpr Duration kAfterAnAnswer = 1min;  // from all of them
// A floor that has held for so many exchanges may have been beaten by a slow spell of the host's
// own clocks. It is then set aside only briefly, and for longer each time, until it has held for
// the longest of those times.
constexpr uint32_t kExchangesToUphold = 8;
constexpr Duration kLongestFloorDoubt = 10min;

// A clock that went back must not put anything off.
bool passed(Duration length, LocalTime since, LocalTime now) {
  return std::chrono::abs(now - since) >= length;
}

}  // namespace

void Trust::resume(const HostMemory& memory, const Era& era, LocalTime now) {
  memory_ = memory;
  era_ = era;
  ready_ = era.id != 0;
  confirmed_ = now;
}

Verdict Trust::admit(HostReply& reply, ServerId asked, LocalTime now) {
  if (reply.changes.held < memory_.saved_changes) {
    reply = {.nonce = reply.nonce, .server = reply.server, .offer = Offer::not_member};
    return Verdict::not_member;
  }
  confirmed_ = now;
  revision_ += reply.changes.saved > memory_.saved_changes ? 1 : 0;
  memory_.saved_changes = std::max(memory_.saved_changes, reply.changes.saved);
  memory_.heard.add({reply.changes.saved, reply.offer == Offer::time ? reply.changes.epoch : 0});
  // Another server may have taken over the address, and must not get a second vote.
  if (reply.offer == Offer::not_member || (asked != 0 && reply.server != asked))
    return Verdict::not_member;
  if (reply.offer == Offer::no_time) return Verdict::no_time;
  // An era that began on old disks ends when a server turns up with a change that they lacked.
  const bool era_strayed = memory_.era == era_.id && memory_.era_changes < reply.changes.saved;
  if (reply.era.id < era_.id && !era_strayed) return Verdict::old_era;
  if (reply.era.id != era_.id) {
    era_ = reply.era;
    ++revision_;
  }
  memory_.era = reply.era.id;
  memory_.era_changes = reply.changes.held;
  return Verdict::used;
}

void Trust::expire(LocalTime now, Duration after) {
  if (memory_.saved_changes == 0 || !passed(after, confirmed_, now)) return;
  memory_.saved_changes = 0;
  ask_seeds_again();
}

void Trust::compare(const Directory& directory, std::span<const Address> seeds) {
  const std::vector<Stranger> before = std::exchange(strangers_, {});
  for (const Address& seed : seeds) {
    if (std::ranges::count(directory.servers, seed, &ListedServer::address) > 0 ||
        std::ranges::count(directory.contacts, seed) > 0) {
      continue;
    }
    const auto known = std::ranges::find(
        before, seed, [](const Stranger& stranger) { return stranger.inquiry.to; });
    strangers_.push_back(known != before.end() ? *known : Stranger{{seed}});
  }
  compared_ = true;
  check_ready();
}

void Trust::check_ready() {
  ready_ = ready_ || (compared_ && std::ranges::all_of(strangers_, &Stranger::answered));
}

std::vector<Inquiry> Trust::inquiries(LocalTime now, Random& random) {
  std::vector<Inquiry> due;
  const bool first = !ready_ && tries_ == 0;
  const bool all = std::ranges::all_of(strangers_, &Stranger::answered);
  const Duration later = all ? kAfterAnAnswer : kBetweenLaterInquiries;
  if (strangers_.empty() || (!first && !passed(ready_ ? later : kBetweenTries, inquired_, now)))
    return due;
  inquired_ = now;
  if (ready_) {
    Stranger& next = strangers_[tries_++ % strangers_.size()];
    next = {{next.inquiry.to, random() | 1}};
    return {next.inquiry};
  }
  ready_ = ++tries_ > kTries;
  for (auto& [inquiry, answered] : strangers_) {
    if (answered || ready_) continue;
    // A nonce lasts through the tries, so that a far seed isn't outrun by them.
    if (inquiry.nonce == 0) inquiry.nonce = random() | 1;
    due.push_back(inquiry);
  }
  return due;
}

bool Trust::take_inquiry(uint64_t nonce) {
  const auto found = std::ranges::find(
      strangers_, nonce, [](const Stranger& stranger) { return stranger.inquiry.nonce; });
  if (nonce == 0 || found == strangers_.end()) return false;
  *found = {{found->inquiry.to}, true};
  check_ready();
  return true;
}

void Trust::ask_seeds_again() {
  for (Stranger& stranger : strangers_) stranger = {{stranger.inquiry.to}};
  tries_ = 0;
  ready_ = false;
  check_ready();
}

bool Trust::disproves(SiteId site, Duration floor, Duration round_trip, LocalTime now) {
  if (floor == 0ns) return false;
  if (era_.rates().real_per_tick.most(round_trip) + kReadMargin >= 2 * floor) {
    upheld_ = std::min(upheld_ + 1, kExchangesToUphold);
    return false;
  }
  const bool first = this->floor(floor, now) > 0ns;
  if (floor_disproved_ && passed(floor_doubt_ + kLongestFloorDoubt, *floor_disproved_, now))
    floor_doubt_ = 0ns;
  floor_disproved_ = now;
  disproved_ = {site, floor};
  if (!first) return false;
  floor_doubt_ = upheld_ == kExchangesToUphold
                     ? std::clamp<Duration>(8 * floor_doubt_, 2s, kLongestFloorDoubt)
                     : kLongestFloorDoubt;
  ++revision_;
  return true;
}

void Trust::on_floor(SiteId site, Duration floor) {
  if (site != disproved_.first || floor >= disproved_.second) return;
  floor_disproved_.reset();
  floor_doubt_ = 0ns;
  upheld_ = 0;
  disproved_ = {};
}

Duration Trust::floor(Duration declared, LocalTime now) const {
  return floor_disproved_ && !passed(floor_doubt_, *floor_disproved_, now) ? 0ns : declared;
}

}  // namespace sc
