#include "protocol/quorum/followers.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "common/base/vectors.h"
#include "protocol/quorum/relays.h"

namespace sc::quorum {
namespace {

// Up to so many datagrams, or followers, the steerer sends each follower the payload itself.
constexpr size_t kMostDatagrams = 256;
constexpr size_t kFewFollowers = 16;
// Beyond that it sends so many copies, which reach the largest roster in two hops.
constexpr size_t kCopies = kMostServers / kMostOnward;
constexpr size_t kRecentPayloads = 32;
constexpr size_t kRecentBeats = 64;

uint64_t sequence_in(Epoch epoch, const Position& position) {
  return position.epoch == epoch ? position.sequence : 0;
}

// A bit for each seat, up to the last that is set.
Bytes seats_where(const Membership& membership, const auto& holds) {
  Bytes bits;
  for (size_t seat = 0; seat < membership.seats().size(); ++seat) {
    if (!holds(membership.id(seat))) continue;
    bits.resize(seat / 8 + 1);
    bits.back() |= 1U << seat % 8;
  }
  return bits;
}

}  // namespace

Followers::Followers(Context& context, Epoch epoch)
    : context_(&context),
      epoch_(epoch),
      unheard_{.heard = context.now, .heard_directly = context.now} {}

void Followers::on_proposal(uint64_t sequence, uint64_t last_beat) {
  payload_entry_ = recent_payloads_[last_beat + 1] = sequence;
  if (recent_payloads_.size() > kRecentPayloads) recent_payloads_.erase(recent_payloads_.begin());
}

void Followers::on_ack(const Ack& ack, const Sender& sender) {
  if (ack.epoch != epoch_ || ack.promised != epoch_) return;
  const AwakeTime now = context_->now;
  Follower& follower = followers_.try_emplace(sender.server, unheard_).first->second;
  if (ack.incarnation != follower.incarnation) {
    if (ack.beat <= follower.beat) return;  // late, from an incarnation that has ended
    follower.incarnation = ack.incarnation;
    follower.held = follower.saved = 0;
  }
  if (sequence_in(epoch_, ack.held) > follower.held || follower.held >= payload_entry_) {
    follower.missed = false;
  } else if (ack.beat > follower.beat) {
    // A far follower answers beats from before the newest payload, which may be on its way.
    const auto later = recent_payloads_.upper_bound(ack.beat);
    follower.missed |=
        later == recent_payloads_.begin() || follower.held < std::prev(later)->second;
  }
  follower.held = std::max(follower.held, sequence_in(epoch_, ack.held));
  follower.saved = std::max(follower.saved, sequence_in(epoch_, ack.saved));
  if (ack.beat >= follower.beat && follower.held == sequence_in(epoch_, ack.held)) {
    follower.stall = ack.stall;
    if (follower.stall) {
      follower.stall->watch.readers_disagree = ack.readers_disagree;
      follower.stall->watch.had_frames = ack.had_frames;
      follower.stall->watch.lag = ack.lag;
      follower.stall->watch.once_read = ack.once_read;
      const auto beat = recent_beats_.find(ack.beat);
      follower.stall_asked =
          beat != recent_beats_.end() ? std::optional{beat->second} : std::nullopt;
      follower.stall_heard = context_->monitor->instant;
    }
    follower.wall = ack.wall;
  }

  // Only the first answer to a beat is a sign of life; any other may be a replay.
  const Timing timing = context_->timing();
  if (ack.direct && sender.via == 0 && ack.beat > follower.direct_beat) {
    follower.direct_beat = ack.beat;
    follower.heard_directly = now;
    context_->transport.drop_relay(sender.server);
  }
  if (ack.beat <= follower.beat) return;
  follower.beat = ack.beat;
  follower.heard = now;
  follower.feature_level = ack.feature_level;
  follower.proven = !ack.unproven;
  if (sender.via != 0)
    context_->transport.use_relay(sender.server, sender.via, now + timing.relay_after());
}

void Followers::broadcast(const Heartbeat& heartbeat, const Packed& whole) {
  const Membership& membership = context_->membership();
  const AwakeTime now = context_->now;
  recent_beats_[heartbeat.beat] = context_->monitor->instant;
  if (recent_beats_.size() > kRecentBeats) recent_beats_.erase(recent_beats_.begin());
  const size_t followers = membership.seats().size() - 1;
  std::optional<Packed> brief;
  if (followers > kFewFollowers && followers * whole.datagrams.size() > kMostDatagrams) {
    Heartbeat without = heartbeat;
    without.spread = digest_of(std::exchange(without.head.payload, {}));
    brief.emplace(std::move(without));
  }
  std::vector<size_t> lacking;
  std::optional<RelaySearch> search;
  for (const size_t seat : membership.succession()) {
    const ServerId server = membership.id(seat);
    if (server == context_->self) continue;
    const Follower follower = find(server);
    const bool lacks = follower.held < payload_entry_ &&
                       now - follower.heard <= context_->timing().longest_round_trip();
    const bool by_itself = !brief || (lacks && follower.missed);
    if (lacks && !by_itself) lacking.push_back(seat);
    const Packed& message = by_itself ? whole : *brief;
    context_->transport.send_any(server, message);
    const bool cut_off = now - follower.heard_directly >= context_->timing().relay_after();
    if (cut_off && context_->transport.relay(server) == 0) {
      if (!search) search.emplace(*context_, [&](ServerId one) { return answers_directly(one); });
      search->send(server, message, now - follower.heard);
    }
  }
  if (!lacking.empty() && !heartbeat.head.payload.empty()) spread(heartbeat, std::move(lacking));
}

// Those of one site stay together, and take turns to pass it on.
void Followers::spread(const Heartbeat& heartbeat, std::vector<size_t> seats) {
  const Membership& membership = context_->membership();
  std::ranges::stable_sort(seats, {}, [&](size_t seat) -> const std::string& {
    return membership.seats()[seat].member.site;
  });
  const size_t each = std::min((seats.size() + kCopies - 1) / kCopies, kMostOnward + 1);
  std::vector<std::vector<ServerId>> groups;
  for (size_t n = 0; n < seats.size(); ++n) {
    if (n % each == 0) groups.emplace_back();
    groups.back().push_back(membership.id(seats[n]));
  }
  const auto in_reach = [&](ServerId server) {
    return context_->now - find(server).heard_directly < context_->timing().relay_after();
  };
  for (std::vector<ServerId>& group : groups) {
    std::ranges::rotate(group,
                        group.begin() + static_cast<ptrdiff_t>(heartbeat.beat % group.size()));
    std::ranges::rotate(group, std::ranges::find_if(group, in_reach));
  }
  context_->transport.spread(heartbeat.head.payload, groups);
}

bool Followers::answers_directly(ServerId server) const {
  const auto found = followers_.find(server);
  return found != followers_.end() && found->second.direct_beat != 0 &&
         context_->now - found->second.heard_directly < context_->timing().relay_after();
}

bool Followers::has_site(const std::vector<size_t>& seats, size_t of) const {
  const auto& all = context_->membership().seats();
  return std::ranges::any_of(
      seats, [&](size_t seat) { return all[seat].member.site == all[of].member.site; });
}

std::vector<ServerId> Followers::successors() const {
  const Membership& membership = context_->membership();
  std::vector<size_t> sites_taken{membership.seat_of(context_->self).value()};
  std::vector<ServerId> successors;
  std::vector<ServerId> reserves;
  std::vector<size_t> order = membership.succession();
  std::ranges::stable_partition(order, [&](size_t seat) {
    return !has(context_->crowded_sites, membership.seats()[seat].member.site_id());
  });
  for (const size_t seat : order) {
    if (successors.size() == kMostSuccessors) break;
    const ServerId server = membership.id(seat);
    const bool site_taken = has_site(sites_taken, seat);
    if (site_taken && reserves.size() == kMostSuccessors) continue;
    if (server == context_->self || !heard_within(server, context_->timing().takeover) ||
        !membership.seated(server, find(server).incarnation) ||
        membership.seats()[seat].transition == Transition::leaving) {
      continue;
    }
    (site_taken ? reserves : successors).push_back(server);
    if (!site_taken) sites_taken.push_back(seat);
  }
  for (const ServerId server : reserves) {
    if (successors.size() < kMostSuccessors) successors.push_back(server);
  }
  return successors;
}

Follower Followers::find(ServerId server) const {
  if (server == context_->self) {
    const Store& store = context_->store;
    constexpr uint64_t kEveryBeat = std::numeric_limits<uint64_t>::max();
    return {.incarnation = store.state().incarnation,
            .beat = kEveryBeat,
            .direct_beat = kEveryBeat,
            .held = store.head().position.sequence,
            .saved = sequence_in(epoch_, store.saved().position),
            .heard = context_->now,
            .heard_directly = context_->now};
  }
  const auto found = followers_.find(server);
  return found == followers_.end() ? unheard_ : found->second;
}

bool Followers::heard_within(ServerId server, Duration within) const {
  const Follower follower = find(server);
  return follower.incarnation != 0 && context_->now - follower.heard <= within;
}

StallReports::Answer Followers::answer_at(size_t seat) const {
  const ServerId server = context_->membership().id(seat);
  const Follower follower = find(server);
  StallReports::Answer answer{&context_->membership().seats()[seat].member, may_be_running(seat)};
  if (server == context_->self) {
    answer.report = context_->stall();
  } else if (follower.held >= payload_entry_ && answer.may_be_running) {
    answer.report = follower.stall;
  }
  const Duration wall = server == context_->self ? context_->monitor->wall : follower.wall;
  if (answer.report && WallEstimate::dated(wall)) answer.wall = wall;
  return answer;
}

Stall Followers::stall() const {
  const Membership& membership = context_->membership();
  std::vector<StallReports::Answer> answers(membership.seats().size());
  for (size_t seat = 0; seat < answers.size(); ++seat) answers[seat] = answer_at(seat);
  return pooled(
      {.answers = std::move(answers),
       .reached_by_majority = [&](const auto& value) { return membership.reached(value); },
       .roster = context_->store.roster().get(),
       .hosts = watch(),
       .stalled_for = context_->stalled() ? std::optional{context_->stalled_for()} : std::nullopt,
       .has_frame = !context_->store.head().payload.empty(),
       .floor = context_->store.head().floor});
}

std::optional<Watch> Followers::watch() const {
  auto all = context_->watch();
  const Membership& membership = context_->membership();
  for (size_t seat = 0; all && seat < membership.seats().size(); ++seat) {
    const Follower follower = find(membership.id(seat));
    if (membership.id(seat) == context_->self) continue;
    // A member that hasn't answered yet counts as not having listened.
    if (!may_be_running(seat)) continue;
    all->add(follower.stall ? follower.stall->watch : Watch{},
             Age::between(follower.stall_asked, follower.stall_heard, context_->monitor->instant));
  }
  return all;
}

bool Followers::may_be_running(size_t seat) const {
  return context_->now - find(context_->membership().id(seat)).heard <=
         context_->timing().longest_round_trip();
}

bool Followers::is_unheard(ServerId server) const {
  return context_->now - find(server).heard > context_->timing().resign_after();
}

Bytes Followers::unheard_seats() const {
  return seats_where(context_->membership(),
                     [this](ServerId server) { return is_unheard(server); });
}

// Cold hosts skip the seeds that answer, so one that has yet to do so in this epoch is quiet too.
Bytes Followers::quiet_seats() const {
  return seats_where(context_->membership(), [&](ServerId server) {
    return !heard_within(server, context_->timing().takeover) && !is_unheard(server);
  });
}

std::optional<uint16_t> Followers::lag_behind(uint64_t beat) const {
  const Membership& membership = context_->membership();
  uint64_t answered = beat - 1;
  for (size_t seat = 0; seat < membership.seats().size(); ++seat) {
    const ServerId server = membership.id(seat);
    if (heard_within(server, context_->timing().takeover))
      answered = std::min(answered, find(server).beat);
  }
  if (!std::in_range<uint16_t>(beat - answered)) return std::nullopt;
  return static_cast<uint16_t>(beat - answered);
}

uint64_t Followers::reached(uint64_t Follower::* field) const {
  const Membership& membership = context_->membership();
  bool all_proven = true;
  const auto seated = [&](size_t seat) {
    const Follower follower = find(membership.id(seat));
    all_proven &= follower.proven;
    return membership.seated_at(seat, follower.incarnation) ? follower.*field : 0;
  };
  const uint64_t by_majority = membership.reached(seated);
  if (all_proven) return by_majority;
  const auto proven = [&](size_t seat) {
    return find(membership.id(seat)).proven ? seated(seat) : 0;
  };
  return std::min(by_majority, membership.reached(proven, blocking));
}

}  // namespace sc::quorum
