// Writes an exchange's ledger, one file for each host, and prints the number of claims in it that
// are contradicted. Hosts are unevenly loaded. Events come 3 million a second, with spans 2 to 9 ms
// wide. One event in ten million is stamped a second too early. In the format `scopes`, each
// event also has spans in its site, one of four, and in a region that two of those share.

#include <fmt/compile.h>
#include <fmt/format.h>

#include <cmath>
#include <fstream>
#include <string>
#include <vector>

#include "common/base/random.h"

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

void add_scopes(fmt::appender out, size_t site, uint64_t time) {
  fmt::format_to(out,
                 FMT_COMPILE(R"(,"timescale":"3e49117b83183b1a/1799212618000001/cluster",)"
                             R"("site_earliest_ns":{},"site_latest_ns":{},"site_timescale":)"
                             R"("3e49117b83183b1a/1799212618000001/site:8ef4ad747ca9e53{}")"),
                 time - 80'000, time + 80'000, site);
  if (site >= 2) return;
  fmt::format_to(out,
                 FMT_COMPILE(R"(,"region_earliest_ns":{},"region_latest_ns":{},"region_timescale":)"
                             R"("3e49117b83183b1a/1799212618000001/region:1bbc4bb05bc69123")"),
                 time - 400'000, time + 400'000);
}

uint64_t generate(const std::string& folder, std::string_view format, uint64_t events, size_t count,
                  sc::Random random) {
  const bool csv = format == "csv";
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
                                 R"("earliest_ns":{},"latest_ns":{})"),
                     seq, index, seq, after, earliest, latest);
    if (format == "scopes") add_scopes(out, index % 4, stamped);
    if (!csv) hosts[index].text.append(std::string_view("}\n"));
    if (hosts[index].text.size() > 60'000) hosts[index].flush();
  }
  for (Host& host : hosts) host.flush();
  return contradicted;
}

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<std::string> args(argv, argv + argc);
  if (args.size() != 6) {
    std::fputs("Usage: order_ledger FOLDER jsonl|csv|scopes EVENTS HOSTS SEED\n", stderr);
    return 2;
  }
  fmt::print("{}\n", generate(args[1], args[2], std::stoull(args[3]), std::stoull(args[4]),
                              sc::Random(std::stoull(args[5]))));
} catch (const std::exception& error) {
  std::fprintf(stderr, "order_ledger: %s\n", error.what());
  return 1;
}
