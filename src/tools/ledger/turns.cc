#include "tools/ledger/turns.h"

#include <fmt/core.h>

#include <future>
#include <system_error>
#include <thread>
#include <vector>

namespace sc::ledger {

void on_threads(unsigned workers, const std::function<void(unsigned worker)>& work) {
  bool all_exist = false;
  std::vector<std::jthread> threads;
  threads.reserve(workers);
  std::promise<void> gate;  // its end opens it too, before the threads are joined
  const std::shared_future<void> opened = gate.get_future();
  try {
    for (unsigned worker = 0; worker < workers; ++worker)
      threads.emplace_back([&, opened, worker] {
        opened.wait();
        if (all_exist) work(worker);
      });
  } catch (const std::system_error& error) {
    throw std::runtime_error(
        fmt::format("can't start {} threads: {}. Give fewer with --threads, or raise the limits on "
                    "processes and memory",
                    workers, error.code().message()));
  }
  all_exist = true;
  gate.set_value();
}

}  // namespace sc::ledger
