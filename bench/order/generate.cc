// Writes an exchange's ledger, one file for each host, and prints the number of claims in it that
// are contradicted. Hosts are unevenly loaded. Events come 3 million a second, with spans 2 to 9 ms
// wide. One event in ten million is stamped a second too early.

#include <fmt/compile.h>
#include <fmt/format.h>

#include <cmath>
#include <fstream>
#include <string>
#include <vector>

#include "base/random.h"

namespace {

struct Host {
  std::string path;
  fmt::memory_buffer text;

  // Opens the file each time, because there may be more hosts than descriptors.
  void flush() {
    std::ofstream file;
    file.exceptions(std::ios::failbit | std::ios::badbit);
    file.open(path, std::ios::app);
    file.write(text.data(), static_cast<std::streamsize>(text.size())).flush();
    text.clear();
  }
};

uint64_t generate(const std::string& folder, bool csv, uint64_t events, size_t count,
                  sc::Random random) {
  std::vector<Host> hosts(count);
  for (size_t i = 0; i < count; ++i) {
    hosts[i].path = fmt::format("{}/h{}.{}", folder, i, csv ? "csv" : "jsonl");
    if (csv) hosts[i].text.append(std::string_view("id,host,seq,after,earliest_ns,latest_ns\n"));
  }
  uint64_t contradicted = 0;
  uint64_t now = 1'800'000'000'000'000'000;
  for (uint64_t seq = 1; seq <= events; ++seq) {
    now += random.below(667);
    const auto index = static_cast<size_t>(std::pow(count + 1, random.fraction())) - 1;
    const bool wrong = seq % 10'000'000 == 500'000;
    contradicted += wrong ? 1 : 0;
    const uint64_t stamped = wrong ? now - 1'000'000'000 : now;
    const uint64_t earliest = stamped - 1'000'000 - random.below(3'500'000);
    const uint64_t latest = stamped + 1'000'000 + random.below(3'500'000);
    const uint64_t after = seq - 1 - random.below(std::min<uint64_t>(seq, 100'000));
    const auto out = fmt::appender(hosts[index].text);
    if (csv)
      fmt::format_to(out, FMT_COMPILE("t{},h{},{},t{},{},{}\n"), seq, index, seq, after, earliest,
                     latest);
    else
      fmt::format_to(out,
                     FMT_COMPILE(R"({{"id":"t{}","host":"h{}","seq":{},"after":"t{}",)"
                                 R"("earliest_ns":{},"latest_ns":{}}})"
                                 "\n"),
                     seq, index, seq, after, earliest, latest);
    if (hosts[index].text.size() > 60'000) hosts[index].flush();
  }
  for (Host& host : hosts) host.flush();
  return contradicted;
}

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<std::string> args(argv, argv + argc);
  if (args.size() != 6) {
    std::fputs("Usage: order_ledger FOLDER jsonl|csv EVENTS HOSTS SEED\n", stderr);
    return 2;
  }
  fmt::print("{}\n", generate(args[1], args[2] == "csv", std::stoull(args[3]), std::stoull(args[4]),
                              sc::Random(std::stoull(args[5]))));
} catch (const std::exception& error) {
  std::fprintf(stderr, "order_ledger: %s\n", error.what());
  return 1;
}
