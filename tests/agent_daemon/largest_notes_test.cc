#include "platform/page/page.h"
#include "protocol/agent/report.h"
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

}  // namespace
}  // namespace sc::test
