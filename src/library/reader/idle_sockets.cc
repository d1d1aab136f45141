#include "library/reader/idle_sockets.h"

#include "library/reader/process_mark.h"

namespace sc {
namespace {

std::optional<FileId> id_behind(int fd) {
  struct stat status{};
  return fstat(fd, &status) == 0 ? std::optional{FileId::of(status)} : std::nullopt;
}

}  // namespace

KeptSocket::KeptSocket(UdpSocket socket)
    : socket_(std::move(socket)), id_(id_behind(socket_.fd())), process_(mark_process()) {}

KeptSocket::~KeptSocket() {
  if (!still_open()) socket_.abandon();
}

bool KeptSocket::still_open() const { return id_behind(socket_.fd()) == id_; }

bool KeptSocket::usable() const {
  return process_ != 0 && process_ == process_mark() && still_open();
}

IdleSockets::~IdleSockets() {
  for (const auto& slot : slots_) delete slot.load();
}

std::unique_ptr<KeptSocket> IdleSockets::take(const Address& local) {
  for (auto& slot : slots_) {
    std::unique_ptr<KeptSocket> idle(slot.exchange(nullptr));
    if (idle && idle->usable()) return idle;
  }
  auto opened = UdpSocket::open(local);
  return opened ? std::make_unique<KeptSocket>(std::move(*opened)) : nullptr;
}

void IdleSockets::put_back(std::unique_ptr<KeptSocket> socket) {
  for (auto& slot : slots_) {
    socket.reset(slot.exchange(socket.release()));
    if (!socket) return;
  }
}

}  // namespace sc
