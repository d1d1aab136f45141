#include <fstream>

#include "common/wire/codec.h"
#include "programs/server_daemon/note_file.h"
#include "protocol/quorum/records.h"
#include "running_cluster.h"

namespace sc::test {
namespace {

class Restart : public RunningCluster {
 protected:
  // Puts a change on the disks, and returns whether it was acknowledged.
  bool change_poll(Duration poll, Duration timeout = 30s) {
    const auto edit = [=](Settings& settings) { settings.host_poll = poll; };
    return rig->administer(EditSettings{edit}, timeout).has_value();
  }

  void expect_poll(Duration poll) {
    EXPECT_TRUE(eventually([&] { return view().roster.settings.host_poll == poll; }));
  }

  void restart_all() {
    for (size_t server = 0; server < rig->size(); ++server) rig->kill(server);
    rig->start_all();
    expect_all_to_serve();
  }

  void mark(size_t server, const char* fault, bool on) {
    const Path marker = rig->config_file(server).replace_filename(fault);
    EXPECT_TRUE(on ? replace_file(marker, {}, Sync::none).has_value() : remove(marker));
  }
};

TEST_F(Restart, TimeAndChangesSurviveTheDeathOfEveryProcess) {
  bring_up({.software_clocks = false});
  const auto era = [&] { return view().statuses.at(rig->member(0).id()).era; };
  const Era first = era();
  for (const Duration poll : {301ms, 302ms}) {
    ASSERT_TRUE(change_poll(poll));
    restart_all();
    expect_poll(poll);
    EXPECT_EQ(era(), first);
  }
}

// All die as soon as they give the time. One that starts alone has it from nothing but its note.
TEST_F(Restart, AServerThatHasGivenTheTimeOnceKeepsIt) {
  bring_up();
  for (size_t server = 0; server < rig->size(); ++server) rig->kill(server);
  rig->start(2);
  EXPECT_TRUE(eventually([&] { return rig->serves(2); }));
}

TEST_F(Restart, ALoneServerKeepsItsOscillator) {
  bring_up({.servers = 1, .software_clocks = false});
  const HostKeys keys = host_keys_of(rig->keys(), 1);
  const OscillatorId first = rig->ask(0, keys, 30s).value_or(HostReply{}).replied.oscillator;
  restart_all();
  EXPECT_NE(first, 0);
  EXPECT_EQ(rig->ask(0, keys, 30s).value_or(HostReply{}).replied.oscillator, first);
}

enum class Damage : uint8_t { empty, old, torn, corrupt, reboot, lost_note };

class DamagedRestart : public Restart, public testing::WithParamInterface<Damage> {
 protected:
  // Until a server knows that its configuration is saved, the note has a copy, and then it loses
  // nothing with its disk. The running server locks its note, so this reads a copy.
  bool note_leans_on_disk(size_t server) {
    const Path folder = rig->memory() / "copied-notes";
    copy(rig->notes(server), folder,
         std::filesystem::copy_options::overwrite_existing |
             std::filesystem::copy_options::recursive);
    const auto memo =
        must(NoteFile::open(folder, rig->keys().cluster, rig->member(server).name)).load();
    const Bytes both = memo.value_or(Memo{}).note.value_or(Bytes{});
    Decoder decoder(both);
    decoder(uint8_t{}, Bytes{});  // the timekeeper's part
    const auto note = quorum::read_stored({}, decoder.rest()).note;
    return note && !note->configuration;
  }

