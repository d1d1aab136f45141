#include "protocol/quorum/admin_handler.h"

#include "common/wire/codec.h"
#include "protocol/quorum/waits.h"

namespace sc::quorum {
namespace {

using Kind = Outcome::Kind;

// So that a forwarded reply fits one datagram.
constexpr size_t kLongestText = kPieceSize;

}  // namespace

void AdminHandler::on_request(const ForwardedRequest& request,
                              const std::optional<Sender>& forwarder) {
  const auto* change = std::get_if<AskChange>(&request.request.ask);
  if (auto stale = change && !forwarder ? changes_.as_former_steerer(*change) : std::nullopt) {
    finish(*stale);
    context_->transport.reply_admin(request.client, {request.request.nonce, *stale});
    return;
  }
  const ServerId steerer = election_->known_steerer();
  const bool local = std::holds_alternative<AskRoster>(request.request.ask);
  if (!local && !forwarder && steerer != 0 && steerer != context_->self) {
    context_->transport.send_any(steerer, Packed(request));
    return;
  }
  if (forwarder && !election_->leader()) return;
  AdminReply reply{request.request.nonce, answer(request.request)};
  if (auto* outcome = std::get_if<Outcome>(&reply.answer)) finish(*outcome);
  if (forwarder) {
    context_->transport.reply(*forwarder, Packed(ForwardedReply{request.client, reply}));
  } else {
    context_->transport.reply_admin(request.client, reply);
  }
}

AdminReply::Answer AdminHandler::answer(const AdminRequest& request) {
  if (const auto* ask = std::get_if<AskRoster>(&request.ask)) return page(*ask);
  if (const auto* ask = std::get_if<AskRecover>(&request.ask)) return recoveries_.answer(*ask);
  Leader* leader = election_->leader();
  if (!leader) {
    const auto wait = reason_to_wait(*context_, *election_);
    return Outcome{Kind::pending,
                   wait ? wait->why + "; " + wait->remedy : "no steerer is in office"};
  }
  if (const auto* ask = std::get_if<AskChange>(&request.ask)) {
    Outcome outcome = changes_.change(*ask, *leader);
    if (changes_.waits(*ask) && !leader->roster_saved()) leader->keep_turn_for_roster();
    return outcome;
  }
  if (const auto* ask = std::get_if<AskTransfer>(&request.ask))
    return changes_.transfer(*ask, *leader);
  return Outcome{Kind::refused, "each server gives only its own status"};
}

const Roster* AdminHandler::shown_roster() const {
  const Leader* leader = election_->leader();
  return leader != nullptr ? &leader->lasting_roster() : context_->store.roster().get();
}

AdminReply::Answer AdminHandler::page(const AskRoster& ask) const {
  const Roster* roster = shown_roster();
  if (!roster) return Outcome{Kind::pending, "this server knows no roster yet; ask another"};
  auto pieces = cut_into_pieces(encode(*roster));
  return RosterPage{roster->version, std::move(pieces[ask.index < pieces.size() ? ask.index : 0])};
}

void AdminHandler::finish(Outcome& outcome) const {
  const Store& store = context_->store;
  outcome.text.resize(std::min(outcome.text.size(), kLongestText));
  outcome.roster_version = store.roster() ? store.roster()->version : 0;
  outcome.epoch = store.head().position.epoch;
}

}  // namespace sc::quorum
