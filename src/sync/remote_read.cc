#include "sync/remote_read.h"

#include <algorithm>
#include <utility>

namespace sc {
namespace {

// So many silences, 1.3 s in all, and the search for a second server has been in vain.
constexpr uint32_t kSilencesBeforeUnmasked = 7;
// So many, 0.15 s in all, and the read looks for other sites' servers too.
constexpr uint32_t kSilencesBeforeSearch = 4;
// Two answers whose centers lie further apart than this beyond their widths call for a third.
constexpr Duration kAgreement = 200us;
// A read ends before a far seed can answer. So while reads rest on one server, one of them waits
// for all seeds this often.
constexpr Duration kBetweenFullInquiries = 1min;

Scope kind_of(const std::string& name) {
  if (name == "cluster") return Scope::cluster;
  return name == "site" ? Scope::site : Scope::region;
}

// How long a host's span stays readable without a sync. Remote reads remember strays as long.
Duration span_life(const Era& era) {
  const double ppm = std::max(drift_bound_ppm(era.oscillator_ppm, era.slew_ppm), 1.0);
  return std::max<Duration>(std::chrono::duration_cast<Duration>(era.refuse * 1e6 / ppm), 5s);
}

}  // namespace

RemoteRead::RemoteRead(HostKeys keys, SiteId site, std::vector<Address> seeds, std::string scope)
    : keys_(std::move(keys)),
      site_(site),
      seeds_(std::move(seeds)),
      scope_name_(std::move(scope)),
      scope_(kind_of(scope_name_)) {}

void RemoteRead::start(uint64_t entropy, LocalTime now, std::vector<Outgoing>& out) {
  random_ = Random{entropy};
  now_ = now;
  result_.reset();
  silences_ = 0;
  search_nonce_ = 0;
  heard_ = listed_ = false;
  stale_ = stale_ || scope_id_ == 0;
  trust_.expire(now, span_life(trust_.era()));
  if (was_alone_ && std::chrono::abs(now - seeds_asked_) >= kBetweenFullInquiries)
    trust_.ask_seeds_again();
  if (!trust_.ready()) seeds_asked_ = now;
  std::ranges::stable_partition(sources_,
                                [](const Source& source) { return source.told.has_value(); });
  for (Source& source : sources_) source = Source{source.server};
  if (edition_.site != site_ && !home_.empty()) {
    search_nonce_ = random_() | 1;
    out.push_back(request({home_[random_.below(home_.size())], search_nonce_}));
  }
  if (sources_.empty()) search(out);
  ask_strangers(out);
  ask(2, out);
}

Duration RemoteRead::patience() const { return 10ms * (1 << std::min(silences_, 6U)); }

const char* RemoteRead::obstacle() const {
  if (!heard_) return "no server answered: check the seeds, the network and the host key";
  if (lacks_scope()) return "this site is in no such scope";
  return "too few servers have time to give";
}

Outgoing RemoteRead::request(const Inquiry& inquiry) const {
  return {inquiry.to, seal_request({.nonce = inquiry.nonce,
                                    .site = site_,
                                    .listing = inquiry.listing,
                                    .draw = inquiry.nonce,
                                    .heard = trust_.memory().heard},
                                   keys_)};
}

// Seeds list this site's servers. Contacts list their own, and the nearest answers first.
void RemoteRead::search(std::vector<Outgoing>& out) {
  if (search_nonce_ == 0) search_nonce_ = random_() | 1;
  const size_t first = random_.below(seeds_.size());
  for (size_t n = 0; n < std::min<size_t>(seeds_.size(), 1 + silences_); ++n) {
    out.push_back(request({seeds_[(first + n) % seeds_.size()], search_nonce_}));
  }
  for (const Address& contact : contacts_) {
    out.push_back(request({contact, search_nonce_, Listing::servers_site}));
  }
}

void RemoteRead::ask_strangers(std::vector<Outgoing>& out) {
  for (const Inquiry& inquiry : trust_.inquiries(now_, random_)) out.push_back(request(inquiry));
}

void RemoteRead::ask(size_t most, std::vector<Outgoing>& out) {
  for (Source& source : sources_) {
    if (most == 0) return;
    if (source.nonce != 0) continue;
    source.nonce = random_() | 1;
    out.push_back(request(
        {source.server.address, source.nonce, stale_ ? Listing::servers_site : Listing::none}));
    --most;
  }
}

void RemoteRead::adopt(const HostReply& reply, const Directory& directory,
                       std::vector<Outgoing>& out) {
  const bool failing = silences_ >= kSilencesBeforeSearch;
  if (!edition_.yields_to(reply, failing)) return;
  const bool named = scope_ != Scope::region || directory.region == scope_name_;
  const ScopeId id = named ? directory.scopes(site_)[scope_] : 0;
  if (std::exchange(scope_id_, id) != id) {
    for (Source& source : sources_) source.told.reset();
  }
  listed_ = true;
  const bool first_contacts = contacts_.empty() && !directory.contacts.empty();
  contacts_ = directory.contacts;
  if (directory.site == site_) {
    trust_.compare(directory, seeds_);
    ask_strangers(out);
  }
  if (directory.servers.empty()) {
    if (first_contacts) search(out);
    return;
  }
  const bool moves = edition_.site != 0 && directory.site != edition_.site;
  if ((moves || directory.site != site_) && (id == 0 || reply.times[scope_].id != id)) return;
  if (directory.site == site_) {
    home_.clear();
    for (const ListedServer& server : directory.servers) home_.push_back(server.address);
  }
  // Once this site's servers have failed, a seed that lists them again must not end the race.
  if (reply.nonce == search_nonce_ && !(directory.site == site_ && failing)) search_nonce_ = 0;
  std::erase_if(sources_, [&](const Source& source) {
    return std::ranges::count(directory.servers, source.server) == 0 && (moves || !source.told);
  });
  for (const ListedServer& server : directory.servers) {
    const auto same = [&](const Source& source) { return source.server.id == server.id; };
    if (std::ranges::none_of(sources_, same)) sources_.push_back({server});
  }
  edition_ = Edition::of(reply, directory);
  stale_ = false;
  const auto asked = static_cast<size_t>(std::ranges::count_if(sources_, &Source::nonce));
  ask(silences_ == 0 ? 2 - std::min<size_t>(asked, 2) : sources_.size(), out);
}

void RemoteRead::on_packet(ByteView packet, std::vector<Outgoing>& out) {
  auto reply = open_reply(packet, keys_);
  if (!reply || reply->nonce == 0 || result_) return;
  const auto source = std::ranges::find(sources_, reply->nonce, &Source::nonce);
  const bool listed = source != sources_.end();
  if (listed ? source->answered
             : reply->nonce != search_nonce_ && !trust_.take_inquiry(reply->nonce))
    return;
  heard_ = true;
  const uint32_t revision = trust_.revision();
  const Verdict verdict = trust_.admit(*reply, listed ? source->server.id : 0, now_);
  if (trust_.revision() != revision) {
    for (Source& other : sources_) other = Source{other.server};
  }
  if (listed) {
    source->nonce = reply->nonce;
    source->answered = true;
    source->accompanied = reply->accompanied;
    stale_ = stale_ || edition_.outdated_by(*reply);
    // The lower edge holds at the read's end and the upper at its start, so they may be crossed.
    const auto& [id, answer, parts] = reply->times[scope_];
    if (verdict == Verdict::used && id != 0 && id == scope_id_)
      source->told = Span{answer.earliest_at_reply, answer.latest_at_receipt};
  }
  if (reply->directory) adopt(*reply, *reply->directory, out);
  conclude(false);
  const auto awaited = [](const Source& other) { return other.nonce != 0 && !other.answered; };
  if (!result_ && trust_.ready() && std::ranges::none_of(sources_, awaited)) ask(1, out);
}

void RemoteRead::on_silence(std::vector<Outgoing>& out) {
  if (result_) return;
  now_ += patience();
  ++silences_;
  ask_strangers(out);
  conclude(true);
  if (result_) return;
  if (sources_.empty() || silences_ >= kSilencesBeforeSearch) search(out);
  // A request goes again under its own nonce: any reply to it falls within this read.
  for (Source& source : sources_) {
    if (source.nonce == 0 || (source.told && silences_ < kSilencesBeforeSearch)) continue;
    source.answered = false;
    out.push_back(request(
        {source.server.address, source.nonce, stale_ ? Listing::servers_site : Listing::none}));
  }
  ask(silences_ == 1 ? 2 : sources_.size(), out);
}

void RemoteRead::conclude(bool patience_over) {
  if (!trust_.ready()) return;
  std::vector<Estimate> told;
  Duration narrowest = kLargestDuration;
  bool accompanied = false;
  for (const Source& source : sources_) {
    if (!source.told) continue;
    told.push_back({.span = *source.told});
    narrowest = std::min(narrowest, std::max(source.told->half_width(), 0ns));
    accompanied = source.accompanied;
  }
  const bool alone = told.size() == 1 && stands_alone(edition_.site_servers, accompanied,
                                                      silences_ >= kSilencesBeforeUnmasked);
  if (told.size() < 2 && !alone) return;
  const Span span = alone ? told[0].span : outvoted(told, {}, Rates{}).span;
  const bool all_heard = std::ranges::all_of(sources_, &Source::answered);
  if (told.size() == 2 && span.half_width() > narrowest + kAgreement && !all_heard &&
      (!patience_over || span.half_width() > trust_.era().refuse)) {
    return;
  }
  // Answers from different instants may cross. Each edge still holds when moved outward.
  const auto [earliest, latest] = std::minmax(span.earliest, span.latest);
  result_ = RemoteSpan{Span{earliest, latest}.padded(kReadMargin), trust_.era(), alone, scope_,
                       scope_id_};
  was_alone_ = alone;
}

}  // namespace sc
