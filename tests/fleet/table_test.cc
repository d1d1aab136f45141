#include <gmock/gmock.h>
#include <malloc.h>

#include <set>

#include "common/wire/datagram.h"
#include "hosts.h"
#include "support/basics.h"

namespace sc::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Table : public testing::Test {
 public:
  template <class Answer, class Ask>
  Answer ask(const Ask& what, Duration now = 0s) {
    const Bytes packet = seal(Channel::fleet_request, keys.cluster, keys.admin.front(),
                              encode(FleetRequest{7, 1, what}));
    EXPECT_LE(packet.size(), kLargestDatagram);
    const Bytes reply = table.respond(packet, now).value_or(Bytes{});
    EXPECT_LE(reply.size(), kLargestDatagram);
    const auto opened = open_sealed(reply, Channel::fleet_reply, keys.cluster, keys.admin);
    return std::get<Answer>(
        decode<FleetReply>(opened.value_or(Opened{}).body).value_or(FleetReply{}).answer);
  }
  void forget(const std::vector<uint64_t>& hosts, Duration now) {
    ask<Verdicts>(AskVerdicts{hosts, true, ask<Verdicts>(AskVerdicts{}, now).ticket}, now);
  }
  std::vector<std::string_view> troubles(Sighting host, Duration age = 0s) {
    host.card.serial = sighting(host.card.name, keys).card.serial;  // later than any so far
    table.add(host, 0s);
    return ask<HostPage>(AskHosts{.all = true}, age).hosts.at(0).verdict.troubles.names();
  }

