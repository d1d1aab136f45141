#include "protocol/quorum/catch_up.h"

#include "common/wire/codec.h"

namespace sc::quorum {

bool CatchUp::is_news(const Head& head) const {
  const Head& held = context_->store.head();
  // A position names one register. Copies differ only where a server has lost the seats with its
  // disk, and that one takes the other's.
  return head.supersedes(held) ||
         (head.position == held.position && head.membership != held.membership &&
          context_->store.lacks_seats(held));
}

void CatchUp::offer(const Head& head, const Sender& sender) {
  if (head.payload_missing || !is_news(head)) return;
  Store& store = context_->store;
  if (store.membership() && head.membership == store.head().membership) {
    store.learn(head, nullptr);
    if (wanted_ && !is_news(wanted_->head)) wanted_.reset();
  } else if (wanted_ && wanted_->head.membership == head.membership) {
    if (head.supersedes(wanted_->head)) wanted_->head = head;
    wanted_->holder = sender;
  } else if (!wanted_ || head.supersedes(wanted_->head)) {
    wanted_ = {head, sender};
    wanted_->give_up_at = context_->now + context_->timing().longest_round_trip();
    context_->transport.reply(sender, next_request());
  }
}

bool CatchUp::on_fetched(const Fetched& fetched) {
  if (!wanted_ || fetched.membership != wanted_->head.membership) return false;
  wanted_->assembly.add(fetched.piece);
  wanted_->give_up_at = context_->now + context_->timing().longest_round_trip();
  if (const auto missing = wanted_->assembly.missing(); !missing.empty()) {
    if (missing.front() >= wanted_->asked_below) {
      context_->transport.reply(wanted_->holder, next_request());
    }
    return false;
  }
  const Bytes whole = wanted_->assembly.whole();
  Head head = std::move(wanted_->head);
  wanted_.reset();
  auto configuration = decode<Configuration>(whole);
  if (!configuration || digest_of(whole) != head.membership || !is_news(head)) return false;
  if (!context_->store.admit_level(*configuration) || encode(*configuration) != whole) return false;
  context_->store.learn(std::move(head), share(std::move(*configuration)));
  return true;
}

void CatchUp::on_fetch(const Fetch& fetch, const Sender& sender) {
  const Membership* held = context_->store.membership();
  if (!held || held->digest() != fetch.membership) return;
  for (const Piece& piece : held->pieces()) {
    if (piece.index >= fetch.first && piece.index - fetch.first < kPiecesPerFetch) {
      context_->transport.reply(sender, Packed(Fetched{fetch.membership, piece}));
    }
  }
}

void CatchUp::on_timer() {
  if (context_->now < next_timer()) return;
  if (context_->now >= wanted_->give_up_at) {
    wanted_.reset();
    return;
  }
  // The holder may have moved since the roster at hand was made, so try its source address too.
  const Sender& holder = wanted_->holder;
  if (holder.via == 0 && context_->random.below(2) == 0) {
    context_->transport.send_at(holder.source, holder.server, next_request());
  } else {
    context_->transport.reply(holder, next_request());
  }
}

Packed CatchUp::next_request() {
  const uint32_t first = wanted_->assembly.missing().front();
  wanted_->asked_below = first + kPiecesPerFetch;
  wanted_->ask_at = context_->now + context_->timing().heartbeat();
  return Packed(Fetch{wanted_->head.membership, first});
}

}  // namespace sc::quorum
