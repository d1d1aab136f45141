#pragma once

// One agent with its socket, clocks and page. No call blocks, so a process can run thousands.

#include <array>
#include <functional>
#include <memory>

#include "platform/clock/clock.h"
#include "platform/config/node_config.h"
#include "platform/os/seeds.h"
#include "platform/os/udp.h"
#include "platform/page/page.h"
#include "programs/agent_daemon/card_keeper.h"
#include "programs/agent_daemon/lists.h"
#include "programs/agent_daemon/port_watch.h"
#include "programs/agent_daemon/reach_file.h"
#include "protocol/agent/agent.h"

namespace sc {

class AgentDriver {
 public:
  // The first timer is due at once.
  static Result<std::unique_ptr<AgentDriver>> open(const AgentConfig& config,
                                                   const Path& data_dir = {});

  // Takes up new keys, seeds and poll. After an error the old ones stay.
  Result<> reload(const AgentConfig& config, HostKeys keys);
  // The same, but it waits for the key file.
  Result<> reload(const AgentConfig& config);

  // POLLIN calls for `on_readable`, which also does what `on_timer` would.
  int fd() const { return socket_.fd(); }
  void on_readable() { step(true); }
  void on_timer() { step(agent_.awaits_replies()); }
  Duration until_timer() const;
  // If not zero, requests have just left. Sleep this long without watching the socket, then call
  // `on_readable`: one wake-up takes all replies, and their kernel stamps make up for the wait.
  // It is zero wherever some of the wait would count as round trip.
  Duration nap() const { return nap_; }

  // The last call: tells the servers that this agent is stopped on purpose. It awaits no reply.
  void say_goodbye();

  // Called with each report that goes on the page.
  std::function<void(const AgentReport&)> on_report;

 private:
  struct Doubts {
    std::optional<DoubtList> published;
    ClusterTime closed;  // where the agent ends its latest doubt
    ClusterTime lasted;  // and where it ended for readers
  };
  struct Opened;

  explicit AgentDriver(Opened&& opened);
  void resume(const PageContents& left);
  void set_seeds();
  void step(bool receive);
  void watch_steps(const Clock::Reading& reading);
  void note_absence(Duration length, LocalTime now);
  Instant read_clock();
  bool receive_batch(Outbox& out);
  PageScopes page_scopes(const AgentReport& report) const;
  void publish_lists(const AgentReport& report);
  void save_reach(const AgentReport& report);
  void write_notes(const AgentReport& report);
  DoubtfulWindow latest_window(Scope scope) const;
  void publish_slot(const AgentReport& report);
  void take(const Published& fresh, const AgentReport& report);
  void close_doubt(const AgentReport& report, const PerScope<SlotChain>& replaced);
  void leave_base_spans();
  void renew_page();
  void update_card(const AgentReport& report);
  void publish(bool anew = false);

  std::string site_;
  std::string inherited_region_;  // its name, until a server gives one
  std::string page_path_;
  PageWriter page_;
  Clock clock_;
  UdpSocket socket_;
  PortWatch port_watch_;
  bool port_worn_ = false;  // change it before the next round
  SeedList seeds_;
  CardKeeper card_;
  std::vector<Address> remembered_;  // the last agent's servers, in case the seeds are gone
  std::shared_ptr<const AgentSetup> setup_;
  Instant now_;
  LocalTime steps_watched_;    // the last look at the wall clock's steps
  uint64_t missed_steps_ = 0;  // as of then
  Agent agent_;
  Published published_;
  PageScopes published_scopes_;
  std::optional<UtcOffset> published_utc_;
  PerScope<SlotChain> chains_;
  Baseline published_baseline_;
  LocalTime peak_ = LocalTime::min();  // that the counter reached, if it has gone back under those
  Lists lists_;
  PerScope<Doubts> doubts_;
  std::optional<ListNotes> published_lists_;  // absent if the page lacks the margins too
  uint64_t next_page_check_ = 0;              // in rounds
  bool own_slots_ = false;                    // those on the page are this cluster's
  Duration nap_{};
  ReachFile reach_;
  Duration wall_;  // at `now_`
  // The absences of this process that no sync has followed, each of which may have been a jump.
  Duration unseen_{};
  LocalTime returned_;  // from the last
};

}  // namespace sc
