#pragma once

// A host's span in one scope: how news narrows it, and which span servers are handed back.

#include <array>
#include <optional>

#include "common/time/lease.h"
#include "protocol/agent/report.h"
#include "protocol/client/ballot.h"

namespace sc {

// Whether `news` comes close enough to both edges of `own` to test it. The last test was at
// `since`.
bool matches(const Estimate& news, const Estimate& own, LocalTime since, const Rates& rates);

struct KeptSpan {
  ScopeId id = 0;
  std::optional<Estimate> held;
  PackedParts server_parts;  // these two add up to the half-width when it last narrowed
  Duration hop{};
  // Servers that rebooted regain their width at once from its old basis.
  std::optional<Estimate> before_outage;
  // The span that the host had before a challenge, or before servers contradicted it with a time
  // that may come from a vote. Neither shows that it is wrong. So the host keeps it, until news is
  // as narrow in every scope, and in order with it.
  std::optional<Estimate> dissent;
  std::optional<Leased> leased_dissent;  // likewise, of leased spans
  bool contradicted = false;             // news has missed `dissent`, so reads hold both
  bool lease_contradicted = false;       // the same of `leased_dissent`
  // A challenge must not change the vote that led to it, so the dissent is handed back, until news
  // contradicts it or the challenger has lost the time. It may be the span of a host that jumped,
  // so later votes get what programs read.
  bool votes_dissent = false;
  bool votes_leased_dissent = false;
  std::array<LocalTime, 2> bettered{};  // when each edge last was
  Estimate matched;                     // the last news that came close to both edges
  uint8_t sliding_rounds = 0;           // left, in which it slides toward the news
  std::optional<Trail> trail;           // that came with the last news
  std::optional<HeldLease> lease;       // of `held`. The two spans from before are base spans
  // The last leased span, until news has come that could show it wrong. It narrows nothing.
  std::optional<Estimate> lapsed;
  ClusterTime lapsed_expiry;

  const std::optional<Estimate>& base() const { return lease ? lease->base : held; }
  // When `lapse` is due, or kNever.
  LocalTime lease_end() const;
  // Goes back to the base span, if the leased one no longer serves. True if it did.
  bool lapse(LocalTime now, const Rates& rates);
  // One answer renews only the leased span.
  bool base_is_old() const;

  // The second best of a round's answers. True if the span gave way to it, as it does
  // `on_probation`.
  bool take(const Agreed& agreed, Scope scope, bool on_probation, const Rates& rates);
  // One server's answer, with others' best edges. False if that hints at a wrong clock.
  bool add(const Agreed& agreed, Scope scope, const Rates& rates);
  // When news last tested both edges, by bettering or matching them.
  LocalTime tested() const;
  std::optional<SpanTest> test() const;
  // What a server is handed back, which is of the host's own site if `home`. A dissent
  // stands even before this scope has another, if the server can weigh it by the cluster's.
  std::optional<Estimate> vote(bool home, bool reads_cluster, const Era& era) const;
  // The same for leased spans, even if the last has lapsed.
  std::optional<Leased> leased_vote(const Era& era) const;
  // What programs are given for `held` and `base()`: each widened to hold the dissent.
  std::optional<Estimate> read(const Era& era) const;
  std::optional<Estimate> read_base(const Era& era) const;
  // What the spans that are held now say of the dissent.
  enum class Standing : uint8_t { needless, stands, refuted };
  Standing review_dissent(LocalTime now, const Era& era);
  // How far `news` lies from the dissent. Nothing if they overlap.
  std::optional<Duration> missed_by(const std::optional<Estimate>& news, const Rates& rates) const;
  void end_dissent();
  // The counter may have stood still for so long.
  void raise(Duration lost);
  // Before news is taken, which is from another site if `away`. `needed` is when a server last
  // wanted a span from before an outage, or might have.
  void follow_outage(bool away, LocalTime now, LocalTime& needed, const Rates& rates);

 private:
  void hold(const Estimate& result, const PackedParts& parts, const Rates& rates);
  void renew_base(const std::optional<Estimate>& news, bool on_probation, const Rates& rates);
  void end_lease();
};

}  // namespace sc
