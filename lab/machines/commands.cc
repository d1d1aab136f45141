#include "machines/commands.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>
#include <tuple>

#include "common/wire/codec.h"
#include "machines/machine.h"
#include "machines/verdict.h"
#include "platform/os/files.h"
#include "scenario/scenario.h"

namespace sc::lab {
namespace {

struct Arguments {
  MachineOptions machine;
  std::string record;
  std::vector<std::string> records;
  std::vector<std::tuple<std::string, int64_t, int64_t>> excused;
  double limit_ms = 5;
  std::string json;
};

int exit_code_of(const Result<Severity>& worst) {
  if (worst) return static_cast<int>(*worst);
  fmt::print(stderr, "spanclock-lab: {}\n", worst.error());
  return 2;
}

Result<Severity> record_machine(const Arguments& arguments) {
  const auto save = [&](const MachineRecord& record) {
    return replace_file(arguments.record, encode(record), Sync::none).map([&] {
      return std::ranges::all_of(record.scopes.all, &ScopeRecord::sound) ? Severity::none
                                                                         : Severity::wrong;
    });
  };
  // A misspelt folder should not cost a whole run.
  return save({}).and_then([&](Severity) { return run_machine(arguments.machine); }).and_then(save);
}

Result<Severity> give_verdict(const Arguments& arguments) {
  std::vector<MachineRecord> records;
  for (const std::string& path : arguments.records) {
    const auto content = read_file(path);
    if (!content) return tl::unexpected(content.error());
    auto record = decode<MachineRecord>(as_bytes(*content));
    if (!record) return fail("{} is no record of `spanclock-lab machine`", path);
    if (record->requests.empty()) return fail("{} is from a machine that never finished", path);
    records.push_back(std::move(*record));
  }
  std::vector<Excused> excused;
  excused.reserve(arguments.excused.size());
  for (const auto& [site, from, to] : arguments.excused) excused.push_back({site, from, to});
  const FleetVerdict verdict = judge_machines(records, excused, scaled(1ms, arguments.limit_ms));
  fmt::print("{}", verdict.text);
  if (arguments.json.empty()) return verdict.worst;
  return replace_file(arguments.json, as_bytes(verdict.json), Sync::none).map([&] {
    return verdict.worst;
  });
}

}  // namespace

void add_machine_commands(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<Arguments>();
  MachineOptions& options = arguments->machine;
  CLI::App& machine =
      *app.add_subcommand("machine", "Run and check one machine's hosts, on a cluster of your own");
  machine.option_defaults()->always_capture_default();
  machine.add_option("--config", options.config, "An agent's configuration")->required();
  machine.add_option("--record", arguments->record, "The file to write, for `verdict`")->required();
  machine.add_option("--hosts", options.hosts, "Agent processes")->check(CLI::Range(1, 10'000));
  machine.add_option("--stamps-per-s", options.stamps_per_s, "Over this machine's hosts")
      ->check(CLI::Range(0.0, 5e6));
  machine.add_option("--commit-wait-percent", options.commit_wait_percent, "Of the stamps")
      ->check(CLI::Range(0.0, 100.0));
  machine.add_flag("--site-scope", options.site_scope, "Stamp in the site's scope too");
  machine.add_option("--region", options.region, "Stamp in this region's scope too");
  machine.add_option("--zipf", options.zipf, "How unevenly hosts are loaded")
      ->check(CLI::Range(0.0, 10.0));
  machine
      .add_option("--drift-ppm", options.drift_ppm, "Software clocks this far off, half each way")
      ->check(CLI::Range(0.0, 10'000.0));
  machine.add_option("--seconds", options.seconds, "SIGINT or SIGTERM ends it sooner")
      ->check(CLI::Range(1, 7200));
  machine.add_option("--ready-s", options.ready_s,
                     "How long to wait for every host's first reading");
  machine.add_option("--listen", options.listen, "For other machines' messages");
  machine.add_option("--peer", options.peers, "Another machine's --listen; may be repeated");
  machine.add_flag("--survey", options.survey,
                   "Print the parts of the median and the widest half-width in each second");
  machine.callback(
      [arguments, &exit_code] { exit_code = exit_code_of(record_machine(*arguments)); });

  CLI::App& verdict = *app.add_subcommand("verdict", "Judge the records of all machines");
  verdict.add_option("RECORD", arguments->records, "From `machine`")->required();
  verdict
      .add_option("--excuse", arguments->excused,
                  "A site's hosts were not healthy between these Unix seconds")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("SITE,FROM,TO");
  verdict.add_option("--max-half-width-ms", arguments->limit_ms, "For healthy hosts")
      ->check(CLI::Range(0.0, 250.0))
      ->capture_default_str();
  verdict.add_option("--json", arguments->json, "Write it as JSON, with each second")
      ->type_name("FILE");
  verdict.callback([arguments, &exit_code] { exit_code = exit_code_of(give_verdict(*arguments)); });
}

}  // namespace sc::lab
