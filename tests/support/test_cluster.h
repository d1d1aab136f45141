#pragma once

// A cluster of real processes from `spanclock cluster up`, in a folder of its own.

#include <csignal>
#include <map>
#include <memory>

#include "support/programs.h"

namespace sc::test {

struct ClusterShape {
  int servers = 3;
  int hosts = 1;
  int sites = 1;
  std::optional<double> drift_ppm;  // nothing: the machine's clocks
  std::optional<int> feature_level;
};

// Servers are s1, s2, ..., hosts h1, h2, ..., and sites a, b, ...
class TestCluster {
 public:
  // Returns once every host can read.
  explicit TestCluster(const ClusterShape& shape = {});
  TestCluster(const TestCluster&) = delete;
  TestCluster& operator=(const TestCluster&) = delete;
  ~TestCluster();

  // Stops every node, and returns how `cluster up` ended.
  Ran down(int signal = SIGTERM);
  // Again, on the same folder.
  void up();
  // While down: erases what a reboot of the machine would.
  void reboot() const;

  Path dir() const { return folder_ / "cluster"; }
  const nlohmann::json& manifest() const { return manifest_; }  // cluster.json
  const nlohmann::json& node(const std::string& name) const;
  std::string page(const std::string& host = "h1") const { return node(host).at("page"); }
  pid_t pid(const std::string& name) const;

  // SIGKILL, and waits until the node is gone.
  void kill(const std::string& name);
  void signal(const std::string& name, int number) const;
  void signal_all(int number) const;
  // A node that was killed, or a server that `member add` wrote.
  void start(const std::string& name, const Words& more_arguments = {});
  // Restarts each agent at an address of its own. With `drift_ppm` too, servers then count them as
  // separate machines.
  void separate_hosts();

  // `spanclock ARGUMENTS --config ADMIN_CONFIG`
  Words admin_argv(const Words& arguments) const;
  Ran admin(const Words& arguments) const { return run(admin_argv(arguments)); }
  nlohmann::json status() const { return admin({"status", "--json"}).json(); }
  Words members() const;
  // Waits for a steerer other than `former`.
  std::string steerer(const std::string& former = "") const;
  // Waits until one server steers, and every member gives time.
  void await_healthy() const;

 private:
  TempFolder folder_;
  Words argv_;
  std::unique_ptr<Running> supervisor_;
  nlohmann::json manifest_;
  Path runtime_dir_;
  std::map<std::string, pid_t> living_;
  std::map<std::string, Child> started_;
};

}  // namespace sc::test
