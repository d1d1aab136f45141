#include "protocol/quorum/relays.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <utility>

namespace sc::quorum {
namespace {

constexpr size_t kMostEagerTries = 4 * kFanOut;

}  // namespace

RelaySearch::RelaySearch(Context& context, const std::function<bool(ServerId)>& in_reach)
    : context_(&context) {
  const auto& seats = context.membership().seats();
  const size_t first = context.random.below(seats.size());
  std::set<std::string_view> sites;
  for (size_t n = 0; n < seats.size(); ++n) {
    const size_t seat = (first + n) % seats.size();
    const ServerId server = context.membership().id(seat);
    if (server != context.self && in_reach(server) && sites.insert(seats[seat].member.site).second)
      relays_.push_back(server);
  }
}

// A cut usually lies between two sites, so the first tries go through one server of each. A server
// that stays silent is more likely dead, and gets one try per message. So do all but the first few
// when many fall silent at once, since the cause may be the sender's own full queue.
void RelaySearch::send(ServerId to, const Packed& message, Duration silence) {
  const bool once = silence > context_->timing().longest_round_trip() || sent_ >= kMostEagerTries;
  for (size_t left = std::min(once ? 1 : kFanOut, relays_.size()); left > 0; --left)
    context_->transport.send(to, message, relays_[sent_++ % relays_.size()]);
}

void Questions::ask(ServerId to, const Packed& message) {
  const AwakeTime now = context_->now;
  context_->transport.send_any(to, message);
  Open& open = open_.try_emplace(to, Open{.directly = now}).first->second;
  const AwakeTime asked = open.by_any_way.value_or(now);
  open.by_any_way = asked;
  if (!overdue(asked)) return;
  std::erase_if(open_, [&](const auto& old) { return !context_->transport.find(old.first); });
  const auto in_reach = [&](ServerId server) {
    const auto found = open_.find(server);
    return found == open_.end() || !overdue(found->second.directly);
  };
  RelaySearch(*context_, in_reach).send(to, message, now - asked);
}

// The quickest relay answers first. It stays in use for a while after a direct answer, since a link
// that loses most packets delivers a few.
void Questions::on_answer(ServerId from, ServerId via) {
  const auto found = open_.find(from);
  if (found == open_.end()) return;
  if (via == 0) {
    open_.erase(found);
    return;
  }
  const AwakeTime now = context_->now;
  const auto asked = std::exchange(found->second.by_any_way, std::nullopt);
  const ServerId used = context_->transport.relay(from);
  if (overdue(found->second.directly) && (used == 0 || used == via || (asked && overdue(*asked))))
    context_->transport.use_relay(from, via, now + context_->timing().longest_round_trip());
}

}  // namespace sc::quorum
