// Writes an exchange's ledger, one file for each host, and prints the number of claims in it that
// are contradicted. Hosts are unevenly loaded. Events come 3 million a second, with spans 2 to 9 ms
// wide. One event in ten million is stamped a second too early. In the format `scopes`, each
// event also has spans in its site, one of four, and in a region that two of those share. The
// format `lean` is CSV without hosts and references.

#include <fmt/compile.h>
#include <fmt/format.h>

#include <cmath>
#include <fstream>
#include <future>
#include <string>
#include <vector>

#include "common/base/random.h"
#include "platform/os/process.h"
#include "tools/ledger/turns.h"

namespace {

struct Plan {
  std::string folder;
  std::string format;
  uint64_t events = 0;
  size_t hosts = 0;
  uint64_t seed = 0;

  bool is_csv() const { return format == "csv" || format == "lean"; }
  // Files are opened for each write, because there may be more hosts than descriptors.
  std::ofstream open(size_t host, std::ios::openmode mode) const {
    std::ofstream file;
    file.exceptions(std::ios::failbit | std::ios::badbit);
    file.open(fmt::format("{}/h{}.{}", folder, host, is_csv() ? "csv" : "jsonl"), mode);
    return file;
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

// Adds these events to their hosts' texts, and returns how many are wrong.
uint64_t add_events(const Plan& plan, uint64_t first, uint64_t last,
                    std::vector<fmt::memory_buffer>& texts) {
  const bool csv = plan.is_csv();
  sc::Random random(sc::Random(plan.seed + first)());
  uint64_t contradicted = 0;
  for (uint64_t seq = first; seq <= last; ++seq) {
    const uint64_t now = 1'800'000'000'000'000'000 + seq * 333 + random.below(333);
    const auto index =
        std::min(static_cast<size_t>(std::pow(plan.hosts + 1, random.fraction())), plan.hosts) - 1;
    const bool wrong = seq % 10'000'000 == 500'000;
    contradicted += wrong ? 1 : 0;
    const uint64_t stamped = wrong ? now - 1'000'000'000 : now;
    const uint64_t earliest = stamped - 1'000'000 - random.below(3'500'000);
    const uint64_t latest = stamped + 1'000'000 + random.below(3'500'000);
    const uint64_t after = seq - 1 - random.below(std::min<uint64_t>(seq, 100'000));
    const auto out = fmt::appender(texts[index]);
    if (plan.format == "lean")
      fmt::format_to(out, FMT_COMPILE("t{},{},{},{}\n"), seq, seq, earliest, latest);
    else if (csv)
      fmt::format_to(out, FMT_COMPILE("t{},h{},{},t{},{},{}\n"), seq, index, seq, after, earliest,
                     latest);
    else
      fmt::format_to(out,
                     FMT_COMPILE(R"({{"id":"t{}","host":"h{}","seq":{},"after":"t{}",)"
                                 R"("earliest_ns":{},"latest_ns":{})"),
                     seq, index, seq, after, earliest, latest);
    if (plan.format == "scopes") add_scopes(out, index % 4, stamped);
    if (!csv) texts[index].append(std::string_view("}\n"));
  }
  return contradicted;
}

// Threads make batches of events, and take turns only to claim their places in the files.
uint64_t generate(const Plan& plan) {
  constexpr uint64_t kBatch = 1'000'000;
  std::string_view header;
  if (plan.format == "csv") header = "id,host,seq,after,earliest_ns,latest_ns\n";
  if (plan.format == "lean") header = "id,seq,earliest_ns,latest_ns\n";
  for (size_t host = 0; host < plan.hosts; ++host)
    plan.open(host, std::ios::trunc) << header << std::flush;

  std::vector<size_t> ends(plan.hosts, header.size());
  sc::ledger::Turns turns;
  std::atomic<uint64_t> next = 0;
  const auto work = [&] {
    uint64_t wrong = 0;
    std::vector<fmt::memory_buffer> texts(plan.hosts);
    for (uint64_t batch = next++; batch * kBatch < plan.events; batch = next++) {
      wrong +=
          add_events(plan, batch * kBatch + 1, std::min((batch + 1) * kBatch, plan.events), texts);
      std::vector<size_t> starts;
      turns.take(batch, [&] {
        starts = ends;
        for (size_t host = 0; host < plan.hosts; ++host) ends[host] += texts[host].size();
      });
      for (size_t host = 0; host < plan.hosts; ++host) {
        plan.open(host, std::ios::in)
            .seekp(static_cast<std::streamoff>(starts[host]))
            .write(texts[host].data(), static_cast<std::streamsize>(texts[host].size()))
            .flush();
        texts[host].clear();
      }
    }
    return wrong;
  };
  std::vector<std::future<uint64_t>> workers(sc::usable_cores());
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  uint64_t contradicted = 0;
  for (auto& worker : workers) contradicted += worker.get();
  return contradicted;
}

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<std::string> args(argv, argv + argc);
  if (args.size() != 6) {
    std::fputs("Usage: order_ledger FOLDER jsonl|csv|lean|scopes EVENTS HOSTS SEED\n", stderr);
    return 2;
  }
  fmt::print("{}\n", generate({args[1], args[2], std::stoull(args[3]), std::stoull(args[4]),
                               std::stoull(args[5])}));
} catch (const std::exception& error) {
  std::fprintf(stderr, "order_ledger: %s\n", error.what());
  return 1;
}
