#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <numeric>

#include "scenario/nodes.h"

namespace sc::lab {
namespace {

using testing::AllOf;
using testing::HasSubstr;

// Eleven lines, so what a test adds begins on line 12.
const std::string kTwoSites = R"(duration_s = 60
[[site]]
name = "east"
servers = 3
hosts = 1000
[[site]]
name = "west"
[[link]]
between = ["east", "west"]
delay_ms = [8.0, 2]
floor_ms = 1.5
)";

Scenario parsed(const std::string& more) {
  auto scenario = parse_scenario(kTwoSites + more, "a.toml");
  EXPECT_TRUE(scenario) << scenario.error();
  return scenario.value_or(Scenario{});
}

std::string error_of(const std::string& text) {
  const auto scenario = parse_scenario(text, "a.toml");
  return scenario ? "accepted" : scenario.error();
}

TEST(ScenarioFile, ReadsLinksAndDefaults) {
  const Scenario scenario = parsed("loss_percent = 0.5\n[settings]\nfirst_counter = 4294967295");
  EXPECT_EQ(scenario.name, "a");
  EXPECT_EQ(scenario.first_counter, 4294967295U);
  EXPECT_EQ(scenario.sites.at(0).lan, (Path{50us, 10us}));
  EXPECT_EQ(scenario.links.at(0).paths[0], (Path{8ms, 0ms, 0.005}));
  EXPECT_EQ(scenario.links.at(0).paths[1], (Path{2ms, 0ms, 0.005}));
  EXPECT_EQ(scenario.settings.floor(id_of("west"), id_of("east")), 1500us);
}

TEST(ScenarioFile, CoordinatesGiveAFloor) {
  const auto scenario = parse_scenario(R"(duration_s = 1
    site = [{name = "a", servers = 1, latitude = 0, longitude = 0},
            {name = "b", latitude = 0, longitude = 10}]
    link = [{between = ["a", "b"], delay_ms = 6}])",
                                       "a.toml");
  ASSERT_TRUE(scenario) << scenario.error();
  EXPECT_NEAR(to_ms(scenario->settings.floor(id_of("a"), id_of("b"))), 3.7, 0.05);
}

TEST(ScenarioFile, ReadsAFault) {
  const Fault fault = parsed(R"([[fault]]
at_s = 1.5
do = "kill"
target = "servers:50%@east"
disk = "old"
reboot = true
for_s = 10
every_s = 4
until_s = 50)")
                          .faults.at(0);
  EXPECT_EQ(fault.at, 1500ms);
  EXPECT_EQ(fault.target.kind, Target::Kind::servers);
  EXPECT_TRUE(fault.target.percent);
  EXPECT_EQ(fault.target.site, 0U);
  EXPECT_EQ(fault.disk, DiskFate::old);
  EXPECT_TRUE(fault.reboot);
  EXPECT_EQ(most_at_once(fault, 60s), 3U);
}

TEST(ScenarioFile, ReadsRegionsAndChangesOfThem) {
  const Scenario scenario = parsed(R"([load]
scopes = true
[[region]]
name = "all"
sites = ["east", "west"]
[[fault]]
at_s = 1
do = "regions"
region = [{name = "near", sites = ["east"]}])");
  EXPECT_EQ(stamped_scopes(scenario, 0).all,
            (std::array{kClusterScope, id_of("all"), id_of("east")}));
  EXPECT_EQ(stamped_scopes(scenario, 1), PerScope<ScopeId>{{kClusterScope}});  // it has no servers
  Settings settings = scenario.settings;
  settings_edit(scenario.faults.at(0), scenario, true)(settings);
  EXPECT_EQ(settings.regions, (std::vector<Region>{{"near", {"east"}}}));
  settings_edit(scenario.faults.at(0), scenario, false)(settings);
  EXPECT_EQ(settings, scenario.settings);
}

