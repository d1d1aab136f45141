#include "machines/hosts.h"

#include <thread>

#include <unistd.h>

#include "platform/clock/software_clocks.h"
#include "run/census.h"
#include "run/true_clock.h"

namespace sc::lab {

constexpr size_t kSpawnsPerWatch = 10;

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
    auto clock = HostClock::open(page, options.scopes());
    if (!clock) return tl::unexpected(clock.error());
    hosts_.push_back({page, std::move(*agent), std::move(*clock)});
    if (n % kSpawnsPerWatch == 0) watch_start();
  }
  const Duration deadline = true_now() + std::chrono::seconds{options.ready_s};
  for (Host& host : hosts_) {
    while (!host.clock.is_ready() && true_now() < deadline) {
      std::this_thread::sleep_for(kWatchEvery);
      watch_start();
    }
    auto view = PageView::open(host.page);
    if (!host.clock.is_ready() || !view) {
      const std::string log = read_file(folder_ / "log").value_or("");
      return fail("a host has no reading: {}\n{}",
                  spanclock_strerror(spanclock_wait_ready(host.clock.handle(), 0)),
                  log.substr(0, 500));
    }
    host.view = std::move(*view);
  }
  return read_page(hosts_.front().page).map([](const PageContents& page) { return page.slot.era; });
}

void MachineHosts::watch_start() {
  for (const Host& host : hosts_) {
    if (const auto span = host.clock.read(/*all_scopes=*/false).cluster().span)
      widest_at_start_ = std::max(widest_at_start_, span->half_width());
  }
}

std::optional<AgentReport> MachineHosts::report(size_t host) const {
  const auto& view = hosts_[host].view;
  auto notes = view ? notes_on(*view) : std::nullopt;
  if (!notes) return std::nullopt;
  return std::move(notes->report);
}

uint64_t MachineHosts::new_requests() {
  uint64_t all = 0;
  for (size_t host = 0; host < hosts_.size(); ++host) {
    if (const auto own = report(host)) all += own->counts.requests;
  }
  const uint64_t before = std::exchange(requests_, std::max(requests_, all));
  return requests_ - before;
}

}  // namespace sc::lab
