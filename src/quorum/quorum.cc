#include "quorum/quorum.h"

#include "quorum/admin_handler.h"
#include "quorum/moves.h"
#include "quorum/waits.h"

namespace sc {
namespace quorum {

// The parts, and the steps before and after each event.
class Node {
 public:
  Node(const ServerSetup& setup, LocalTime now)
      : context(setup),
        election(context, setup.seeds),
        admin(context, election),
        moves(context, election, setup.self),
        last_event_(now),
        healthy_at_(now) {
    if (!context.store.obstacle()) context.notice(context.store.account());
  }

  // Time past the timer that was asked for is time in which this process didn't run.
  Duration awake_since_event(LocalTime now) const {
    const Duration elapsed = std::max(now - last_event_, 0ns);
    return std::min(elapsed, sleep_);
  }

  void begin(LocalTime now) {
    const Duration awake = awake_since_event(now);
    context.now += awake;
    context.store.count_frameless(context.store.frameless() + awake);
    last_event_ = std::max(last_event_, now);
  }

  void finish(Actions& out) {
    Store& store = context.store;
    if (!store.obstacle()) {
      moves.advance();
      election.advance();
    }
    if (store.obstacle() && !std::exchange(obstacle_told_, true)) {
      if (election.leader()) election.resign(0, store.obstacle()->why);
      context.notice(store.obstacle()->why);
    }
    context.keep_watch();
    store.flush(context.now, out);
    context.transport.flush(out);
    std::ranges::move(context.events, std::back_inserter(out.events));
    context.events.clear();
    if (store.seated() && election.steerer() != 0) healthy_at_ = last_event_;
    // A pause of this process passes for the silence of others only up to the next timer, so that
    // is never far off. The extra eighth lets a heartbeat arrive first, which saves a wake-up.
    sleep_ = context.timing().heartbeat() * 9 / 8;
    if (store.obstacle()) return;
    const LocalTime due = std::min(election.next_timer(), store.next_timer());
    sleep_ = std::clamp(due - context.now, 0ns, sleep_);
  }

  LocalTime next_timer() const { return last_event_ + sleep_; }
  Duration unhealthy_for(LocalTime now) const { return std::max(now - healthy_at_, 0ns); }

  std::optional<Delivery> dispatch(Received& received) {
    const Origin& origin = received.origin;
    std::optional<Delivery> delivery;
    std::visit(
        [&]<class T>(T& message) {
          if constexpr (std::is_same_v<T, Carried>) {
            if (!election.accepts_from(message.history, origin) || !is_member(origin.server))
              return;
            delivery = {origin.server, std::move(message.body), origin.via != 0};
          } else if constexpr (std::is_same_v<T, ForwardedRequest>) {
            admin.on_request(message, origin);
          } else if constexpr (std::is_same_v<T, ForwardedReply>) {
            context.transport.reply_admin(message.client, message.reply);
          } else if constexpr (std::is_same_v<T, AddressClaim> ||
                               std::is_same_v<T, AddressChallenge>) {
            moves.on(message, origin);
          } else if constexpr (!std::is_same_v<T, Spread>) {  // those end in the transport
            election.on(message, origin);
          }
        },
        received.message);
    return delivery;
  }

  Leader& leader() {
    check(election.leader() != nullptr, "only the steerer writes the register");
    return *election.leader();
  }

  Context context;
  Election election;
  AdminHandler admin;
  Moves moves;

 private:
  bool is_member(ServerId server) const {
    return context.store.roster() && context.membership().on_roster(server);
  }

