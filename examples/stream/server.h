#pragma once

// A Merger behind a TCP port. Threads share the sockets, whose system calls are most of the work,
// and take turns at the merger.

#include <sys/epoll.h>

#include <mutex>
#include <span>
#include <thread>

#include "merger.h"

namespace stream {

class Server {
 public:
  // Port 0 means any that is free.
  Server(const spanclk::Clock& clock, sockaddr_in at, Steady::duration patience, unsigned threads)
      : clock_(clock),
        merger_(scope_of(clock), patience),
        port_fd_(tcp::listen_at(at, SOCK_NONBLOCK)),
        address_(at) {
    socklen_t size = sizeof address_;
    checked(getsockname(port_fd_, reinterpret_cast<sockaddr*>(&address_), &size), "getsockname");
    while (polls_.size() < threads) polls_.push_back(checked(epoll_create1(0), "epoll_create1"));
    for (const int poll : polls_)
      threads_.emplace_back([this, poll](const std::stop_token& stop) { serve(poll, stop); });
  }
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server() {
    threads_.clear();
    for (const int poll : polls_) close(poll);
    close(port_fd_);
  }

  sockaddr_in address() const { return address_; }

  // The next piece of the stream, which may be empty. Call it in a loop: it also takes in new
  // writers.
  std::vector<Event> next() {
    std::this_thread::sleep_for(50us);
    for (int fd = 0; (fd = accept4(port_fd_, nullptr, nullptr, SOCK_NONBLOCK)) >= 0;) {
      epoll_event readable{.events = EPOLLIN, .data = {.fd = fd}};
      checked(epoll_ctl(polls_[accepted_++ % polls_.size()], EPOLL_CTL_ADD, fd, &readable),
              "epoll_ctl");
    }
    const auto span = clock_.try_now();
    if (!span) return {};
    std::unique_lock lock = lock_merger();
    std::vector<Event> events = merger_.release(span->earliest - 1ns, Steady::now());
    lock.unlock();
    std::ranges::sort(events, {}, &Event::id);
    return events;
  }

  // Stops taking events, and gives the rest of the stream. Call no `next` after it.
  std::vector<Event> finish() {
    threads_.clear();
    std::vector<Event> events = merger_.release_all();
    std::ranges::sort(events, {}, &Event::id);
    // They should be past, like all the others. But a clock that refuses must not lose them.
    if (!events.empty())
      std::ignore = spanclock_wait_past(clock_.handle(),
                                        events.back().id.time.time_since_epoch().count(), 1s / 1ns);
    return events;
  }

 private:
  struct Connection : Link {
    using Link::Link;
    Merger::Session session;
  };

  // A turn at the merger takes a few microseconds, and waking a thread that slept for it takes
  // hundreds.
  std::unique_lock<std::mutex> lock_merger() {
    std::unique_lock lock(mutex_, std::defer_lock);
    for (const auto until = Steady::now() + 100us; Steady::now() < until;)
      if (lock.try_lock()) return lock;
    lock.lock();
    return lock;
  }

  void serve(int poll, const std::stop_token& stop) {
    std::unordered_map<int, Connection> connections;
    std::array<epoll_event, 16> room{};
    while (!stop.stop_requested()) {
      const auto ready =
          std::span(room).first(std::max(epoll_wait(poll, room.data(), room.size(), 100), 0));
      const auto connection_of = [&](const epoll_event& event) -> Connection& {
        const int fd = event.data.fd;
        return connections.try_emplace(fd, fd).first->second;
      };
      for (const epoll_event& event : ready) connection_of(event).receive();
      std::unique_lock lock = lock_merger();
      for (const epoll_event& event : ready) answer(connection_of(event));
      lock.unlock();
      for (const epoll_event& event : ready) {
        connection_of(event).flush();
        if (connection_of(event).broken()) connections.erase(int{event.data.fd});
      }
      // Lets a batch gather. Being woken for each packet would cost more than reading it.
      if (ready.size() < room.size()) std::this_thread::sleep_for(50us);
    }
  }

  void answer(Connection& connection) {
    const Steady::time_point now = Steady::now();
    for (Message message; connection.take(message);)
      if (const auto reply = merger_.hear(connection.session, message, now)) connection.put(*reply);
  }

  const spanclk::Clock& clock_;
  std::mutex mutex_;
  Merger merger_;
  int port_fd_;
  sockaddr_in address_;
  size_t accepted_ = 0;
  std::vector<int> polls_;
  std::vector<std::jthread> threads_;
};

}  // namespace stream
