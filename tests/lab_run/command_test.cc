// The command line, and what a run leaves behind.

#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <map>
#include <thread>

#include "lab.h"
#include "run/true_clock.h"

namespace sc::lab {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr const char* kSmall = R"(
duration_s = 100
site = [{name = "a", servers = 3, hosts = 8}]
load = {stamps_per_s = 8000}
)";

bool eventually(const auto& holds) {
  for (const Duration deadline = true_now() + 60s; !holds(); std::this_thread::sleep_for(10ms)) {
    if (true_now() > deadline) return false;
  }
  return true;
}

std::vector<pid_t> children_of(pid_t parent) {
  std::vector<pid_t> children;
  std::error_code gone;
  for (const auto& entry : fs::directory_iterator("/proc", gone)) {
    std::ifstream status(entry.path() / "stat");
    pid_t pid = 0;
    std::string name;
    char state = 0;
    pid_t its_parent = 0;
    if (status >> pid >> name >> state >> its_parent && its_parent == parent)
      children.push_back(pid);
  }
  return children;
}

std::vector<pid_t> descendants_of(pid_t lab) {
  std::vector<pid_t> found = children_of(lab);
  for (size_t n = 0; n < found.size(); ++n) {
    std::ranges::copy(children_of(found[n]), std::back_inserter(found));
  }
  return found;
}

// A process that nobody has reaped yet has ended all the same, and has no program.
bool runs(pid_t pid) {
  std::error_code gone;
  return !fs::read_symlink(fmt::format("/proc/{}/exe", pid), gone).empty();
}

TEST_F(Lab, SaysHowItDepartedFromTheFile) {
  ASSERT_EQ(
      run(kSmall, {"--set", "duration_s=1", "--set", "load.zipf=1", "--scale", "0.5", "--seed", "7",
                   "--html", folder / "report.html", "--keep", folder / "kept"}),
      0)
      << output();
  EXPECT_EQ(figure("/hosts"), 4);
  EXPECT_EQ(figure("/seed"), 7);
  EXPECT_LE(figure("/stamps_per_s"), 4000);
  EXPECT_GT(figure("/reads_checked"), figure("/stamps_per_s"));
  EXPECT_THAT(output(), HasSubstr("4 hosts ran, not 8"));
  EXPECT_THAT(output(), HasSubstr("duration_s=1, load.zipf=1"));
  EXPECT_THAT(read_file(folder / "report.html").value(), HasSubstr("<html"));
  EXPECT_THAT(read_file(folder / "kept/logs/events.jsonl").value(), HasSubstr("frame_committed"));
  EXPECT_TRUE(fs::is_empty(temporary));
}

TEST_F(Lab, AMissedExpectationIsExitCodeOne) {
  EXPECT_EQ(run(kSmall, {"--set", "duration_s=1", "--set", "expect.max_half_width_ms=0.001"}), 1);
  EXPECT_THAT(report["failures"].dump(), HasSubstr("max_half_width_ms"));
}

TEST_F(Lab, BadInputIsNamedBeforeAnythingStarts) {
  const std::vector<std::pair<Words, const char*>> cases{
      {{"--set", "settings.pol_ms=5"}, "pol_ms"},
      {{"--set", "nonsense"}, "--set nonsense"},
      {{"--html", folder / "missing/page.html"}, "missing/page.html"},
      {{"--keep", folder}, "is in use"},
      {{"--server-cores", "256"}, "needs 1536 cores"},
      {{"--scale", "0"}, "--scale"}};
  for (const auto& [flags, named] : cases) {
    EXPECT_EQ(run(kSmall, flags), 2) << named;
    EXPECT_THAT(output(), HasSubstr(named));
  }
}

TEST_F(Lab, ADaemonThatDiesByItselfFailsTheRun) {
  Child lab = start({"run", write_scenario(kSmall), "--set", "duration_s=3"});
  ASSERT_TRUE(eventually([&] { return output().find("have a reading") != std::string::npos; }));
  const std::vector<pid_t> children = descendants_of(lab.pid());
  const auto agent = std::ranges::find_if(children, [](pid_t pid) {
    return fs::read_symlink(fmt::format("/proc/{}/exe", pid)).filename() == "spanclock-agent";
  });
  ASSERT_NE(agent, children.end());
  kill(*agent, SIGKILL);
  EXPECT_EQ(lab.wait().code, 3);
  EXPECT_THAT(output(), HasSubstr("ended by itself, with signal 9"));
}

TEST_F(Lab, AServerCanHaveACoreToItself) {
  if (usable_cores() < 2) GTEST_SKIP() << "the lab needs a core too";
  const std::string lone = R"(
duration_s = 100
site = [{name = "a", servers = 1, hosts = 2}])";
  const Child lab = start({"run", write_scenario(lone), "--server-cores", "1"});
  ASSERT_TRUE(eventually([&] { return output().find("have a reading") != std::string::npos; }));
  std::map<std::string, cpu_set_t> cores;
  for (const pid_t pid : descendants_of(lab.pid())) {
    const std::string name = fs::read_symlink(fmt::format("/proc/{}/exe", pid)).filename();
    ASSERT_EQ(sched_getaffinity(pid, sizeof(cpu_set_t), &cores[name]), 0);
  }
  cpu_set_t& of_server = cores.at("spanclock-server");
  EXPECT_EQ(CPU_COUNT(&of_server), 1);
  CPU_AND(&of_server, &of_server, &cores.at("spanclock-agent"));
  EXPECT_EQ(CPU_COUNT(&of_server), 0);
}

class Ending : public Lab, public testing::WithParamInterface<int> {};

TEST_P(Ending, LeavesNoProcessAndNoFile) {
  const std::string pause = R"(fault = [{at_s = 0, do = "pause", target = "servers:1"}])";
  Child lab = start({"run", write_scenario(kSmall + pause)});
  ASSERT_TRUE(eventually([&] { return output().find("pause") != std::string::npos; })) << output();
  const std::vector<pid_t> children = descendants_of(lab.pid());
  EXPECT_EQ(children.size(), 3 + 8 + 2) << "servers, agents, their warden and the janitor";
  const std::string name = fs::directory_iterator(temporary)->path().filename();
  const FilePath memory = "/dev/shm/" + name.substr(0, name.rfind("-disk"));
  ASSERT_TRUE(exists(memory));

  lab.signal(GetParam());
  EXPECT_NE(lab.wait().code, 0);
  EXPECT_TRUE(eventually([&] { return std::ranges::none_of(children, runs); }));
  EXPECT_FALSE(exists(memory));
  EXPECT_TRUE(fs::is_empty(temporary));
}

INSTANTIATE_TEST_SUITE_P(Signal, Ending, testing::Values(SIGINT, SIGKILL));

}  // namespace
}  // namespace sc::lab
