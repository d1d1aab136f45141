#include "programs/server_daemon/note_file.h"

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "common/wire/codec.h"
#include "protocol/cluster/roster.h"
#include "support/basics.h"

namespace sc::test {
namespace {

Memo memo_number(uint64_t number) {
  return {.boot = number, .baseline = {.oscillator = 7}, .note = Bytes(200'000, number)};
}

class Notes : public testing::Test {
 protected:
  NoteFile open(const char* server = "s1") const {
    return NoteFile::open(folder.path(), 1, server).value();
  }

  TempFolder folder{"/dev/shm"};
};

TEST_F(Notes, TheNewestMemoOutlivesItsWriter) {
  EXPECT_EQ(open().load(), std::nullopt);
  for (const Memo& memo : {memo_number(1), Memo{.boot = 2, .baseline = {.oscillator = 7}}}) {
    ASSERT_TRUE(open().store(memo));
    EXPECT_EQ(open().load(), memo);
  }
  EXPECT_EQ(open("s2").load(), std::nullopt);
}

TEST_F(Notes, TheLargestRosterNeedsNoMoreRoomThanOpeningTook) {
  NoteFile file = open();
  const auto blocks = [&] {
    struct stat status{};
    EXPECT_EQ(stat(file.path().c_str(), &status), 0);
    return status.st_blocks;
  };
  const auto reserved = blocks();
  Roster roster;
  roster.members.resize(kMostServers, {"time-17.example.org", "us-east-1a"});
  const Bytes rosters(2 * encode(roster).size());  // before and after a change
  for (int slot = 0; slot < 2; ++slot) ASSERT_TRUE(file.store({.note = rosters}));
  EXPECT_EQ(blocks(), reserved);
}

TEST_F(Notes, AnEmptiedFileHasNoMemoUntilTheNextStore) {
  NoteFile file = open();
  ASSERT_TRUE(file.store(memo_number(1)));
  resize_file(file.path(), 0);
  EXPECT_EQ(file.load(), std::nullopt);
  ASSERT_TRUE(file.store(memo_number(2)));
  EXPECT_EQ(file.load(), memo_number(2));
}

TEST_F(Notes, AWriterKilledAtAnyMomentLeavesAWholeMemo) {
  ASSERT_TRUE(open().store(memo_number(0)));
  for (int round = 0; round < 200; ++round) {
    const Waker writing;
    const pid_t writer = fork();
    if (writer == 0) {
      NoteFile file = open();
      writing.wake();
      for (uint64_t number = 1; file.store(memo_number(number)); ++number) continue;
      _exit(1);
    }
    wait_readable(writing.fd(), kPatience);
    std::this_thread::sleep_for(round * 5us);
    kill(writer, SIGKILL);
    waitpid(writer, nullptr, 0);
    const Memo memo = open().load().value_or(Memo{});
    ASSERT_TRUE(memo == memo_number(memo.boot)) << "in round " << round;
  }
}

TEST_F(Notes, AWriterKilledBeforeItMovesThePointerLeavesTheOldMemo) {
  ASSERT_TRUE(open().store(memo_number(1)));
  const Path path = open().path();
  const std::string pointer = read_file(path).value().substr(0, 4096);
  ASSERT_TRUE(open().store(memo_number(2)));
  folder.write(path.filename(), read_file(path).value().replace(0, pointer.size(), pointer));
  EXPECT_TRUE(open().load() == memo_number(1));
}

TEST_F(Notes, ADamagedMemoIsNoMemoAndNeverAnOlderOne) {
  ASSERT_TRUE(open().store(memo_number(1)));
  ASSERT_TRUE(open().store(memo_number(2)));
  const Path path = open().path();
  std::string content = read_file(path).value();
  content.at(content.find(std::string(1000, 2)) + 500) = 3;
  folder.write(path.filename(), content);
  EXPECT_EQ(open().load(), std::nullopt);
}

TEST_F(Notes, AFolderOnOtherStorageIsRefused) {
  EXPECT_THAT(error_of(NoteFile::open("/proc", 1, "s1")), testing::HasSubstr("not memory-backed"));
}

}  // namespace
}  // namespace sc::test
