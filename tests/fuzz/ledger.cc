// Any bytes as a ledger. The answer may not depend on how much memory the sort has.

#include "scratch_file.h"
#include "tools/ledger/order.h"
#include "tools/ledger/report.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace sc::ledger;
  const sc::ScratchFile file({data, size});
  Options options{.paths = {file.path()}, .threads = 1, .memory_bytes = 1 << 16};
  const auto both_forms = [](const auto& answer) { return to_text(answer) + to_json(answer); };

  const auto in_memory = check_order(options).map(both_forms);
  if (in_memory) {
    options.memory_bytes = 200;
    sc::check(check_order(options).map(both_forms) == in_memory, "spilling changes no answer");
  }
  const auto forth = check_pair(options, "a", "b");
  if (forth) {
    const auto back = check_pair(options, "b", "a");
    sc::check(back && back->distance_ns == forth->distance_ns && !both_forms(*back).empty(),
              "a pair is as far apart either way round");
  }
  options.names[kStamp] = "latest_ns";
  const auto stamped = check_pair(options, "a", "b");
  if (forth && stamped)
    sc::check(
        stamped->verdict == forth->verdict && stamped->serial && !both_forms(*stamped).empty(),
        "stamps change nothing that the spans say of the real order");
  return 0;
}
