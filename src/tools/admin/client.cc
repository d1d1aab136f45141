#include "tools/admin/client.h"

#include "platform/config/key_files.h"
#include "platform/config/node_config.h"
#include "platform/os/entropy.h"
#include "platform/os/resolve.h"

namespace sc {
namespace {

LocalTime steady_now() { return LocalTime{std::chrono::steady_clock::now().time_since_epoch()}; }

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
  auto socket = std::exchange(socket_, nullptr);
  if (!socket) {
    auto opened = CommandSocket::open();
    if (!opened) return tl::unexpected(AdminError{AdminError::Kind::no_answer, opened.error()});
    socket = std::move(*opened);
  }
  ReceiveBuffer buffer(64);
  Operation operation(target_, std::move(goal), random_u64(), steady_now(), timeout);
  std::vector<Outgoing> sends;
  while (true) {
    // The queue is emptied first, so that a pause of this process makes no server look silent.
    for (auto batch = socket->receive(buffer); !batch.empty(); batch = socket->receive(buffer)) {
      for (const Received& packet : batch) {
        if (socket->take_pass(packet, target_.keys)) operation.on_sign_of_life(steady_now());
        operation.on_packet(packet.bytes, steady_now(), sends);
      }
      if (batch.size() < buffer.capacity() || steady_now() > operation.deadline()) break;
    }
    operation.on_timer(steady_now(), sends);
    if (const auto& result = operation.result()) {
      if (*result) {
        target_.learn_from(**result);
        socket_ = std::move(socket);
      }
      return *result;
    }
    for (const Outgoing& outgoing : sends) socket->send(outgoing.to, outgoing.bytes, target_.keys);
    sends.clear();
    wait_readable(socket->fd(), std::max(operation.next_timer() - steady_now(), 0ns));
  }
}

}  // namespace sc
