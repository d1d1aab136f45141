#include "scenario/recording.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <optional>
#include <ranges>

namespace sc::lab {
namespace {

constexpr std::array<std::string_view, 6> kColumns{"site",    "machine", "server",
                                                   "sent_us", "out_us",  "back_us"};
enum Column : uint8_t { kSite, kMachine, kServer, kSent, kOut, kBack };
using Row = std::array<int64_t, kColumns.size()>;
using Places = std::array<size_t, kColumns.size()>;  // of those columns in a line
using Cells = std::vector<std::string_view>;

constexpr int64_t kLargestValue = kLargestDuration / 1us;

Cells cells_of(std::string_view line) {
  constexpr std::string_view kPadding = " \t\r\"";
  Cells cells;
  for (const auto part : std::views::split(line, ',')) {
    std::string_view cell(part.begin(), part.end());
    cell.remove_prefix(std::min(cell.find_first_not_of(kPadding), cell.size()));
    cells.push_back(cell.substr(0, cell.find_last_not_of(kPadding) + 1));
  }
  return cells;
}

Result<Places> read_header(const Cells& cells) {
  const auto lower = [](unsigned char c) { return static_cast<char>(std::tolower(c)); };
  Places places{};
  for (size_t i = 0; i < kColumns.size(); ++i) {
    const auto found = std::ranges::find_if(cells, [&](std::string_view cell) {
      return std::ranges::equal(cell, kColumns[i], {}, lower);
    });
    if (found == cells.end())
      return fail("no column is named {}; the header needs {}", kColumns[i],
                  fmt::join(kColumns, ","));
    places[i] = found - cells.begin();
  }
  return places;
}

Result<Row> read_row(const Cells& cells, const Places& places) {
  Row row{};
  for (size_t i = 0; i < kColumns.size(); ++i) {
    const std::string_view cell = places[i] < cells.size() ? cells[places[i]] : "";
    const auto [end, error] = std::from_chars(cell.begin(), cell.end(), row[i]);
    if (error != std::errc{} || end != cell.end() || row[i] < 0 || row[i] > kLargestValue)
      return fail("{} is {:?}, not a whole number from 0 to {}", kColumns[i], cell.substr(0, 40),
                  kLargestValue);
  }
  return row;
}

Result<std::vector<Row>> read_rows(std::string_view text) {
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  std::optional<Places> places;
  std::vector<Row> rows;
  size_t number = 0;
  for (const auto line :
       std::views::split(text, text.find('\n') == std::string_view::npos ? '\r' : '\n')) {
    ++number;
    const Cells cells = cells_of({line.begin(), line.end()});
    if (std::ranges::all_of(cells, &std::string_view::empty)) continue;
    const Result<> read =
        places ? read_row(cells, *places).map([&](const Row& row) { rows.push_back(row); })
               : read_header(cells).map([&](const Places& found) { places = found; });
    if (!read) return fail("line {}: {}", number, read.error());
  }
  if (rows.empty()) return fail("it holds no exchanges");
  return rows;
}

}  // namespace

Result<Recording> Recording::parse(std::string_view text) {
  auto rows = read_rows(text);
  if (!rows) return tl::unexpected(rows.error());
  std::ranges::sort(*rows);
  Recording recording;
  Duration last{};
  for (const Row& row : *rows) {
    std::vector<Machine>& machines = recording.sites_[row[kSite]];
    if (machines.empty() || machines.back().number != row[kMachine])
      machines.push_back({row[kMachine]});
    const Duration sent = row[kSent] * 1us;
    machines.back().by_server[row[kServer]].push_back({sent, {row[kOut] * 1us, row[kBack] * 1us}});
    recording.first_ = std::min(recording.first_, sent);
    last = std::max(last, sent);
  }
  recording.period_ = last - recording.first_ + 1us;
  return recording;
}

Result<> Recording::covers(uint32_t site, uint32_t servers) const {
  if (!sites_.contains(site)) return fail("it has no site {}", site);
  for (const Machine& machine : sites_.at(site)) {
    for (uint32_t server = 0; server < servers; ++server) {
      if (!machine.by_server.contains(server))
        return fail("machine {} of site {} never asked server {}", machine.number, site, server);
    }
  }
  return {};
}

Recording::Delays Recording::at(uint32_t site, uint32_t host, uint32_t server,
                                Duration time) const {
  const std::vector<Machine>& machines = sites_.at(site);
  const std::vector<Exchange>& all = machines[host % machines.size()].by_server.at(server);
  const Duration wanted = first_ + time % period_;
  const auto next = std::ranges::lower_bound(all, wanted, {}, &Exchange::sent);
  const Exchange& after = next == all.end() ? all.front() : *next;
  const Exchange& before = next == all.begin() ? all.back() : *std::prev(next);
  const auto ahead = [&](Duration from, Duration to) { return (to - from + period_) % period_; };
  return ahead(before.sent, wanted) < ahead(wanted, after.sent) ? before.delays : after.delays;
}

}  // namespace sc::lab