TEST(ScenarioFile, ErrorsNameFileLineAndRemedy) {
  const std::string fault = "[[fault]]\nat_s = 1\n";
  const std::string paths = fault + "do = 'paths'\ntarget = 'steerer'\npaths = 4\n";
  const std::vector<std::array<std::string, 3>> cases{
      {"jiter_ms = 1", "a.toml:12", "jitter_ms"},
      {"loss_percent = 101", "a.toml:12", "0 to 100"},
      {"[settings]\noscilator_ppm = 5", "a.toml:13", "oscillator_ppm"},
      {"[settings]\nanchor_sites = ['west']", "a.toml:13", "no servers"},
      {"[clocks]\npattern = 'flop'", "a.toml:13", "flip"},
      {"[[region]]\nname = 'r'\nsites = ['east', 'wets']", "a.toml:14", "west"},
      {"[[region]]\nname = 'r'\nsites = ['east']\n[[region]]\nname = 's'\nsites = ['east']",
       "a.toml:15", "keep it in one"},
      {"[expect]\nsite_headline_half_width_ms = 1", "a.toml:13", "scopes = true"},
      {"[[site]]\nname = 'north'", "a.toml:12", "add a [[link]]"},
      {"[[site]]\nname = 'east'", "a.toml:13", "its own"},
      {"[[link]]\nbetween = ['west', 'east']\ndelay_ms = 1", "a.toml:13", "keep one"},
      {fault + "do = 'kil'\ntarget = 'steerer'", "a.toml:14", "kill"},
      {fault + "do = 'kill'", "a.toml:12", "`target`"},
      {fault + "do = 'kill'\ntarget = 'site:south'", "a.toml:15", "[[site]]"},
      {fault + "do = 'kill'\ntarget = 'servers:1.5'", "a.toml:15", "N%"},
      {fault + "do = 'pause'\ntarget = 'steerer'\ndisk = 'old'", "a.toml:16", "`disk`"},
      {fault + "do = 'cut'\ntarget = 'steerer'", "a.toml:15", "remove it"},
      {fault + "do = 'cut'\nbetween = ['east', 'wets']", "a.toml:15", "west"},
      {fault + "do = 'link'\nbetween = ['east', 'west']", "a.toml:14", "add delay_ms"},
      {fault + "do = 'storm'\ntarget = 'hosts:1'", "a.toml:15", "for servers"},
      {fault + "do = 'sever'\ntarget = 'steerer'", "a.toml:12", "`peers`"},
      {fault + "do = 'sever'\ntarget = 'steerer'\npeers = 'nodes:s1,s99'", "a.toml:16", "s1,s2,h7"},
      {fault + "do = 'kill'\ntarget = 'nodes:'", "a.toml:15", "s1,s2,h7"},
      {fault + "do = 'kill'\ntarget = 'nodes:s1,'", "a.toml:15", "s1,s2,h7"},
      {fault + "do = 'kill'\ntarget = 'nodes:h0'", "a.toml:15", "s1,s2,h7"},
      {fault + "do = 'bad-disk'\ntarget = 'nodes:s1,h1'", "a.toml:15", "for servers"},
      {paths, "a.toml:14", "add dead"},
      {paths + "dead = 4", "a.toml:17", "sever"},
      {paths + "dead = 2\nlonger = 3\nlonger_ms = 1", "a.toml:18", "lower one"},
      {paths + "longer = 1", "a.toml:12", "`longer_ms`"},
      {paths + "dead = 1\nlonger_ms = 1", "a.toml:18", "needs `longer`"},
      {fault + "do = 'mtu'\ntarget = 'steerer'\nbytes = 20", "a.toml:16", "68 to"},
      {fault + "do = 'cap'\ntarget = 'steerer'", "a.toml:12", "`packets_per_s`"},
      {fault + "do = 'cap'\ntarget = 'steerer'\npackets_per_s = 9\npeers = 'steerer'", "a.toml:17",
       "`peers`"},
      {"[settings]\nunmasked_sites = ['wets']", "a.toml:13", "west"},
  };
  for (const auto& [text, place, remedy] : cases)
    EXPECT_THAT(error_of(kTwoSites + text), AllOf(HasSubstr(place), HasSubstr(remedy))) << text;
  EXPECT_THAT(error_of("duration_s = 1\n[[site]]\nname = 'a'"), HasSubstr("no servers"));
  EXPECT_THAT(error_of(""), HasSubstr("duration_s"));
}

