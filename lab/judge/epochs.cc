#include "judge/epochs.h"

#include <algorithm>
#include <ranges>

namespace sc::lab {

void EpochCheck::on_event(NodeId server, RunTime at, const Event& event) {
  using Kind = Event::Kind;
  if (event.kind != Kind::elected && event.kind != Kind::frame_proposed &&
      event.kind != Kind::frame_committed)
    return;
  Term& term = terms_.try_emplace(event.epoch, Term{.steerer = server}).first->second;
  if (server != term.steerer || (event.kind == Kind::elected && term.elected)) {
    term.rival = server;
  } else if (event.kind == Kind::elected) {
    term.elected = at;
  } else if (event.kind == Kind::frame_proposed) {
    term.proposal = {event.sequence, at};
  } else {
    ++frames_;
    term.first_commit = std::min(term.first_commit, at);
    if (term.proposal && term.proposal->first == event.sequence)
      term.last_committed_proposal = term.proposal->second;
  }
}

std::vector<std::string> EpochCheck::violations() const {
  std::vector<std::string> found;
  std::pair<RunTime, Epoch> first_newer_commit{kEndOfTime, 0};
  for (const auto& [epoch, term] : std::views::reverse(terms_)) {
    if (term.rival) {
      found.push_back(fmt::format("epoch {} was used twice: by {}, and by {}", epoch,
                                  (*nodes_)[term.steerer].name, (*nodes_)[*term.rival].name));
    }
    if (term.last_committed_proposal > first_newer_commit.first) {
      found.push_back(fmt::format(
          "a frame of epoch {} proposed at {:.6f} s committed, though epoch {} had at {:.6f} s",
          epoch, to_seconds(term.last_committed_proposal), first_newer_commit.second,
          to_seconds(first_newer_commit.first)));
    }
    first_newer_commit = std::min(first_newer_commit, {term.first_commit, epoch});
  }
  return found;
}

std::vector<Takeover> EpochCheck::takeovers() const {
  std::vector<Takeover> found;
  std::optional<RunTime> last_frame;
  for (const auto& [epoch, term] : terms_) {
    const bool steered = term.first_commit != kEndOfTime;
    if (term.elected && *term.elected >= 0s) {
      found.push_back({*term.elected, epoch, (*nodes_)[term.steerer].name});
      // A commit that its steerer learnt of late can't be dated, but its proposal can.
      if (steered && last_frame) found.back().gap = term.first_commit - *last_frame;
    }
    if (steered) {
      last_frame = term.last_committed_proposal != -kEndOfTime ? term.last_committed_proposal
                                                               : term.first_commit;
    }
  }
  return found;
}

std::string EpochCheck::steerer() const {
  return terms_.empty() ? "none" : (*nodes_)[terms_.rbegin()->second.steerer].name;
}

}  // namespace sc::lab
