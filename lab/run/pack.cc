#include "run/pack.h"

#include <sys/epoll.h>

#include <array>
#include <set>

#include "agent_daemon/driver.h"
#include "os/signals.h"
#include "run/shared_array.h"
#include "run/true_clock.h"

namespace sc::lab {
namespace {

class Pack {
 public:
  Pack(std::shared_ptr<PackSlot> slots, const std::vector<std::string>& config_files)
      : slots_(std::move(slots)) {
    for (const std::string& file : config_files) agents_.push_back({file});
  }

  Result<> run() {
    Result<> done = obey();
    while (done) {
      std::array<pollfd, 2> fds{{{sockets_.get(), POLLIN}, {signals_.fd(), POLLIN}}};
      wait_for(fds, timers_.empty() ? 1h : std::max(timers_.begin()->first - true_now(), 0ns));
      if (fds[1].revents != 0 && signals_.next()) done = obey();
      std::array<epoll_event, 64> ready{};
      const int count = epoll_wait(sockets_.get(), ready.data(), ready.size(), 0);
      for (int n = 0; n < count; ++n) step(ready[n].data.u64, &AgentDriver::on_readable);
      for (size_t n = 0; n < ready.size() && is_timer_due(); ++n) {
        step(timers_.begin()->second, &AgentDriver::on_timer);
      }
    }
    return done;
  }

 private:
  struct Packed {
    std::string config_file;
    std::unique_ptr<AgentDriver> driver;
    Duration due{};
    uint32_t reloads = 0;
  };

  bool is_timer_due() const { return !timers_.empty() && timers_.begin()->first <= true_now(); }

  void step(size_t index, void (AgentDriver::*event)()) {
    Packed& agent = agents_[index];
    (*agent.driver.*event)();
    timers_.erase({agent.due, index});
    agent.due = true_now() + agent.driver->until_timer();
    timers_.insert({agent.due, index});
  }

  Result<> obey() {
    Result<> done;
    for (size_t index = 0; done && index < agents_.size(); ++index) {
      PackSlot& slot = slots_.get()[index];
      Packed& agent = agents_[index];
      if (const uint32_t wanted = slot.wanted; wanted != slot.done) {
        done = change(index, slot.done, wanted);
        slot.done = wanted;
      }
      const uint32_t reloads = slot.reloads;
      if (done && std::exchange(agent.reloads, reloads) != reloads && agent.driver) {
        done = load_agent_config(agent.config_file).and_then([&](const AgentConfig& config) {
          return agent.driver->reload(config);
        });
      }
    }
    return done;
  }

  Result<> change(size_t index, uint32_t from, uint32_t to) {
    Packed& agent = agents_[index];
    timers_.erase({agent.due, index});
    if (agent.driver) epoll_ctl(sockets_.get(), EPOLL_CTL_DEL, agent.driver->fd(), nullptr);
    if ((from & ~PackSlot::kPaused) != (to & ~PackSlot::kPaused)) agent.driver.reset();
    if (to == PackSlot::kDown) return {};
    if (!agent.driver) {
      auto opened = load_agent_config(agent.config_file).and_then(AgentDriver::open);
      if (!opened) return tl::unexpected(opened.error());
      agent.driver = std::move(*opened);
    }
    if ((to & PackSlot::kPaused) != 0) return {};
    epoll_event event{EPOLLIN, {.u64 = index}};
    if (epoll_ctl(sockets_.get(), EPOLL_CTL_ADD, agent.driver->fd(), &event) != 0) {
      return fail("epoll_ctl: {}", last_error());
    }
    timers_.insert({agent.due = true_now(), index});
    return {};
  }

  Signals signals_{kPackSignal};
  Fd sockets_{epoll_create1(EPOLL_CLOEXEC)};  // of the agents that run
  std::shared_ptr<PackSlot> slots_;
  std::vector<Packed> agents_;
  std::set<std::pair<Duration, size_t>> timers_;
};

}  // namespace

Result<> run_pack(const std::string& slot_file, const std::vector<std::string>& config_files) {
  return map_shared<PackSlot>(slot_file, config_files.size()).and_then([&](auto slots) {
    return Pack(std::move(slots), config_files).run();
  });
}

}  // namespace sc::lab
