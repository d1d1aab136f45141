#pragma once

// One server's memory of hosts: the last card of each. It owns no socket and reads no clock, and
// every `now` is on one timeline that never goes back.

#include <array>
#include <string>
#include <unordered_map>
#include <vector>

#include "common/time/awake_time.h"
#include "common/wire/keys.h"
#include "tools/fleet/messages.h"

namespace sc {

inline constexpr size_t kMostHosts = size_t{1} << 20;
// Or three of its polls and a card's period, if that is longer.
inline constexpr Duration kSilentAfter = 20s;
// A host that is in sync with this server has sent it a card after so long.
inline constexpr Duration kCardsReturnIn = kCardPeriod + 1s;

class HostTable {
 public:
  // Hosts are judged against the server's own `version` and keys.
  HostTable(ServerId self, std::string version, ServerKeys keys, size_t capacity = kMostHosts)
      : self_(self), version_(std::move(version)), keys_(std::move(keys)), capacity_(capacity) {}
  // Every host that asks this server from `listens_from` on has sent it a card. `salt` is random,
  // so that no other process's tickets are valid.
  void begin(Duration listens_from, uint64_t salt) {
    listens_from_ = listens_from;
    salt_ = salt;
  }
  // Nobody has listened for `length`, up to `now`. That is no host's silence. If any host may have
  // gone unheard, the listening starts again.
  void on_pause(Duration length, Duration now);
  void set_keys(ServerKeys keys) { keys_ = std::move(keys); }
  // How long a host stays listed once it has fallen silent, or would have but for its goodbye.
  void set_expiry(Duration expiry) { expiry_ = expiry; }

  // Once the table is full, a new host is turned away. A silent one is never dropped to make room.
  void add(Sighting sighting, Duration now);
  size_t size() const { return hosts_.size(); }

  // The reply to an authentic request, or else nothing.
  std::optional<Bytes> respond(ByteView packet, Duration now);

  // Goes over all hosts, to drop those that have expired, and to have the answer to `AskSpreads`
  // ready.
  void measure(Duration now);
  // It falls only as it is measured. `recover` waits for so slow a host to ask again. So hosts that
  // are silent, have left or have expired count too, since they may still read.
  Duration slowest_poll() const { return slowest_poll_; }
  // The last to fall silent, as of the last measuring. It too may still read.
  const std::optional<SilentReader>& silent_reader() const { return silent_reader_; }

 private:
  // One start of an agent.
  struct Run {
    uint16_t id = 0;
    uint32_t serial = 0;  // the highest heard
    // When it was heard, by cards that were dated. An agent that was restarted is not heard again,
    // so two runs that overlap are twins.
    std::optional<std::pair<Duration, Duration>> heard;
  };
  struct Entry {
    Sighting last;
    Duration heard{};
    AwakeTime silent_since;  // the same instant
    std::array<Run, 2> runs;
    bool duplicate = false;
    // The last card of the agent that has reported a jump, unless it has taken that back.
    struct Doubt {
      uint16_t run = 0;
      Duration heard{};
    };
    std::optional<Doubt> doubt;

    // Wrong stamps outlast their agent, however that ends.
    bool is_doubtful(Duration now) const { return doubt && now - doubt->heard < kDoubtfulFor; }
    // False for a card that is repeated, or has been overtaken.
    bool note_run(const Sighting& sighting, Duration now);
  };

  AwakeTime awake_at(Duration now) const { return AwakeTime{std::max(now, woke_) - paused_}; }
  Duration silence_of(const Entry& entry, Duration now) const {
    return awake_at(now) - entry.silent_since;
  }
  void sort_ids();
  void drop_lingering_ids();
  bool has_expired(const Entry& entry, Duration now) const;
  // Null if the host is unknown, or has expired.
  Entry* find(uint64_t id, Duration now);
  void note_retired(const std::vector<uint64_t>& hosts, Duration now);
  HostVerdict judge(const Entry& entry, Duration now) const;
  HostPage answer_to(const AskHosts& ask, Duration now);
  Verdicts answer_to(const AskVerdicts& ask, Duration now);
  Spreads answer_to(const AskSpreads& ask, Duration now) const;

  ServerId self_;
  std::string version_;
  ServerKeys keys_;
  size_t capacity_;
  std::unordered_map<uint64_t, Entry> hosts_;
  // When an operator had each forgotten. It starts afresh once it has `capacity_` entries.
  std::unordered_map<uint64_t, Duration> retired_;
  // A listing goes in the order of ids, so that it needs no state between its pages. They are put
  // in order only then, since cards come far more often. Forgotten hosts' ids linger.
  std::vector<uint64_t> ids_;
  size_t sorted_ids_ = 0;
  std::optional<Duration> turned_away_;
  Spreads spreads_;  // with all sites, in the order of their ids
  std::optional<SilentReader> silent_reader_;
  Duration slowest_poll_{};
  Duration slowest_expired_poll_{};
  Duration expiry_ = kLargestDuration;
  Duration listens_from_{};
  Duration paused_{};                  // in all
  Duration woke_ = -kLargestDuration;  // from the last pause
  uint64_t salt_ = 0;
};

}  // namespace sc
