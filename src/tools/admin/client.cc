#include "tools/admin/client.h"

#include "common/base/vectors.h"
#include "platform/config/key_files.h"
#include "platform/config/node_config.h"
#include "platform/os/entropy.h"
#include "platform/os/resolve.h"

namespace sc {
namespace {

LocalTime steady_now() { return LocalTime{std::chrono::steady_clock::now().time_since_epoch()}; }

// A seed may be a load balancer, which gives each flow to one server, and that one may be dead or
// know nothing. So until a roster has come, an operation tries further source ports. It then keeps
// the one on which that came.
class Ports {
 public:
  explicit Ports(std::shared_ptr<CommandSocket> first) : ports_{{std::move(first)}} {}

  const std::shared_ptr<CommandSocket>& newest() const { return ports_.back().socket; }

  // Empties the queues, so that a pause of this process makes no server look silent.
  void receive(Operation& operation, const AdminKeys& keys, std::vector<Outgoing>& sends) {
    for (Port& port : ports_) {
      drain(port, operation, keys, sends);
      if (settled_ || !operation.has_roster()) continue;
      settled_ = true;
      ports_ = {Port(port)};
      return;
    }
    if (settled_ || steady_now() < next_port_ || ports_.size() == kMostPorts) return;
    next_port_ = steady_now() + kBetweenPorts;
    if (auto opened = CommandSocket::open()) ports_.push_back({std::move(*opened)});
  }

  void send(const Outgoing& outgoing, const AdminKeys& keys) const {
    for (const Port& port : ports_) {
      if (port.answered || port.socket == newest())
        port.socket->send(outgoing.to, outgoing.bytes, keys);
    }
  }

  void wait(Duration timeout) const {
    auto fds =
        mapped(ports_, [](const Port& port) { return pollfd{port.socket->fd(), POLLIN, 0}; });
    wait_for(fds, timeout);
  }

 private:
  static constexpr Duration kBetweenPorts = 250ms;
  static constexpr size_t kMostPorts = 12;

  struct Port {
    std::shared_ptr<CommandSocket> socket;
    bool answered = false;
  };

  void drain(Port& port, Operation& operation, const AdminKeys& keys,
             std::vector<Outgoing>& sends) {
    for (bool more = true; more;) {
      const auto batch = port.socket->receive(buffer_);
      for (const Received& packet : batch) {
        if (port.socket->take_pass(packet, keys)) operation.on_sign_of_life(steady_now());
        operation.on_packet(packet.bytes, steady_now(), sends);
        port.answered = true;
      }
      more = batch.size() == buffer_.capacity() && steady_now() <= operation.deadline();
    }
  }

  std::vector<Port> ports_;
  ReceiveBuffer buffer_{64};
  LocalTime next_port_ = steady_now() + kBetweenPorts;
  bool settled_ = false;
};

}  // namespace

Result<AdminTarget> load_admin_target(
    const Path& config_file, const std::function<std::vector<Address>(ClusterId)>& remembered) {
  const AdminConfig config = TRY(load_admin_config(config_file));
  AdminKeys keys = TRY(load_admin_keys(config.keys));
  auto [seeds, problems] = resolve_all(config.seeds);
  if (remembered) std::ranges::copy(remembered(keys.cluster), std::back_inserter(seeds));
  if (seeds.empty())
    return fail("{}: no seed resolves: {}", config_file.string(),
                problems.empty() ? "there are none" : problems.back());
  return AdminTarget{std::move(keys), std::move(seeds)};
}

AdminResult AdminClient::run(Goal goal, Duration timeout) {
  if (target_.keys.read_only && !std::holds_alternative<Look>(goal))
    return tl::unexpected(AdminError{AdminError::Kind::refused, kKeyIsReadOnly});
  auto socket = std::exchange(socket_, nullptr);
  if (!socket) {
    auto opened = CommandSocket::open();
    if (!opened) return tl::unexpected(AdminError{AdminError::Kind::no_answer, opened.error()});
    socket = std::move(*opened);
  }
  Ports ports(std::move(socket));
  Operation operation(target_, std::move(goal), random_u64(), steady_now(), timeout);
  std::vector<Outgoing> sends;
  while (true) {
    ports.receive(operation, target_.keys, sends);
    operation.on_timer(steady_now(), sends);
    if (const auto& result = operation.result()) {
      if (*result) {
        target_.learn_from(**result);
        socket_ = ports.newest();
      }
      return *result;
    }
    for (const Outgoing& outgoing : std::exchange(sends, {})) ports.send(outgoing, target_.keys);
    ports.wait(std::max(operation.next_timer() - steady_now(), 0ns));
  }
}

}  // namespace sc
