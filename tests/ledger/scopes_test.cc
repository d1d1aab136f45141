// Timescales, spans in several scopes, ids and doubtful windows.

#include <spanclock/spanclock.h>

#include <set>
#include <span>

#include "common/base/random.h"
#include "fixture.h"
#include "tools/ledger/report.h"

namespace sc::ledger {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr std::string_view kHeader =
    "id,earliest_ns,latest_ns,timescale,region_earliest_ns,region_latest_ns,region_timescale,"
    "site_earliest_ns,site_latest_ns,site_timescale\n";

class Scopes : public LedgerFiles {
 protected:
  std::string outcome_of_rows(std::string_view rows) {
    return outcome_of(fmt::format("{}{}", kHeader, rows));
  }
  // The lists of these hosts are complete for all time.
  void set_windows(std::string_view text, const std::vector<std::string>& hosts = {"h1", "h2"}) {
    options.doubtful_paths = {folder + "/windows", folder + "/clear"};
    std::ofstream(options.doubtful_paths[0]) << text;
    std::ofstream clear(options.doubtful_paths[1]);
    clear << "host,kind,from_ns,to_ns\n";
    for (const auto& host : hosts)
      clear << fmt::format("{},clear,{},{}\n", host, INT64_MIN, INT64_MAX);
  }
  void use_stamp_field(const std::string& name) { options.names[kStamp] = name; }
};

std::string text_of(spanclock_timescale timescale) {
  std::array<char, SPANCLOCK_NAME_SIZE> text{};
  EXPECT_EQ(spanclock_timescale_to_text(&timescale, text.data()), SPANCLOCK_OK);
  return text.data();
}

TEST_F(Scopes, TheNarrowestScopeThatTellsThemApartDecides) {
  EXPECT_EQ(outcome_of_rows("a,0,100,c,10,30,nj,10,11,carteret\n"
                            "b,1,101,c,11,31,nj,12,13,Carteret\n"
                            "c,2,102,c,32,52,nj,1,2,mahwah\n"
                            "d,103,203,c,0,0,none,0,1,chicago\n"
                            "e,104,204,c,,,,,,\n"),
            "3/1/0");
  EXPECT_THAT(to_text(findings), HasSubstr("Neighbours: 3 of 4 pairs proved (75.00%): 1 within a "
                                           "site, 1 within a region, 1 across the cluster.\n"));
  EXPECT_THAT(to_json(findings), HasSubstr(R"("share":0.75)"));
  EXPECT_THAT(to_json(check_pair(options, "c", "b").value()),
              AllOf(HasSubstr(R"("order":"after")"), HasSubstr(R"("scope":"region")"),
                    HasSubstr(R"("gap_ns":1,)"), HasSubstr(R"("earliest_ns":32)")));
}

TEST_F(Scopes, ALongGapInANarrowerScopeIsADurationOnlyIfNoResumeLiesInIt) {
  add_file(
      "id,host,earliest_ns,latest_ns,timescale,site_earliest_ns,site_latest_ns,site_timescale\n"
      "a,h1,0,0,,1000000000,1000000001,nj\n"
      "b,h1,0,0,,1050000001,1050000002,nj\n"
      "c,h2,0,0,,6000000001,6000000002,nj\n"
      "d,h2,7000000000,7500000000,c,7000000000,7000000001,nj\n"
      "e,h2,9000000000,9500000000,c,9000000001,9000000002,nj\n");
  const auto gap_ms = [&](const char* first, const char* second) {
    return check_pair(options, first, second).value().distance_ns / 1'000'000;
  };
  EXPECT_EQ(gap_ms("a", "b"), 50);
  EXPECT_EQ(gap_ms("a", "c"), 100);
  EXPECT_EQ(gap_ms("c", "a"), 100);
  EXPECT_EQ(gap_ms("d", "e"), 1500);
  EXPECT_THAT(to_text(check_pair(options, "a", "c").value()), HasSubstr("made no step"));

  const auto list = [&](std::string_view unbroken_since) {
    options.doubtful_paths = {folder + "/list"};
    std::ofstream(options.doubtful_paths[0])
        << "host,kind,from_ns,to_ns,scope,margin_ns,unbroken_since_ns\nh1,clear,1,2000000000,site,"
           "0,1\n"
        << "h2,clear,1,10000000000,site,0," << unbroken_since << "\n";
  };
  list("1000000000");
  EXPECT_EQ(gap_ms("a", "c"), 5000);
  EXPECT_EQ(gap_ms("c", "a"), 5000);
  for (const char* since : {"3000000000", ""}) {
    list(since);
    EXPECT_EQ(gap_ms("a", "c"), 100);
    EXPECT_EQ(gap_ms("c", "a"), 100);
  }
}

TEST_F(Scopes, OnlyAShortResolutionHoldsAcrossAResume) {
  outcome_of_rows("a,0,0,,,,,1,99000000,nj\nb,0,0,,,,,2,3,nj\n");
  EXPECT_THAT(to_text(findings), HasSubstr("are in the claimed order.\n"));
  outcome_of_rows("a,0,0,,,,,1,101000000,nj\nb,0,0,,,,,2,3,nj\n");
  EXPECT_THAT(to_text(findings), HasSubstr("unless a site or region resumed"));
  EXPECT_THAT(to_json(findings), HasSubstr(R"("resolution_excepts_resumes":true)"));
}

TEST_F(Scopes, OtherClustersErasAndScopesAreUnrelated) {
  const std::string first = "a,1,2," + text_of({1, 5, SPANCLOCK_SCOPE_SITE, 7}) + ",,,,,,\n";
  for (const std::string& other :
       {text_of({2, 5, SPANCLOCK_SCOPE_SITE, 7}), text_of({1, 6, SPANCLOCK_SCOPE_SITE, 7}),
        text_of({1, 5, SPANCLOCK_SCOPE_SITE, 8}), text_of({1, 5, SPANCLOCK_SCOPE_REGION, 7}),
        text_of({1, 5, SPANCLOCK_SCOPE_CLUSTER, 1}), std::string()}) {
    SCOPED_TRACE(other);
    EXPECT_EQ(outcome_of_rows(fmt::format("{}b,3,4,{},,,,,,\n", first, other)), "0/0/0/1");
    EXPECT_THAT(to_json(findings), HasSubstr(R"("verdict":"unrelated")"));
    EXPECT_THAT(to_text(check_pair(options, "b", "a").value()), HasSubstr("unrelated: "));
  }
}

TEST_F(Scopes, AnEventsOnlySpanMeetsOthersInItsOwnScope) {
  const std::string region = text_of({1, 5, SPANCLOCK_SCOPE_REGION, 7});
  const std::string site = text_of({1, 5, SPANCLOCK_SCOPE_SITE, 7});
  EXPECT_EQ(
      outcome_of_rows(fmt::format("a,0,99,c,1,2,{0},1,2,{1}\nb,3,4,{0},,,,,,\n", region, site)),
      "1/0/0");
  EXPECT_EQ(
      outcome_of_rows(fmt::format("a,0,99,c,1,2,{0},1,2,{1}\nb,3,4,{1},,,,,,\n", region, site)),
      "1/0/0");
}

TEST_F(Scopes, IncompleteOrEndlessTimescalesAreErrors) {
  EXPECT_THAT(outcome_of_rows("a,1,2,c,,,,1,2,\n"), HasSubstr("no site_timescale"));
  EXPECT_THAT(outcome_of_rows("a,1,2,c,1,,r,,,\n"), HasSubstr("no region_latest_ns"));
  EXPECT_THAT(outcome_of_rows("a,1,2,c,,,,2,1,s\n"), HasSubstr("swapped"));
  EXPECT_THAT(outcome_of_rows("a,1,2,1/1/site:1,,,,1,2,s\n"), HasSubstr("same scope"));
  EXPECT_THAT(outcome_of_rows("a,1,2," + std::string(300, 'x') + ",,,,,,\n"), HasSubstr("limit"));
  std::string rows;
  for (int i = 0; i < 40 * 40; ++i)
    rows += fmt::format("a,1,2,c,1,2,r{},1,2,s{}\n", i / 40, i % 40);
  EXPECT_THAT(outcome_of_rows(rows), AllOf(HasSubstr(":1026: "), HasSubstr("more than 1024")));
}

TEST_F(Scopes, IdsAreCommitStampsInEitherForm) {
  const auto as_text = [](spanclock_id id) {
    std::array<char, SPANCLOCK_ID_TEXT_SIZE> text{};
    EXPECT_EQ(spanclock_id_to_text(id, text.data()), SPANCLOCK_OK);
    return std::string(text.data());
  };
  const auto as_uuid = [](spanclock_id id) {
    std::array<uint8_t, SPANCLOCK_UUID_SIZE> bytes{};
    EXPECT_EQ(spanclock_id_to_uuid(id, bytes.data()), SPANCLOCK_OK);
    std::string text;
    for (const uint8_t byte : bytes) text += fmt::format("{:02X}", byte);
    for (const size_t at : {8, 13, 18, 23}) text.insert(at, 1, '-');
    return text;
  };
  constexpr int64_t kTime = 1'800'000'000'123'456'789;
  const std::array ids{as_text({kTime, 9}), as_uuid({kTime + 1, 1}), as_text({kTime + 1, 2}),
                       std::to_string(kTime + 2), as_uuid({kTime - 1, 9})};
  std::string csv;
  std::string json;
  for (const std::string& id : ids) {
    csv += id + "\n";
    json += fmt::format("{{\"id\":\"{}\"}}\n", id);
  }
  use_stamp_field("key");
  EXPECT_EQ(outcome_of("key\n" + csv), "3/0/1");
  use_stamp_field("id");
  EXPECT_EQ(outcome_of("ID\n" + csv), "3/0/1");
  EXPECT_EQ(outcome_of(json), "3/0/1");
  const Claim pair = check_pair(options, ids[0], ids[1]).value();
  EXPECT_EQ(pair.serial, Verdict::proved);
  EXPECT_EQ(pair.first->commit_stamp, kTime);
  EXPECT_EQ(pair.second.commit_stamp, kTime + 1);
  EXPECT_THAT(outcome_of("id\n0b5e1f6c-3c1d-4a52-9f0e-6d2c8b7a4e11\n"), HasSubstr("as a UUID"));
}

TEST_F(Scopes, ADoubtfulSpanProvesOnlyWhatItsWindowDoes) {
  const std::string ledger =
      "id,host,earliest_ns,latest_ns,site_earliest_ns,site_latest_ns,site_timescale\n"
      "a,h1,1,2,1,2,s\nb,h1,50,51,50,51,s\nc,h2,19,20,19,20,s\nd,h1,70,71,70,71,s\n"
      "e,h2,91,92,91,92,s\n";
  EXPECT_EQ(outcome_of(ledger), "3/0/1");
  set_windows("host,from_ns,to_ns\nh2,20,40\nh2,35,80\nh2,89,90\nh1,100,199\n");
  EXPECT_EQ(outcome_of(ledger), "2/2/0");
  EXPECT_EQ(findings.doubtful, 1);
  EXPECT_THAT(to_text(findings), HasSubstr("[19, 80], widened over a doubtful window"));
  EXPECT_EQ(check_pair(options, "c", "d").value().verdict, Verdict::unproved);

  EXPECT_THAT(outcome_of("earliest_ns,latest_ns\n1,2\n"), HasSubstr("no host"));
  set_windows(R"({"from_ns":1,"to_ns":2})");
  EXPECT_THAT(outcome_of(ledger), HasSubstr("windows:1: this window has no host"));
}

TEST_F(Scopes, AWindowWhoseHostMatchesNoEventStopsEveryAnswer) {
  add_file("id,host,seq,after,earliest_ns,latest_ns\na,h1.east,1,,1,2\nb,h2.east,2,a,3,4\n");
  set_windows("host,from_ns,to_ns\nh1.east,50,60\nh2,0,9\n", {"h1.east", "h2.east"});
  const auto unmatched = HasSubstr("\"h2\" has a doubtful window, but no event");
  for (const By by : {By::seq, By::after, By::file}) {
    options.by = by;
    EXPECT_THAT(outcome(), unmatched);
  }
  EXPECT_THAT(check_pair(options, "a", "b").error(), unmatched);
}

TEST_F(Scopes, AWindowFindsItsHostInAnyLetterCase) {
  set_windows("host,from_ns,to_ns\nh2,0,4\n");
  EXPECT_EQ(outcome_of("host,earliest_ns,latest_ns\nh1,1,2\nH2,3,4\nh2,8,9\n"), "1/1/0");
}

TEST_F(Scopes, AMisspeltTimescaleFieldRelatesNothing) {
  options.names[kTimescale] = "clokc";
  EXPECT_THAT(outcome_of("earliest_ns,latest_ns,clock\n1,2,one\n3,4,two\n"),
              HasSubstr("no event has the field \"clokc\""));
}

TEST_F(Scopes, ANarrowerScopesFieldsKeepTheirTimescaleInAnyRole) {
  const auto row = [](char id, int at, uint64_t site) {
    return fmt::format("{},0,99,{},,,,{},{},{}\n", id, text_of({1, 5, SPANCLOCK_SCOPE_CLUSTER, 1}),
                       at, at + 1, text_of({1, 5, SPANCLOCK_SCOPE_SITE, site}));
  };
  for (const Field role : {kLatest, kStamp}) {
    options.names = usual_field_names();
    options.names[role] = "site_latest_ns";
    EXPECT_EQ(outcome_of_rows(row('a', 10, 7) + row('b', 20, 7) + row('c', 30, 8)), "1/0/0/1");
    EXPECT_EQ(check_pair(options, "a", "b").value().verdict, Verdict::proved);
    EXPECT_EQ(check_pair(options, "a", "c").value().verdict, Verdict::unrelated);
  }
}

TEST_F(Scopes, ATimescaleWithoutItsSpanIsNotPassedOver) {
  EXPECT_THAT(outcome_of("earliest_ns,latest_ns,site_timescale\n1,2,one\n3,4,two\n"),
              HasSubstr("--timescale-field"));
  options.names[kTimescale] = "site_timescale";
  EXPECT_EQ(outcome(), "0/0/0/1");
}

// `spanclock why` gives the window in cluster time unless it is asked for another scope.
TEST_F(Scopes, AWindowReachesFurtherInANarrowerScope) {
  set_windows("host,from_ns,to_ns\nh2,0,10\n");
  const auto outcome_in = [&](uint64_t scope, int64_t at) {
    return outcome_of(
        fmt::format("host,earliest_ns,latest_ns,timescale\nh1,1,2,{0}\nh2,{1},{1},{0}\n",
                    text_of({1, 5, scope, 1}), at));
  };
  EXPECT_EQ(outcome_in(SPANCLOCK_SCOPE_CLUSTER, 11), "1/0/0");
  EXPECT_EQ(outcome_in(SPANCLOCK_SCOPE_SITE, 500'000'010), "0/1/0");
  EXPECT_EQ(outcome_in(SPANCLOCK_SCOPE_SITE, 500'000'011), "1/0/0");
}

TEST_F(Scopes, OneColumnMayServeTwoFields) {
  options.names[kTimescale] = "host";
  EXPECT_EQ(outcome_of("host,earliest_ns,latest_ns\nh1,1,2\nh2,3,4\n"), "0/0/0/1");
  options.names = usual_field_names();
  options.names[kId] = "seq";
  EXPECT_EQ(outcome_of("seq,earliest_ns,latest_ns\n2,1,2\n1,3,4\n"), "0/0/1");
}

TEST_F(Scopes, ACommitStampIsDoubtfulIfItsSpanMayHaveTouchedAWindow) {
  use_stamp_field("stamp");
  set_windows(R"({"host":"h2","from_ns":0,"to_ns":10})");
  EXPECT_EQ(outcome_of("host,stamp\nh1,5\nh2,510000011\n"), "0/1/0");
  EXPECT_EQ(outcome_of("host,stamp\nh1,5\nh2,510000012\n"), "1/0/0");
}

// From the widest scope to the narrowest. A timescale of 0 means no span.
struct Drawn {
  std::array<uint64_t, 3> timescale;
  std::array<uint64_t, 3> earliest;
  std::array<uint64_t, 3> latest;
};

// Compares `b` with each of the earlier events that have the timescales of `a`. 0 proved,
// 1 unproved, 2 unrelated, 3 contradicted.
int compare(std::span<const Drawn> earlier, const Drawn& a, const Drawn& b) {
  int verdict = 2;
  for (const size_t scope : {2, 1, 0}) {
    if (a.timescale[scope] == 0 || a.timescale[scope] != b.timescale[scope]) continue;
    int in_scope = 0;
    for (const Drawn& other : earlier) {
      if (other.timescale != a.timescale) continue;
      if (b.latest[scope] < other.earliest[scope]) return 3;
      if (other.latest[scope] >= b.earliest[scope]) in_scope = 1;
    }
    verdict = std::min(verdict, in_scope);
  }
  return verdict;
}

TEST_F(Scopes, AgreesWithLookingAtEveryEarlierEvent) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::vector<Drawn> events(2 + random.below(300));
    std::string text = fmt::format("seq,{}", kHeader);
    std::array<uint64_t, 4> counts{};
    uint64_t neighbours = 0;
    for (size_t i = 0; i < events.size(); ++i) {
      Drawn& event = events[i];
      event.timescale = {random.below(200) == 0 ? 2U : 1U, random.below(3), random.below(4)};
      text += fmt::format("{},e", i);
      for (const size_t scope : {0, 1, 2}) {
        event.earliest[scope] =
            1 + 1000 * event.timescale[scope] + 10 * i + random.below(1 + seed / 3);
        event.latest[scope] = event.earliest[scope] + random.below(16 >> scope);
        text += event.timescale[scope] == 0
                    ? ",,,"
                    : fmt::format(",{},{},{}", event.earliest[scope], event.latest[scope],
                                  event.timescale[scope]);
      }
      text += '\n';
      if (i == 0) continue;
      int worst = 0;
      const std::span earlier(events.data(), i);
      std::set<std::array<uint64_t, 3>> compared;
      for (const Drawn& other : earlier)
        if (compared.insert(other.timescale).second)
          worst = std::max(worst, compare(earlier, other, event));
      ++counts[worst];
      neighbours += compare(earlier.last(1), earlier.back(), event) == 0 ? 1 : 0;
    }
    options.memory_bytes = size_t{1} << (9 + seed % 10);
    for (const By by : {By::seq, By::file}) {
      options.by = by;
      EXPECT_EQ(outcome_of(text), counts_text(counts[0], counts[1], counts[3], counts[2]));
      const auto [cluster, region, site] = findings.neighbours.proved.all;
      EXPECT_EQ(cluster + region + site, neighbours);
    }
  }
}

}  // namespace
}  // namespace sc::ledger
