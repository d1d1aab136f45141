#include "library/feeds/feeds.h"

#include "library/feeds/ntp.h"
#include "library/feeds/segments.h"
#include "library/reader/c_types.h"
#include "platform/clock/machine.h"
#include "platform/clock/mapping.h"
#include "platform/os/log.h"
#include "platform/os/server_mark.h"
#include "platform/os/threads.h"
#include "platform/os/udp.h"
#include "platform/page/page.h"

namespace sc {
namespace {

// Also how long a fast slew or a refusal can go unnoticed.
constexpr Duration kSegmentPeriod = 20ms;

class FeedLoop {
 public:
  static Result<FeedLoop> open(const FeedOptions& options) {
    FeedLoop loop;
    loop.page_ = options.page;
    if (const int error = loop.open_page(); error != SPANCLOCK_OK)
      return fail("can't read {}: {}", loop.page_, spanclock_strerror(error));
    if (options.ntp) {
      auto socket = UdpSocket::open(*options.ntp);
      if (!socket) return fail("can't serve NTP: {}", socket.error());
      loop.ntp_ = std::move(*socket);
    }
    if (!options.clockbound_dir.empty())
      loop.segments_ = TRY(Segments::open(options.clockbound_dir));
    return loop;
  }

  void run(int stop_fd) {
    std::array<pollfd, 3> fds{
        {{stop_fd, POLLIN}, {ntp_ ? ntp_->fd() : -1, POLLIN}, {wall_steps_.fd(), POLLIN}}};
    const auto& [stop, request, step] = fds;
    judge_.next(sample());  // so that the first write needn't say "unknown"
    while (stop.revents == 0) {
      wait_for(fds, segments_ ? std::optional(kSegmentPeriod) : std::nullopt);
      if (step.revents != 0) wall_steps_.clear();
      if (faults_ != Mapping::faults()) open_page();
      if (segments_) write_segments();
      if (request.revents != 0) answer_ntp();
    }
  }

 private:
  int open_page() {
    const uint64_t faults = Mapping::faults();
    spanclock* clock = nullptr;
    if (const int error = spanclock_open(page_.c_str(), &clock); error != SPANCLOCK_OK)
      return error;
    clock_.reset(clock);
    faults_ = faults;
    return SPANCLOCK_OK;
  }

  void write_segments() {
    const auto written = segments_->write(judge_.next(sample()));
    if (!std::exchange(failing_, !written) && !written) write_log(Level::error, written.error());
  }

  SegmentSample sample() {
    spanclock_reading now{};
    if (spanclock_read(clock_.get(), &now) == SPANCLOCK_OK && now.timescale.era != era_.id)
      era_ = read_page(page_).map([](const auto& page) { return page.slot.era; }).value_or(Era{});
    SegmentSample sample{system_clock(CLOCK_MONOTONIC_COARSE), system_clock(CLOCK_MONOTONIC_RAW)};
    const int error = sample_wall(clock_.get(), sample.wall);
    sample.raw_after = system_clock(CLOCK_MONOTONIC_RAW);
    if (error == SPANCLOCK_OK && era_.id != 0 && era_.id == now.timescale.era) sample.era = era_;
    return sample;
  }

  // Cluster time leans toward the servers' wall clocks. If those followed it, nothing would.
  bool beside_a_server(uint64_t cluster) {
    const bool found = server_runs_here(cluster);
    if (found && !std::exchange(warned_, true))
      log(Level::warning, "not serving NTP, because a server of this cluster runs on this machine");
    return found;
  }

  void answer_ntp() {
    for (const Received& request : ntp_->receive(requests_)) {
      spanclock_reading now{};
      if (spanclock_read(clock_.get(), &now) != SPANCLOCK_OK) continue;
      const auto reply = ntp_reply(request.bytes, span_of(now.span));
      if (reply && !beside_a_server(now.timescale.cluster)) ntp_->send(request.from, *reply);
    }
  }

  std::string page_;
  std::unique_ptr<spanclock, decltype(&spanclock_close)> clock_{nullptr, spanclock_close};
  uint64_t faults_ = 0;  // of the process, when that was opened
  std::optional<UdpSocket> ntp_;
  ReceiveBuffer requests_{4};
  bool warned_ = false;
  std::optional<Segments> segments_;
  bool failing_ = false;
  WallStepAlarm wall_steps_;
  SegmentJudge judge_;
  Era era_;
};

}  // namespace

Result<std::unique_ptr<Feeds>> Feeds::start(const FeedOptions& options) {
  if (!options.ntp && options.clockbound_dir.empty()) return nullptr;
  FeedLoop opened = TRY(FeedLoop::open(options));
  std::unique_ptr<Feeds> feeds(new Feeds);
  feeds->thread_ = std::thread([loop = std::move(opened), stop = feeds->stop_.fd()]() mutable {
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
