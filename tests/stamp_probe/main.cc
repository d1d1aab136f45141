// Runs inside the machine of tests/cases/kit/emulated.py and nowhere else, since it slews the
// clock.
//   stamp_probe PACKETS SLEW_PPM CLOCK_SOURCE...
// It sends packets to itself and lets them wait. Meanwhile it slews the wall clock by up to that
// much either way, and changes between those clock sources. It prints how many packets it dated,
// how many of them too early, and how many exactly although they had waited.

#include <netinet/in.h>
#include <sys/timex.h>

#include <fstream>
#include <thread>

#include "common/base/check.h"
#include "common/base/number.h"
#include "common/base/random.h"
#include "platform/clock/clock.h"
#include "platform/os/files.h"
#include "platform/os/udp.h"

namespace sc {
namespace {

class Probe {
 public:
  Probe(int64_t slew_ppm, std::vector<std::string> sources)
      : slew_ppm_(slew_ppm), sources_(std::move(sources)) {
    change_source();
  }

  void try_packet() {
    // Opposite slews of the same length leave no trace in the samples around them.
    const int64_t ppm = random_.below(2) == 0 ? slew_ppm_ : -slew_ppm_;
    const Duration length =
        500us + Duration{random_.below(random_.below(4) == 0 ? 9'000'000 : 1'000'000)};
    const Instant began = clock_.read().instant;
    maybe_slew(ppm);
    pass(length);
    const auto before = clock_.glance();
    socket_.send(socket_.local(), Bytes{1});
    const auto after = clock_.glance();
    maybe_slew(-ppm);
    pass(length);
    maybe_slew(0);
    const auto packets = socket_.receive(buffer_);
    if (clock_.read().instant.oscillator != began.oscillator || !before || !after ||
        packets.empty())
      return;
    const LocalTime arrival = clock_.received(packets.front().stamp);
    ++dated_;
    early_ += arrival < before->ticks ? 1 : 0;
    exact_ += arrival <= after->ticks ? 1 : 0;
  }

  void print() const { fmt::print("{} {} {}\n", dated_, early_, exact_); }

 private:
  void maybe_slew(int64_t ppm) {
    if (slew_ppm_ == 0 || random_.below(2) == 0) return;
    timex change{.modes = ADJ_TICK, .tick = 10'000 + ppm / 100};  // in µs, a hundred to a second
    check(adjtimex(&change) >= 0, "the guest's clock can be slewed");
  }

  void change_source() {
    std::ofstream("/sys/devices/system/clocksource/clocksource0/current_clocksource")
        << sources_.at(random_.below(sources_.size()));
  }

  // Now and then another thread's clock takes a sample, which this one may borrow.
  void pass(Duration length) {
    if (sources_.size() > 1 && random_.below(20) == 0) change_source();
    std::this_thread::sleep_for(length / 2);
    if (random_.below(4) == 0) other_.now_after_packets(clock_.baseline());
    std::this_thread::sleep_for(length / 2);
  }

  int64_t slew_ppm_;
  std::vector<std::string> sources_;
  Random random_{1};
  Clock clock_ = Clock::open({}).value();
  ThreadClock other_ = clock_.for_thread();
  UdpSocket socket_ = UdpSocket::open(Address::v4(INADDR_LOOPBACK, 0), {.stamps = true}).value();
  ReceiveBuffer buffer_{1};
  int dated_ = 0;
  int early_ = 0;
  int exact_ = 0;
};

int run(const std::vector<std::string>& words) {
  const std::string boot = read_file("/proc/cmdline").value();
  if (words.size() < 3 || boot.find("spanclock_guest=1") == std::string::npos) return 2;
  Probe probe(parse_number<int64_t>(words[1]).value(), {words.begin() + 2, words.end()});
  for (auto left = parse_number<int64_t>(words[0]).value(); left > 0; --left) probe.try_packet();
  probe.print();
  return 0;
}

}  // namespace
}  // namespace sc

int main(int argc, char** argv) {
  try {
    return sc::run({argv + 1, argv + argc});
  } catch (const std::exception& error) {
    std::puts(error.what());
    return 2;
  }
}
