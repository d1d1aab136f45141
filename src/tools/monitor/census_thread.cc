#include "tools/monitor/census_thread.h"

#include "platform/os/threads.h"

namespace sc {
namespace {

constexpr int kNiceSteps = 8;
constexpr Duration kIdlePeriod = 250ms;

}  // namespace

CensusThread::CensusThread(std::function<std::optional<CensusTarget>()> target)
    : target_(std::move(target)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

std::shared_ptr<const Census> CensusThread::latest() const {
  const std::lock_guard lock(mutex_);
  return latest_;
}

void CensusThread::run(const std::stop_token& stop) {
  name_this_thread("census");
  lower_this_thread(kNiceSteps);
  std::condition_variable_any stopped;
  while (!stop.stop_requested()) {
    std::shared_ptr<const Census> fresh;
    const auto start = std::chrono::steady_clock::now();
    const auto target = target_();
    if (auto census = target ? take_census(*target) : fail("none is wanted")) {
      fresh = std::make_shared<const Census>(std::move(*census));
    }
    const Duration rest =
        std::max<Duration>(kPeriod, 4 * (std::chrono::steady_clock::now() - start));
    std::unique_lock lock(mutex_);
    latest_.swap(fresh);
    stopped.wait_for(lock, stop, target ? rest : kIdlePeriod, [] { return false; });
  }
}

}  // namespace sc
