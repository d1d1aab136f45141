#include "tools/ledger/doubts.h"

#include <algorithm>
#include <array>
#include <cctype>

#include "common/time/delay.h"

namespace sc::ledger {
namespace {

Edges padded(Edges range, int64_t by) {
  return {std::max(range.earliest, INT64_MIN + by) - by,
          std::min(range.latest, INT64_MAX - by) + by};
}

// Between that scope's time and that of a record which names none.
int64_t furthest_apart(Scope scope) { return scope == Scope::cluster ? 0 : kWidestSpanNs; }

uint64_t digest_of(const Stamp& stamp) {
  std::array<uint64_t, 1 + 3 * kScopes.size()> words{stamp.unique};
  for (size_t at = 1; const Scope scope : kScopes) {
    words[at++] = stamp.origin[scope];
    words[at++] = stamp.spans[scope].earliest;
    words[at++] = stamp.spans[scope].latest;
  }
  return Stamp::kDigest |
         std::hash<std::string_view>{}({reinterpret_cast<const char*>(words.data()), sizeof words});
}

void unlist(Stamp& stamp, Trust trust = Trust::unlisted) {
  const Scope scope = stamp.widest_scope();
  Stamp widened{.trust = trust,
                .lost_a_span = stamp.lost_a_span || std::ranges::count(stamp.origin.all, 0) < 2,
                .place = stamp.place,
                .unique = digest_of(stamp)};
  widened.origin[scope] = stamp.origin[scope];
  widened.spans[scope] = {INT64_MIN, INT64_MAX};
  stamp = widened;
}

}  // namespace

bool Doubts::LessInAnyCase::operator()(std::string_view a, std::string_view b) const {
  const auto lower = [](unsigned char c) { return std::tolower(c); };
  return std::ranges::lexicographical_compare(a, b, {}, lower, lower);
}

void Doubts::add_window(std::string_view host, std::optional<Scope> scope, Edges window) {
  Host& known = hosts_[std::string(host)];
  if (scope) {
    known.widest = std::min(known.widest.value_or(*scope), *scope);
    join(known.own[*scope].windows, window);
    join(known.named_windows[*scope], window);
    return;
  }
  join(known.shared.windows, window);
  for (const Scope any : kScopes) join(known.own[any].windows, padded(window, furthest_apart(any)));
}

void Doubts::add_clear(std::string_view host, std::optional<Scope> scope, Edges time,
                       int64_t margin_ns, int64_t unbroken_since) {
  Host& known = hosts_[std::string(host)];
  if (scope) known.widest = std::min(known.widest.value_or(*scope), *scope);
  known.has_clear_time = true;
  List& list = scope ? known.own[*scope] : known.shared;
  join(list.clear, time);
  list.raise_margin(time, margin_ns);
  int64_t& since = list.unbroken.emplace(time.latest, unbroken_since).first->second;
  since = std::min(since, unbroken_since);
}

void Doubts::add_reboot(std::string_view host, std::optional<Scope> scope, const Reboot& reboot) {
  Host& known = hosts_[std::string(host)];
  auto& reboots = (scope ? known.own[*scope] : known.shared).reboots;
  if (std::ranges::count(reboots, reboot) == 0) reboots.push_back(reboot);
}

bool Doubts::Reboot::may_follow(Edges span, int64_t apart) const {
  const Edges reach = padded(span, apart);
  const __int128_t age = __int128_t{reach.earliest} - time.latest;
  const __int128_t width = __int128_t{span.latest} - span.earliest;
  return reach.latest >= time.earliest && width * (1'000'000 / 2) >= age * drift_ppm;
}

// A span widens at the full rate from 2 * kDelay after its sync.
int64_t Doubts::Reboot::last_sync_of(Edges span) const {
  const __int128_t width = __int128_t{span.latest} - span.earliest;
  const __int128_t age = width * (1'000'000 / 2) / drift_ppm + Duration{3 * kDelay}.count();
  return static_cast<int64_t>(std::max<__int128_t>(span.earliest - age, INT64_MIN));
}

std::optional<int64_t> Doubts::List::before_reboot(Edges span, int64_t apart) const {
  std::optional<int64_t> earliest;
  for (const Reboot& reboot : reboots) {
    if (reboot.may_follow(span, apart))
      earliest = std::min(earliest.value_or(INT64_MAX), reboot.last_sync_of(span));
  }
  return earliest;
}

const Doubts::Reboot* Doubts::List::beginning_in(Edges span) const {
  const auto found = std::ranges::find_if(reboots, [&](const Reboot& reboot) {
    const int64_t from = reboot.time.earliest;
    return span.earliest < from && from <= span.latest && covers(listed, {from, span.latest});
  });
  return found == reboots.end() ? nullptr : &*found;
}

void Doubts::List::raise_margin(Edges time, int64_t margin_ns) {
  const auto split = [this](int64_t at) {
    return margins.emplace(at, std::prev(margins.upper_bound(at))->second).first;
  };
  const auto end = time.latest == INT64_MAX ? margins.end() : split(time.latest + 1);
  for (auto step = split(time.earliest); step != end; ++step)
    step->second = std::max(step->second, margin_ns);
}

int64_t Doubts::List::margin_of(Edges span) const {
  int64_t largest = 0;
  for (auto step = std::prev(margins.upper_bound(span.earliest));
       step != margins.end() && step->first <= span.latest; ++step)
    largest = std::max(largest, step->second);
  return largest;
}

void Doubts::List::close() {
  listed = windows;
  for (const auto& [latest, earliest] : clear) join(listed, {earliest, latest});
  std::erase_if(listed, [this](const auto& range) {
    const auto next = clear.lower_bound(range.second);
    return next == clear.end() || next->second > range.first;
  });
}

void Doubts::close() {
  closed_ = true;
  for (auto& [name, host] : hosts_) {
    host.shared.close();
    for (List& list : host.own.all) list.close();
  }
}

void Doubts::join(Ranges& ranges, Edges range) {
  const Edges reach = padded(range, 1);
  for (auto it = ranges.lower_bound(reach.earliest);
       it != ranges.end() && it->second <= reach.latest; it = ranges.erase(it))
    range = {std::min(range.earliest, it->second), std::max(range.latest, it->first)};
  ranges.emplace(range.latest, range.earliest);
}

bool Doubts::covers(const Ranges& ranges, Edges span) {
  const auto range = ranges.lower_bound(span.latest);
  return range != ranges.end() && range->second <= span.earliest;
}

bool Doubts::in_gap(const Ranges& ranges, Edges span) {
  const auto next = ranges.lower_bound(span.earliest);
  return next != ranges.end() && next->second > span.latest;
}

std::optional<Edges> Doubts::hull(const Ranges& ranges, Edges span) {
  const auto first = ranges.lower_bound(span.earliest);
  if (first == ranges.end() || first->second > span.latest) return std::nullopt;
  auto last = ranges.lower_bound(span.latest);
  if (last == ranges.end() || last->second > span.latest) --last;
  return Edges{first->second, last->first};
}

void Doubts::widen(std::string_view host, bool commit_stamp, bool names_timescale,
                   Stamp& stamp) const {
  const auto found = hosts_.find(host);
  if (found == hosts_.end()) {
    unlist(stamp);
    return;
  }
  const Host& known = found->second;
  // A store for every event would have the threads contend.
  if (!known.matched) known.matched = true;
  const bool unnamed = !names_timescale && stamp.origin == Origin{{stamp.origin.cluster()}};
  std::optional<Stamp> kept = listed_spans(known, commit_stamp, unnamed, stamp);
  if (!kept || kept->origin == Origin{}) {
    unlist(stamp);
    if (!kept) known.note_in_gap(stamp);
    return;
  }
  if (kept->origin != stamp.origin || kept->trust != Trust::sound) {
    kept->unique = digest_of(stamp);
    stamp = *kept;
  }
  // The serial order of commit stamps is that of their values, however wrong those are.
  if (!commit_stamp) pad(known, unnamed, stamp);
}

void Doubts::pad(const Host& known, bool unnamed, Stamp& stamp) {
  for (const Scope scope : kScopes) {
    if (stamp.origin[scope] == 0) continue;
    const Scope listed_in = unnamed ? known.widest.value_or(scope) : scope;
    Edges& span = stamp.spans[scope];
    // A span that was widened over a window only adjoins the clear times.
    const Edges reach = padded(span, stamp.trust == Trust::doubtful ? 1 : 0);
    const int64_t margin =
        std::max(known.own[listed_in].margin_of(reach),
                 known.shared.margin_of(padded(reach, furthest_apart(listed_in))));
    span = padded(span, margin);
    if (margin > 0) stamp.trust = std::max(stamp.trust, Trust::padded);
  }
}

std::optional<Stamp> Doubts::listed_spans(const Host& known, bool commit_stamp, bool unnamed,
                                          const Stamp& stamp) {
  Stamp kept{.place = stamp.place};
  bool all_listed = false;  // a wider span places the read in a list that serves all scopes
  for (const Scope scope : kScopes) {
    if (stamp.origin[scope] == 0) continue;
    const Scope listed_in = unnamed ? known.widest.value_or(scope) : scope;
    const List& list = known.own[listed_in];
    const Edges span = stamp.spans[scope];
    const Edges read{commit_stamp ? earliest_behind(span.earliest) : span.earliest, span.latest};
    const Edges reach = padded(read, furthest_apart(listed_in));
    const bool in_shared_list = all_listed || covers(known.shared.listed, reach);
    const bool covered = in_shared_list || covers(list.listed, read);
    const Reboot* begins = covered ? nullptr : list.beginning_in(read);
    if (!covered && begins == nullptr) {
      const bool lost = in_gap(list.listed, read) || in_gap(known.shared.listed, reach);
      if (lost && kept.origin == Origin{}) return std::nullopt;
      continue;
    }
    kept.origin[scope] = stamp.origin[scope];
    Edges& judged = kept.spans[scope] = span;
    // The serial order of commit stamps is that of their values, however wrong those are.
    if (!commit_stamp && known.allow_for_reboots(listed_in, begins, judged))
      kept.trust = Trust::backdated;
    if (const auto touched = hull(all_listed ? known.named_windows[scope] : list.windows, read)) {
      judged = {std::min(judged.earliest, touched->earliest),
                std::max(judged.latest, touched->latest)};
      kept.trust = Trust::doubtful;
      break;
    }
    all_listed = in_shared_list;
  }
  kept.lost_a_span = kept.origin != stamp.origin;
  return kept;
}

bool Doubts::Host::allow_for_reboots(Scope scope, const Reboot* begins, Edges& span) const {
  const Edges read = span;
  // Whatever was read before the list's first span was read before that span's end.
  if (begins != nullptr) span.latest = std::max(read.latest, begins->time.latest);
  for (const auto& earliest :
       {own[scope].before_reboot(read, 0), shared.before_reboot(read, furthest_apart(scope))})
    span.earliest = std::min(span.earliest, earliest.value_or(INT64_MAX));
  return span != read;
}

void Doubts::Host::note_in_gap(const Stamp& stamp) const {
  const std::scoped_lock lock(mutex);
  if (!first_in_gap || stamp.place < first_in_gap->place) first_in_gap = stamp;
}

std::optional<Stamp> Doubts::allow_for_lost_list(std::string_view host, Stamp& stamp) const {
  const auto found = hosts_.find(host);
  if (found == hosts_.end() || stamp.trust == Trust::unlisted) return std::nullopt;
  if (found->second.first_in_gap) unlist(stamp, Trust::beside_gap);
  return found->second.first_in_gap;
}

int64_t Doubts::unbroken_since(std::string_view host, Scope scope, Edges span) const {
  int64_t since = INT64_MAX;
  const auto found = hosts_.find(host);
  if (found == hosts_.end()) return since;
  const auto consult = [&](const List& list, Edges reach) {
    const auto next = list.unbroken.lower_bound(reach.latest);
    if (next != list.unbroken.end()) since = std::min(since, next->second);
  };
  consult(found->second.own[scope], span);
  consult(found->second.shared, padded(span, furthest_apart(scope)));
  return since;
}

Scope Doubts::scope_of_unnamed() const {
  Scope narrowest = Scope::cluster;
  for (const auto& [name, host] : hosts_)
    narrowest = std::max(narrowest, host.widest.value_or(Scope::cluster));
  return narrowest;
}

std::optional<std::string> Doubts::unmatched_host() const {
  for (const auto& [name, host] : hosts_)
    if (!host.matched && !host.has_clear_time) return name;
  return std::nullopt;
}

}  // namespace sc::ledger
