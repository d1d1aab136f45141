#include "operator.h"

#include <memory>

#include "common/wire/codec.h"

namespace sc::test {
namespace {

bool is_final(const Answer& answer) {
  const auto* outcome = std::get_if<Outcome>(&answer);
  return outcome == nullptr || outcome->kind != Outcome::Kind::pending;
}

}  // namespace

std::vector<Ask> asks_for(const Change& change, uint64_t against, Random& random) {
  const uint64_t id = random();
  std::vector<Ask> asks;
  for (Piece& piece : cut_into_pieces(encode(change))) {
    asks.emplace_back(AskChange{id, against, std::move(piece)});
  }
  return asks;
}

Answer call(World& world, Index server, const std::vector<Ask>& asks, Duration limit) {
  const auto last = std::make_shared<Answer>();
  const uint64_t nonce = world.random();
  const LocalTime end = world.now() + limit;
  while (!is_final(*last) && world.now() < end) {
    for (const Ask& ask : asks) {
      world.ask(server, {nonce, ask}, [last](const AdminReply& reply) {
        if (!is_final(*last)) *last = reply.answer;
      });
    }
    world.run_until([&] { return is_final(*last); }, 50ms);
  }
  return *last;
}

Roster fetch_roster(World& world, Index server) {
  Assembly assembly;
  while (!assembly.complete()) {
    assembly.add(
        std::get<RosterPage>(call(world, server, {AskRoster{assembly.missing()[0]}})).piece);
  }
  return decode<Roster>(assembly.whole()).value();
}

Outcome change(World& world, Index server, const Change& wanted, Duration limit) {
  const auto& roster = world.quorum(server).roster();
  const auto asks = asks_for(wanted, roster ? roster->version : 0, world.random);
  return std::get<Outcome>(call(world, server, asks, limit));
}

Outcome add(World& world, Index server, Index newcomer, Duration limit) {
  return change(world, server, AddMember{world[newcomer].member}, limit);
}

Outcome remove(World& world, Index server, Index leaver, Duration limit) {
  return change(world, server, RemoveMember{world[leaver].member.name}, limit);
}

Outcome transfer(World& world, Index server, Index successor, Duration limit) {
  const AskTransfer ask{world[successor].member.id(), world.quorum(server).epoch()};
  return std::get<Outcome>(call(world, server, {ask}, limit));
}

Outcome recover(World& world, Index server, Word word) {
  const Answer answer = call(world, server, {AskRecover{}});
  const auto* offer = std::get_if<RecoveryOffer>(&answer);
  if (!offer) return std::get<Outcome>(answer);
  return std::get<Outcome>(call(world, server, {AskRecover{offer->ticket, word}}));
}

}  // namespace sc::test