  void damage(size_t server, const std::string& old) {
    std::string state = read_file(rig->state(server)).value();
    switch (GetParam()) {
      case Damage::empty:
        remove_all(rig->state(server).parent_path());
        return;
      case Damage::reboot:  // with the note left in place, which the boot id must disown
        rig->clocks().reboot(server);
        return;
      case Damage::lost_note:
        remove_all(rig->notes(server));
        return;
      case Damage::old:
        state = old;
        break;
      case Damage::torn:
        state.resize(state.size() / 2);
        break;
      case Damage::corrupt:
        state[state.size() / 2] ^= 1;
        break;
    }
    ASSERT_TRUE(replace_file(rig->state(server), as_bytes(state), Sync::none));
  }
};

std::string name_of_damage(const testing::TestParamInfo<Damage>& damage) {
  return std::array{"empty", "old", "torn", "corrupt", "reboot", "lost_note"}.at(damage.index);
}

INSTANTIATE_TEST_SUITE_P(Disks, DamagedRestart,
                         testing::Values(Damage::empty, Damage::old, Damage::torn, Damage::corrupt,
                                         Damage::reboot, Damage::lost_note),
                         name_of_damage);

TEST_P(DamagedRestart, TheServerCatchesUpBeforeItAnswers) {
  bring_up();
  const size_t victim = steerer();
  const std::string old = read_file(rig->state(victim)).value();
  ASSERT_TRUE(change_poll(301ms));
  ASSERT_TRUE(eventually([&] { return note_leans_on_disk(victim); }));
  rig->kill(victim);
  damage(victim, old);

  const auto signal_others = [&](int number) {
    for (const size_t step : {1, 2}) rig->process((victim + step) % 3).signal(number);
  };
  signal_others(SIGSTOP);
  rig->start(victim);
  const HostKeys keys = host_keys_of(rig->keys(), 1);
  EXPECT_TRUE(eventually([&] { return rig->ask(victim, keys).has_value(); }));
  EXPECT_FALSE(eventually([&] { return rig->serves(victim); }, 300ms));
  EXPECT_EQ(rig->ask(victim, keys, 30s).value_or(HostReply{}).offer, Offer::not_member);
  signal_others(SIGCONT);
  expect_all_to_serve();

  // It counts again: without it, these two would be no majority.
  rig->kill((victim + 1) % 3);
  expect_poll(301ms);
  EXPECT_TRUE(change_poll(302ms));
}

// Each server has a stand-in for /dev/vmclock0.
class AnnouncedRestore : public Restart {
 protected:
  static constexpr size_t kGenerationAt = 104;

  void SetUp() override {
    std::string page("VCLK\0\x10\0\0\1", 9);  // the magic, the size and the version
    page.resize(4096);
    bring_up({.adjust = [&, page](ServerConfig& config) {
      config.vmclock = devices_.write(config.self.name, page);
    }});
  }

  void announce(size_t server) {
    std::fstream device(devices_ / rig->member(server).name);
    device.seekp(kGenerationAt).put(++generation_);
  }

 private:
  TempFolder devices_;
  char generation_ = 0;
};

TEST_F(AnnouncedRestore, MakesARunningServerANewIncarnation) {
  const size_t victim = steerer();
  const auto signal_others = [&](int number) {
    for (const size_t step : {1, 2}) rig->process((victim + step) % 3).signal(number);
  };
  signal_others(SIGSTOP);
  announce(victim);
  const HostKeys keys = host_keys_of(rig->keys(), 1);
  EXPECT_TRUE(eventually(
      [&] { return rig->ask(victim, keys).value_or(HostReply{}).offer == Offer::not_member; }));
  signal_others(SIGCONT);
  expect_all_to_serve();
  rig->kill((victim + 1) % 3);
  EXPECT_TRUE(change_poll(302ms));
}

// With its old note, server 0 would make a majority with server 2, which never saw the change.
TEST_F(AnnouncedRestore, LosesNoChangeThatTheServerHadAcknowledged) {
  const TempFolder snapshot;
  rig->kill(0);
  std::filesystem::copy(rig->notes(0), snapshot / "notes");
  const std::string disk = must(read_file(rig->state(0)));
  rig->start(0);
  expect_all_to_serve();
  rig->kill(2);
  ASSERT_TRUE(change_poll(301ms));
  const Epoch epoch = view().epoch();

  for (const size_t server : {0, 1}) rig->kill(server);
  remove_all(rig->notes(0));
  std::filesystem::copy(snapshot / "notes", rig->notes(0));
  must(replace_file(rig->state(0), as_bytes(disk), Sync::none));
  announce(0);
  for (const size_t server : {0, 2}) rig->start(server);
  EXPECT_FALSE(change_poll(302ms, 3s));
  rig->start(1);
  expect_all_to_serve();
  expect_poll(301ms);
  EXPECT_GT(view().epoch(), epoch);
}

class FailingDisks : public Restart, public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(Faults, FailingDisks,
                         testing::Values("disk-full", "fsync-fails", "fsync-hangs"));

TEST_P(FailingDisks, OfAMajorityHoldUpChangesButNotTime) {
  bring_up({.program = FAULTY_SERVER});
  ASSERT_TRUE(change_poll(301ms));
  for (const size_t server : {0, 1}) mark(server, GetParam(), true);
  EXPECT_FALSE(change_poll(302ms, 1s));
  expect_all_to_serve();
  for (const size_t server : {0, 1}) mark(server, GetParam(), false);
  ASSERT_TRUE(change_poll(303ms));
  restart_all();
  expect_poll(303ms);
}

}  // namespace
}  // namespace sc::test
