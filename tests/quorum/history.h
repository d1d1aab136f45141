#pragma once

// Judges a run by what the public interface showed. Each payload names the one that it was built
// on, so that everything committed must lie on one line of descent.

#include <map>
#include <string>
#include <vector>

#include "protocol/quorum/quorum.h"

namespace sc::test {

// 0 is the empty payload of a new cluster.
using Payload = uint64_t;

Payload payload_of(const Quorum& quorum);

class History {
 public:
  // A new payload, built on the steerer's.
  Bytes extend(const Quorum& steerer, Durability durability);
  void on_settled(const Quorum& steerer);
  void on_event(const std::string& server, LocalTime now, const Event& event);
  void on_roster(const Roster& roster);
  // From then on, an epoch that admits a loss may have lost saved payloads too.
  void on_disk_replaced() { saves_lost_ = true; }

  // Every broken promise. Empty in a sound run.
  std::vector<std::string> faults() const;
  size_t alarms() const { return alarms_; }
  uint64_t commits() const { return commits_; }
  Epoch last_commit_epoch() const { return last_commit_epoch_; }
  size_t elections() const { return elected_.size(); }
  Epoch last_epoch() const { return elected_.empty() ? 0 : elected_.rbegin()->first; }
  // Epochs that began by admitting that payloads may be lost.
  size_t lossy_epochs() const;
  // Whether any did lose one.
  bool lost_a_payload() const;
  const std::string& log() const { return log_; }

  size_t padding = 0;

 private:
  struct Proposal {
    Payload parent = 0;
    bool durable = false;
    Payload last_to_save = 0;  // among it and its ancestors
  };
  struct Term {
    Payload first = 0;
    Payload last = 0;
    Payload durable = 0;
    bool incomplete = false;
    bool durable_lost = false;
  };

  bool descends(Payload payload, Payload ancestor) const;

  std::vector<Proposal> proposals_{1};
  std::map<Epoch, Term> terms_;
  std::map<Epoch, std::string> elected_;
  std::map<uint64_t, Roster> rosters_;
  std::vector<std::string> faults_;
  bool saves_lost_ = false;
  size_t alarms_ = 0;
  uint64_t commits_ = 0;
  Epoch last_commit_epoch_ = 0;
  std::string log_;
};

}  // namespace sc::test
