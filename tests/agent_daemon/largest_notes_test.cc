#include "platform/page/page.h"
#include "protocol/agent/list_notes.h"
#include "protocol/sync/card.h"
#include "support/fullest.h"

namespace sc::test {
namespace {

TEST(AgentNotes, FitThePageWithEveryFieldFilled) {
  AgentNotes notes;
  notes.report.region.resize(kLongestName);
  notes.report.version.resize(HostCard::kLongestVersion);
  EXPECT_LE(encode(fullest(notes)).size(), kLargestNotes);
}

TEST(ListNotes, FitThePageWithEveryFieldFilled) {
  ListNotes notes;
  for (ListState& list : notes.lists.all) {
    list.complete_since = list.tested = ClusterTime{};
    list.reboots.resize(ListState::kMostReboots);
  }
  notes.spans.all.fill(TestedSpan{.expiry = ClusterTime{}});
  EXPECT_LE(encode(notes).size(), kLargestListNotes);
}

}  // namespace
}  // namespace sc::test
