#pragma once

// One term of steering the cluster's time, whose frames the quorum commits.

#include "protocol/quorum/quorum.h"
#include "protocol/recovery/saved_horizon.h"
#include "protocol/server/eras.h"
#include "protocol/server/steerer.h"
#include "protocol/steering/permits.h"

namespace sc {

class ClusterSteerer final : private Mandate {
 public:
  // `adopted` is the newest frame that the majority held at the election. The quorum must outlive
  // this, and so must `roster`, which the server keeps up to date.
  ClusterSteerer(ServerId self, Quorum& quorum, const std::shared_ptr<const Roster>& roster,
                 Frame adopted, uint64_t seed, LocalTime now)
      : quorum_(&quorum),
        roster_(&roster),
        epoch_(quorum.epoch()),
        steerer_(self, std::move(adopted), seed, now) {}

  void on_reply(ServerId from, ProbeReply reply, LocalTime now) {
    steerer_.on_reply(from, std::move(reply), now);
  }
  void on_request(const TetherRequest& request, LocalTime now) {
    requests_[request.key] = {request, now};
  }
  void on_pause(LocalTime now) { steerer_.on_pause(now); }
  // After each event.
  void step(LocalTime now, Actions& actions, Mail& out);
  LocalTime next_timer() const { return steerer_.next_timer(); }

  Epoch epoch() const { return epoch_; }
  // What it will do if its anchors go on having no time.
  Step outlook(LocalTime now) const { return eras_.outlook(steerer_.frame(), *quorum_, now); }
  std::vector<ServerFitness> verdicts(LocalTime now) const {
    return steerer_.anchors().verdicts(*this, now);
  }

 private:
  const std::shared_ptr<const Roster>& roster() const override { return *roster_; }
  bool responsive(ServerId server, Duration within, LocalTime now) const override {
    return quorum_->responsive(server, within, now);
  }
  Scope scope() const override { return Scope::cluster; }
  ServerId cluster_steerer() const override { return quorum_->steerer(); }
  bool committed() const override { return !quorum_->payload_incomplete() && quorum_->settled(); }
  bool settled() const override { return quorum_->settled(); }
  void on_probe() override {
    if (DownFor* word = quorum_->down_for()) word->probed = true;
  }
  std::optional<Frame> propose(Framer& framer, const Frame& last, std::vector<ProbeReply> replies,
                               const std::vector<ServerId>& anchors, Mail& out) override;
  void on_announce() override;

  std::optional<ClusterTime> steered_until(const Frame& last,
                                           const std::vector<ProbeReply>& replies);
  bool lacks_a_running_site(const std::vector<ProbeReply>& replies) const;
  bool awaits_sites(const Frame& first, const std::vector<ProbeReply>& replies);
  void add_permits(const History& history, const std::vector<ProbeReply>& replies,
                   const BeginEra* founding, Frame& frame, Mail& out);

  Quorum* quorum_;
  const std::shared_ptr<const Roster>* roster_;
  Epoch epoch_;
  Steerer steerer_;
  Eras eras_;
  SavedHorizon saved_horizon_;
  Duration saved_lead_ = steerer_.frame().lead.value_or(0ns);
  std::map<ScopeKey, std::pair<TetherRequest, LocalTime>> requests_;  // and when each came
  std::optional<LocalTime> founding_since_;
  // As the term began, until its first frame. No other scope can have been pinned by then.
  std::optional<std::set<ScopeKey>> in_use_ = names_in_use(*quorum_->roster(), quorum_->scopes());
  // Of the step that is under way.
  LocalTime now_;
  Actions* actions_ = nullptr;
};

}  // namespace sc
