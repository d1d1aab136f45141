#include "scenario/utc_plan.h"

#include "common/base/vectors.h"
#include "protocol/cluster/roster.h"
#include "scenario/fault_keys.h"

namespace sc::lab {
namespace {

ReferenceFault read_reference_fault(const Table& table, const UtcPlan& plan) {
  table.require({"server", "do"});
  ReferenceFault fault{
      table.text("server").value_or(""),
      static_cast<ReferenceFault::Kind>(
          table.choice("do", {"lie", "lose", "unsynchronize", "smear"}).value_or(0))};
  if (table.has("server") && !has(plan.references, fault.server))
    table.reject("server", "is none of `references`");
  const auto at = table.duration("at_s", 1s, 0, kLongestRunSeconds);
  const auto lasts = table.duration("for_s", 1s, 0, kLongestRunSeconds);
  fault.at = at.value_or(-kLargestDuration);
  fault.until = lasts ? at.value_or(0s) + *lasts : kLargestDuration;
  if (fault.kind == ReferenceFault::Kind::lie) {
    table.require({"by_ms"});
    fault.by = table.duration("by_ms", 1ms, -1e12, 1e12).value_or(0s);
  }
  return fault;
}

}  // namespace

UtcPlan read_utc_plan(const Table& table, size_t servers) {
  UtcPlan plan{.references = table.texts("references").value_or(std::vector<std::string>{}),
               .bound = read_ms(table, "bound_ms").value_or(100us),
               .despite_clocks = table.flag("despite_clocks").value_or(false),
               .max_half_width = read_ms(table, "max_half_width_ms"),
               .final_half_width = read_ms(table, "final_half_width_ms"),
               .target_factor = table.number("target_factor", 0, 1e9)};
  size_t known = 0;
  for (size_t n = 1; n <= servers; ++n)
    known += has(plan.references, fmt::format("s{}", n)) ? 1 : 0;
  if (known != plan.references.size() || known > kMostUtcReferences) {
    table.reject("references", fmt::format("must name up to {} different servers, from s1 to s{}",
                                           kMostUtcReferences, servers));
  }
  const bool deleted = table.choice("leap", {"insert", "delete"}) == 1;
  if (const auto after = table.duration("leap_after_s", 1s, 0, kLongestRunSeconds))
    plan.leap = {*after, deleted ? 1s : -1s};
  for (const Table& fault : table.tables("fault"))
    plan.faults.push_back(read_reference_fault(fault, plan));
  return plan;
}

}  // namespace sc::lab
