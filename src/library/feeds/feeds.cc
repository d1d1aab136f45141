#include "library/feeds/feeds.h"

#include <netinet/in.h>

#include "library/feeds/ntp.h"
#include "library/feeds/segments.h"
#include "library/reader/c_types.h"
#include "platform/clock/machine.h"
#include "platform/os/log.h"
#include "platform/os/server_mark.h"
#include "platform/os/threads.h"
#include "platform/os/udp.h"
#include "platform/page/page.h"

namespace sc {
namespace {

constexpr Duration kBetweenTries = 100ms;
// For a server's mark. That lists all of the machine's Unix sockets, and anyone can ask for NTP.
constexpr Duration kBetweenLooks = 1s;

// Logs when something begins to fail, and when it works again.
class Trouble {
 public:
  explicit Trouble(const char* what) : what_(what) {}

  void note(const Result<>& result) {
    if (std::exchange(failing_, !result) == !result) return;
    if (result) log(Level::info, "can {} again", what_);
    if (!result) log(Level::error, "can't {}, and will keep trying: {}", what_, result.error());
  }

 private:
  const char* what_;
  bool failing_ = false;
};

class FeedLoop {
 public:
  explicit FeedLoop(FeedOptions options) : options_(std::move(options)) { open_missing(); }

  void run(int stop_fd) {
    std::array<pollfd, 3> fds{{{stop_fd, POLLIN}, {-1, POLLIN}, {wall_steps_.fd(), POLLIN}}};
    auto& [stop, request, step] = fds;
    judge_.next(sample());  // so that the first write needn't say "unknown"
    while (stop.revents == 0) {
      const bool complete = open_missing();
      request.fd = ntp_ ? ntp_->fd() : -1;
      wait_for(fds, segments_ || !complete ? std::optional(kSegmentPeriod) : std::nullopt);
      if (step.revents != 0) wall_steps_.clear();
      const auto bound = options_.clockbound_dir.empty() ? std::nullopt : judge_.next(sample());
      if (segments_) writing_.note(segments_->write(bound));
      if (request.revents != 0) answer_ntp();
    }
  }

 private:
  // Returns whether nothing was missing.
  bool open_missing() {
    const bool wants_ntp = options_.ntp && !ntp_;
    const bool wants_segments = !options_.clockbound_dir.empty() && !segments_;
    if (clock_ && !wants_ntp && !wants_segments) return true;
    const Duration now = system_clock(CLOCK_MONOTONIC);
    if (now < next_try_) return false;
    next_try_ = now + kBetweenTries;
    if (!clock_) reading_.note(open_page());
    if (wants_ntp) {
      serving_.note(UdpSocket::open(*options_.ntp, {.sharing = Sharing::first}).map([&](auto ntp) {
        ntp_ = std::move(ntp);
      }));
    }
    if (wants_segments) {
      writing_.note(Segments::open(options_.clockbound_dir).map([&](auto segments) {
        segments_ = std::move(segments);
      }));
    }
    return false;
  }

  Result<> open_page() {
    spanclock* clock = nullptr;
    if (const int error = spanclock_open(options_.page.c_str(), &clock); error != SPANCLOCK_OK)
      return fail("{}", spanclock_strerror(error));
    clock_.reset(clock);
    return {};
  }

  SegmentSample sample() {
    spanclock_reading now{};
    if (spanclock_read(clock_.get(), &now) == SPANCLOCK_OK && now.timescale.era != era_.id)
      era_ = read_page(options_.page)
                 .map([](const auto& page) { return page.slot.era; })
                 .value_or(Era{});
    const bool known = era_.id != 0 && era_.id == now.timescale.era;
    return SegmentSample::take(clock_.get(), known ? std::optional(era_) : std::nullopt);
  }

  // Cluster time leans toward the servers' wall clocks. If those followed it, nothing would.
  void look_for_a_server(uint64_t cluster) {
    const auto looked = server_runs_here(cluster, options_.servers_folder);
    next_look_ = system_clock(CLOCK_MONOTONIC) + kBetweenLooks;
    looking_.note(looked.map([](bool) {}));
    const bool found = looked.value_or(false);
    if (std::exchange(beside_a_server_, found) != found && found)
      log(Level::warning, "not serving NTP, because a server of this cluster runs on this machine");
  }

  void answer_ntp() {
    for (const Received& request : ntp_->receive(requests_)) {
      spanclock_reading now{};
      if (spanclock_read(clock_.get(), &now) != SPANCLOCK_OK) continue;
      if (!beside_a_server_.has_value()) look_for_a_server(now.timescale.cluster);
      const auto reply = ntp_reply(request.bytes, span_of(now.span));
      if (reply && beside_a_server_ == false) ntp_->send(request.from, *reply);
      // Later looks come after the reply, which they would make late.
      if (system_clock(CLOCK_MONOTONIC) >= next_look_) look_for_a_server(now.timescale.cluster);
    }
  }

  FeedOptions options_;
  Duration next_try_ = Duration::min();
  std::unique_ptr<spanclock, decltype(&spanclock_close)> clock_{nullptr, spanclock_close};
  std::optional<UdpSocket> ntp_;
  ReceiveBuffer requests_{4};
  std::optional<bool> beside_a_server_;  // nothing before the first look
  Duration next_look_ = Duration::min();
  std::optional<Segments> segments_;
  Trouble reading_{"read the page for the feeds"};
  Trouble serving_{"serve NTP"};
  Trouble looking_{"tell whether a server runs on this machine"};
  Trouble writing_{"publish ClockBound's segments"};
  WallStepAlarm wall_steps_;
  SegmentJudge judge_;
  Era era_;
};

}  // namespace

std::unique_ptr<Feeds> Feeds::start(const FeedOptions& options) {
  if (!options.ntp && options.clockbound_dir.empty()) return nullptr;
  if (options.ntp && options.ntp->port >= IPPORT_RESERVED) {
    log(Level::warning,
        "any user can take the NTP port {} while the agent is down, and then set this machine's "
        "clock; choose one below {}, unless `spanclock hold-ports` runs",
        options.ntp->port, int{IPPORT_RESERVED});
  }
  std::unique_ptr<Feeds> feeds(new Feeds);
  feeds->thread_ = std::thread([loop = FeedLoop(options), stop = feeds->stop_.fd()]() mutable {
    name_this_thread("feeds");
    loop.run(stop);
  });
  return feeds;
}

Feeds::~Feeds() {
  stop_.wake();
  if (thread_.joinable()) thread_.join();
}

}  // namespace sc