  ServerKeys keys = generate_keys();
  HostTable table{1, "1.10.0", keys, 50'000};
};

TEST_F(Table, AGoodbyeCountsOnlyForTheRunThatWasHeardLast) {
  const auto in_trouble = [&] { return ask<HostPage>(AskHosts{}, 1min).hosts.size(); };
  table.add(goodbye("unknown", keys), 0s);
  EXPECT_EQ(table.size(), 0);
  table.add(sighting("h", keys), 0s);
  const Sighting overtaken = sighting("h", keys);
  table.add(goodbye("h", keys), 0s);
  table.add(overtaken, 0s);
  EXPECT_EQ(in_trouble(), 0);

  Sighting restarted = sighting("h", keys);
  restarted.card.run = 2;
  table.add(restarted, 1s);
  table.add(goodbye("h", keys), 1s);
  EXPECT_EQ(in_trouble(), 1) << "the second run died without a word";
}

TEST_F(Table, AReportOfAJumpOutlastsItsAgentAndTheExpiry) {
  table.set_expiry(0s);
  const auto doubtful = [&](Duration now) {
    table.measure(now);
    const auto hosts = ask<HostPage>(AskHosts{}, now).hosts;
    return std::ranges::count_if(
        hosts, [](const HostRecord& host) { return host.verdict.troubles.has(Trouble::doubtful); });
  };
  const auto hear = [&](Sighting host, bool jumped, uint16_t run = 1) {
    host.card.doubtful = jumped;
    host.card.run = run;
    table.add(host, 0s);
  };
  for (const char* name : {"left", "died", "rebooted", "recovered"})
    hear(sighting(name, keys), true);
  hear(goodbye("left", keys), true);
  hear(sighting("rebooted", keys), false, 2);
  hear(sighting("recovered", keys), false);
  EXPECT_EQ(doubtful(1s), 3);
  EXPECT_EQ(doubtful(kDoubtfulFor - 1s), 3);
  EXPECT_EQ(doubtful(kDoubtfulFor), 0);
  EXPECT_EQ(table.size(), 0);
}

TEST_F(Table, ASilentHostExpires) {
  table.set_expiry(1h);
  table.add(sighting("h", keys), 0s);
  table.measure(1h + kSilentAfter);
  EXPECT_EQ(ask<HostPage>(AskHosts{}, 1h + kSilentAfter).hosts.size(), 1);
  const Duration later = 1h + kSilentAfter + 1ms;
  EXPECT_THAT(ask<HostPage>(AskHosts{.all = true}, later).hosts, IsEmpty());
  table.measure(later);
  EXPECT_EQ(table.size(), 0);
}

TEST_F(Table, TheServersOwnPauseIsNoSilenceOfAHost) {
  table.set_expiry(0s);
  table.add(sighting("h", keys), 0s);
  table.on_pause(1h, 1h);
  table.measure(1h + kSilentAfter);
  EXPECT_EQ(table.size(), 1);
  EXPECT_LT(ask<Spreads>(AskSpreads{}, 1h).listening, 0s);
  table.measure(1h + kSilentAfter + 1ms);
  EXPECT_EQ(table.size(), 0);
}

TEST_F(Table, RecoverStillWaitsForASlowHostThatHasLeftOrExpired) {
  table.set_expiry(1h);
  for (Sighting host : {sighting("h", keys), goodbye("h", keys)}) {
    host.card.poll_ms = 9000;
    table.add(host, 0s);
  }
  for (const Duration now : {0h, 2h, 3h}) {
    table.measure(now);
    EXPECT_EQ(table.size(), now == 0h ? 1 : 0);
    EXPECT_EQ(table.slowest_poll(), 9s);
  }
}

TEST_F(Table, NamesTheLastHostThatFellSilentWhileItCouldRead) {
  const auto hear = [&](const char* name, uint32_t ip, std::optional<Duration> width, Duration at) {
    Sighting host = sighting(name, keys);
    host.from = Address::v4(ip, 1);
    host.half_width = width;
    table.add(host, at);
  };
  const auto silent_at = [&](Duration now) {
    table.measure(now);
    return table.silent_reader() ? std::optional{table.silent_reader()->from} : std::nullopt;
  };
  hear("first", 1, 1ms, 0s);
  hear("second", 2, 1ms, 1s);
  hear("too wide", 3, std::nullopt, 2s);
  EXPECT_FALSE(silent_at(3s));
  EXPECT_EQ(silent_at(1min), Address::v4(2, 1));
  hear("second", 2, std::nullopt, 1min);
  EXPECT_EQ(silent_at(2min), Address::v4(1, 1));
}

TEST_F(Table, TenThousandHostsReplacedEachHourCauseNoTroubleAndTakeNoMoreMemory) {
  constexpr int kEachHour = 10'000;
  constexpr int kEachMinute = kEachHour / 60 + 1;
  table.set_expiry(1h);
  size_t after_warming_up = 0;
  for (int minute = 0, host = 0; minute < 8 * 60; ++minute) {
    const Duration now = minute * 1min;
    for (int n = 0; n < kEachMinute; ++n, ++host) {
      table.add(sighting(std::to_string(host), keys), now);
      table.add(goodbye(std::to_string(host), keys), now);
    }
    table.measure(now);
    ASSERT_LE(table.size(), 61 * kEachMinute);
    if (minute % 60 != 59) continue;
    const auto page = ask<HostPage>(AskHosts{}, now + 30s);
    ASSERT_THAT(page.hosts, IsEmpty());
    ASSERT_FALSE(page.next);
    const struct mallinfo2 heap = mallinfo2();
    if (minute / 60 == 2) after_warming_up = heap.uordblks + heap.hblkhd;
    if (minute / 60 > 2) {
      EXPECT_LE(heap.uordblks + heap.hblkhd, after_warming_up + 100'000);
    }
  }
}

TEST_F(Table, VerdictsOfHostsThatHaveAllLeftFitADatagram) {
  AskVerdicts all;
  for (size_t n = 0; n < kMostAskedHosts; ++n) {
    table.add(sighting(std::to_string(n), keys), 0s);
    table.add(goodbye(std::to_string(n), keys), 0s);
    all.hosts.push_back(id_of(std::to_string(n)));
  }
  EXPECT_EQ(ask<Verdicts>(all).hosts.size(), kMostAskedHosts);
  all.hosts.resize(kUsualAskedHosts);
  EXPECT_EQ(ask<Verdicts>(all).goodbyes.size(), kUsualAskedHosts);
}

TEST_F(Table, AReadOnlyKeyForgetsNothingEvenWithAnAdministratorsTicket) {
  table.add(sighting("h", keys), 0s);
  const AskVerdicts order{{id_of("h")}, true, ask<Verdicts>(AskVerdicts{}, 1min).ticket, true};
  const Bytes packet = seal(Channel::fleet_request, keys.cluster, read_only_keys_of(keys).ring[0],
                            encode(FleetRequest{7, 1, order}));
  EXPECT_TRUE(table.respond(packet, 1min));
  EXPECT_EQ(table.size(), 1);
  ask<Verdicts>(order, 1min);
  EXPECT_EQ(table.size(), 0);
}

TEST_F(Table, NamesAHostThatMissesAServerWhileItsCardIsRecent) {
  Sighting host = sighting("h", keys);
  host.card.missed = 3;
  table.add(host, 0s);
  for (SiteId site = 1; site <= kMostSpreads; ++site) {
    Sighting other = sighting(std::to_string(site), keys);
    other.site = site;
    table.add(other, 0s);
  }
  table.measure(kCardPeriod);
  EXPECT_EQ(ask<Spreads>(AskSpreads{}, kCardPeriod).missing, host.card.id);
  table.measure(2 * kCardPeriod);
  EXPECT_EQ(ask<Spreads>(AskSpreads{}, 2 * kCardPeriod).missing, 0);
}

TEST_F(Table, SumsUpTheRatesThatAreKnownWell) {
  const auto with = [&](const char* name, const HostRate& rate) {
    Sighting host = sighting(name, keys);
    host.rate = rate;
    table.add(host, 0s);
    table.measure(0s);
    return ask<Spreads>(AskSpreads{}).rates;
  };
  with("fast", {{1, 2}, {11, 12}});
  with("slow", {{-9, -8}, {1, 2}});
  EXPECT_EQ(with("visitor", {{3, 4}, {-90, 90}}), (FleetRates{{1, 12}, false}));
  EXPECT_EQ(with("new", {{-90, 90}, {-90, 90}}), (FleetRates{{1, 12}, true}));
  for (const HostRecord& host : ask<HostPage>(AskHosts{.all = true}).hosts)
    EXPECT_TRUE(host.last.rate.to_servers.measured());
}

TEST_F(Table, NamesEachTrouble) {
  const auto with = [&](auto change) {
    Sighting host = sighting("h", keys);
    change(host);
    return troubles(host);
  };
  EXPECT_THAT(troubles(sighting("h", keys, 5ms - 1ns), kSilentAfter), IsEmpty());
  EXPECT_THAT(troubles(sighting("h", keys, 5ms)), ElementsAre("wide"));
  EXPECT_THAT(troubles(sighting("h", keys, 5ms), kSilentAfter + 1ns), ElementsAre("silent"));
  EXPECT_THAT(with([](Sighting& host) { host.half_width.reset(); }), ElementsAre("refusing"));
  EXPECT_THAT(with([](Sighting& host) { host.card.syncing = false; }), ElementsAre("not_syncing"));
  EXPECT_THAT(with([](Sighting& host) { host.card.doubtful = true; }), ElementsAre("doubtful"));
  EXPECT_THAT(with([](Sighting& host) { host.card.bad_oscillator = true; }),
              ElementsAre("bad_oscillator"));
  EXPECT_THAT(with([](Sighting& host) { host.card.version = "1.9.7"; }),
              ElementsAre("old_version"));
  EXPECT_THAT(with([](Sighting& host) { host.card.version = "1.11.0"; }), IsEmpty());
}

TEST_F(Table, AHostIsTakenToWidenFromItsLastCard) {
  Sighting host = sighting("h", keys, 4ms);
  host.drift_ppm = 350;
  EXPECT_THAT(troubles(host, card_period(4ms, 350) + 1s), IsEmpty());
  EXPECT_THAT(troubles(host, 3s), ElementsAre("wide"));
  host.card.poll_ms = 10'000;
  EXPECT_THAT(troubles(host, 10s), IsEmpty());
}

TEST_F(Table, AHostIsHeldToTheHalfWidthThatIsExpectedOfIt) {
  Sighting host = sighting("h", keys, 59ms);
  host.drift_ppm = 350;
  host.card.expected = 60ms;
  EXPECT_THAT(troubles(host, card_period(59ms, 350, 60ms) + 1s), IsEmpty());
  EXPECT_THAT(troubles(host, 3s), ElementsAre("wide"));
}

TEST_F(Table, ARepeatedOrOvertakenCardChangesNothing) {
  for (const bool undated : {false, true}) {
    table = {1, "1.10.0", keys};
    Sighting host = sighting("h", keys);
    host.undated = undated;
    host.card.serial = 2;
    table.add(host, 0s);
    table.add(host, 1s);
    host.card.serial = 1;
    host.card.syncing = false;
    table.add(host, 1s);
    const HostVerdict verdict = ask<HostPage>(AskHosts{.all = true}, 1s).hosts.at(0).verdict;
    EXPECT_EQ(verdict.age, 1s);
    EXPECT_FALSE(verdict.troubles.any());
  }
}

TEST_F(Table, ForgetsOnlyOnARecentTicketOfItsOwn) {
  table.add(sighting("gone", keys), 0s);
  const uint64_t ticket = ask<Verdicts>(AskVerdicts{}, 1min).ticket;
  const auto forgets = [&](uint64_t shown, Duration now) {
    ask<Verdicts>(AskVerdicts{{id_of("gone")}, true, shown}, now);
    return table.size() == 0;
  };
  EXPECT_FALSE(forgets(0, 1min));
  EXPECT_FALSE(forgets(AskVerdicts::kTicketWanted, 1min));
  EXPECT_FALSE(forgets(ticket, 1min + kSilentAfter));
  table.begin(0s, uint64_t{1} << 60);
  EXPECT_FALSE(forgets(ticket, 1min));
  table.begin(0s, 0);
  EXPECT_TRUE(forgets(ticket, 1min + 1s));
}

TEST_F(Table, AHostThatPollsSeldomIsGivenLonger) {
  Sighting host = sighting("h", keys);
  host.card.poll_ms = 60'000;
  EXPECT_THAT(troubles(host, 3min), IsEmpty());
  EXPECT_THAT(troubles(host, 4min), ElementsAre("silent"));
}

TEST_F(Table, AHostIsOnAnOldKeyUntilItTakesEachStep) {
  Sighting host = sighting("h", keys);
  table.set_keys(keys = must(rotated(keys, RotationStep::add)));
  EXPECT_THAT(troubles(host), ElementsAre("old_key"));
  ++host.card.newest_key;
  EXPECT_THAT(troubles(host), IsEmpty());
  table.set_keys(keys = must(rotated(keys, RotationStep::use)));
  EXPECT_THAT(troubles(host), ElementsAre("old_key"));
  ++host.key;
  EXPECT_THAT(troubles(host), IsEmpty());
}

TEST_F(Table, TellsHostsWithOneIdFromAnAgentThatRestarts) {
  // Each character is half a second: a card of that run, or none.
  const auto duplicate_after = [&](std::string_view runs) {
    table = {1, "1.10.0", keys};
    Sighting host = sighting("h", keys);
    Duration now = 1h;
    for (const char run : runs) {
      now += 500ms;
      host.card.run = run - '0';
      ++host.card.serial;
      if (run != ' ') table.add(host, now);
    }
    return ask<HostPage>(AskHosts{.all = true}, now + 1h)
        .hosts.at(0)
        .verdict.troubles.has(Trouble::duplicate);
  };
  EXPECT_TRUE(duplicate_after("12      12"));
  EXPECT_TRUE(duplicate_after("1      21      21"));
  EXPECT_TRUE(duplicate_after("12345678123"));
  EXPECT_TRUE(duplicate_after("12" + std::string(60, ' ') + "2 3     2"));
  EXPECT_FALSE(duplicate_after("1  2  3  4  5       5"));
  EXPECT_FALSE(duplicate_after("121       2       2")) << "a late card";
  EXPECT_FALSE(duplicate_after("21      2       2"))
      << "a card that was overtaken by the next run's";
  EXPECT_FALSE(duplicate_after("12" + std::string(60, ' ') + "1       1")) << "a run drawn again";
}

TEST_F(Table, PagesOfTheLongestCardsFitADatagramAndMissNoHost) {
  std::set<uint64_t> wide;
  for (int n = 0; n < 50'000; ++n) {
    Sighting host = sighting(fmt::format("{:63}", n), keys, n < 100 ? 9ms : 1ms);
    host.card.site = host.card.name;
    host.card.version = "1000.1000.10000";
    if (n < 100) wide.insert(host.card.id);
    table.add(host, 0s);
  }
  std::vector<uint64_t> listed;
  for (std::optional<uint64_t> next = 0; next;) {
    const auto page = ask<HostPage>(AskHosts{.first = *next});
    for (const HostRecord& host : page.hosts) listed.push_back(host.last.card.id);
    next = page.next;
  }
  EXPECT_THAT(listed, testing::ElementsAreArray(wide));
  listed.resize(kMostAskedHosts);
  EXPECT_EQ(ask<Verdicts>(AskVerdicts{listed}).hosts.size(), kMostAskedHosts);
}

TEST_F(Table, AFullTableSaysSoAndKeepsItsHosts) {
  table = {1, "1.10.0", keys, 1};
  table.add(sighting("old", keys), 0s);
  table.add(sighting("new", keys), 1h);
  table.measure(1h);
  EXPECT_TRUE(ask<Spreads>(AskSpreads{}).full);
  EXPECT_EQ(ask<HostPage>(AskHosts{.all = true}, 1h).hosts.at(0).last.card.name, "old");
  table.add(sighting("old", keys), 2h);
  table.measure(2h);
  EXPECT_FALSE(ask<Spreads>(AskSpreads{}).full);
  EXPECT_THAT(ask<HostPage>(AskHosts{}, 2h).hosts, IsEmpty());
}

TEST_F(Table, ForgetsOnlySilentHosts) {
  table.add(sighting("gone", keys), 0s);
  table.add(sighting("here", keys), 1min);
  forget({id_of("gone"), id_of("here"), 5}, 1min);
  const auto left = ask<HostPage>(AskHosts{.all = true}, 1min).hosts;
  ASSERT_EQ(left.size(), 1);
  EXPECT_EQ(left[0].last.card.name, "here");
}

TEST_F(Table, AForgottenHostThatReturnsIsListedOnce) {
  for (const char* name : {"a", "b", "c"}) table.add(sighting(name, keys), 0s);
  ask<HostPage>(AskHosts{.all = true});
  forget({id_of("b")}, 1min);
  for (const char* name : {"b", "d"}) table.add(sighting(name, keys), 1min);
  std::vector<uint64_t> ids;
  for (const HostRecord& host : ask<HostPage>(AskHosts{.all = true}, 1min).hosts)
    ids.push_back(host.last.card.id);
  const std::set all{id_of("a"), id_of("b"), id_of("c"), id_of("d")};
  EXPECT_THAT(ids, testing::ElementsAreArray(all));
}

TEST_F(Table, SpreadsLeaveOutSilentHostsAndKeepTheLargestSites) {
  table.add(sighting("gone", keys, 200ms), 0s);
  for (int n = 1; n <= 200; ++n) {
    table.add(sighting(std::to_string(n), keys, n * 10us - 1ns), 1min);
    Sighting stray = sighting(fmt::format("stray {}", n), keys);
    stray.site = n;
    table.add(stray, 1min);
  }
  table.measure(1min);
  EXPECT_EQ(ask<Spreads>(AskSpreads{}).sites.at(0),
            (Spread{id_of("a"), 200, {1000, 1800, 1980, 2000}}));
}

TEST_F(Table, SpreadsOfAllSitesComeInPages) {
  for (SiteId site = 1; site <= kMostSpreads + 1; ++site) {
    Sighting host = sighting(std::to_string(site), keys);
    host.site = site;
    table.add(host, 0s);
  }
  table.measure(0s);
  EXPECT_EQ(ask<Spreads>(AskSpreads{0}).sites.back().site, kMostSpreads);
  const auto rest = ask<Spreads>(AskSpreads{kMostSpreads + 1});
  ASSERT_EQ(rest.sites.size(), 1);
  EXPECT_EQ(rest.sites[0].site, kMostSpreads + 1);
}

TEST_F(Table, SpreadsLeaveOutAHostWhoseCardIsOverdue) {
  table.add(sighting("moved", keys, 7ms), 0s);
  table.measure(kCardPeriod);
  EXPECT_EQ(ask<Spreads>(AskSpreads{}).sites.size(), 1);
  table.measure(10s);
  EXPECT_TRUE(ask<Spreads>(AskSpreads{}).sites.empty());
}

TEST_F(Table, AnswersOnlyAnAdministratorWhoAsksThisServer) {
  const auto answers = [&](const Key& key, ServerId server) {
    const Bytes body = encode(FleetRequest{7, server, AskSpreads{}});
    return table.respond(seal(Channel::fleet_request, keys.cluster, key, body), 0s).has_value();
  };
  EXPECT_TRUE(answers(keys.admin.front(), 1));
  EXPECT_FALSE(answers(keys.admin.front(), 2));
  EXPECT_FALSE(answers(host_keys_of(keys, 0).ring.front(), 1));
}

}  // namespace
}  // namespace sc::test
