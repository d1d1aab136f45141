#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "tools/ledger/order.h"

namespace sc::ledger {

inline std::string counts_text(uint64_t proved, uint64_t unproved, uint64_t contradicted,
                               uint64_t unrelated) {
  return fmt::format("{}/{}/{}", proved, unproved, contradicted) +
         (unrelated > 0 ? fmt::format("/{}", unrelated) : "");
}

class LedgerFiles : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(folder.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(folder); }

  void add_file(std::string_view text) {
    options.paths.push_back(fmt::format("{}/{}", folder, options.paths.size()));
    std::ofstream(options.paths.back()) << text;
  }

  // "proved/unproved/contradicted", then "/unrelated" if there are any. Or the error.
  std::string outcome() {
    const auto found = check_order(options);
    if (!found) return found.error();
    findings = *found;
    return counts_text(found->proved, found->unproved, found->contradicted, found->unrelated);
  }

  std::string outcome_of(std::string_view text) {
    options.paths.clear();
    add_file(text);
    return outcome();
  }

  std::string folder = testing::TempDir() + "ledger-XXXXXX";
  Options options{.threads = 3};
  Findings findings;
};

}  // namespace sc::ledger
