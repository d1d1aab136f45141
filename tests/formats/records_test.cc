// The disk and the note of each release open whole.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "protocol/quorum/store.h"
#include "protocol/steering/stored_frame.h"
#include "samples.h"
#include "tools/admin/status_json.h"

namespace sc::test {
namespace {

using testing::HasSubstr;

constexpr quorum::Incarnation kFresh = 77;

class Release : public testing::TestWithParam<const char*> {
 protected:
  ServerSetup ran(const std::string& name, bool with_note) const {
    ServerSetup setup{.self = {name}, .keys = must(load_server_keys(layout_.cluster_keys()))};
    setup.disk = bytes_of(sample(GetParam(), "ran/" + name + ".state"));
    if (!with_note) return setup;
    const Bytes note = memo_of(GetParam(), name).note.value();
    Decoder decoder(note);
    decoder(uint8_t{}, Bytes{});  // the timekeeper's part
    setup.note.emplace(decoder.rest().begin(), decoder.rest().end());
    return setup;
  }

  // As that release's own `status` printed them.
  void expect_roster(const quorum::Store& store) const {
    ASSERT_TRUE(store.roster()) << store.account();
    EXPECT_EQ(store.roster()->version, status_.at("roster_version"));
    EXPECT_GT(store.state().ceiling, status_.at("epoch"));
    const Json settings = settings_json(store.roster()->settings);
    for (const auto& [key, value] : status_.at("settings").items())
      EXPECT_EQ(settings.at(key), value);
    ASSERT_EQ(store.roster()->members.size(), 4);
    for (size_t n = 0; n < 4; ++n) {
      const Json member = member_json(store.roster()->members[n]);
      for (const auto& [key, value] : member.items()) {
        EXPECT_EQ(status_.at("members").at(n).at(key), value);
      }
    }
  }

  TempFolder folder_;
  Layout layout_ = copy_of_init(GetParam(), folder_);
  Json status_ = Json::parse(must(read_file(sample(GetParam(), "ran/status.json"))));
};

class ReleaseWithNotes : public Release {};

TEST_P(Release, FilesFromInitOpen) {
  must(load_admin_keys(must(load_admin_config(layout_.admin_config())).keys));
  must(load_host_keys(must(load_agent_config(layout_.agent_config("east"))).keys));
  const ServerConfig config = must(load_server_config(layout_.server_config("s3")));
  const quorum::Store store(
      {config.self, must(load_server_keys(config.keys)), {}, bytes_of(state_file(config.data_dir))},
      kFresh);
  ASSERT_TRUE(store.roster()) << store.account();
  EXPECT_EQ(store.roster()->members.at(2), config.self);
  Settings given{.host_poll = 100ms,
                 .anchor_sites = {"east", "west"},
                 .places = {{"east", 40'500'000, -74'250'000}},
                 .floors = {{"east", "west", 0ns}},
                 .feature_level = 1};
  if (std::string_view(GetParam()) >= "0.3.0") {
    given.feature_level = std::string_view(GetParam()) >= "0.5.0" ? 3 : 2;
    given.unmasked_sites = {"west"};
  }
  EXPECT_EQ(store.roster()->settings, given);
  EXPECT_TRUE(store.head().payload.empty());
  EXPECT_GT(store.state().founded, 0ns);
}

TEST_P(ReleaseWithNotes, ANoteKeepsTheSeatAndTheNewestFrame) {
  for (const char* name : {"s1", "s2", "s3", "s4"}) {
    const ServerSetup setup = ran(name, true);
    const quorum::Store store(setup, kFresh);
    expect_roster(store);
    EXPECT_EQ(store.head().position.epoch, status_.at("epoch"));
    EXPECT_TRUE(store.seated()) << store.account();
    EXPECT_EQ(store.saved().membership, store.head().membership);
    EXPECT_GT(store.head().position, store.saved().position);
    EXPECT_GT(store.head().payload.size(), 100);
    EXPECT_FALSE(std::ranges::search(setup.note.value(), store.head().payload).empty());
  }
}

TEST_P(Release, ADiskAloneKeepsAllButTheSeat) {
  const ServerSetup setup = ran("s4", false);
  const quorum::Store store(setup, kFresh);
  EXPECT_FALSE(store.seated());
  expect_roster(store);
  EXPECT_EQ(store.head().membership, quorum::digest_of_configuration(
                                         quorum::read_stored(*setup.disk, {}).disk->configuration));
  EXPECT_GT(store.head().payload.size(), 100);
  EXPECT_FALSE(std::ranges::search(setup.disk.value(), store.head().payload).empty());
  EXPECT_EQ(frame_in(store.head().payload).value().era.id, status_.at("era"));
}

TEST_P(ReleaseWithNotes, TheSeatOutlivesARestartBetweenTheNewNoteAndTheNewDisk) {
  ServerSetup setup = ran("s2", true);
  quorum::Store first(setup, kFresh);
  Actions out;
  first.flush({}, out);
  setup.note = out.note.value();
  const quorum::Store second(setup, kFresh);
  expect_roster(second);
  EXPECT_EQ(second.head().position.epoch, status_.at("epoch"));
  EXPECT_TRUE(second.seated()) << second.account();
}

TEST_P(Release, AnIntactDiskThatCannotBeDecodedIsAnErrorAndNoEmptyDisk) {
  ServerSetup setup = ran("s1", false);
  Bytes& disk = setup.disk.value();
  disk.resize(disk.size() - 20);
  Encoder{disk}(digest_of(disk));
  quorum::Store store(setup, kFresh);
  EXPECT_THAT(store.obstacle().value().why, HasSubstr("can't decode"));
  Actions out;
  store.flush({}, out);
  EXPECT_FALSE(out.note || out.save);
}

TEST(Disk, HasANewVersionOnlyWhileItHoldsADisproof) {
  constexpr size_t kVersionAt = 8;
  for (const bool votes : {false, true}) {
    quorum::DiskRecord record{.votes = votes ? Bytes{1} : Bytes{}};
    EXPECT_EQ(written(record).at(kVersionAt), votes ? 4 : 3);
    record.disproofs = {2};
    EXPECT_EQ(written(record).at(kVersionAt), 5);
    const auto read = quorum::read_stored(written(record), {}).disk.value();
    EXPECT_EQ(read.votes, record.votes);
    EXPECT_EQ(read.disproofs, record.disproofs);
  }
}

INSTANTIATE_TEST_SUITE_P(Samples, Release,
                         testing::Values("0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0",
                                         "0.7.0"));
INSTANTIATE_TEST_SUITE_P(Samples, ReleaseWithNotes,
                         testing::Values("0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"));

}  // namespace
}  // namespace sc::test
