#pragma once

// Whether a server's counter stood still, after a forward step of its wall clock.
//
// A freeze can strike all of a site's servers at once, which no vote among them would catch. So a
// server in doubt gives nobody the time and gets no pin. The doubt ends in one of two ways:
//
// - The server *covers* the step: it raises its upper edges, and goes on as a new oscillator. That
//   is always safe, and costs nothing where others can narrow it again.
// - Witnesses from outside the site's servers *clear* it, by having kept step with the counter.
//   Without this, one correction of all wall clocks would widen the whole cluster. It takes as many
//   as a source of time does, since one may have lost time itself.

#include <optional>
#include <utility>
#include <vector>

#include "sync/service.h"
#include "time/link.h"
#include "time/wall_steps.h"

namespace sc {

class FreezeDoubt {
 public:
  enum class Finding : uint8_t {
    none,
    kept_step,
    lost_time,
    has_time,     // a server that could narrow a covered span again
    stepped_too,  // a host that covers a step of its own, and so may have been frozen as well
  };
  // A server of a site, or a host.
  struct Witness {
    SiteId site = 0;
    ServerId server = 0;
    decltype(Address::ip) host{};

    bool operator==(const Witness&) const = default;
  };

  // `settled` is what the last process on this boot left, if any.
  explicit FreezeDoubt(std::optional<Duration> settled = std::nullopt) : steps_(settled) {}

  // `sum` is that of the wall clock's steps. True if there was another one forward.
  bool observe(Duration sum, LocalTime now);
  void end() { *this = FreezeDoubt(steps_.sum()); }
  // The step is to be covered: because peers can narrow the span again, or because a witness shows
  // that time was lost. No others can clear it after that.
  void cover_soon() { cover_ = true; }
  void prove() { proved_ = true; }

  bool open() const { return lost_ > 0ns; }
  bool proved() const { return proved_; }
  // What the counter may have lost.
  Duration lost() const { return lost_; }
  // The sum, without the steps that are in doubt.
  Duration settled() const { return steps_.sum().value_or(0ns) - lost_; }
  // Whether to cover the step now: as settled, or since waiting for witnesses has become dearer.
  bool overdue(const Era& era, LocalTime now) const;

  // Notes a finding. True once `needed` witnesses of its kind have made it since the last step.
  bool enough_agree(Finding finding, const Witness& witness, size_t needed);

  // By an exchange with a server of another site, and the link to it from before the step.
  Finding by_link(const Link& before, const Link& exchange, const Rates& rates) const;
  // By a host's span, and this server's own in the same scope as the request arrived.
  Finding by_host(const Handback& host, Scope scope, const Span& own, const Rates& rates) const;

 private:
  WallSteps steps_;
  Duration lost_{};
  LocalTime since_;  // the last step
  std::vector<std::pair<Finding, Witness>> findings_;
  bool cover_ = false;
  bool proved_ = false;
};

}  // namespace sc
