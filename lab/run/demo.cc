#include "run/demo.h"

#include <fstream>

#include "platform/os/process.h"
#include "run/run.h"

namespace sc::lab {
namespace {

constexpr int64_t kWaitTimeoutNs = Duration{1s}.count();

template <class... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
  fmt::print("{}\n", fmt::format(format, std::forward<Args>(args)...));
  std::fflush(stdout);
}

// A chain of trades, each on a host drawn at random. A host stamps its trade, writes it to its own
// file, and waits until the stamp is certainly past before the next host may trade.
void trade(const std::stop_token& stop, const Testbed& testbed, const Stampers& stampers,
           const std::vector<FilePath>& files, std::atomic<uint64_t>& trades) {
  std::vector<std::ofstream> ledgers(files.begin(), files.end());
  Random random = random_for(testbed.scenario().seed, "trades");
  while (!stop.stop_requested()) {
    const size_t index = random.below(ledgers.size());
    const auto host = static_cast<NodeId>(testbed.first_host() + index);
    spanclock* clock = stampers.clock_of(host);
    spanclock_span span{};
    if (spanclock_now(clock, &span) != SPANCLOCK_OK ||
        spanclock_wait_past(clock, span.latest_ns, kWaitTimeoutNs) != SPANCLOCK_OK) {
      continue;
    }
    ledgers[index]
        << fmt::format(
               R"({{"id":"trade-{0}","seq":{0},"host":"{1}","earliest_ns":{2},"latest_ns":{3}}})",
               ++trades, testbed.node(host).name, span.earliest_ns, span.latest_ns)
        << '\n';
  }
}

class Show : public Spectator {
 public:
  explicit Show(FilePath ledger_folder) : folder_(std::move(ledger_folder)) {}

  const std::vector<FilePath>& ledgers() const { return ledgers_; }

  void on_begin(const Testbed& testbed, const Stampers& stampers) override {
    for (NodeId host = testbed.first_host(); host < testbed.end(); ++host) {
      ledgers_.push_back(folder_ / (testbed.node(host).name + ".jsonl"));
    }
    trader_ = std::jthread(trade, std::cref(testbed), std::cref(stampers), std::cref(ledgers_),
                           std::ref(trades_));
    say("Every host can read the time. They now take turns to trade: stamp, wait out the");
    say("uncertainty, pass on. Each line has the widest interval that a site saw in that "
        "second.\n");
    std::string heading = "second  steerer";
    for (const Site& site : testbed.scenario().sites) heading += fmt::format("{:>13}", site.name);
    cut_off_ = testbed.scenario().sites.back().name;
    say("{}{:>15}   trades", heading, "within " + cut_off_);
  }

  void on_second(RunTime now, const Judge& judge) override {
    std::string widths;
    for (const Moment& site : judge.last_second()) {
      widths += fmt::format("{:>13}", fmt::format("±{:.3f} ms", site.max_of_all));
    }
    if (const auto own = judge.last_second(Scope::site); !own.empty())
      widths += fmt::format("{:>15}", fmt::format("±{:.3f} ms", own.back().max_of_all));
    say("{:>6}  {:<7}{} {:>8}", now / 1s, steerer_, widths, trades_.load());
  }

  void on_strike(const Strike& strike) override {
    if (strike.fault->action == Action::isolate) {
      say("        >>> {:.3f} s: {} {}", to_seconds(strike.ended.value_or(strike.began)), cut_off_,
          strike.ended ? "is back"
                       : "is cut off: cluster time widens there, and its own stays narrow");
    } else if (!strike.ended) {
      crash_ = strike.began;
      crashed_ = std::exchange(steerer_, "none");
      say("        >>> {:.3f} s: the steerer, {}, is killed with SIGKILL", to_seconds(strike.began),
          crashed_);
    } else {
      say("        >>> {:.3f} s: {} starts again, and follows", to_seconds(*strike.ended),
          crashed_);
    }
  }

  void on_event(const Node& server, RunTime at, const Event& event) override {
    if (event.kind != Event::Kind::frame_committed || event.epoch <= epoch_) return;
    epoch_ = event.epoch;
    steerer_ = server.name;
    if (const auto crash = std::exchange(crash_, std::nullopt)) {
      say("        >>> {:.3f} s: {} steers, in epoch {}, {:.0f} ms after the crash", to_seconds(at),
          server.name, epoch_, to_ms(at - *crash));
    }
  }

  void on_end() override { trader_ = {}; }

 private:
  FilePath folder_;
  std::vector<FilePath> ledgers_;
  std::atomic<uint64_t> trades_ = 0;
  std::jthread trader_;
  Epoch epoch_ = 0;
  std::string steerer_ = "none";
  std::string crashed_;
  std::string cut_off_;  // the last site
  std::optional<RunTime> crash_;
};

Result<> check_ledger(const std::vector<FilePath>& ledgers, Report& report) {
  say("\nEach trade must have a higher stamp than the one before, whichever host made it:");
  say("$ spanclock order --stamp-field latest_ns ledger/*.jsonl");
  std::vector<std::string> argv{sibling_program("spanclock"), "order", "--stamp-field",
                                "latest_ns"};
  argv.insert(argv.end(), ledgers.begin(), ledgers.end());
  return Child::spawn(argv).map([&](Child&& order) {
    if (const int code = order.wait().code) {
      report.failures.push_back(fmt::format("`spanclock order` ended with exit code {}", code));
    }
    say("\nThe lab checked every other read too, against this machine's own clock:");
  });
}

}  // namespace

Result<Report> run_demo(const RunOptions& options) {
  const auto scenario = parse_scenario(demo_scenario(), "demo.toml");
  if (!scenario) return tl::unexpected(scenario.error());
  const auto workspace = Workspace::create(options.keep);
  if (!workspace) return tl::unexpected(workspace.error());
  const FilePath folder = (*workspace)->disk() / "ledger";

  Site all;
  for (const Site& site : scenario->sites) {
    all.servers += site.servers;
    all.hosts += site.hosts;
  }
  say("Starting {} servers and {} hosts in {} sites, each a process on its own drifting clock.",
      all.servers, all.hosts, scenario->sites.size());
  Show show(folder);
  return make_folder(folder)
      .and_then([&] { return run_scenario(*scenario, options, **workspace, show); })
      .and_then([&](Report&& report) {
        return check_ledger(show.ledgers(), report).map([&] { return std::move(report); });
      });
}

}  // namespace sc::lab
