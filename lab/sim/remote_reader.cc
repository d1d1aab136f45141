#include "sim/remote_reader.h"

namespace sc::lab {

RemoteReader::RemoteReader(World& world, NodeId host,
                           const std::shared_ptr<const AgentSetup>& setup)
    : world_(world),
      host_(host),
      setup_(setup),
      random_(random_for(world.scenario.seed, "remote reads of " + world.nodes[host].name)),
      read_(setup->keys, setup->site, setup->seeds, scopes_.front(), random_()) {
  if (world.scenario.load.scopes) {
    scopes_.emplace_back("site");
    if (const Region* region = world.scenario.settings.region_of(setup->site))
      scopes_.push_back(region->name);
  }
  world.agenda.after(0ns, *this, kStart);
}

void RemoteReader::wake(uint32_t reason, uint32_t detail) {
  if (reason == kStart) {
    start();
  } else if (before_ && reason == kTimeout && detail == reads_) {
    read_.give_up(now());
    end();
  } else if (before_ && reason == kSilence && detail == waits_) {
    read_.on_silence(now(), outbox_);
    follow_up();
  }
}

void RemoteReader::start() {
  before_ = world_.remote_order.bounds();
  read_.set_keys(setup_->keys);
  read_.set_scope(scopes_[++reads_ % scopes_.size()]);
  read_.start(random_(), now(), outbox_);
  world_.agenda.after(world_.scenario.load.remote_timeout, *this, kTimeout, reads_);
  follow_up();
}

void RemoteReader::receive(const Packet& packet) {
  if (!before_) {
    read_.on_late_packet(packet.bytes, now());
    return;
  }
  read_.on_packet(packet.bytes, now(), outbox_);
  follow_up();
}

void RemoteReader::follow_up() {
  for (Outgoing& send : std::exchange(outbox_, {}))
    world_.network.send(host_, kPort, send.to, std::move(send.bytes));
  if (read_.result() || read_.lacks_scope()) {
    end();
  } else {
    world_.agenda.after(std::max(read_.due() - now(), 0ns), *this, kSilence, ++waits_);
  }
}

void RemoteReader::end() {
  const auto before = std::exchange(before_, std::nullopt);
  const auto& got = read_.result();
  const bool answered = got && got->span.half_width() <= got->era.refuse;
  if (answered && before) {
    const ScopeId id = got->scope == Scope::cluster ? kClusterScope : got->scope_id;
    world_.remote_order.on_remote_read({.node = host_,
                                        .at = world_.now(),
                                        .timescale = {got->era, got->scope, id},
                                        .span = got->span},
                                       *before);
  }
  ++(answered ? world_.counts->remote_reads : world_.counts->failed_remote_reads);
  const Duration mean_gap = scaled(1s, 1 / world_.scenario.load.remote_reads_per_s);
  world_.agenda.after(exponential(random_, mean_gap), *this, kStart);
}

}  // namespace sc::lab
