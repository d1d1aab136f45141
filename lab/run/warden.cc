// The keeper whose agents are processes of their own: the real `spanclock-agent`.

#include "lan_shim/delays.h"
#include "platform/os/process.h"
#include "platform/os/signals.h"
#include "run/block.h"
#include "run/true_clock.h"

namespace sc::lab {
namespace {

class Warden : public SlotKeeper {
 public:
  using SlotKeeper::SlotKeeper;
  Warden(const Warden&) = delete;
  Warden& operator=(const Warden&) = delete;
  // All die at once, before the first is waited for.
  ~Warden() override {
    for (const Child& agent : agents_) agent.signal(SIGKILL);
  }

  Result<> run() {
    Result<> done = obey();
    while (done) {
      wait_readable(signals_.fd(), std::nullopt);
      if (signals_.next() == SIGTERM) break;
      done = obey();
      reap();
    }
    return done;
  }

 private:
  Result<> start(size_t index) override {
    agents_[index].wait();  // its last run holds the page until it is gone
    const SpawnOptions options{.output = log_file(index)};
    return Child::spawn({program_, "--config", config_file(index)}, options).map([&](Child agent) {
      slot(index).process = agent.pid();
      agents_[index] = std::move(agent);
    });
  }

  void stop(size_t index) override {
    slot(index).past_cpu_ns += cpu_time(slot(index).process.exchange(0)).count();
    agents_[index].signal(SIGKILL);
  }

  void set_paused(size_t index, bool paused) override {
    agents_[index].signal(paused ? SIGSTOP : SIGCONT);
  }

  Result<> reload_keys(size_t index) override {
    agents_[index].signal(SIGHUP);
    return {};
  }

  void reap() {
    if (!ended_child()) return;
    for (size_t index = 0; index < size(); ++index) {
      const auto exit = agents_[index].poll();
      if (exit && slot(index).process.exchange(0) != 0) slot(index).exit_code = exit->code + 1;
    }
  }

  Signals signals_{kSlotSignal, SIGCHLD, SIGTERM};
  std::string program_ = sibling_program(
      secure_getenv(kLanDelaysVariable) != nullptr ? "spanclock-lab-agent" : "spanclock-agent");
  std::vector<Child> agents_{size()};
};

}  // namespace

Result<> run_warden(const Block& block) {
  return block.map_slots().and_then([&](const auto& slots) { return Warden(block, slots).run(); });
}

}  // namespace sc::lab
