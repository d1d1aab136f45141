#include "tools/fleet/table.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <map>

#include "common/time/span.h"
#include "common/wire/datagram.h"

namespace sc {
namespace {

// What a reply's header, MAC and own fields leave for records.
constexpr size_t kPageBytes = kLargestDatagram - kHeaderSize - kMacSize - 32;
// A millisecond or two of work, so that cards don't pile up behind one request.
constexpr size_t kMostScanned = 16'384;

// The most that a host's half-width may be by now, if it has not synced since its last card.
Duration widest_by_now(const Sighting& last, Duration age) {
  // The card's width includes one poll's growth, and `poll_ms` is rounded up to seconds.
  age -= std::max(last.card.poll_ms * 1ms - 1s, 0ms);
  return last.half_width.value_or(0ns) +
         std::chrono::ceil<Duration>(std::max(age, 0ns) * (last.drift_ppm / 1e6));
}

// The host has died or gone to other servers, so the card no longer tells its width.
bool overdue(const HostCard& card, Duration age) { return age > card.poll_ms * 3ms + kCardPeriod; }

bool silent(const HostCard& card, Duration age) { return age > kSilentAfter && overdue(card, age); }

Spread spread_of(SiteId site, std::vector<uint32_t>& widths) {
  Spread spread{site, static_cast<uint32_t>(widths.size())};
  for (size_t n = 0; n < Spread::kQuantiles.size(); ++n) {
    const double rank = std::ceil(Spread::kQuantiles.at(n) * static_cast<double>(widths.size()));
    const auto nth = widths.begin() + static_cast<ptrdiff_t>(rank) - 1;
    std::ranges::nth_element(widths, nth);
    spread.half_width_us.at(n) = *nth;
  }
  return spread;
}

// A host that seldom asks this server is counted by those that it knows better.
void add_rate(const HostRate& host, FleetRates& rates) {
  if (FleetRates::counts(host.to_this_server)) {
    rates.range.widen_to(host.to_this_server);
  } else if (!FleetRates::counts(host.to_servers)) {
    rates.incomplete = true;
  }
}

}  // namespace

bool HostTable::Entry::note_run(const Sighting& sighting, Duration now) {
  const HostCard& card = sighting.card;
  const auto last_heard = [](const Run& run) {
    return run.heard ? run.heard->second : -kLargestDuration;
  };
  const auto over = [&](const Run& run) { return silent(card, now - last_heard(run)); };
  auto* run = std::ranges::find(runs, card.run, &Run::id);
  if (run == runs.end()) {
    run = std::ranges::min_element(
        runs, {}, [&](const Run& one) { return std::pair(last_heard(one), one.id != 0); });
    if (!over(*run)) return true;
    *run = {card.run};
  } else if (over(*run) && !sighting.undated) {
    run->serial = 0;  // a new run may have drawn the same id
  }
  if (card.serial <= run->serial) return false;
  run->serial = card.serial;
  if (sighting.undated) return true;
  run->heard = {run->heard ? run->heard->first : now, now};
  // Any sooner, it may be the last card from before a restart, which was overtaken on its way.
  const auto outlasts = [](const Run& one, const Run& other) {
    return one.heard && other.heard && one.heard->second - other.heard->first > kCardPeriod / 2;
  };
  duplicate |=
      std::ranges::none_of(runs, over) && outlasts(runs[0], runs[1]) && outlasts(runs[1], runs[0]);
  return true;
}

void HostTable::on_pause(Duration length, Duration now) {
  paused_ += length;
  woke_ = now;
  if (length > kCardPeriod) listens_from_ = now + kCardsReturnIn;
}

void HostTable::add(Sighting sighting, Duration now) {
  const uint64_t id = sighting.card.id;
  if (sighting.card.leaving) {
    // A goodbye that is late or replayed must not hide the death of a later run.
    const auto host = hosts_.find(id);
    if (host == hosts_.end() || host->second.last.card.run != sighting.card.run) return;
  }
  if (hosts_.size() >= capacity_ && !hosts_.contains(id)) {
    turned_away_ = now;
    return;
  }
  const auto [host, is_new] = hosts_.try_emplace(id);
  if (is_new) {
    ids_.push_back(id);
    retired_.erase(id);
  }
  Entry& entry = host->second;
  if (!entry.note_run(sighting, now) || (!is_new && now < entry.heard)) return;
  slowest_poll_ = std::max<Duration>(slowest_poll_, sighting.card.poll_ms * 1ms);
  if (sighting.card.doubtful) {
    entry.doubt = {sighting.card.run, now};
  } else if (entry.doubt && entry.doubt->run == sighting.card.run) {
    entry.doubt.reset();
  }
  entry.last = std::move(sighting);
  entry.heard = now;
  entry.silent_since = awake_at(now);
}

void HostTable::sort_ids() {
  if (sorted_ids_ == ids_.size()) return;
  const auto newcomers = ids_.begin() + static_cast<ptrdiff_t>(sorted_ids_);
  std::sort(newcomers, ids_.end());
  std::ranges::inplace_merge(ids_, newcomers);
  ids_.erase(std::ranges::unique(ids_).begin(), ids_.end());
  sorted_ids_ = ids_.size();
}

void HostTable::drop_lingering_ids() {
  if (ids_.size() <= 2 * hosts_.size()) return;
  sort_ids();
  std::erase_if(ids_, [this](uint64_t id) { return !hosts_.contains(id); });
  sorted_ids_ = ids_.size();
}

bool HostTable::has_expired(const Entry& entry, Duration now) const {
  // A goodbye outlasts the silence at a server that missed it, and heard a card just as late.
  const Duration longer = entry.last.card.leaving ? kCardPeriod : 0ns;
  return silent(entry.last.card, silence_of(entry, now) - expiry_ - longer) &&
         !entry.is_doubtful(now);
}

HostTable::Entry* HostTable::find(uint64_t id, Duration now) {
  const auto host = hosts_.find(id);
  return host == hosts_.end() || has_expired(host->second, now) ? nullptr : &host->second;
}

HostVerdict HostTable::judge(const Entry& entry, Duration now) const {
  const HostCard& card = entry.last.card;
  HostVerdict verdict{now - entry.heard};
  Troubles& troubles = verdict.troubles;
  troubles.add(Trouble::duplicate, entry.duplicate);
  troubles.add(Trouble::doubtful, entry.is_doubtful(now));
  if (card.leaving) return verdict;
  if (silent(card, silence_of(entry, now))) {
    troubles.add(Trouble::silent);
    return verdict;
  }
  const KeyStage keys = KeyStage::of(keys_.host_master);
  troubles.add(Trouble::refusing, !entry.last.half_width);
  troubles.add(Trouble::wide,
               card.wide || (entry.last.half_width &&
                             widest_by_now(entry.last, verdict.age) >= card.limit()));
  troubles.add(Trouble::not_syncing, !card.syncing);
  troubles.add(Trouble::bad_oscillator, card.bad_oscillator);
  troubles.add(Trouble::old_key, entry.last.key < keys.sends_with || card.newest_key < keys.newest);
  troubles.add(Trouble::old_version, strverscmp(card.version.c_str(), version_.c_str()) < 0);
  return verdict;
}

HostPage HostTable::answer_to(const AskHosts& ask, Duration now) {
  sort_ids();
  HostPage page;
  size_t bytes = 0;
  size_t scanned = 0;
  for (auto id = std::ranges::lower_bound(ids_, ask.first); id != ids_.end() && *id <= ask.last;
       ++id) {
    const Entry* host = find(*id, now);
    if (host == nullptr) continue;
    const HostVerdict verdict = judge(*host, now);
    std::optional<HostRecord> record;
    if (ask.all || verdict.troubles.any()) {
      record = {host->last, verdict};
      bytes += encode(*record).size();
    }
    if (bytes > kPageBytes || ++scanned > kMostScanned) {
      page.next = *id;
      break;
    }
    if (record) page.hosts.push_back(std::move(*record));
  }
  return page;
}

void HostTable::note_retired(const std::vector<uint64_t>& hosts, Duration now) {
  if (retired_.size() >= capacity_) retired_.clear();
  for (const uint64_t id : hosts) {
    if (!hosts_.contains(id)) retired_[id] = now;
  }
}

Verdicts HostTable::answer_to(const AskVerdicts& ask, Duration now) {
  Verdicts verdicts{.ticket = salt_ + static_cast<uint64_t>(now.count())};
  const bool forget = ask.forget && ask.is_valid_at(verdicts.ticket);
  for (const uint64_t id : ask.hosts) {
    const auto index = static_cast<uint8_t>(verdicts.hosts.size());
    auto& verdict = verdicts.hosts.emplace_back();
    if (const auto retired = retired_.find(id); retired != retired_.end())
      verdicts.retired.push_back({index, now - retired->second});
    Entry* host = find(id, now);
    if (host == nullptr) continue;
    verdict = judge(*host, now);
    const HostCard& card = host->last.card;
    if (card.leaving && ask.hosts.size() <= kUsualAskedHosts)
      verdicts.goodbyes.push_back({index, card.run});
    if (!forget) continue;
    // This server may have heard a twin that is now gone, and have yet to hear the survivor again.
    for (Run& run : host->runs) run.heard.reset();
    if (verdict->troubles.forgettable() || (card.leaving && ask.retire)) hosts_.erase(id);
  }
  if (forget && ask.retire) note_retired(ask.hosts, now);
  drop_lingering_ids();
  return verdicts;
}

Spreads HostTable::answer_to(const AskSpreads& ask, Duration now) const {
  const auto first =
      std::ranges::lower_bound(spreads_.sites, ask.first.value_or(0), {}, &Spread::site);
  std::vector<Spread> sites(std::min<size_t>(spreads_.sites.end() - first, kMostSpreads));
  if (ask.first) {
    std::copy_n(first, sites.size(), sites.begin());
  } else {
    std::ranges::partial_sort_copy(spreads_.sites, sites, std::greater{}, &Spread::hosts,
                                   &Spread::hosts);
  }
  return {.sites = sites,
          .full = spreads_.full,
          .listening = now - listens_from_,
          .missing = spreads_.missing,
          .rates = spreads_.rates};
}

std::optional<Bytes> HostTable::respond(ByteView packet, Duration now) {
  const KeyRing ring = command_keys(keys_);
  const auto opened = open_sealed(packet, Channel::fleet_request, keys_.cluster, ring);
  auto request = opened ? decode<FleetRequest>(opened->body) : std::nullopt;
  if (!opened || !request || request->server != self_) return std::nullopt;
  const bool read_only = is_read_only(opened->key->generation, keys_);
  if (auto* ask = std::get_if<AskVerdicts>(&request->ask); ask != nullptr && read_only)
    ask->forget = false;
  FleetReply reply{request->nonce};
  std::visit([&](const auto& ask) { reply.answer = answer_to(ask, now); }, request->ask);
  if (auto* verdicts = std::get_if<Verdicts>(&reply.answer); verdicts != nullptr && read_only)
    verdicts->ticket = 0;
  return seal(Channel::fleet_reply, keys_.cluster, *opened->key, encode(reply));
}

void HostTable::measure(Duration now) {
  std::erase_if(hosts_, [&](const auto& host) {
    if (!has_expired(host.second, now)) return false;
    slowest_expired_poll_ =
        std::max<Duration>(slowest_expired_poll_, host.second.last.card.poll_ms * 1ms);
    return true;
  });
  drop_lingering_ids();

  std::map<SiteId, std::vector<uint32_t>> widths;
  slowest_poll_ = slowest_expired_poll_;
  silent_reader_.reset();
  uint64_t missing = 0;
  FleetRates rates;
  for (const auto& [id, entry] : hosts_) {
    const Sighting& last = entry.last;
    slowest_poll_ = std::max<Duration>(slowest_poll_, last.card.poll_ms * 1ms);
    const Duration silence = silence_of(entry, now);
    if (last.half_width && (last.card.leaving || overdue(last.card, silence)) &&
        (!silent_reader_ || silence < silent_reader_->silent_for))
      silent_reader_ = {last.from, silence};
    if (last.card.leaving) continue;
    // A host with none to spare sends its cards here without a break.
    if (last.card.missed != 0 && now - entry.heard <= kCardPeriod + last.card.poll_ms * 1ms)
      missing = id;
    if (silent(last.card, silence)) continue;
    add_rate(last.rate, rates);
    if (!last.half_width || overdue(last.card, now - entry.heard)) continue;
    const Duration width = std::clamp<Duration>(*last.half_width, 0s, 1h);
    widths[last.site].push_back(std::chrono::ceil<std::chrono::microseconds>(width).count());
  }
  spreads_ = {.full = turned_away_ && now - *turned_away_ < kSilentAfter,
              .missing = missing,
              .rates = rates};
  for (auto& [site, all] : widths) spreads_.sites.push_back(spread_of(site, all));
}

}  // namespace sc
