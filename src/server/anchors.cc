#include "server/anchors.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/contains.h"

namespace sc {
namespace {

constexpr uint32_t kMostPassedOver = 40;
// Stand-ins stay until a site that returns has measured its links to them, and narrowed by those.
constexpr Duration kHandOver = 2s;

// The next running server of the site, going backward through the roster since steerers succeed
// each other from its front. The steerer itself is the last resort: one crash would take both.
const Member* successor(const Anchors::Seat& seat, const Quorum& quorum, ServerId steerer,
                        Duration within, LocalTime now) {
  const std::vector<Member>& members = quorum.roster()->members;
  const size_t start = std::ranges::find(members, seat.server, &Member::id) - members.begin();
  const Member* last_resort = nullptr;
  for (size_t back = 1; back <= members.size(); ++back) {
    const Member& member = members[(start + members.size() - back) % members.size()];
    if (member.site_id() != seat.site || member.id() == seat.server ||
        !quorum.responsive(member.id(), within, now)) {
      continue;
    }
    if (member.id() != steerer) return &member;
    last_resort = &member;
  }
  return last_resort;
}

bool is_chosen(const Member& member, const Roster& roster) {
  const auto is_named = [&](const Member& any) {
    return has(roster.settings.anchor_sites, any.site);
  };
  return is_named(member) || std::ranges::none_of(roster.members, is_named);
}

}  // namespace

void Anchors::choose_sites(const Roster& roster, const Frame& frame) {
  std::vector<Seat> seats;
  for (const Member& member : roster.members) {
    const SiteId site = member.site_id();
    const bool stand_in = !is_chosen(member, roster);
    if ((stand_in && !standing_in_) || std::ranges::count(seats, site, &Seat::site) > 0) continue;
    const auto held = std::ranges::find(seats_, site, &Seat::site);
    const Row* row = frame.row(site);
    seats.push_back(held != seats_.end() ? *held : Seat{site, row ? row->anchor : 0});
    const Member* anchor = roster.find(seats.back().server);
    if (!anchor || anchor->site_id() != site) seats.back() = {site};
    seats.back().stand_in = stand_in;
  }
  // Past the limit, sites that have a row keep it.
  std::ranges::sort(seats, {}, [&](const Seat& seat) {
    return std::tuple{seat.stand_in, frame.row(seat.site) == nullptr, seat.site};
  });
  seats.resize(std::min(seats.size(), kMostAnchors));
  seats_ = std::move(seats);
}

// Anchors that can't measure each other widen for as long as that lasts, unless others link them.
bool Anchors::chosen_are_split(LocalTime since) const {
  std::vector<const Seat*> seats;
  for (const Seat& seat : seats_) {
    if (!seat.stand_in && seat.answered && *seat.answered >= since) seats.push_back(&seat);
  }
  if (seats.empty()) return false;
  auto linked_end = seats.begin() + 1;
  for (auto linked = seats.begin(); linked != linked_end; ++linked) {
    linked_end = std::partition(linked_end, seats.end(), [from = *linked](const Seat* to) {
      return has(from->hears, to->site) || has(to->hears, from->site);
    });
  }
  return linked_end != seats.end();
}

void Anchors::review_sites(const Quorum& quorum, const Frame& frame, Duration patience,
                           LocalTime now) {
  if (!roster_) chosen_heard_ = now;
  for (const Seat& seat : seats_) {
    if (!seat.stand_in && seat.reported) chosen_heard_ = std::max(chosen_heard_, *seat.reported);
  }
  const Duration limit = patience + 2 * quorum.roster()->settings.takeover_after;
  if (!roster_ || !chosen_are_split(now - limit)) chosen_joined_ = now;
  const bool needed = now - chosen_heard_ > limit || now - chosen_joined_ > 2 * limit;
  // A row that is retired before the others are linked to it leaves them wide.
  const bool moving =
      (!roster_ || roster_->settings.anchor_sites != quorum.roster()->settings.anchor_sites) &&
      std::ranges::any_of(quorum.roster()->members, [&](const Member& member) {
        return !is_chosen(member, *quorum.roster()) && frame.row(member.site_id());
      });
  if ((needed || moving) && frame.era.id != 0) stand_in_until_ = now + kHandOver;
  const bool standing_in = now < stand_in_until_;
  if (std::exchange(standing_in_, standing_in) != standing_in || roster_ != quorum.roster()) {
    choose_sites(*quorum.roster(), frame);
  }
  roster_ = quorum.roster();
}

void Anchors::review(const Quorum& quorum, ServerId steerer, const Frame& frame, Duration patience,
                     LocalTime now, Mail& out) {
  review_sites(quorum, frame, patience, now);
  const Settings& settings = roster_->settings;
  // An anchor goes once it has been silent for takeover_after, the last part of it while another
  // server of its site was heard. So a site that is cut off and returns keeps its anchor.
  const Duration grace = 2 * settings.frame_period;
  const Duration silence =
      std::max(settings.takeover_after - grace, grace) + patience - settings.frame_period;
  for (Seat& seat : seats_) {
    // If the successor is shaken too, the whole site probably is.
    const bool unfit =
        (seat.shaken && now >= seat.spared_until) || seat.passed_over >= kMostPassedOver;
    const bool silent = !seat.reported || now - *seat.reported >= silence;
    const Member* next = unfit || silent ? successor(seat, quorum, steerer,
                                                     patience + settings.takeover_after / 4, now)
                                         : nullptr;
    if (!next) {
      seat.doubted_since.reset();
      continue;
    }
    if (!seat.doubted_since) seat.doubted_since = now;
    const bool at_once = unfit || (seat.server == 0 && next->id() != steerer);
    if (!at_once && now - *seat.doubted_since < grace) continue;
    seat = {.site = seat.site,
            .server = next->id(),
            .stand_in = seat.stand_in,
            .reported = now,
            .spared_until = seat.shaken ? now + kShakenFor : now};
    out.notice(fmt::format("{} is now the anchor of {}", next->name, next->site));
  }
}

Anchors::Seat* Anchors::seat_of(ServerId server) {
  const auto found = std::ranges::find(seats_, server, &Seat::server);
  return found == seats_.end() ? nullptr : &*found;
}

}  // namespace sc
