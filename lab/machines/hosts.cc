#include "machines/hosts.h"

#include <unistd.h>

#include "clock/software_clocks.h"
#include "run/census.h"
#include "run/true_clock.h"

namespace sc::lab {

MachineHosts::~MachineHosts() {
  hosts_.clear();
  std::error_code ignored;
  if (!folder_.empty()) remove_all(folder_, ignored);
}

Result<Era> MachineHosts::start(const MachineOptions& options) {
  std::string folder = "/dev/shm/spanclock-machine-XXXXXX";
  if (mkdtemp(folder.data()) == nullptr) return fail("can't make {}: {}", folder, last_error());
  folder_ = folder;
  auto clocks = SoftwareClocks::open_or_create(folder_ / "clocks", options.hosts);
  if (!clocks) return tl::unexpected(clocks.error());

  for (size_t n = 0; n < options.hosts; ++n) {
    const FilePath page = folder_ / std::to_string(n);
    std::vector<std::string> argv{sibling_program("spanclock-agent"), "--config", options.config,
                                  "--page", page};
    if (options.drift_ppm > 0) {
      clocks->set_rate(n, n % 2 == 0 ? options.drift_ppm : -options.drift_ppm);
      argv.insert(argv.end(), {"--software-clock", clocks->name(n)});
    }
    auto agent = Child::spawn(argv, {.output = folder_ / "log"});
    if (!agent) return tl::unexpected(agent.error());
    hosts_.push_back({page, std::move(*agent)});
  }
  const Duration deadline = true_now() + std::chrono::seconds{options.ready_s};
  for (Host& host : hosts_) {
    auto clock = HostClock::open(host.page, options.scopes());
    if (!clock) return tl::unexpected(clock.error());
    host.clock = std::move(*clock);
    int error = 0;
    for (const Scope scope : kScopes) {
      if (spanclock* handle = host.clock.handle(scope); handle != nullptr && error == 0)
        error = spanclock_wait_ready(handle, std::max(deadline - true_now(), 0ns).count());
    }
    auto view = PageView::open(host.page);
    if (error != 0 || !view) {
      const std::string log = read_file(folder_ / "log").value_or("");
      return fail("a host has no reading: {}\n{}", spanclock_strerror(error), log.substr(0, 500));
    }
    host.view = std::move(*view);
  }
  return read_page(hosts_.front().page).map([](const PageContents& page) { return page.slot.era; });
}

uint64_t MachineHosts::new_requests() {
  uint64_t all = 0;
  for (const Host& host : hosts_) {
    const auto own = host.view ? notes_on(*host.view) : std::nullopt;
    if (own) all += own->report.counts.requests;
  }
  const uint64_t before = std::exchange(requests_, std::max(requests_, all));
  return requests_ - before;
}

}  // namespace sc::lab
