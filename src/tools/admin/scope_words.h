#pragma once

// Takes an operator's word to the steerers of sites and regions, all at once. A steerer answers
// with its status, which shows what became of the word.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/recovery/scope_word.h"
#include "protocol/recovery/word.h"
#include "tools/admin/view.h"

namespace sc {

class ScopeWords {
 public:
  // For one scope, and only the steerer that gave `word.ticket`.
  explicit ScopeWords(const ScopeWord& word);
  // The cluster has taken this word, so its `--down-for` goes to each scope that was lost with the
  // cluster.
  ScopeWords(Word word, Duration down_for, const ClusterView& view);

  void on_status(const ServerStatus& status);

  // Whom to ask now: with a word, or else for its status.
  std::multimap<ServerId, std::optional<ScopeWord>> due(const ClusterView& view) const;
  bool done() const { return open_.empty(); }
  const std::string& refusal() const { return refusal_; }  // empty: none

 private:
  struct Errand {
    ScopeWord word;
    ServerId steerer = 0;
    uint64_t era = 0;  // when the word was sent, as is the next
    std::optional<Generation> generation;
  };

  // Whether that ends the errand.
  bool follow(ServerId server, const ScopeSteering& scope, Errand& errand);

  bool named_ = false;
  std::map<ScopeKey, Errand> open_;
  std::string refusal_;
};

}  // namespace sc
