// Many real agents in one process, for machines that can't hold a process for each host. Each has
// its own socket, clock and page. Only killing and pausing are acted out, not signalled.

#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <set>
#include <utility>

#include "common/base/check.h"
#include "platform/os/signals.h"
#include "programs/agent_daemon/driver.h"
#include "run/block.h"
#include "run/true_clock.h"

namespace sc::lab {
namespace {

class Pack : public SlotKeeper {
 public:
  using SlotKeeper::SlotKeeper;

  Result<> run() {
    Result<> done = obey();
    while (done) {
      // It naps as the agent's own process does. A reply that woke it would cost its sender, a
      // server on this machine, more than half as much again.
      const Duration nap = std::exchange(nap_, 0ns);
      std::array<pollfd, 2> fds{
          {{nap > 0ns ? -1 : sockets_.get(), POLLIN}, {signals_.fd(), POLLIN}}};
      wait_for(fds, nap > 0ns ? nap : until_timer());
      if (fds[1].revents != 0) {
        if (signals_.next() == SIGTERM) break;
        done = obey();
      }
      std::array<epoll_event, 64> ready{};
      const int count = epoll_wait(sockets_.get(), ready.data(), ready.size(), 0);
      for (int n = 0; n < count; ++n) step(ready[n].data.u64, &AgentDriver::on_readable);
      for (size_t n = 0; n < ready.size() && is_timer_due(); ++n) {
        step(timers_.begin()->second, &AgentDriver::on_timer);
      }
      if (count == std::ssize(ready) || is_timer_due()) nap_ = 0ns;
    }
    return done;
  }

 private:
  struct Packed {
    std::unique_ptr<AgentDriver> driver;
    Duration due{};
  };

  Duration until_timer() const {
    return timers_.empty() ? 1h : timers_.begin()->first - true_now();
  }
  bool is_timer_due() const { return until_timer() <= 0ns; }

  void step(size_t index, void (AgentDriver::*event)()) {
    Packed& agent = agents_[index];
    (*agent.driver.*event)();
    nap_ = std::max(nap_, agent.driver->nap());
    timers_.erase({agent.due, index});
    agent.due = true_now() + agent.driver->until_timer();
    timers_.insert({agent.due, index});
  }

  void stop(size_t index) override {
    unwatch(index);
    agents_[index].driver.reset();
  }

  Result<> start(size_t index) override {
    const auto open = [](const AgentConfig& config) { return AgentDriver::open(config); };
    return load_agent_config(config_file(index)).and_then(open).map([&](auto driver) {
      agents_[index].driver = std::move(driver);
      slot(index).process = getpid();
    });
  }

  void set_paused(size_t index, bool paused) override {
    unwatch(index);
    if (paused) return;
    Packed& agent = agents_[index];
    epoll_event event{EPOLLIN, {.u64 = index}};
    check(epoll_ctl(sockets_.get(), EPOLL_CTL_ADD, agent.driver->fd(), &event) == 0,
          "an agent's socket can be watched");
    agent.due = true_now();
    timers_.insert({agent.due, index});
  }

  Result<> reload_keys(size_t index) override {
    return load_agent_config(config_file(index)).and_then([&](const AgentConfig& config) {
      return agents_[index].driver->reload(config);
    });
  }

  void unwatch(size_t index) {
    const Packed& agent = agents_[index];
    timers_.erase({agent.due, index});
    epoll_ctl(sockets_.get(), EPOLL_CTL_DEL, agent.driver->fd(), nullptr);
  }

  Signals signals_{kSlotSignal, SIGTERM};
  Fd sockets_{epoll_create1(EPOLL_CLOEXEC)};  // of the agents that run
  std::vector<Packed> agents_{size()};
  std::set<std::pair<Duration, size_t>> timers_;
  Duration nap_{};
};

}  // namespace

Result<> run_pack(const Block& block) {
  return block.map_slots().and_then([&](const auto& slots) { return Pack(block, slots).run(); });
}

}  // namespace sc::lab
