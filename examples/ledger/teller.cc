// One host of a bank. For each entry number on standard input it commits a stamped row to its own
// PostgreSQL server, and then acknowledges the number on standard output.
//
// Usage: teller HOST CONNINFO                  stamps with Spanclock
//        teller HOST CONNINFO WALL_ERROR_MS    stamps with a wall clock that is this far off

#include <libpq-fe.h>

#include <array>
#include <chrono>
#include <iostream>
#include <memory>
#include <optional>
#include <spanclock/spanclock.hpp>
#include <string>
#include <vector>

namespace {

class Database {
 public:
  explicit Database(const std::string& conninfo) : link_(PQconnectdb(conninfo.c_str()), PQfinish) {
    if (PQstatus(link_.get()) != CONNECTION_OK) fail();
  }

  void commit(const std::string& entry, const std::string& host, std::chrono::nanoseconds stamp) {
    const std::string stamp_ns = std::to_string(stamp.count());
    const std::array values{entry.c_str(), host.c_str(), stamp_ns.c_str()};
    const std::unique_ptr<PGresult, void (*)(PGresult*)> result(
        PQexecParams(link_.get(), "INSERT INTO ledger (seq, host, stamp_ns) VALUES ($1, $2, $3)",
                     values.size(), nullptr, values.data(), nullptr, nullptr, 0),
        PQclear);
    if (PQresultStatus(result.get()) != PGRES_COMMAND_OK) fail();
  }

 private:
  [[noreturn]] void fail() const { throw std::runtime_error(PQerrorMessage(link_.get())); }

  std::unique_ptr<PGconn, void (*)(PGconn*)> link_;
};

void serve(const std::string& host, Database database, std::optional<int> wall_error_ms) {
  const spanclk::Clock clock;
  for (std::string entry; std::getline(std::cin, entry);) {
    if (wall_error_ms) {
      const auto wall = std::chrono::system_clock::now().time_since_epoch();
      database.commit(entry, host, wall + std::chrono::milliseconds(*wall_error_ms));
    } else {
      const spanclk::Time stamp = clock.now().latest;
      database.commit(entry, host, stamp.time_since_epoch());
      // The commit's own time counts toward the wait. Whatever starts after the acknowledgement,
      // on any host, gets a higher stamp.
      clock.wait_past(stamp);
    }
    std::cout << entry << '\n' << std::flush;
  }
}

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<std::string> args(argv, argv + argc);
  if (args.size() < 3) throw std::invalid_argument("usage: teller HOST CONNINFO [WALL_ERROR_MS]");
  serve(args[1], Database(args[2]),
        args.size() > 3 ? std::optional(std::stoi(args[3])) : std::nullopt);
} catch (const std::exception& error) {
  std::cerr << "teller: " << error.what() << '\n';
  return 1;
}
