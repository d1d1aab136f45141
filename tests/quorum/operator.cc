#include "operator.h"

#include <algorithm>
#include <memory>

#include "common/wire/codec.h"

namespace sc::test {
namespace {

bool is_final(const Answer& answer) {
  const auto* outcome = std::get_if<Outcome>(&answer);
  return outcome == nullptr || outcome->kind != Outcome::Kind::pending;
}

// A server that is down, or has never had a steerer, knows of none.
Epoch epoch_at(World& world, Index server) {
  return std::max<Epoch>(world[server].quorum ? world.quorum(server).epoch() : 0, 1);
}

std::vector<Ask> asks_in(Epoch epoch, const Change& change, uint64_t against, Random& random) {
  const uint64_t id = random();
  std::vector<Ask> asks;
  for (Piece& piece : cut_into_pieces(encode(change))) {
    asks.emplace_back(AskChange{id, against, std::move(piece), epoch});
  }
  return asks;
}

}  // namespace

std::vector<Ask> asks_for(World& world, Index server, const Change& change, uint64_t against) {
  return asks_in(epoch_at(world, server), change, against, world.random);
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
  const uint64_t against = roster ? roster->version : 0;
  const LocalTime end = world.now() + limit;
  for (Epoch epoch = epoch_at(world, server);;) {
    const auto asks = asks_in(epoch, wanted, against, world.random);
    auto outcome = std::get<Outcome>(call(world, server, asks, end - world.now()));
    const Epoch present = epoch_at(world, world.steerer().value_or(server));
    if (outcome.kind != Outcome::Kind::stale || present == epoch) return outcome;
    epoch = present;
  }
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