TEST(ScenarioFile, ASiteOfOneIsUnmaskedUnlessTheFileListsSuchSites) {
  const std::string sites = R"(duration_s = 1
    site = [{name = "a", servers = 1}, {name = "b", servers = 1}]
    link = [{between = ["a", "b"], delay_ms = 1}]
  )";
  const Scenario usual = parse_scenario(sites, "a.toml").value();
  EXPECT_TRUE(gives_time(usual, 0) && gives_time(usual, 1));
  const Scenario listed =
      parse_scenario(sites + "settings.unmasked_sites = ['b']", "a.toml").value();
  EXPECT_FALSE(gives_time(listed, 0));
  EXPECT_TRUE(gives_time(listed, 1));
  EXPECT_THAT(error_of(sites + "settings.unmasked_sites = []"),
              HasSubstr("no site that gives time"));
}

TEST(ScenarioFile, ReadsALimit) {
  const std::string limit = "[[limit]]\nscope = 'cluster'\nsites = ['west']\nms = 2\n";
  const WidthLimit read = parsed(limit + "from_s = 10\ngrow_ms_per_s = 0.5").limits.at(0);
  EXPECT_THAT(read.sites, testing::ElementsAre(1));
  EXPECT_EQ(read.to, 60);
  EXPECT_EQ(read.ms_in(12), 3.5);
  EXPECT_THAT(error_of(kTwoSites + limit + "to_s = 61"), HasSubstr("to_s"));
  EXPECT_THAT(error_of(kTwoSites + limit + "from_s = 5\nto_s = 5"), HasSubstr("above from_s"));
  EXPECT_THAT(error_of(kTwoSites + limit + "grow_ms_per_s = -1"), HasSubstr("down to nothing"));
  EXPECT_THAT(error_of(kTwoSites + "[[limit]]\nscope = 'site'\nsites = ['west']\nms = 2"),
              HasSubstr("scopes = true"));
  EXPECT_THAT(error_of(kTwoSites + "[[limit]]\nscope = 'cluster'\nsites = ['north']\nms = 2"),
              HasSubstr("north"));
}

TEST(ScenarioFile, ReadsBomAndCrlf) {
  EXPECT_EQ(error_of("\xef\xbb\xbf"
                     "duration_s = 1\r\n\r\n[[site]]\r\nname = 'a'\r\nservers = 1\r\n"),
            "accepted");
}

TEST(ScenarioFile, AllThatShipParse) {
  int files = 0;
  for (const char* folder : {SOURCE_DIR "/scenarios", SOURCE_DIR "/bench/scenarios",
                             SOURCE_DIR "/bench/scenarios/target"}) {
    for (const auto& file : std::filesystem::directory_iterator(folder)) {
      if (file.path().extension() != ".toml") continue;
      const auto scenario = load_scenario(file.path());
      EXPECT_TRUE(scenario) << scenario.error();
      ++files;
    }
  }
  EXPECT_GE(files, 6);
}

TEST(Nodes, DrawClocksAndLoadFromTheSeed) {
  Scenario scenario = parsed(R"([clocks]
drift_ppm = 100
pattern = "extremes"
wall_error_ms = 50
[load]
stamps_per_s = 1e6
zipf = 1)");
  const std::vector<Node> nodes = draw_nodes(scenario);
  ASSERT_EQ(nodes.size(), 1003U);
  EXPECT_EQ(nodes[2].name, "s3");
  EXPECT_EQ(nodes[3].name, "h1");
  std::vector<double> loads;
  for (const Node& node : nodes) {
    EXPECT_EQ(std::abs(node.drift_ppm), 100);
    EXPECT_LE(std::chrono::abs(node.wall_error), 50ms);
    loads.push_back(node.stamps_per_s);
  }
  EXPECT_NEAR(std::ranges::count(nodes, 100.0, &Node::drift_ppm), 500, 60);
  std::ranges::sort(loads, std::greater{});
  EXPECT_NEAR(std::accumulate(loads.begin(), loads.end(), 0.0), 1e6, 1);
  EXPECT_NEAR(loads[0] / loads[9], 10, 1e-6);
  EXPECT_EQ(draw_nodes(scenario)[500].wall_error, nodes[500].wall_error);
  ++scenario.seed;
  EXPECT_NE(draw_nodes(scenario)[500].wall_error, nodes[500].wall_error);
}

}  // namespace
}  // namespace sc::lab
