#include "protocol/quorum/catch_up.h"

#include <algorithm>
#include <utility>

#include "common/wire/codec.h"
#include "protocol/quorum/delta.h"

namespace sc::quorum {
namespace {

// A follower that is further behind fetches the whole.
constexpr size_t kMostRemembered = 8;

}  // namespace

void CatchUp::remember() {
  const Membership* held = context_->store.membership();
  if (!held || (!remembered_.empty() && remembered_.back().digest == held->digest())) return;
  if (remembered_.size() == kMostRemembered) remembered_.pop_front();
  for (Remembered& older : remembered_) older.delta.clear();
  remembered_.push_back({held->digest(), encode(held->configuration())});
}

CatchUp::Remembered* CatchUp::remembered(Digest digest) {
  remember();
  const auto found = std::ranges::find(remembered_, digest, &Remembered::digest);
  return found != remembered_.end() ? &*found : nullptr;
}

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
  if (std::exchange(wanted_->base, fetched.base) != fetched.base) wanted_->assembly = {};
  wanted_->assembly.add(fetched.piece);
  wanted_->give_up_at = context_->now + context_->timing().longest_round_trip();
  if (const auto missing = wanted_->assembly.missing(); !missing.empty()) {
    if (missing.front() >= wanted_->asked_below) {
      context_->transport.reply(wanted_->holder, next_request());
    }
    return false;
  }
  Bytes whole = wanted_->assembly.whole();
  if (const Remembered* base = remembered(fetched.base))
    whole = apply_delta(base->encoded, whole, size_t{kMostPieces} * kPieceSize).value_or(Bytes{});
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
  Remembered* base = remembered(fetch.base);
  if (base != nullptr && base->delta.empty())
    base->delta = cut_into_pieces(make_delta(base->encoded, remembered_.back().encoded));
  // A request that begins past the delta's end is for the rest of an earlier holder's whole.
  const bool shorter = base != nullptr && base->delta.size() < held->pieces().size() &&
                       fetch.first < base->delta.size();
  for (const Piece& piece : shorter ? base->delta : held->pieces()) {
    if (piece.index >= fetch.first && piece.index - fetch.first < kPiecesPerFetch) {
      context_->transport.reply(sender,
                                Packed(Fetched{fetch.membership, piece, shorter ? fetch.base : 0}));
    }
  }
}

void CatchUp::on_timer() {
  remember();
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
  // No frame reaches this server meanwhile. A far one repeats needlessly, but a delta costs little.
  wanted_->ask_at = context_->now + context_->timing().heartbeat();
  const Membership* held = context_->store.membership();
  return Packed(Fetch{wanted_->head.membership, first, held != nullptr ? held->digest() : 0});
}

}  // namespace sc::quorum
