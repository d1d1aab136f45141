#pragma once

// A writer's end of the stream. It keeps each payload until the merger has acknowledged it. After a
// fence or a lost connection, the merger's welcome says how many it has, and the rest get new ids.

#include <deque>
#include <random>

#include "link.h"

namespace stream {

// For one thread at a time.
class Sender {
 public:
  static constexpr auto kTickEvery = 1ms;

  Sender(const spanclk::Clock& clock, sockaddr_in merger)
      : writer_(clock), merger_(merger), hello_{Kind::hello} {
    std::random_device random;
    hello_.value = std::uniform_int_distribution<uint64_t>()(random);
    hello_.id.unique = scope_of(clock);
    dial();
  }

  void append(uint64_t payload) {
    unacked_.push_back(payload);
    stamp();
  }
  // All payloads but the last so many are in the stream.
  size_t unacked() const { return unacked_.size(); }
  uint64_t stamped_again() const { return stamped_again_; }

  // Sends the events so far, and then a watermark. Call it every kTickEvery, even when idle.
  void tick() {
    link_->receive();
    for (Message message; link_->take(message); heard_ = Steady::now()) hear(message);
    if (Steady::now() - heard_ > (link_->broken() ? kRedialAfter : kPatience)) dial();
    stamp();
    spanclock_id mark{};
    if (joined_ && spanclock_writer_watermark(writer_.handle(), &mark.time_ns) == SPANCLOCK_OK)
      link_->put({Kind::mark, spanclk::Id(mark)});
    link_->flush();
  }

 private:
  static constexpr Steady::duration kRedialAfter = 100ms;
  static constexpr Steady::duration kPatience = 1s;

  void dial() {
    const int fd = checked(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket");
    link_ = std::make_unique<Link>(fd);
    // A failure shows when it sends.
    std::ignore = connect(fd, reinterpret_cast<const sockaddr*>(&merger_), sizeof merger_);
    heard_ = Steady::now();
    say_hello();
  }

  void say_hello() {
    joined_ = false;
    link_->put(hello_);
  }

  void hear(const Message& message) {
    if (message.kind == Kind::unrelated)
      throw std::runtime_error("the merger reads the time of another cluster or scope");
    if (message.kind == Kind::fenced) {
      say_hello();
      return;
    }
    if (message.kind != Kind::welcome && message.kind != Kind::ack)
      throw std::runtime_error("what answers at that address is not a merger");
    if (message.value < acked_ || message.value > acked_ + sent_)
      throw std::runtime_error("the merger has lost count of this writer's events");
    for (; acked_ < message.value; ++acked_, --sent_) unacked_.pop_front();
    if (message.kind == Kind::welcome) {
      stamped_again_ += std::exchange(sent_, 0);
      joined_ = true;
    }
  }

  // While the clock refuses, payloads wait.
  void stamp() {
    for (spanclock_id id{}; joined_ && sent_ < unacked_.size(); ++sent_) {
      if (spanclock_writer_begin(writer_.handle(), last_ns_, &id, nullptr) != SPANCLOCK_OK) return;
      last_ns_ = id.time_ns;
      link_->put({Kind::event, spanclk::Id(id), unacked_[sent_]});
      writer_.end(spanclk::Id(id));
    }
  }

  spanclk::Writer writer_;
  int64_t last_ns_ = 0;  // ids rise by themselves only within one thread
  sockaddr_in merger_;
  Message hello_;
  std::unique_ptr<Link> link_;
  Steady::time_point heard_;
  bool joined_ = false;
  std::deque<uint64_t> unacked_;
  size_t sent_ = 0;  // of those, since the last welcome
  uint64_t acked_ = 0;
  uint64_t stamped_again_ = 0;
};

}  // namespace stream
