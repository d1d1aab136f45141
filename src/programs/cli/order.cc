// `spanclock order`: its options, and the exit code for each answer. The work is in
// src/tools/ledger.

#include "tools/ledger/order.h"

#include <unistd.h>

#include <map>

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

Exit codes: 0 proved, or before; 1 contradicted, or after; 2 bad input;
3 unproved, uncertain or unrelated.)";

struct OrderOptions {
  ledger::Options ledger;
  std::optional<std::pair<std::string, std::string>> pair;
  bool allow_unproved = false;
  bool json = false;
};

void run_order(const OrderOptions& options) {
  ledger::Options input = options.ledger;
  if (input.paths.empty() && isatty(STDIN_FILENO) == 1)
    stop(ExitCode::bad_input, "name the ledger's files, or pipe it in");
  if (input.paths.empty()) input.paths = {"-"};

  const auto show = [&](const auto& answer) {
    print(options.json ? ledger::to_json(answer) : ledger::to_text(answer));
  };
  Verdict verdict{};
  bool unlisted = false;  // such an event could hide a contradiction
  if (options.pair) {
    const auto claim =
        or_reject(ledger::check_pair(input, options.pair->first, options.pair->second));
    show(claim);
    verdict = claim.verdict;
    unlisted = claim.any_is(ledger::Trust::unlisted);
  } else {
    const auto findings = or_reject(ledger::check_order(input));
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
  static const std::map<std::string, By> kBys{
      {"seq", By::seq}, {"after", By::after}, {"file", By::file}};
  command
      .add_option_function<std::string>(
          "--by", [&input](const std::string& word) { input.by = kBys.at(word); },
          "Where the claimed order comes from")
      ->type_name("")
      ->check(CLI::IsMember(kBys))
      ->excludes(pair);
  command.add_flag("--allow-unproved", options.allow_unproved,
                   "Exit 0 unless contradicted, unrelated or outside a --doubtful list");
  add_value(command, "--doubtful", "FILE", input.doubtful_paths,
            "What `spanclock doubtful` printed on every host")
      ->allow_extra_args(false);
  add_value(command, "--examples", "N", input.examples,
            "Show this many claims of each kind that failed")
      ->capture_default_str()
      ->check(between(0, 100'000));
  add_value(command, "--threads", "N", input.threads, "[the cores, up to 8]")
      ->check(between(1, 256));
  command
      .add_option_function<size_t>(
          "--memory-mib", [&input](size_t mib) { input.memory_bytes = mib << 20; },
          "For sorting; the rest goes to $TMPDIR")
      ->type_name("N")
      ->default_str(std::to_string(input.memory_bytes >> 20))
      ->transform(decimal())
      ->check(between(16, 1e6));
  add_json_flag(command, options.json);
  add_field_names(command, input);
}

}  // namespace sc::cli
