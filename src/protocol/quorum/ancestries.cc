#include "protocol/quorum/ancestries.h"

#include "common/wire/codec.h"

namespace sc::quorum {
namespace {

// Each member's disk may be from another time.
constexpr size_t kMostEntries = kMostServers;

static_assert(kMostAncestors * sizeof(Branch) <= size_t{16} << 10,
              "they are sent in one burst, which a socket's default buffer must hold");

}  // namespace

bool Ancestries::complete(ReceivedMessage& received) {
  Message& message = received.message;
  const Sender& sender = received.sender;
  if (auto* heartbeat = std::get_if<Heartbeat>(&message))
    return fill_in(heartbeat->head.history, sender);
  if (auto* request = std::get_if<VoteRequest>(&message)) return fill_in(request->history, sender);
  if (auto* reply = std::get_if<VoteReply>(&message))
    return !reply->newer || fill_in(reply->newer->history, sender);
  if (const auto* fetch = std::get_if<Fetch>(&message)) return !answer(*fetch, sender);
  const auto* fetched = std::get_if<Fetched>(&message);
  return fetched == nullptr || !take(*fetched);
}

bool Ancestries::fill_in(ChangeHistory& history, const Sender& sender) {
  if (history.ancestry == 0) return true;
  if (const ChangeHistory& own = context_->store.head().history; own.ancestry == history.ancestry) {
    history.ancestors = own.ancestors;
    return true;
  }
  const auto entry = std::ranges::find(entries_, history.ancestry, &Entry::digest);
  if (entry == entries_.end()) {
    if (entries_.size() == kMostEntries) entries_.pop_front();
    entries_.push_back({history.ancestry});
  } else if (!entry->ancestors.empty()) {
    history.ancestors = entry->ancestors;
    return true;
  }
  // The sender may have moved since the roster at hand was made, so its source address is tried
  // too.
  const Packed fetch(Fetch{history.ancestry, 0});
  context_->transport.reply(sender, fetch);
  if (sender.via == 0) context_->transport.send_at(sender.source, sender.server, fetch);
  return false;
}

bool Ancestries::answer(const Fetch& fetch, const Sender& sender) {
  const ChangeHistory& own = context_->store.head().history;
  if (own.ancestry == 0 || fetch.membership != own.ancestry) return false;
  for (Piece& piece : cut_into_pieces(encode(own.ancestors)))
    context_->transport.reply(sender, Packed(Fetched{own.ancestry, std::move(piece)}));
  return true;
}

bool Ancestries::take(const Fetched& fetched) {
  const auto entry = std::ranges::find(entries_, fetched.membership, &Entry::digest);
  if (entry == entries_.end()) return false;
  if (!entry->ancestors.empty()) return true;
  entry->assembly.add(fetched.piece);
  if (!entry->assembly.complete()) return true;
  const Bytes whole = std::exchange(entry->assembly, {}).whole();
  auto ancestors = decode<std::vector<Branch>>(whole);
  if (ancestors && ancestors->size() <= kMostAncestors && digest_of(whole) == entry->digest)
    entry->ancestors = std::move(*ancestors);
  return true;
}

}  // namespace sc::quorum
