
#include <CLI/CLI.hpp>

#include "common/base/secrets.h"
#include "platform/clock/machine.h"
#include "platform/config/key_files.h"
#include "platform/os/log.h"
#include "platform/os/process.h"
#include "programs/server_daemon/daemon.h"

namespace {

constexpr int kFailed = 1;
constexpr int kBadUsage = 2;

int run(int argc, char** argv) {
  sc::fill_closed_streams();
  std::string file = sc::kDefaultServerConfig;
  std::string data_dir;
  std::string note_dir;
  bool check_only = false;
  CLI::App app{"A Spanclock server: it votes, keeps cluster time and answers hosts.",
               "spanclock-server"};
  app.add_option("-c,--config", file, "The configuration file")->capture_default_str();
  app.add_option("--data-dir", data_dir, "The folder for stored state, instead of the file's");
  app.add_option("--note-dir", note_dir, "A memory-backed folder, instead of the file's");
  app.add_flag("--check", check_only, "Read the configuration and the keys, and exit");
  app.set_version_flag("--version", "spanclock-server " SPANCLOCK_VERSION);
  app.footer(
      "SIGHUP reloads the keys. SIGINT and SIGTERM stop the server, within 10 s.\n"
      "Exit codes: 0 stopped, 1 failed, 2 bad usage or configuration.");
  app.failure_message([](const CLI::App* failed, const CLI::Error& error) {
    return sc::without_secrets(CLI::FailureMessage::simple(failed, error));
  });
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadUsage;
  }

  auto config = sc::load_server_config(file);
  const auto keys =
      config.and_then([](const auto& read) { return sc::load_server_keys(read.keys); });
  if (!keys) {
    sc::write_log(sc::Level::error, keys.error());
    return kBadUsage;
  }
  if (check_only) return 0;
  if (sc::counter_follows_slews()) {
    sc::write_log(sc::Level::error,
                  fmt::format("{}. Run the server outside it", sc::kSlewedCounter));
    return kFailed;
  }
  if (!data_dir.empty()) config->data_dir = data_dir;
  if (!note_dir.empty()) config->note_dir = note_dir;
  const auto outcome = sc::run_server(*config, *keys);
  if (!outcome) sc::write_log(sc::Level::error, outcome.error());
  return outcome ? 0 : kFailed;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return run(argc, argv);
  } catch (const std::exception& error) {
    sc::write_log(sc::Level::error, error.what());
    return kFailed;
  }
}
