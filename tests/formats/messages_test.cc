// Every message and record is encoded as in the samples of its format.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <sstream>

#include "common/base/version.h"
#include "protocol/agent/report.h"
#include "protocol/quorum/messages.h"
#include "protocol/quorum/records.h"
#include "protocol/server/time_note.h"
#include "protocol/steering/messages.h"
#include "protocol/sync/messages.h"
#include "samples.h"
#include "specimen.h"
#include "tools/fleet/messages.h"

namespace sc::test {
namespace {

struct Specimens {
  std::vector<std::string> lines;  // each a name, an alternative, and the bytes in hex
  std::vector<std::string> fixed;  // the names of those that can't grow

  template <class T>
  void add(std::string_view name) {
    for (size_t alternative = 0, all = 1; alternative < all; ++alternative) {
      Specimen specimen(alternative);  // NOLINT(misc-const-correctness): the call changes it
      T value{};
      specimen(value);
      all = specimen.alternatives();
      EXPECT_TRUE(specimen.has_retired() || specimen.bytes() == encode(value)) << name;
      lines.push_back(
          fmt::format("{} {} {:02x}", name, alternative, fmt::join(specimen.bytes(), "")));
      if (!specimen.ends_in_later()) fixed.push_back(fmt::format("{} {}", name, alternative));
    }
  }
};

Specimens present() {
  Specimens all;
  all.add<Header>("header");
  all.add<quorum::Envelope>("envelope");
  all.add<quorum::Message>("control");
  all.add<AdminRequest>("admin-request");
  all.add<AdminReply>("admin-reply");
  all.add<Change>("change");
  all.add<Roster>("roster");
  all.add<TimeMessage>("time");
  all.add<Frame>("frame");
  all.add<HostRequest>("host-request");
  all.add<HostReply>("host-reply");
  all.add<FleetRequest>("fleet-request");
  all.add<FleetReply>("fleet-reply");
  all.add<quorum::DiskRecord>("disk");
  all.add<quorum::NoteRecord>("note");
  all.add<TimeNote>("time-note");
  all.add<AgentNotes>("page-notes");
  all.add<Baseline>("baseline");
  return all;
}

std::string heading() { return fmt::format("wire {}", kWireVersion); }

TEST(Messages, AreEncodedAsInEveryReleaseOfThisWireVersion) {
  const Specimens all = present();
  if (secure_getenv("SPANCLOCK_WRITE_SAMPLES") != nullptr) {
    const std::string text = fmt::format("{}\n{}\n", heading(), fmt::join(all.lines, "\n"));
    must(make_folder(sample(version(), "")));
    must(replace_file(sample(version(), "messages.txt"), as_bytes(text), Sync::none));
  }
  size_t compared = 0;
  for (const Path& file : files_below(SAMPLES, "messages.txt")) {
    std::istringstream text(must(read_file(file)));
    std::string line;
    if (std::getline(text, line); line != heading()) continue;
    for (; std::getline(text, line); ++compared) {
      EXPECT_TRUE(std::ranges::count(all.lines, line) == 1)
          << "This has changed; see docs/upgrades.md, and README.md beside this test:\n"
          << line;
    }
  }
  EXPECT_GE(compared, all.lines.size()) << "some have no sample";
}

// The header changes only with the version, the envelope and a fragment are followed by what can
// grow or hold it, and the note file has its own later fields after the baseline.
TEST(Messages, CanGrow) {
  EXPECT_THAT(present().fixed,
              testing::ElementsAre("header 0", "envelope 0", "admin-reply 4", "baseline 0"));
}

}  // namespace
}  // namespace sc::test
