#include "sync/remote_read.h"

#include <algorithm>

namespace sc {
namespace {

// So many silences, 1.3 s in all, and a lone server is taken to be the only one that runs.
constexpr uint32_t kSilencesBeforeUnmasked = 7;
// So many, 0.15 s in all, and the read looks for other servers too.
constexpr uint32_t kSilencesBeforeSearch = 4;
// Two answers whose centers lie further apart than this beyond their widths call for a third.
constexpr Duration kAgreement = 200us;

}  // namespace

RemoteRead::RemoteRead(HostKeys keys, SiteId site, std::vector<Address> seeds)
    : keys_(std::move(keys)), site_(site), seeds_(std::move(seeds)) {}

void RemoteRead::start(uint64_t entropy, std::vector<Outgoing>& out) {
  random_ = Random{entropy};
  result_.reset();
  silences_ = 0;
  search_nonce_ = 0;
  heard_ = false;
  std::ranges::partition(sources_, [](const Source& source) { return source.told.has_value(); });
  for (Source& source : sources_) source = Source{source.server};
  if (listed_site_ != site_ && !home_.empty()) {
    search_nonce_ = random_() | 1;
    out.push_back(request(home_[random_.below(home_.size())], search_nonce_, Listing::hosts_site));
  }
  if (sources_.empty()) search(out);
  ask(2, out);
}

Duration RemoteRead::patience() const { return 10ms * (1 << std::min(silences_, 6U)); }

const char* RemoteRead::obstacle() const {
  if (!heard_) return "no server answered: check the seeds, the network and the host key";
  return "too few servers have time to give";
}

Outgoing RemoteRead::request(const Address& to, uint64_t nonce, Listing listing) const {
  return {to,
          seal_request({.nonce = nonce, .site = site_, .listing = listing, .draw = nonce}, keys_)};
}

// Seeds list this site's servers. Contacts list their own, and the nearest answers first.
void RemoteRead::search(std::vector<Outgoing>& out) {
  if (search_nonce_ == 0) search_nonce_ = random_() | 1;
  const size_t first = random_.below(seeds_.size());
  for (size_t n = 0; n < std::min<size_t>(seeds_.size(), 1 + silences_); ++n) {
    out.push_back(request(seeds_[(first + n) % seeds_.size()], search_nonce_, Listing::hosts_site));
  }
  for (const Address& contact : contacts_) {
    out.push_back(request(contact, search_nonce_, Listing::servers_site));
  }
}

void RemoteRead::ask(size_t most, std::vector<Outgoing>& out) {
  for (Source& source : sources_) {
    if (most == 0) return;
    if (source.nonce != 0) continue;
    source.nonce = random_() | 1;
    out.push_back(request(source.server.address, source.nonce,
                          stale_ ? Listing::servers_site : Listing::none));
    --most;
  }
}

void RemoteRead::adopt(const HostReply& reply, const Directory& directory,
                       std::vector<Outgoing>& out) {
  const bool first_contacts = contacts_.empty() && !directory.contacts.empty();
  contacts_ = directory.contacts;
  scopes_ = directory.scopes(site_);
  if (directory.servers.empty()) {
    if (first_contacts) search(out);
    return;
  }
  const bool moves = listed_site_ != 0 && directory.site != listed_site_;
  if ((moves || directory.site != site_) && reply.offer != Offer::time) return;
  listed_site_ = directory.site;
  if (listed_site_ == site_) {
    home_.clear();
    for (const ListedServer& server : directory.servers) home_.push_back(server.address);
  }
  // Once this site's servers have failed, a seed that lists them again must not end the race.
  const bool home_failed = directory.site == site_ && silences_ >= kSilencesBeforeSearch;
  if (reply.nonce == search_nonce_ && !home_failed) search_nonce_ = 0;
  std::erase_if(sources_, [&](const Source& source) { return moves || !source.told; });
  for (const ListedServer& server : directory.servers) {
    const auto same = [&](const Source& source) { return source.server.id == server.id; };
    if (std::ranges::none_of(sources_, same)) sources_.push_back({server});
  }
  sources_.resize(std::min(sources_.size(), kListedServers));
  site_servers_ = directory.site_servers;
  roster_version_ = reply.roster_version;
  stale_ = false;
  ask(silences_ == 0 ? 2 : kListedServers, out);
}

void RemoteRead::hear(Source& source, const HostReply& reply) {
  stale_ = stale_ || reply.roster_version > roster_version_;
  if (reply.offer != Offer::time || reply.server != source.server.id) return;
  if (reply.era.id < era_.id) return;
  if (reply.era.id > era_.id) {
    era_ = reply.era;
    for (Source& other : sources_) other.told.reset();
  }
  // The lower edge holds at the read's end and the upper at its start, so they may be crossed.
  const Answer& answer = reply.times.cluster().answer;
  source.told = Span{answer.earliest_at_reply, answer.latest_at_receipt};
  source.times = reply.times;
}

void RemoteRead::on_packet(ByteView packet, std::vector<Outgoing>& out) {
  const auto reply = open_reply(packet, keys_);
  if (!reply || reply->nonce == 0 || result_) return;
  const auto source = std::ranges::find(sources_, reply->nonce, &Source::nonce);
  if (source == sources_.end() && reply->nonce != search_nonce_) return;
  heard_ = true;
  if (source != sources_.end()) {
    if (source->answered) return;
    source->answered = true;
    hear(*source, *reply);
  }
  if (reply->directory) adopt(*reply, *reply->directory, out);
  conclude(false);
  const auto awaited = [](const Source& other) { return other.nonce != 0 && !other.answered; };
  if (!result_ && std::ranges::none_of(sources_, awaited)) ask(1, out);
}

void RemoteRead::on_silence(std::vector<Outgoing>& out) {
  if (result_) return;
  ++silences_;
  conclude(true);
  if (result_) return;
  if (sources_.empty() || silences_ >= kSilencesBeforeSearch) search(out);
  // A request goes again under its own nonce: any reply to it falls within this read.
  for (Source& source : sources_) {
    if (source.nonce == 0 || source.told) continue;
    source.answered = false;
    out.push_back(request(source.server.address, source.nonce, Listing::none));
  }
  ask(2, out);
}

void RemoteRead::conclude(bool patience_over) {
  std::vector<Estimate> told;
  Duration narrowest = kLargestDuration;
  for (const Source& source : sources_) {
    if (!source.told) continue;
    told.push_back({.span = *source.told});
    narrowest = std::min(narrowest, std::max(source.told->half_width(), 0ns));
  }
  const bool alone =
      told.size() == 1 && (site_servers_ == 1 || silences_ >= kSilencesBeforeUnmasked);
  if (told.size() < 2 && !alone) return;
  const Span span = alone ? told[0].span : outvoted(told, {}, Rates{}).span;
  const bool all_heard = std::ranges::all_of(sources_, &Source::answered);
  if (told.size() == 2 && span.half_width() > narrowest + kAgreement && !all_heard &&
      (!patience_over || span.half_width() > era_.refuse)) {
    return;
  }
  // Answers from different instants may cross. Each edge still holds when moved outward.
  const auto [earliest, latest] = std::minmax(span.earliest, span.latest);
  result_ = RemoteSpan{Span{earliest, latest}.padded(kReadMargin), era_, alone};
  for (const Scope scope : kScopes) {
    told.clear();
    for (const Source& source : sources_) {
      const ScopeAnswer& time = source.times[scope];
      if (!source.told || time.id == 0 || time.id != scopes_[scope]) continue;
      told.push_back({.span = {time.answer.earliest_at_reply, time.answer.latest_at_receipt}});
    }
    result_->scopes[scope].id = scopes_[scope];
    if (told.size() < (alone ? 1U : 2U)) continue;
    const Span edges = alone ? told[0].span : outvoted(told, {}, Rates{}).span;
    const auto [low, high] = std::minmax(edges.earliest, edges.latest);
    result_->scopes[scope].span = Span{low, high}.padded(kReadMargin);
  }
}

}  // namespace sc
