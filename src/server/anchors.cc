#include "server/anchors.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/contains.h"

namespace sc {
namespace {

// An anchor goes after this many frames without a pin, or a fifth as many if others in its site got
// one: the fault is then its own.
constexpr uint32_t kMostPassedOver = 40;
constexpr uint32_t kOwnFault = 5;
// If none can replace it, it is tried again after 200 frames. Each try of a wild clock costs the
// other anchors some of their slew.
constexpr uint32_t kLongestRest = 200 * kOwnFault;

// The next running server of the site that has no seat, going backward through the roster since
// steerers succeed each other from its front. The steerer itself is the last resort: one crash
// would take both.
const Member* successor(const Anchors::Seat& seat, const std::vector<ServerId>& seated,
                        const Quorum& quorum, ServerId steerer, Duration within, LocalTime now) {
  const std::vector<Member>& members = quorum.roster()->members;
  const size_t start = std::ranges::find(members, seat.server, &Member::id) - members.begin();
  const Member* last_resort = nullptr;
  for (size_t back = 1; back <= members.size(); ++back) {
    const Member& member = members[(start + members.size() - back) % members.size()];
    if (member.site_id() != seat.site || has(seated, member.id()) ||
        !quorum.responsive(member.id(), within, now)) {
      continue;
    }
    if (member.id() != steerer) return &member;
    last_resort = &member;
  }
  return last_resort;
}

}  // namespace

void Anchors::follow_roster(const Roster& roster, LocalTime now) {
  std::map<SiteId, std::vector<ServerId>> sites;
  for (const Member& member : roster.members) sites[member.site_id()].push_back(member.id());
  const size_t each =
      std::min<size_t>(roster.settings.anchors_per_site, kMostAnchors / sites.size());
  std::vector<Seat> seats;
  for (const auto& [site, servers] : sites) {
    const size_t end = seats.size() + std::min(each, servers.size());
    for (const ServerId server : roster_ ? this->servers() : inherited_) {
      if (!has(servers, server) || seats.size() == end) continue;
      const Seat* held = seat_of(server);
      seats.push_back(held ? *held : Seat{site, server, now});
    }
    seats.resize(end, {site, 0, now});
  }
  seats_ = std::move(seats);
}

void Anchors::review(const Quorum& quorum, ServerId steerer, Duration patience, LocalTime now,
                     Mail& out) {
  if (roster_ != quorum.roster()) follow_roster(*quorum.roster(), now);
  roster_ = quorum.roster();
  const Settings& settings = roster_->settings;
  // An anchor goes once it has been silent for takeover_after, and then for a little longer while
  // another server of its site was heard. So a site that is cut off and returns keeps its anchors.
  const Duration grace = 2 * settings.frame_period + patience;
  for (Seat& seat : seats_) {
    const bool vacant = seat.server == 0;
    const bool unfit = seat.passed_over >= kMostPassedOver;
    const bool silent =
        now - seat.answered.value_or(seat.appointed) >= settings.takeover_after + patience;
    const Member* next = vacant || unfit || silent
                             ? successor(seat, servers(), quorum, steerer,
                                         patience + settings.takeover_after / 4, now)
                             : nullptr;
    if (!next) {
      seat.doubted_since.reset();
      continue;
    }
    if (!seat.doubted_since) seat.doubted_since = now;
    const bool at_once = unfit || (vacant && next->id() != steerer);
    if (!at_once && now - *seat.doubted_since < grace) continue;
    seat = {seat.site, next->id(), now};
    out.notice(fmt::format("{} is now an anchor of {}", next->name, next->site));
  }
}

std::vector<ProbeReply> Anchors::worth_pinning(std::vector<ProbeReply> replies) {
  const auto suspect = [&](const ProbeReply& reply) {
    const Seat* seat = seat_of(reply.report.anchor);
    return reply.shakes > 0 || !seat || seat->passed_over >= kMostPassedOver;
  };
  std::map<SiteId, size_t> fit;
  for (const ProbeReply& reply : replies) fit[reply.report.site] += suspect(reply) ? 0 : 1;
  std::erase_if(replies, [&](const ProbeReply& reply) {
    return suspect(reply) && fit[reply.report.site] >= (reply.shakes > 1 ? 1 : 2);
  });
  return replies;
}

void Anchors::on_frame(const Frame& frame, const std::vector<ProbeReply>& replies) {
  const std::vector<Row>& rows = frame.timelines.front().rows;
  for (const ProbeReply& reply : replies) {
    Seat* seat = seat_of(reply.report.anchor);
    if (!seat) continue;
    const auto pinned_here = [&](const Row& row) {
      return row.site == seat->site && frame.is_fresh(row);
    };
    if (std::ranges::count(rows, reply.report.at, &Row::at) > 0 ||
        seat->passed_over > kLongestRest) {
      seat->passed_over = 0;
    } else {
      seat->passed_over += std::ranges::any_of(rows, pinned_here) ? kOwnFault : 1;
    }
  }
}

Anchors::Seat* Anchors::seat_of(ServerId server) {
  const auto found = std::ranges::find(seats_, server, &Seat::server);
  return found == seats_.end() ? nullptr : &*found;
}

std::vector<ServerId> Anchors::servers() const {
  std::vector<ServerId> servers;
  for (const Seat& seat : seats_) {
    if (seat.server != 0) servers.push_back(seat.server);
  }
  return servers;
}

}  // namespace sc