  LocalTime last_event_;
  LocalTime healthy_at_;  // when it last had a seat and a steerer
  Duration sleep_{};
  bool obstacle_told_ = false;
};

}  // namespace quorum

Quorum::Quorum(const ServerSetup& setup, LocalTime now)
    : node_(std::make_unique<quorum::Node>(setup, now)) {}
Quorum::Quorum(Quorum&& other) noexcept = default;
Quorum& Quorum::operator=(Quorum&& other) noexcept = default;
Quorum::~Quorum() = default;

Upcall Quorum::on_packet(const Incoming& packet, LocalTime now, Actions& out) {
  node_->begin(now);
  quorum::Transport& transport = node_->context.transport;
  Upcall upcall;
  if (const auto header = peek(packet.bytes); header && header->channel == Channel::admin_request) {
    const auto asked = transport.open_admin(packet);
    if (asked) node_->context.note_contact();
    if (asked && std::holds_alternative<AskStatus>(asked->request.ask)) {
      upcall.status_query = {packet.from, asked->request.nonce, asked->client.generation};
    } else if (asked) {
      node_->admin.on_request(*asked, std::nullopt);
    }
  } else if (auto received = transport.open(packet); received && !node_->context.store.obstacle()) {
    upcall.delivery = node_->dispatch(*received);
  }
  node_->finish(out);
  return upcall;
}

void Quorum::on_timer(LocalTime now, Actions& out) {
  node_->begin(now);
  node_->finish(out);
}

void Quorum::on_saved(uint64_t serial, bool succeeded, LocalTime now, Actions& out) {
  node_->begin(now);
  quorum::Context& context = node_->context;
  const bool was_failing = context.store.failing_since().has_value();
  context.store.on_saved(serial, succeeded, context.now);
  if (context.store.failing_since().has_value() != was_failing) {
    context.notice(was_failing ? "the disk works again" : "a save failed, and will be tried again");
  }
  node_->election.on_saved();
  node_->finish(out);
}

LocalTime Quorum::next_timer() const { return node_->next_timer(); }

void Quorum::set_keys(const ServerKeys& keys) { node_->context.transport.set_keys(keys); }

void Quorum::set_seeds(std::vector<Address> seeds) { node_->election.set_seeds(std::move(seeds)); }

void Quorum::set_wall(Duration wall) { node_->context.wall = wall; }

void Quorum::set_own_time(const OwnTimeNews& news) {
  quorum::Context& context = node_->context;
  context.own_time = news;
  if (!news.wall_estimate) return;
  context.store.set_wall_estimate(*news.wall_estimate);
  context.note_contact();  // a server that has kept its time counts as a host
}

void Quorum::hear_host(const HighWaterMark& heard, const HostClaim& claim) {
  quorum::Context& context = node_->context;
  context.note_contact();
  context.store.hear(heard);
  if (context.watcher) context.watcher->hear(claim, context.now);
}

// This advances nothing, so that the caller's standing can't change under it.
void Quorum::send(ServerId to, ByteView body, Route route, uint64_t tag, LocalTime /*now*/,
                  Actions& out) {
  check(body.size() <= kLargestBody, "a body is within its limit");
  quorum::Context& context = node_->context;
  const quorum::Packed message(
      quorum::Carried{context.store.head().history.brief(), {body.begin(), body.end()}});
  if (route == Route::direct) {
    context.transport.send(to, message, 0, tag);
  } else {
    context.transport.send_any(to, message, context.now);
  }
  context.transport.flush(out);
}

void Quorum::send_status(const StatusQuery& query, const ServerStatus& status, Actions& out) {
  node_->context.transport.reply_admin({query.from, query.generation}, {query.nonce, status});
  node_->context.transport.flush(out);
}

const std::shared_ptr<const Roster>& Quorum::roster() const {
  return node_->context.store.roster();
}

ChangeCount Quorum::changes() const {
  const quorum::ChangeHistory& history = node_->context.store.head().history;
  return {history.changes, history.saved, epoch()};
}

Standing Quorum::standing() const {
  const quorum::Store& store = node_->context.store;
  if (store.obstacle()) return Standing::catching_up;
  if (node_->election.leader()) return Standing::steering;
  if (!store.on_roster()) {
    const bool removed = store.roster() && store.state().was_member;
    return removed ? Standing::removed : Standing::catching_up;
  }
  if (!store.seated()) return Standing::catching_up;
  return node_->election.campaigning() ? Standing::candidate : Standing::following;
}

void Quorum::describe(ServerStatus& status) const {
  const Roster* roster = node_->admin.shown_roster();
  const quorum::Leader* leader = node_->election.leader();
  status.roster_version = roster != nullptr ? roster->version : 0;
  status.standing = leader != nullptr && !leader->established() ? Standing::candidate : standing();
}

Epoch Quorum::epoch() const { return node_->context.store.head().position.epoch; }

ServerId Quorum::steerer() const {
  return node_->context.store.obstacle() ? 0 : node_->election.steerer();
}

KeyStage Quorum::key_stage() const { return node_->context.transport.key_stage(); }

void Quorum::obstruct(Wait why, LocalTime now, Actions& out) {
  node_->begin(now);
  node_->context.store.obstruct(std::move(why));
  node_->finish(out);
}

std::optional<Wait> Quorum::wait(LocalTime now) const {
  auto wait = reason_to_wait(node_->context, node_->election);
  if (wait && wait->so_far == 0ns) wait->so_far = node_->unhealthy_for(now);
  return wait;
}

uint64_t Quorum::rejected_packets() const { return node_->context.transport.rejected(); }

uint64_t Quorum::histories_left() const { return node_->context.store.histories_left(); }

bool Quorum::contradicted() const { return node_->context.store.contradicted(); }

const Bytes& Quorum::payload() const { return node_->context.store.head().payload; }

uint64_t Quorum::payloads() const { return node_->context.store.payloads(); }

bool Quorum::payload_incomplete() const {
  return node_->context.store.head().loss != quorum::Loss::none;
}

bool Quorum::durable_payload_lost() const {
  return node_->context.store.head().loss == quorum::Loss::any;
}

Word Quorum::word() const { return node_->context.store.head().word; }

bool Quorum::stalled() const { return node_->context.stalled(); }

std::optional<Watch> Quorum::watch() const {
  const quorum::Leader* leader = node_->election.leader();
  return leader != nullptr ? leader->followers().watch() : node_->context.watch();
}

Outage::Cause Quorum::outage() const { return node_->election.outage(); }

Duration Quorum::frameless() const {
  const quorum::Leader* leader = node_->election.leader();
  return leader != nullptr ? leader->followers().frameless() : node_->context.store.frameless();
}

std::optional<ClusterTime> Quorum::wall_bound(uint64_t era) const {
  const quorum::Leader* leader = node_->election.leader();
  if (leader == nullptr || era != node_->context.own_time.era.id) return std::nullopt;
  return leader->followers().wall_bound();
}

ClusterTime Quorum::furthest_wall() const {
  const quorum::Leader* leader = node_->election.leader();
  return leader != nullptr ? leader->followers().furthest_wall() : ClusterTime{};
}

bool Quorum::settled() const {
  const quorum::Leader* leader = node_->election.leader();
  return leader != nullptr && leader->settled();
}

void Quorum::propose(Bytes payload, Durability durability, LocalTime now, Actions& out) {
  node_->begin(now);
  node_->leader().propose(std::move(payload), durability);
  node_->finish(out);
}

bool Quorum::payload_saved() const {
  const quorum::Leader* leader = node_->election.leader();
  return leader != nullptr && leader->payload_saved();
}

bool Quorum::responsive(ServerId server, Duration within, LocalTime now) const {
  const quorum::Leader* leader = node_->election.leader();
  if (!leader) return false;
  return server == node_->context.self ||
         leader->responsive(server, within - node_->awake_since_event(now));
}

}  // namespace sc
