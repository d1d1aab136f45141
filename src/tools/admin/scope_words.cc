#include "tools/admin/scope_words.h"

#include <set>

namespace sc {

ScopeWords::ScopeWords(const ScopeWord& word) : named_(true), open_{{word.key, {word}}} {}

ScopeWords::ScopeWords(Word word, Duration down_for, const ClusterView& view) {
  if (!view.roster.settings.has_own_steerers()) return;
  if (ends_old_spans(word) || down_for == 0ns) return;
  for (const Member& member : view.roster.members) {
    const auto beside = [&](const Member& other) {
      return other.site == member.site && view.answered(other.id());
    };
    if (std::cmp_less(std::ranges::count_if(view.roster.members, beside),
                      view.roster.sources_needed(member.site_id())))
      continue;
    for (const Scope kind : {Scope::region, Scope::site}) {
      const ScopeKey key{kind, view.roster.settings.scopes_of(member.site_id())[kind]};
      if (key.id != 0) open_[key].word = {.key = key, .down_for = down_for};
    }
  }
}

void ScopeWords::on_status(const ServerStatus& status) {
  for (const ScopeSteering& scope : status.steering) {
    const auto errand = open_.find(scope.key);
    if (errand != open_.end() && follow(status.id, scope, errand->second)) open_.erase(errand);
  }
}

bool ScopeWords::follow(ServerId server, const ScopeSteering& scope, Errand& errand) {
  ScopeWord& word = errand.word;
  if (scope.ticket == 0) {
    if (errand.steerer == server) errand.steerer = 0;
    return false;
  }
  if (word.ticket != 0 && scope.ticket_spent == word.ticket) {
    if (named_) refusal_ = scope.refusal;
    return word.old_voters_down ? !refusal_.empty() : !scope.word_pending;
  }
  if (errand.era != 0 && scope.era > errand.era) return true;
  if (word.old_voters_down && scope.generation > errand.generation.value_or(scope.generation)) {
    // That ended the change and the term, so the rest of the word is for the next.
    word.old_voters_down = false;
    if (!word.down_for && !word.not_before) return true;
  } else if (named_ && scope.ticket != word.ticket) {
    refusal_ = "the scope's steerer or voters have changed meanwhile; see `spanclock status`";
    return true;
  }
  if (!named_ && scope.steered && scope.creditable == 0ns) return true;
  word.ticket = scope.ticket;
  errand.steerer = server;
  errand.era = scope.era;
  errand.generation = scope.generation;
  return false;
}

std::multimap<ServerId, std::optional<ScopeWord>> ScopeWords::due(const ClusterView& view) const {
  std::multimap<ServerId, std::optional<ScopeWord>> asks;
  std::set<ServerId> candidates;
  for (const auto& [key, errand] : open_) {
    if (errand.steerer != 0) {
      asks.emplace(errand.steerer, errand.word);
      continue;
    }
    for (const Member& member : view.roster.members) {
      if (view.roster.settings.scopes_of(member.site_id())[key.scope] == key.id)
        candidates.insert(member.id());
    }
  }
  for (const ServerId server : candidates) asks.emplace(server, std::nullopt);
  std::erase_if(asks, [&](const auto& ask) { return !view.answered(ask.first); });
  return asks;
}

}  // namespace sc
