#include "protocol/quorum/membership.h"

#include <limits>

#include "common/wire/codec.h"
#include "protocol/quorum/succession.h"

namespace sc::quorum {
namespace {

std::vector<size_t> seats_other_than(Transition excluded, const std::vector<Seat>& seats) {
  std::vector<size_t> voters;
  for (size_t seat = 0; seat < seats.size(); ++seat) {
    if (seats[seat].transition != excluded) voters.push_back(seat);
  }
  return voters;
}

}  // namespace

Roster Configuration::roster() const {
  Roster roster{version, settings, {}};
  for (const Seat& seat : seats) {
    if (seat.transition != Transition::leaving) roster.members.push_back(seat.member);
  }
  return roster;
}

// A version is the count of changes plus the epoch. A steerer makes a change only once the one
// before is committed, so a later steerer is at most one change behind, and at least one epoch on.
void Configuration::raise_version(Epoch epoch) {
  version = advanced(advanced(version), epoch - std::min(epoch, made_in));
  made_in = epoch;
}

void Configuration::leave_joint() {
  for (const Seat& seat : seats) {
    if (seat.transition != Transition::leaving || !scopes.has_voter(seat.member.id())) continue;
    std::erase_if(scopes.former, [&](const Member& was) { return was.name == seat.member.name; });
    scopes.former.push_back(seat.member);
  }
  std::erase_if(seats, [](const Seat& seat) { return seat.transition == Transition::leaving; });
  for (Seat& seat : seats) seat.transition = Transition::staying;
}

void Configuration::forget_empty_anchor_sites() {
  std::erase_if(settings.anchor_sites, [&](const std::string& site) {
    return std::ranges::none_of(seats, [&](const Seat& seat) {
      return seat.member.site == site && seat.transition != Transition::leaving;
    });
  });
}

Configuration Configuration::without_seats() const {
  Configuration vacant = *this;
  vacant.leave_joint();
  for (Seat& seat : vacant.seats) seat.holder = 0;
  return vacant;
}

bool Configuration::valid() const {
  const auto stays = [](const Seat& seat) { return seat.transition == Transition::staying; };
  const bool timed = settings.takeover_after >= 1ms && settings.takeover_after <= 1h;
  return timed && version <= kLargestCounter && made_in <= kLargestCounter &&
         seats.size() <= kMostServers && std::ranges::any_of(seats, stays);
}

Membership::Membership(Configuration configuration) : configuration_(std::move(configuration)) {
  const Bytes encoded = encode(configuration_);
  digest_ = digest_of(encoded);
  pieces_ = cut_into_pieces(encoded);

  for (const Seat& seat : seats()) ids_.push_back(seat.member.id());
  for (size_t seat = 0; seat < ids_.size(); ++seat) by_id_.emplace(ids_[seat], seat);
  succession_ = order_of_succession(seats());

  voter_sets_ = {seats_other_than(Transition::leaving, seats()),
                 seats_other_than(Transition::joining, seats())};
  if (voter_sets_[0] == voter_sets_[1]) voter_sets_.pop_back();
}

std::optional<size_t> Membership::seat_of(ServerId server) const {
  const auto found = by_id_.find(server);
  return found != by_id_.end() ? std::optional(found->second) : std::nullopt;
}

const Seat* Membership::find(ServerId server) const {
  const auto seat = seat_of(server);
  return seat ? &seats()[*seat] : nullptr;
}

bool Membership::on_roster(ServerId server) const {
  const Seat* seat = find(server);
  return seat != nullptr && seat->transition != Transition::leaving;
}

bool Membership::seated(ServerId server, Incarnation incarnation) const {
  const auto seat = seat_of(server);
  return seat && seated_at(*seat, incarnation);
}

bool Membership::seated_at(size_t seat, Incarnation incarnation) const {
  const Incarnation holder = seats()[seat].holder;
  return holder != 0 && holder == incarnation;
}

uint64_t Membership::reached(const std::function<uint64_t(size_t)>& value,
                             size_t (*needed)(size_t)) const {
  uint64_t lowest = std::numeric_limits<uint64_t>::max();
  for (const auto& voters : voter_sets_) {
    std::vector<uint64_t> values(voters.size());
    std::ranges::transform(voters, values.begin(), std::cref(value));
    const auto last_needed = values.end() - static_cast<ptrdiff_t>(needed(voters.size()));
    std::ranges::nth_element(values, last_needed);
    lowest = std::min(lowest, *last_needed);
  }
  return lowest;
}

bool Membership::enough(const std::function<bool(size_t)>& counts, size_t (*needed)(size_t)) const {
  return std::ranges::all_of(voter_sets_, [&](const auto& voters) {
    return std::cmp_greater_equal(std::ranges::count_if(voters, std::cref(counts)),
                                  needed(voters.size()));
  });
}

}  // namespace sc::quorum
