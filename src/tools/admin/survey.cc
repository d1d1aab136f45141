#include "tools/admin/survey.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "common/base/vectors.h"
#include "common/wire/codec.h"
#include "tools/admin/cuts.h"

namespace sc {
namespace {

// How long after the last new answer a silent member counts as unreachable. "No steerer" is the
// graver verdict, so it waits longer, and outlasts an ordinary takeover. So do "a link is cut"
// and "a site is lost", which a few lost packets must not bring about.
constexpr Duration kPatience = 250ms;
constexpr Duration kPatienceWithoutSteerer = 900ms;
constexpr Duration kFurthestSite = 1s;  // a longer round trip was measured in a stall

// A nonce counts up from the first: by contact, and above that by when it was sent.
constexpr uint64_t kNoncesPerMillisecond = uint64_t{1} << 20;

// Among the servers of one history, the best informed is the highest.
auto rank_of(const ServerStatus& status) {
  return std::tuple{status.steerer != 0, status.epoch, status.standing == Standing::steering,
                    status.roster_version};
}

bool is_at(const Member& member, const Address& address) {
  return member.address == address || member.wan_address == address;
}

bool all_sites_answer(const ClusterView& view) {
  std::map<std::string_view, bool> answers;
  for (const Member& member : view.roster.members)
    answers[member.site] |= view.answered(member.id());
  return std::ranges::all_of(std::views::values(answers), std::identity{});
}

bool is_probing(const ServerStatus& status) {
  return !status.unheard.empty() || !status.drops_large_to.empty();
}

ChangeHistory history_in(const ClusterView& view) {
  return decode<WholeHistory>(view.freshest()->history).value().history;
}

bool lacks(const ChangeHistory& history, const Latest& latest) {
  return history.lacks({.saved = latest.saved, .branches = {{latest.branch}}});
}

}  // namespace

bool Latest::is_lacking_in(const ClusterView& view) const {
  return view.freshest() != nullptr && lacks(history_in(view), *this);
}

Latest Latest::of(const ClusterView& view) {
  const auto history = history_in(view);
  Latest latest{.saved = history.saved};
  for (const Member& member : view.roster.members)
    latest.addresses.insert({member.address.text(), member.wan_address.text()});
  for (const Branch& past : history.all_branches()) {
    // The steerer may have yet to mark its own `recover` as saved.
    if (past.resumed_in == history.forced_in && history.forced_in != 0)
      latest.saved = std::max(latest.saved, past.from + 1);
    if (past.from < latest.saved) latest.branch = past.resumed_in;
  }
  return latest;
}

Survey::Survey(const std::vector<Address>& seeds, const Roster& known, Latest latest, Extent extent,
               uint64_t first_nonce, LocalTime now)
    : latest_(std::move(latest)),
      extent_(extent),
      first_nonce_(first_nonce),
      known_members_(mapped(known.members, &Member::id)),
      began_(now),
      now_(now),
      next_round_(now),
      last_news_(now) {
  for (const Address& seed : seeds) add_contact(seed, 0);
  std::vector<AddressedRequest> left_to_first_round;
  adopt(known, left_to_first_round);
}

bool Survey::add_contact(const Address& address, ServerId server) {
  const auto found = std::ranges::find(contacts_, address, &Contact::address);
  if (found != contacts_.end()) return false;
  contacts_.push_back({address, server});
  return true;
}

void Survey::adopt(Roster roster, std::vector<AddressedRequest>& out) {
  view_ = {std::move(roster)};
  for (const Member& member : view_.roster.members) {
    if (answers_.contains(member.id())) {
      view_.statuses[member.id()] = answer_of(member.id()).status;
      if (has_answered_at_home(member)) continue;
    }
    // The client doesn't know which site it stands in, so it tries both ways.
    for (const Address& address : {member.address, member.wan_address}) {
      if (add_contact(address, member.id())) ask(contacts_.size() - 1, ask_status(), out);
    }
  }
  note_outsiders();
}

bool Survey::Answer::agrees_with(const Answer& source) const {
  return history.forced_in == source.history.forced_in && !source.history.prevails(history);
}

const Survey::Answer& Survey::answer_of(ServerId server) const {
  const auto [first, last] = answers_.equal_range(server);
  const Answer* source = std::next(first) != last ? best_informed() : nullptr;
  if (source == nullptr) return first->second;
  const Member* member = view_.roster.find(server);
  const auto claim = [&](const auto& entry) {
    const Answer& answer = entry.second;
    return std::tuple{&answer == source, answer.agrees_with(*source),
                      member != nullptr && is_at(*member, contacts_[answer.contact].address)};
  };
  return std::ranges::max_element(first, last, {}, claim)->second;
}

bool Survey::has_answered_at_home(const Member& member) const {
  return std::ranges::any_of(contacts_, [&](const Contact& contact) {
    return contact.round_trip && is_at(member, contact.address);
  });
}

bool Survey::in_doubt(const Member& member) const {
  if (!answers_.contains(member.id()) || has_answered_at_home(member)) return false;
  const Answer* source = best_informed();
  const Answer& answer = answer_of(member.id());
  return source != nullptr && source != &answer && !answer.agrees_with(*source);
}

void Survey::note_outsiders() {
  for (auto& [server, status] : view_.statuses) {
    if (answers_.count(server) > 1) status = answer_of(server).status;
  }
  view_.outsiders = answers_.size() - view_.statuses.size();
  const Answer* rival = split().smaller;
  view_.rival = rival != nullptr ? std::optional{contacts_[rival->contact].address} : std::nullopt;
  view_.rival_steers = rival != nullptr && rival->status.standing == Standing::steering;
  view_.strays = shows_strays();
  view_.unvouched = view_.strays ? std::nullopt : unvouched();
  for (const ServerId member : std::views::keys(view_.statuses))
    view_.round_trip = std::max(view_.round_trip, round_trip_to(member));
}

// The members themselves may lack a saved change, after a restore or a `recover`.
bool Survey::shows_strays() const {
  const auto is_latest = [&](const Member& member) {
    return view_.answered(member.id()) &&
           (latest_.addresses.contains(member.address.text()) ||
            latest_.addresses.contains(address_of(member.id()).text()));
  };
  const Answer* source = best_informed();
  if (source == nullptr || latest_.saved == 0 || view_.statuses.empty()) return false;
  return lacks(source->history, latest_) && std::ranges::none_of(view_.roster.members, is_latest);
}

// An ordinary change needs a majority of the roster before it, so a history that only such changes
// have continued is the cluster's. A `recover` or a restore rests on a word, which may have been
// about strays. With no note of the cluster, the seeds say where it is.
std::optional<std::set<std::string>> Survey::unvouched() const {
  const Answer* source = best_informed();
  if (source == nullptr) return std::nullopt;
  const ChangeHistory& history = source->history;
  if (latest_.addresses.empty()) {
    const auto silent = history.forced_in != 0 ? silent_outsiders() : std::set<std::string>{};
    return silent.empty() ? std::nullopt : std::optional(silent);
  }
  std::set<std::string> left_out = latest_.addresses;
  for (const Member& member : view_.roster.members) {
    left_out.erase(member.address.text());
    left_out.erase(member.wan_address.text());
  }
  const bool broken = history.forced_in > latest_.vouched_branch.value_or(latest_.branch) ||
                      (lacks(history, latest_) && !left_out.empty());
  return broken ? std::optional(left_out) : std::nullopt;
}

bool Survey::is_among_latest(const Answer& answer) const {
  return latest_.addresses.contains(contacts_[answer.contact].address.text());
}

// Two histories, of which one was recovered without a saved change of the other. They may never
// meet. Either may be between two steerers just now.
Survey::Split Survey::split() const {
  const auto takes_part = [](const Answer& answer) {
    return answer.status.standing != Standing::removed;
  };
  struct Half {
    const Answer* best = nullptr;
    std::set<ServerId> servers;
    bool has_latest = false;

    auto weight() const { return std::pair{has_latest, servers.size()}; }
  };
  std::map<Epoch, Half> halves;  // by their last forced election
  for (const Answer& answer : std::views::values(answers_) | std::views::filter(takes_part)) {
    Half& half = halves[answer.history.forced_in];
    half.servers.insert(answer.status.id);
    half.has_latest = half.has_latest || is_among_latest(answer);
    if (half.best == nullptr || rank_of(answer.status) > rank_of(half.best->status))
      half.best = &answer;
  }
  if (halves.empty()) return {};
  const Half& forced = halves.rbegin()->second;
  for (const Half& other : std::views::values(halves)) {
    if (&other == &forced || !forced.best->history.lacks(other.best->history)) continue;
    return other.weight() > forced.weight() ? Split{other.best, forced.best}
                                            : Split{forced.best, other.best};
  }
  return {};
}

void Survey::ask(size_t contact, decltype(AdminRequest::ask) what,
                 std::vector<AddressedRequest>& out) const {
  const auto sent = static_cast<uint64_t>((now_ - began_) / 1ms);
  const uint64_t nonce = first_nonce_ + contact + sent * kNoncesPerMillisecond;
  out.push_back({contacts_[contact].address, {nonce, std::move(what)}});
}

void Survey::ask_for_roster(std::vector<AddressedRequest>& out) const {
  const Answer* source = best_informed();
  if (source == nullptr || roster_current()) return;
  const bool begun = assembling_version_ == source->status.roster_version;
  for (const uint32_t index : begun ? assembly_.missing() : std::vector<uint32_t>{0}) {
    ask(source->contact, AskRoster{index}, out);
  }
}

void Survey::on_timer(LocalTime now, std::vector<AddressedRequest>& out) {
  if (now < next_round_) return;
  now_ = now;
  next_round_ = now + kAskAgainAfter;
  const bool settled = roster_current() && view_.steerer() != nullptr;
  if (!roster_current()) {
    // A server that has died since it answered must not stay the only source of the roster.
    std::erase_if(answers_, [&](const auto& entry) {
      return now - entry.second.heard > std::max(kPatienceWithoutSteerer, 2 * nearest());
    });
    std::erase_if(view_.statuses,
                  [&](const auto& entry) { return !answers_.contains(entry.first); });
    for (auto& [server, status] : view_.statuses) status = answer_of(server).status;
  }
  for (const Member& member : view_.roster.members) {
    if (!in_doubt(member)) continue;
    add_contact(member.address, member.id());
    add_contact(member.wan_address, member.id());
  }
  for (size_t contact = 0; contact < contacts_.size(); ++contact) {
    const ServerId server = contacts_[contact].server;
    const Member* member = view_.roster.find(server);
    if (!settled || !answers_.contains(server) || is_probing(answer_of(server).status) ||
        (member != nullptr && in_doubt(*member)))
      ask(contact, ask_status(), out);
  }
  ask_for_roster(out);
}

void Survey::on_reply(const AdminReply& reply, LocalTime now, std::vector<AddressedRequest>& out) {
  now_ = now;
  const uint64_t contact = (reply.nonce - first_nonce_) % kNoncesPerMillisecond;
  const auto sent = static_cast<int64_t>((reply.nonce - first_nonce_) / kNoncesPerMillisecond);
  if (contact >= contacts_.size() || sent > (now - began_) / 1ms) return;
  const Duration round_trip = now - began_ - sent * 1ms;
  std::optional<Duration>& least = contacts_[contact].round_trip;
  least = std::min(least.value_or(round_trip), round_trip);
  if (const auto* status = std::get_if<ServerStatus>(&reply.answer)) {
    on_status(*status, contact, now, out);
  } else if (const auto* page = std::get_if<RosterPage>(&reply.answer)) {
    on_page(*page, now, out);
  }
}

void Survey::on_status(const ServerStatus& status, size_t contact, LocalTime now,
                       std::vector<AddressedRequest>& out) {
  const auto whole = decode<WholeHistory>(status.history);
  if (!whole) {
    too_old_ = contacts_[contact].address;
    return;
  }
  const Answer* before = best_informed();
  const uint64_t wanted = before != nullptr ? before->status.roster_version : 0;
  contacts_[contact].server = status.id;
  Answer answer{.status = status, .contact = contact, .heard = now, .history = whole->history};
  // One server may answer at several addresses. Only its history tells it from a namesake.
  const auto [first, last] = answers_.equal_range(status.id);
  auto entry =
      std::find_if(first, last, [&](const auto& e) { return e.second.contact == contact; });
  if (entry == last) {
    entry = std::find_if(first, last, [&](const auto& e) {
      return answer.agrees_with(e.second) && e.second.agrees_with(answer);
    });
  }
  if (entry == last) {
    entry = answers_.emplace(status.id, std::move(answer));
    last_news_ = now;
  } else {
    // Any other address may be a load balancer's, and lead to another server next time.
    const Member* member = view_.roster.find(status.id);
    if (member == nullptr || is_at(*member, contacts_[entry->second.contact].address) ||
        !is_at(*member, contacts_[contact].address))
      answer.contact = entry->second.contact;
    entry->second = std::move(answer);
  }
  if (view_.roster.find(status.id) != nullptr) view_.statuses[status.id] = status;
  note_outsiders();
  if (best_informed() == &entry->second && status.roster_version != wanted) ask_for_roster(out);
}

void Survey::on_page(const RosterPage& page, LocalTime now, std::vector<AddressedRequest>& out) {
  const Answer* source = best_informed();
  if (source == nullptr || roster_current() || page.version != source->status.roster_version)
    return;
  const bool first = std::exchange(assembling_version_, page.version) != page.version;
  if (first) assembly_ = {};
  assembly_.add(page.piece);
  if (!assembly_.complete()) {
    if (first) ask_for_roster(out);
    return;
  }
  assembling_version_ = 0;
  if (auto roster = decode<Roster>(assembly_.whole())) {
    last_news_ = now;
    adopt(std::move(*roster), out);
  }
}

// An epoch says nothing between two histories: a stray's is often the higher. So the choice is
// first the one that the servers will make when they meet. Among the rest, one that has a steerer
// goes before one that was left behind.
const Survey::Answer* Survey::best_informed() const {
  if (const Answer* larger = split().larger) return larger;
  const ChangeHistory* winner = nullptr;
  for (const auto& [server, answer] : answers_) {
    if (winner == nullptr || answer.history.prevails(*winner)) winner = &answer.history;
  }
  if (winner == nullptr) return nullptr;
  const auto best = std::ranges::max_element(answers_, {}, [&](const auto& entry) {
    const Answer& answer = entry.second;
    return std::tuple{answer.status.roster_version != 0, !winner->prevails(answer.history),
                      rank_of(answer.status)};
  });
  return best->second.status.roster_version == 0 ? nullptr : &best->second;
}

// Strays can make a majority among themselves, and only a seed outside their roster shows them up.
std::set<std::string> Survey::silent_outsiders() const {
  std::set<std::string> silent;
  for (const Contact& contact : contacts_) {
    const auto is_there = [&](const Member& member) { return is_at(member, contact.address); };
    if (!answers_.contains(contact.server) && std::ranges::none_of(view_.roster.members, is_there))
      silent.insert(contact.address.text());
  }
  return silent;
}

std::optional<Address> Survey::outside_source() const {
  const Answer* source = best_informed();
  if (source == nullptr || source->status.steerer != 0 ||
      view_.roster.find(source->status.id) != nullptr)
    return std::nullopt;
  return contacts_[source->contact].address;
}

std::optional<Wait> Survey::any_wait() const {
  for (const auto& [server, answer] : answers_) {
    if (answer.status.wait) return answer.status.wait;
  }
  return std::nullopt;
}

bool Survey::roster_current() const {
  const Answer* source = best_informed();
  return source != nullptr && source->status.roster_version == view_.roster.version;
}

Duration Survey::nearest() const {
  std::optional<Duration> least;
  for (const Contact& contact : contacts_) {
    if (contact.round_trip && (!least || contact.round_trip < least)) least = contact.round_trip;
  }
  return least.value_or(0ns);
}

// A far member is no further than the way through the nearest, whose site has measured the rest.
Duration Survey::longest_wait() const {
  Duration longer_leg = nearest();
  for (const ServerStatus& status : std::views::values(view_.statuses)) {
    for (const SiteDistance& distance : status.distances)
      longer_leg = std::max(longer_leg, std::min(distance.round_trip, kFurthestSite));
  }
  return 2 * longer_leg;
}

bool Survey::complete() const {
  // Servers that have rebooted may have been waiting to hear from anyone, and now hold an election.
  if (view_.steerer() == nullptr || view_.strays || expects_rival_) return false;
  return roster_current() &&
         (view_.statuses.size() == view_.roster.members.size() || extent_ == Extent::steerer) &&
         (has(known_members_, view_.steerer()->id()) || silent_outsiders().empty()) &&
         links_are_sound(view_) &&
         std::ranges::none_of(view_.roster.members,
                              [&](const Member& member) { return in_doubt(member); });
}

bool Survey::finished(LocalTime now) const {
  const Duration patience =
      view_.steerer() != nullptr && links_are_sound(view_) && all_sites_answer(view_)
          ? kPatience
          : kPatienceWithoutSteerer;
  return complete() || (roster_current() && now - last_news_ >= std::max(patience, longest_wait()));
}

}  // namespace sc
