// Logs that the product's writer made, through `spanclock utc`.

#include <gmock/gmock.h>

#include <fstream>

#include "spanclock/spanclock.hpp"
#include "support/programs.h"
#include "tools/utc_log/writer.h"

namespace sc::test {
namespace {

using testing::HasSubstr;
using utc_log::Entry;
using utc_log::Writer;

constexpr ClusterTime kMidnight{1'799'280'000s};  // 2027-01-07
constexpr ClusterTime kNoon = kMidnight - 12h;

std::string ns(ClusterTime time) { return std::to_string(time.time_since_epoch().count()); }

Entry entry(ClusterTime at, Duration center = 0s, uint64_t era = 1, bool leap = false) {
  const UtcOffset offset{at - kDelay, center - 100us, center + 100us, leap};
  return {{0xabc, era, 100, 150, {{kClusterScope, 0, id_of("east")}}}, {{offset, {}, offset}}};
}

class UtcLog : public testing::Test {
 protected:
  // One entry a second.
  void write(ClusterTime from, Duration length, Duration center = 0s, uint64_t era = 1,
             const std::string& server = "s1") const {
    Writer writer(folder / server, server);
    for (Duration n{}; n <= length; n += 1s) must(writer.append(entry(from + n, center, era)));
  }
  Ran utc(Words arguments) const {
    arguments.insert(arguments.begin(), "utc");
    arguments.insert(arguments.end(), {"--json", "--log", folder.path()});
    return spanclock(arguments);
  }
  Ran run_report(const Words& more = {}, const char* margin_ms = "0") const {
    Words arguments{"report", "--limit-ms", "1", "--margin-ms", margin_ms};
    arguments.insert(arguments.end(), more.begin(), more.end());
    return utc(arguments);
  }
  nlohmann::json report(const Words& more = {}, const char* margin_ms = "0") const {
    const Ran ran = run_report(more, margin_ms);
    EXPECT_EQ(ran.code, ran.json().at("limit_held") ? 0 : 1);
    return ran.json();
  }
  // UTC less the stamp, in microseconds.
  std::pair<int64_t, int64_t> offset_us(ClusterTime stamp, const Words& more = {}) const {
    Words arguments{"convert", ns(stamp)};
    arguments.insert(arguments.end(), more.begin(), more.end());
    const nlohmann::json json = utc(arguments).json();
    const auto edge = [&](const char* name) {
      return std::chrono::round<std::chrono::microseconds>(json.at(name).get<int64_t>() * 1ns -
                                                           stamp.time_since_epoch())
          .count();
    };
    return {edge("earliest_ns"), edge("latest_ns")};
  }
  Path file() const { return folder / "s1/2027-01-06.s1.utc"; }

  TempFolder folder;
};

MATCHER_P2(between, least, most, "") { return arg.first == least && arg.second == most; }

TEST_F(UtcLog, AStampIsBoundedFromBothSides) {
  write(kNoon, 10s, 5ms);
  EXPECT_THAT(offset_us(kNoon + 3s), between(4900, 5100));
  EXPECT_THAT(offset_us(kNoon + 3500ms), between(4775, 5225));
  EXPECT_THAT(offset_us(kNoon + 3900ms), between(4875, 5125));
  EXPECT_THAT(offset_us(kNoon + 3s, {"--scope", "east", "--trust-one-server"}),
              between(4900, 5100));
}

TEST_F(UtcLog, EveryFormOfAStampIsTaken) {
  write(kNoon, 10s);
  const spanclk::Id id(spanclock_id{(kNoon + 2s).time_since_epoch().count(), 5});
  std::string uuid;
  for (const uint8_t byte : id.uuid()) uuid += fmt::format("{:02X}", byte);
  const std::string plain = utc({"convert", ns(kNoon + 2s)}).out;
  const Path lines = folder.write(
      "stamps", fmt::format("\xef\xbb\xbf{}\r\n\r\n\"{}\"\r\n2027-01-06T12:00:02Z\n{} {}\n",
                            id.text(), uuid, ns(kNoon + 2s), ns(kNoon + 2s)));
  const Ran ran = run({"sh", "-c", R"("$0" utc convert --json --log "$1" <"$2")",
                       program("spanclock"), folder.path(), lines});
  const std::string none = utc({"convert", ns(kNoon + 48h)}).out;  // for the blank line
  EXPECT_EQ(ran.out, plain + none + plain + plain + plain) << ran;
  EXPECT_EQ(ran.code, 0);
  EXPECT_EQ(utc({"convert", ns(kNoon + 1s) + "," + ns(kNoon + 3s)}).json().at("half_width_ns"),
            1'000'100'000);
  for (const char* bad :
       {"1799236800", "noon", "2027-02-30", "9e18", "1799236802000000000,1799236801000000000"})
    EXPECT_EQ(utc({"convert", bad}).code, 2) << bad;
}

TEST_F(UtcLog, AStampOutsideTheLogNeedsItsTimescale) {
  write(kNoon, 10s);
  write(kNoon + 30min, 10s, -20min, 2);
  const Ran unnamed = utc({"convert", ns(kNoon + 110s)});
  EXPECT_EQ(unnamed.code, 1);
  EXPECT_TRUE(unnamed.json().at("earliest_ns").is_null());
  EXPECT_THAT(offset_us(kNoon + 14s, {"--timescale", "0000000000000abc/1/cluster"}),
              between(-1100, 1100));
  EXPECT_EQ(utc({"convert", ns(kNoon + 30min)}).json().at("from_timescale"),
            "0000000000000abc/2/cluster");
  EXPECT_EQ(utc({"convert", ns(kNoon), "--timescale", "abc/1"}).code, 2);
}

// With `recover --trust-wall-clocks`, and references that vote only later in the new era.
TEST_F(UtcLog, NoEntryIsUsedWhereAnotherEraMayHaveBegun) {
  const auto is_known = [&](Duration at) { return utc({"convert", ns(kNoon + at)}).code == 0; };
  write(kNoon, 10s);
  EXPECT_TRUE(is_known(-1s));
  EXPECT_TRUE(is_known(11s));
  EXPECT_FALSE(is_known(14s));
  write(kNoon + 30s, 10s, 700ms, 2);
  EXPECT_FALSE(is_known(14s));
  EXPECT_FALSE(is_known(29s));  // a host that was cut off may have read until then
  EXPECT_TRUE(is_known(10s));
  EXPECT_TRUE(is_known(30s));
  EXPECT_TRUE(is_known(41s));
}

TEST_F(UtcLog, ACompressedDayHidesNoEraAtMidnight) {
  write(kMidnight + 900ms, 10s, 0s, 2);
  const Words early{"convert", ns(kMidnight + 100ms)};
  EXPECT_EQ(utc(early).code, 0);
  folder.write("2027-01-06.s1.utc.gz", "\x1f\x8b");
  EXPECT_EQ(utc(early).code, 1);
  EXPECT_EQ(utc({"convert", ns(kMidnight + 1s)}).code, 0);
  EXPECT_THAT(offset_us(kMidnight + 100ms, {"--timescale", "0000000000000abc/2/cluster"}),
              between(-300, 300));
}

TEST_F(UtcLog, TheReportHasTheWorstAndEachBreachAndGap) {
  write(kMidnight - 30s, 40s);
  const nlohmann::json calm = report();
  EXPECT_TRUE(calm.at("limit_held"));
  EXPECT_NEAR(calm.at("worst_ns"), 230'000, 10'000);
  EXPECT_FALSE(report({}, "0.8").at("limit_held"));

  write(kMidnight + 16s, 4s);
  for (int n = 1; n <= 8; ++n) write(kMidnight + 20s + n * 1s, 0s, n * 200us);
  write(kMidnight + 3h, 10s);
  const nlohmann::json found = report();
  const nlohmann::json& gaps = found.at("gaps");
  ASSERT_EQ(gaps.size(), 2) << found;
  EXPECT_NEAR(gaps[0].at("worst_ns"), 860'000, 15'000);
  EXPECT_TRUE(gaps[1].at("worst_ns").is_null());
  // In the long gap the bound widens, is lost, and comes back ahead of the next entry.
  const nlohmann::json& breaches = found.at("breaches");
  ASSERT_EQ(breaches.size(), 3) << found;
  const nlohmann::json& breach = breaches[0];
  EXPECT_TRUE(breach.at("certain"));
  EXPECT_GT(breach.at("worst_ns"), 1'600'000);
  EXPECT_TRUE(breaches[1].at("worst_ns").is_null());
  EXPECT_FALSE(breaches[1].at("certain"));
  EXPECT_EQ(breaches[1].at("from_ns"), breach.at("to_ns"));
  EXPECT_EQ(breaches[1].at("to_ns"), breaches[2].at("from_ns"));
  EXPECT_NEAR((breach.at("from_ns").get<int64_t>() * 1ns - kMidnight.time_since_epoch()) / 1ms,
              24'400, 150);
  EXPECT_TRUE(report({"--from", "2027-01-07", "--to", "2027-01-07T00:00:20"}).at("limit_held"));
  EXPECT_FALSE(report({"--from", "2001-01-01", "--to", "2100-01-01"}).at("limit_held"));
}

TEST_F(UtcLog, OneServersLogFillsAnothersGap) {
  write(kNoon, 10s);
  write(kNoon + 50s, 10s);
  EXPECT_FALSE(report().at("limit_held"));
  write(kNoon + 8s, 50s, 0s, 1, "s2");
  EXPECT_THAT(report().at("gaps"), testing::IsEmpty());
  EXPECT_TRUE(report().at("limit_held"));
}

TEST_F(UtcLog, ASitesOffsetTakesTwoServers) {
  write(kNoon, 10s);
  write(kNoon - 2h, 10s, 0s, 1, "s3");
  const Words period{"--scope", "east", "--from", ns(kNoon), "--to", ns(kNoon + 10s)};
  for (const Ran& ran : {run_report(period), utc({"convert", ns(kNoon + 5s), "--scope", "east"})}) {
    EXPECT_EQ(ran.code, 1);
    EXPECT_THAT(ran.err, HasSubstr("two of its servers"));
    EXPECT_EQ(ran.json().value("worst_ns", ran.json().value("latest_ns", nlohmann::json())),
              nullptr);
  }
  write(kNoon, 10s, 150us, 1, "s2");
  EXPECT_THAT(offset_us(kNoon + 5s), between(50, 100));
  EXPECT_THAT(offset_us(kNoon + 5s, {"--scope", "east"}), between(-100, 250));
}

TEST_F(UtcLog, NoEntryIsCarriedBackAcrossAResume) {
  Entry resumed = entry(kNoon + 4s, 30ms);
  resumed.unbroken_since[Scope::site] = kNoon + 3s;
  Writer writer(folder / "s1", "s1");
  for (const Entry& one : {entry(kNoon), resumed}) must(writer.append(one));
  EXPECT_THAT(offset_us(kNoon + 2s, {"--scope", "east", "--trust-one-server"}), between(-600, 600));
}

TEST_F(UtcLog, NorDoesSuchAnEntryPutTheEarlierOnesOutOfReach) {
  Entry resumed = entry(kNoon + 20s, 30ms);
  resumed.unbroken_since[Scope::site] = kNoon + 20s;
  Writer writer(folder / "s1", "s1");
  for (const Entry& one : {entry(kNoon), resumed}) must(writer.append(one));
  EXPECT_THAT(offset_us(kNoon + 18s, {"--scope", "east", "--trust-one-server"}),
              between(-4599, 4601));
}

// They may hold the word of references that were dismissed when their servers stopped.
TEST_F(UtcLog, LogsThatHaveEndedHaveNoVoteOnASitesOffset) {
  write(kNoon, 10s, 20ms, 1, "s1");
  write(kNoon, 10s, 20ms + 1us, 1, "s2");
  write(kNoon, 30s, 0s, 1, "s3");
  EXPECT_THAT(utc({"convert", ns(kNoon + 20s), "--scope", "east"}).err,
              HasSubstr("two of its servers"));
  write(kNoon, 30s, 1us, 1, "s4");
  EXPECT_THAT(offset_us(kNoon + 20s, {"--scope", "east"}), between(-100, 101));
}

TEST_F(UtcLog, ACopyOfALogIsNoSecondServer) {
  const Words convert{"convert", ns(kNoon + 15s), "--scope", "east"};
  write(kNoon, 10s);
  copy_file(file(), folder / "2027-01-06.s1-early.utc");
  write(kNoon + 11s, 10s);
  EXPECT_THAT(utc(convert).err, HasSubstr("two of its servers"));
  copy_file(file(), folder / "2027-01-06.s1-copy.utc");
  EXPECT_THAT(utc(convert).err, HasSubstr("two of its servers"));
  write(kNoon, 20s, 1us, 1, "s2");
  EXPECT_EQ(utc(convert).code, 0);
}

TEST_F(UtcLog, EntriesThatContradictEachOtherAreReported) {
  write(kNoon, 10s);
  write(kNoon + 11s, 10s, 800us);
  EXPECT_EQ(report().at("contradictions").size(), 1);
  EXPECT_EQ(utc({"convert", ns(kNoon + 10'500ms)}).code, 1);
}

TEST_F(UtcLog, NoEntryIsCarriedAcrossALeapSecond) {
  must(Writer(folder / "s1", "s1").append(entry(kMidnight - 20s, 0s, 1, true)));
  write(kMidnight + 20s, 0s, -1s);
  const auto [before_from, before_to] = offset_us(kMidnight - 10s);
  EXPECT_TRUE(before_from <= 0 && before_to >= 0 && before_from > -10'000);
  const auto [after_from, after_to] = offset_us(kMidnight + 10s);
  EXPECT_TRUE(after_from <= -1'000'000 && after_to >= -1'000'000 && after_to < -990'000);
  EXPECT_THAT(report().at("contradictions"), testing::IsEmpty());
}

TEST_F(UtcLog, ATornOrDamagedLineIsNeverMisread) {
  write(kNoon, 1s);
  write(kNoon + 1h, 0s, 7s, 2);
  const std::string whole = must(read_file(file()));
  const auto records = [](const std::string& text) {
    std::set<std::tuple<uint64_t, Scope, ClusterTime, Duration, Duration>> all;
    utc_log::Parser parser;
    std::istringstream lines(text);
    for (std::string line; std::getline(lines, line);) {
      if (const auto record = must(parser.parse(line))) {
        const UtcOffset& offset = record->offset;
        all.insert({parser.header().era, record->scope, offset.at, offset.least, offset.most});
      }
    }
    return all;
  };
  const auto sound = records(whole);
  ASSERT_EQ(sound.size(), 6);
  for (size_t at = 0; at < whole.size(); ++at) {
    EXPECT_EQ(records(whole.substr(0, at) + whole), sound);
    for (const char wrong : {'\0', '1', ' '})
      EXPECT_THAT(records(std::string(whole).replace(at, 1, 1, wrong)), testing::IsSubsetOf(sound));
  }
}

TEST_F(UtcLog, GoesOnAfterACrashAndCountsTheDamage) {
  write(kNoon, 10s);
  resize_file(file(), file_size(file()) - 20);
  write(kNoon + 11s, 10s);
  EXPECT_EQ(report().at("damaged_lines"), 1);
  EXPECT_TRUE(report().at("limit_held"));
}

TEST_F(UtcLog, DamageThatNoCrashExplainsWithholdsTheVerdict) {
  write(kNoon, 10s);
  const std::string whole = must(read_file(file()));
  std::string damaged = whole;
  damaged[whole.size() / 2] = '#';
  folder.write("s1/2027-01-06.s1.utc", damaged);
  EXPECT_FALSE(report().at("limit_held"));
  EXPECT_THAT(report().at("corrupt_files"), testing::ElementsAre(file().native()));

  folder.write("s1/2027-01-06.s1.utc", whole);
  folder.write("s1/2027-01-05.s1.utc", "\x1f\x8b compressed under its old name");
  EXPECT_FALSE(report().at("limit_held"));
}

TEST_F(UtcLog, ADamagedLineThatKeptItsLineBreakWasNotTorn) {
  write(kNoon, 40s);
  const std::string whole = must(read_file(file()));
  for (const size_t end : {whole.find("\n\n"), whole.size() - 1}) {
    std::string damaged = whole;
    damaged[end - 1] = '#';
    folder.write("s1/2027-01-06.s1.utc", damaged);
    EXPECT_FALSE(report().at("limit_held"));
    const Ran converted = utc({"convert", ns(kNoon + 5s)});
    EXPECT_EQ(converted.code, 1);
    EXPECT_THAT(converted.err, HasSubstr("no crash explains"));
  }
}

// As `mv` does between file systems.
TEST_F(UtcLog, NoEntryIsLostWhenTheFileIsCopiedAndDeleted) {
  for (const Duration deleted : {15s, 29s, 59s}) {
    remove_all(folder / "s1");
    Writer writer(folder / "s1", "s1");
    for (Duration n{}; n < 60s; n += 1s) {
      must(writer.append(entry(kNoon + n)));
      if (n == deleted - 10s) folder.write("2027-01-06.s1.utc", must(read_file(file())));
      if (n == deleted) remove(file());
    }
    must(writer.end_block());
    EXPECT_THAT(report({"--from", ns(kNoon), "--to", ns(kNoon + 59s)}).at("gaps"),
                testing::IsEmpty());
  }
}

TEST_F(UtcLog, AFileThatIsRenamedGrowsNoMore) {
  Writer writer(folder / "s1", "s1");
  const Path moved = folder / "2027-01-06.s1.utc";
  for (Duration n{}; n < 5s; n += 1s) must(writer.append(entry(kNoon + n)));
  rename(file(), moved);
  const auto size = file_size(moved);
  for (Duration n = 5s; n < 60s; n += 1s) must(writer.append(entry(kNoon + n)));
  must(writer.end_block());
  EXPECT_EQ(file_size(moved), size);
  remove(moved);
  EXPECT_THAT(report({"--from", ns(kNoon), "--to", ns(kNoon + 59s)}).at("gaps"),
              testing::IsEmpty());
}

TEST_F(UtcLog, DatesAreTheSameInAZoneThatCountsLeapSeconds) {
  write(kNoon, 10s);
  const Ran ran = run({"env", "TZ=right/UTC", program("spanclock"), "utc", "convert", "--log",
                       folder.path(), ns(kNoon + 5500ms)});
  EXPECT_THAT(ran.out, testing::StartsWith("2027-01-06T12:00:05.49"));
}

TEST_F(UtcLog, BareCarriageReturnsAreNamed) {
  write(kNoon, 10s);
  std::string log = must(read_file(file()));
  std::ranges::replace(log, '\n', '\r');
  folder.write("s1/2027-01-06.s1.utc", log);
  EXPECT_THAT(run_report().err, HasSubstr("bare carriage returns"));
}

TEST_F(UtcLog, NoFileThatMayHoldALogIsPassedOver) {
  write(kNoon, 10s);
  const std::string log = must(read_file(file()));
  folder.write("README", "the logs of spanclock");
  folder.write("s1/2027-01-06.s1.utc.sig", "a signature");
  EXPECT_TRUE(report().at("limit_held"));
  for (const auto& [name, bytes] :
       std::map<std::string, std::string>{{"2027-01-01.s1.utc.gz", "\x1f\x8b"},
                                          {"2027-01-01.s1.utc.gpg", "secret"},
                                          {"2027-01-01.S1.UTC", ""},
                                          {"s1/2027-01-06.s1.utc.1", log},
                                          {"january.txt", log},
                                          {"2026.tgz", "\x1f\x8b"},
                                          {"2026.tar.gz.gpg", "secret"},
                                          {"2026.zip.age", "secret"},
                                          {"logs.gpg", "\x8c\x0d\x04\x09"},
                                          {"logs.txt", std::string(400, 'Q')},
                                          {"s1/2027-01-06.s1.utc.gpg", "secret"},
                                          {"s1/2027-01-06.s1.utc.asc", "-----BEGIN PGP MESSAGE"},
                                          {"2027-01-09.s1.utc", log}}) {
    const Path other = folder.write(name, bytes);
    const Ran ran = run_report();
    EXPECT_EQ(ran.code, 2) << name;
    EXPECT_THAT(ran.err, HasSubstr(name));
    remove(other);
  }
  create_symlink("unmounted", folder / "older");
  EXPECT_THAT(run_report().err, HasSubstr("link to nothing"));
}

TEST_F(UtcLog, ACompressedDayStopsOnlyWhatItBearsOn) {
  write(kNoon, 10s);
  folder.write("2027-01-01.s1.utc.gz", "\x1f\x8b");
  const Words period{"--from", ns(kNoon), "--to", ns(kNoon + 10s)};
  EXPECT_TRUE(report(period).at("limit_held"));
  EXPECT_EQ(utc({"convert", "2027-01-01T12:00"}).code, 2);
  folder.write("2027-01-06.s2.utc.gz", "\x1f\x8b");
  EXPECT_EQ(run_report(period).code, 2);
}

TEST_F(UtcLog, ACompressedDayIsAnErrorJustWithinThePeriod) {
  const ClusterTime midnight = kNoon - 12h;
  write(midnight, 10s);
  folder.write("2027-01-05.s1.utc.gz", "\x1f\x8b");
  folder.write("2027-01-09.s1.utc.gz", "\x1f\x8b");
  const auto from_to = [&](Duration from, Duration to) {
    return run_report({"--from", ns(midnight + from), "--to", ns(midnight + to)}).code;
  };
  EXPECT_EQ(from_to(0s, 10s), 0);
  EXPECT_EQ(from_to(-1s, 10s), 2);
  EXPECT_EQ(from_to(0s, 72h), 1);
  EXPECT_EQ(from_to(0s, 200h), 2);
}

TEST_F(UtcLog, AListOfStampsIsPlainTextButWrappedHexIsNot) {
  write(kNoon, 10s);
  for (const auto& [columns, code] : {std::pair(19, 0), {60, 2}, {76, 2}}) {
    for (const char* line_break : {"\n", "\r\n"}) {
      std::string text;
      for (int line = 0; line < 100; ++line) text += std::string(columns, '1') + line_break;
      folder.write("list.txt", text);
      EXPECT_EQ(run_report().code, code) << columns;
    }
  }
}

TEST_F(UtcLog, APastDaysFileIsLetGoThoughTheNextCannotBeBegun) {
  Writer writer(folder.path(), "s1");
  must(writer.append(entry(kNoon, 50ms)));
  create_directory(folder / utc_log::file_name_for(utc_log::day_of(kNoon + 24h), "s1"));
  ASSERT_FALSE(writer.append(entry(kNoon + 24h, 50ms)));
  for (const auto& open : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code ignored;
    EXPECT_NE(read_symlink(open.path(), ignored).extension(), ".utc");
  }
}

TEST_F(UtcLog, ALinkedFolderIsRead) {
  write(kNoon, 10s);
  const TempFolder older;
  must(Writer(older.path(), "s1").append(entry(kNoon - 24h, 50ms)));
  create_directory_symlink(older.path(), folder / "older");
  EXPECT_FALSE(report().at("limit_held"));
}

TEST_F(UtcLog, InputThatCannotBeReadIsAnError) {
  write(kNoon, 10s);
  const Ran ran = run(
      {"sh", "-c", R"("$0" utc convert --log "$1" <"$1")", program("spanclock"), folder.path()});
  EXPECT_EQ(ran.code, 2);
  EXPECT_THAT(ran.err, HasSubstr("can't read standard input"));
}

TEST_F(UtcLog, AnEndedLogDoesNotNarrowLaterEntries) {
  write(kNoon, 10s, 20ms);
  Entry sound = entry(kNoon + 30s);
  sound.offsets.cluster() = UtcOffset{kNoon + 30s - kDelay, -30ms, 30ms};
  must(Writer(folder / "s2", "s2").append(sound));
  EXPECT_THAT(offset_us(kNoon + 30s), between(-30'000, 30'000));
}

// Hosts are up to 5 ms wide on either side, and the offset twice that.
TEST_F(UtcLog, TheReportDemandsAMarginAndTheManualsSuitsDistantSites) {
  for (Duration n{}; n < 10s; n += 1s) {
    Entry wide = entry(kNoon + n);
    wide.offsets.cluster() = UtcOffset{kNoon + n - kDelay, -10ms, 10ms};
    must(Writer(folder / "s1", "s1").append(wide));
  }
  const Ran without = utc({"report", "--limit-ms", "50"});
  EXPECT_EQ(without.code, 2);
  EXPECT_THAT(without.err, HasSubstr("give --margin-ms"));
  EXPECT_EQ(utc({"report", "--limit-ms", "50", "--margin-ms", "10"}).code, 0);
  EXPECT_EQ(utc({"report", "--limit-ms", "50", "--margin-ms", "41"}).code, 1);
}

TEST_F(UtcLog, OfThisVersionIsReadForGoodAndALaterOneIsRefused) {
  folder.write(
      "2027-01-06.s1.utc",
      "spanclock-utc 1 0000000000000abc 1 100 150 0000000000000000 0000000000000000 5e009bdf\r\n"
      "c 1799236799860000000 -100000 100000 0 17589578\r\n");
  EXPECT_THAT(offset_us(kNoon), between(-100, 100));
  folder.write("2027-01-06.s2.utc", "spanclock-utc 3 b0ec2f2b\n");
  EXPECT_THAT(utc({"convert", ns(kNoon)}).err, HasSubstr("version 3"));
}

TEST_F(UtcLog, ASiteIsLoggedUnderItsOwnEra) {
  const Instant now{7, LocalTime{5s}};
  const Estimate time{now.ticks, Span{kNoon, kNoon}.padded(50us)};
  const Service service{.member = true,
                        .era = {7, 100, 150, 250ms},
                        .oscillator = now.oscillator,
                        .times = {{ScopeTime{kClusterScope, time},
                                   {},
                                   ScopeTime{id_of("east"), time, {}, Era{5, 20, 30, 250ms}}}},
                        .utc = UtcOffset{kNoon, -100us, 100us}};
  must(Writer(folder / "s1", "s1").append(utc_log::entry_of(service, 0xabc, now).value()));
  EXPECT_THAT(utc({"convert", ns(kNoon)}).out, HasSubstr("abc/7/"));
  EXPECT_THAT(utc({"convert", ns(kNoon), "--scope", "east", "--trust-one-server"}).out,
              HasSubstr("abc/5/"));
}

TEST_F(UtcLog, NoEntryIsCarriedPastAWithdrawal) {
  write(kNoon - 10s, 9s, 50ms);
  write(kNoon - 10s, 8s, 50ms + 1us, 1, "stopped");
  const Instant now{7, LocalTime{5s}};
  const Estimate time{now.ticks, Span{kNoon, kNoon}};
  const Service service{
      .member = true,
      .era = {1, 100, 150, 250ms},
      .oscillator = now.oscillator,
      .times = {{ScopeTime{kClusterScope, time}, {}, ScopeTime{id_of("east"), time}}},
      .utc = UtcOffset::unknown(kNoon - 500ms)};
  must(Writer(folder / "s1", "s1").append(utc_log::entry_of(service, 0xabc, now).value()));
  write(kNoon + 30min, 10s);
  for (const char* scope : {"cluster", "east"}) {
    const auto code_at = [&](Duration at) {
      return utc({"convert", ns(kNoon + at), "--scope", scope, "--trust-one-server"}).code;
    };
    EXPECT_EQ(code_at(-700ms), 0);
    EXPECT_EQ(code_at(7s), 1);
    EXPECT_EQ(code_at(29min), 0);
  }
}

TEST_F(UtcLog, StopsShortOfAFullDisk) {
  EXPECT_THAT(error_of(Writer(folder / "s1", "s1", UINTMAX_MAX / 2).append(entry(kNoon))),
              HasSubstr("MiB free"));
  EXPECT_THAT(utc({"convert", ns(kNoon)}).err, HasSubstr("holds none"));
}

}  // namespace
}  // namespace sc::test
