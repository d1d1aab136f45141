#include "run/census.h"

#include <algorithm>
#include <fstream>
#include <iterator>

#include "common/wire/codec.h"
#include "protocol/agent/report.h"
#include "run/true_clock.h"

namespace sc::lab {
namespace {

constexpr Duration kSweepEvery = 100ms;
constexpr size_t kPartsPerSweep = 200;  // hosts whose width parts are taken
constexpr size_t kMappingsKeptFree = 1000;

}  // namespace

std::optional<AgentNotes> notes_on(const PageView& page) {
  const auto notes = page.notes();
  return notes ? decode<AgentNotes>(notes->agent) : std::nullopt;
}

std::string state_of(const Testbed& testbed, NodeId host) {
  const auto page = PageView::open(testbed.page(host));
  const auto notes = page ? notes_on(*page) : std::nullopt;
  return notes ? fmt::format("its agent: {}", wording(notes->report.state).meaning)
               : "its agent has not written the page";
}

size_t spare_mappings() {
  size_t limit = 0;
  std::ifstream("/proc/sys/vm/max_map_count") >> limit;
  std::ifstream maps("/proc/self/maps");
  const size_t used = std::count(std::istreambuf_iterator<char>(maps), {}, '\n');
  return limit - std::min(limit, used + kMappingsKeptFree);
}

Result<std::unique_ptr<Census>> Census::open(const Testbed& testbed, Judge& judge) {
  const size_t stride = 1 + testbed.hosts() / std::max<size_t>(spare_mappings(), 100);
  std::unique_ptr<Census> census(new Census(testbed, judge, stride));
  for (NodeId host = testbed.first_host(); host < testbed.end(); host += stride) {
    auto page = PageView::open(testbed.page(host));
    if (!page) return fail("can't map {}", testbed.page(host).string());
    census->samples_.push_back({host, std::move(*page)});
  }
  return census;
}

void Census::start(Duration origin) {
  thread_ = std::jthread([this, origin](const std::stop_token& stop) {
    testbed_.placement().enter(Work::lab);
    set_up_thread("census", testbed_.placement().nice(Work::lab));
    sweep();  // what came before the measured time
    for (RunTime due = kSweepEvery; due <= testbed_.scenario().duration && !stop.stop_requested();
         due += kSweepEvery) {
      std::this_thread::sleep_for(origin + due - true_now());
      const uint64_t requests = sweep();
      // After a delay, the requests belong evenly to all the sweeps that were missed.
      const int64_t missed = std::max<int64_t>(0, (true_now() - origin - due) / kSweepEvery);
      for (int64_t n = 0; n <= missed; ++n) {
        judge_.count_requests(due + n * kSweepEvery - kSweepEvery / 2, requests / (missed + 1));
      }
      due += missed * kSweepEvery;
    }
  });
}

uint64_t Census::sweep() {
  const size_t turns = 1 + samples_.size() / kPartsPerSweep;
  size_t turn = ++sweeps_;
  uint64_t requests = 0;
  for (Sample& sample : samples_) {
    const auto own = notes_on(sample.page);
    if (!own) continue;
    const AgentReport& report = own->report;
    const uint64_t count = report.counts.requests;
    const uint64_t before = std::exchange(sample.requests, count);
    requests += count < before ? count : count - before;  // a restarted agent counts from zero
    const bool synced = report.state == AgentState::synced || report.state == AgentState::unmasked;
    if (++turn % turns == 0 && synced && count != before) {
      const SiteIndex site = testbed_.node(sample.host).site;
      const PerScope<ScopeId> stamped = stamped_scopes(testbed_.scenario(), site);
      for (const Scope scope : kScopes) {
        if (stamped[scope] != 0) judge_.on_width_parts(site, report.width[scope].server, scope);
      }
      hops_ += report.width.cluster().hop;
      ++hop_count_;
    }
  }
  return samples_.empty() ? 0 : requests * testbed_.hosts() / samples_.size();
}

Duration Census::stop() {
  thread_ = {};
  return hops_ / std::max<int64_t>(hop_count_, 1);
}

}  // namespace sc::lab
