// `spanclock order`: its options, and the exit code for each answer. The work is in
// src/tools/ledger.

#include "tools/ledger/order.h"

#include <unistd.h>

#include <condition_variable>
#include <map>
#include <thread>

#include "programs/cli/arguments.h"
#include "tools/ledger/report.h"

namespace sc::cli {
namespace {

using ledger::By;
using ledger::Verdict;

constexpr const char* kDetails =
    R"(A ledger is JSON Lines or CSV, with a record such as this for each event:
  {"id": "t1", "host": "h1", "seq": 1, "earliest_ns": 100, "latest_ns": 108}
The claimed order is that of `seq` over all files; without that field, that of `after`
(the ids that an event followed); without either, that of each file's lines.
A record may name its span's `timescale`, and add spans in narrower scopes, as
`site_earliest_ns`, `site_latest_ns` and `site_timescale`, or the same with `region_`.
Commit stamps and ids have a serial order, which need not be the order in real time.

Exit codes: 0 proved, or before; 1 contradicted, or after; 2 bad input, or the check
or its output failed; 3 unproved, uncertain or unrelated.)";

struct OrderOptions {
  ledger::Options ledger;
  std::optional<std::pair<std::string, std::string>> pair;
  std::optional<std::string> pairs_path;
  bool join = false;
  bool allow_unproved = false;
  bool json = false;
};

// Keeps one line of the terminal up to date, from a second after the start. Then clears it.
void show_progress(const std::stop_token& done, const ledger::Progress& progress) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  int seconds = 0;
  while (
      !never.wait_for(lock, done, std::chrono::seconds(1), [&] { return done.stop_requested(); })) {
    const uint64_t read = progress.bytes_read;
    const uint64_t all = progress.bytes;
    const std::string share = all == 0 ? "" : fmt::format(" ({}%)", (read * 100 + all / 2) / all);
    std::fputs(
        fmt::format("\rChecking for {} s: {} MB read{}\x1b[K", ++seconds, read / 1'000'000, share)
            .c_str(),
        stderr);
  }
  if (seconds > 0) std::fputs("\r\x1b[K", stderr);
}

auto with_progress(const auto& work, ledger::Options options, const auto&... arguments) {
  ledger::Progress progress;
  options.progress = &progress;
  std::jthread shower;
  if (isatty(STDERR_FILENO) == 1) shower = std::jthread(show_progress, std::cref(progress));
  return work(options, arguments...);
}

std::vector<ledger::Question> questions_of(const OrderOptions& options,
                                           const ledger::Options& input) {
  if (options.pair) return {{options.pair->first, options.pair->second}};
  if (options.pairs_path == "-" &&
      std::ranges::count(input.paths, "-") + std::ranges::count(input.doubtful_paths, "-") > 0)
    stop(ExitCode::bad_input, "standard input is needed twice, but can be read only once");
  return or_reject(ledger::read_questions(*options.pairs_path));
}

void run_order(const OrderOptions& options) {
  ledger::Options input = options.ledger;
  if (input.paths.empty() && isatty(STDIN_FILENO) == 1)
    stop(ExitCode::bad_input, "name the ledger's files, or pipe it in");
  if (input.paths.empty()) input.paths = {"-"};

  const auto show = [&](const auto& answer) {
    print(options.json ? ledger::to_json(answer) : ledger::to_text(answer));
  };
  Verdict verdict = Verdict::proved;
  bool unlisted = false;  // such an event could hide a contradiction
  if (options.pair || options.pairs_path) {
    const auto claims =
        or_reject(with_progress(ledger::check_pairs, input, questions_of(options, input)));
    for (const ledger::Claim& claim : claims) {
      show(claim);
      verdict = std::max(verdict, claim.verdict);
      unlisted |= claim.any_is_unlisted();
    }
  } else if (options.join) {
    const auto joined = or_reject(ledger::join_reports(input.paths));
    show(joined);
    verdict = joined.verdict;
    unlisted = joined.unlisted > 0;
  } else {
    const auto findings = or_reject(with_progress(ledger::check_order, input));
    show(findings);
    verdict = findings.verdict();
    unlisted = findings.unlisted > 0;
  }
  if (verdict == Verdict::contradicted) throw Stop(ExitCode::failed);
  if (verdict == Verdict::unrelated ||
      (verdict == Verdict::unproved && (unlisted || !options.allow_unproved)))
    throw Stop(ExitCode::unavailable);
}

void add_field_names(CLI::App& command, ledger::Options& options) {
  const auto add = [&](const std::string& word, ledger::Field field, std::optional<By> implies) {
    const auto store = [&options, field, implies](const std::string& name) {
      options.names[field] = name;
      if (!options.by) options.by = implies;
    };
    return command.add_option_function<std::string>("--" + word + "-field", store)
        ->type_name("NAME")
        ->default_str(options.names[field])
        ->group("Names of fields");
  };
  add("id", ledger::kId, std::nullopt);
  add("host", ledger::kHost, std::nullopt);
  add("timescale", ledger::kTimescale, std::nullopt);
  add("seq", ledger::kSeq, By::seq);
  add("after", ledger::kAfter, By::after);
  add("earliest", ledger::kEarliest, std::nullopt);
  add("latest", ledger::kLatest, std::nullopt);
  add("stamp", ledger::kStamp, std::nullopt)
      ->description(
          "Commit stamps or ids: check their serial order, or with --pair give both orders");
}

}  // namespace

void add_order_command(CLI::App& app) {
  auto [command, options] = add_command(
      app, run_order,
      {"On a ledger", "order", "Say which event came first, or check a claimed order", kDetails});
  ledger::Options& input = options.ledger;
  add_value(command, "files", "FILE", input.paths,
            "The ledger's files; - or none is standard input");
  auto* pair = add_value(command, "--pair", "ID ID", options.pair,
                         "Did the first event come before the second?");
  auto* pairs = add_value(command, "--pairs", "FILE", options.pairs_path,
                          "The same for each row of two ids, in one pass")
                    ->excludes(pair);
  auto* join =
      command
          .add_flag("--join", options.join, "The files are --json reports on parts of one ledger")
          ->excludes(pair, pairs);
  static const std::map<std::string, By> kBys{
      {"seq", By::seq}, {"after", By::after}, {"file", By::file}};
  command
      .add_option_function<std::string>(
          "--by", [&input](const std::string& word) { input.by = kBys.at(word); },
          "Where the claimed order comes from")
      ->type_name("")
      ->check(CLI::IsMember(kBys))
      ->excludes(pair, pairs, join);
  command.add_flag("--allow-unproved", options.allow_unproved,
                   "Exit 0 unless contradicted, unrelated or outside a --doubtful list");
  add_value(command, "--doubtful", "FILE", input.doubtful_paths,
            "What `spanclock doubtful` printed on every host")
      ->allow_extra_args(false)
      ->excludes(join);
  add_value(command, "--examples", "N", input.examples,
            "Show this many claims of each kind that failed")
      ->capture_default_str()
      ->check(between(0, 100'000));
  add_value(command, "--threads", "N", input.threads, "[all the cores]")
      ->check(between(1, ledger::kMostThreads));
  command
      .add_option_function<size_t>(
          "--memory-mib", [&input](size_t mib) { input.memory_bytes = mib << 20; },
          "For merging; sorting puts the rest in $TMPDIR")
      ->type_name("N")
      ->default_str(std::to_string(input.memory_bytes >> 20))
      ->transform(decimal())
      ->check(between(16, 1e6));
  add_json_flag(command, options.json);
  add_field_names(command, input);
}

}  // namespace sc::cli
