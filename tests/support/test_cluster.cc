#include "support/test_cluster.h"

#include <gtest/gtest.h>

#include <csignal>
#include <iostream>

namespace sc::test {

TestCluster::TestCluster(const ClusterShape& shape)
    : argv_{program("spanclock"),
            "cluster",
            "up",
            "--dir",
            dir(),
            "--servers",
            std::to_string(shape.servers),
            "--hosts",
            std::to_string(shape.hosts),
            "--sites",
            std::to_string(shape.sites)} {
  if (shape.feature_level)
    argv_.insert(argv_.end(), {"--feature-level", std::to_string(*shape.feature_level)});
  if (shape.drift_ppm) argv_.insert(argv_.end(), {"--drift-ppm", std::to_string(*shape.drift_ppm)});
  up();
}

TestCluster::~TestCluster() {
  started_.clear();
  if (supervisor_) {
    supervisor_->child().signal(SIGTERM);
    supervisor_->child().wait_for(kPatience);
  }
  std::error_code ignored;
  remove_all(runtime_dir_, ignored);
  if (!testing::Test::HasFailure() && std::uncaught_exceptions() == 0) return;
  for (const auto& log : std::filesystem::directory_iterator(dir() / "logs", ignored)) {
    std::cerr << "--- " << log.path().filename() << '\n' << read_file(log).value_or("");
  }
}

void TestCluster::up() {
  supervisor_ = std::make_unique<Running>(argv_);
  supervisor_->await_line("ready");
  manifest_ = nlohmann::json::parse(must(read_file(dir() / "cluster.json")));
  runtime_dir_ = manifest_.at("runtime_dir").get<std::string>();
  for (const char* kind : {"servers", "hosts"}) {
    for (const auto& entry : manifest_.at(kind)) living_[entry.at("name")] = entry.at("pid");
  }
}

Ran TestCluster::down(int signal) {
  started_.clear();
  living_.clear();
  const auto ending = std::move(supervisor_);
  ending->child().signal(signal);
  return ending->finish();
}

void TestCluster::reboot() const { remove_all(runtime_dir_); }

const nlohmann::json& TestCluster::node(const std::string& name) const {
  for (const char* kind : {"servers", "hosts"}) {
    for (const auto& entry : manifest_.at(kind)) {
      if (entry.at("name") == name) return entry;
    }
  }
  throw std::runtime_error("cluster.json lists no " + name);
}

pid_t TestCluster::pid(const std::string& name) const { return living_.at(name); }

void TestCluster::kill(const std::string& name) {
  signal(name, SIGKILL);
  started_.erase(name);
  // Not `alive`: a zombie's other threads may still hold its ports.
  if (!eventually([&] { return ::kill(pid(name), 0) != 0; }))
    throw std::runtime_error(name + " won't die");
  living_.erase(name);
}

void TestCluster::signal(const std::string& name, int number) const { ::kill(pid(name), number); }

void TestCluster::signal_all(int number) const {
  for (const auto& [name, id] : living_) ::kill(id, number);
}

void TestCluster::start(const std::string& name, const Words& more_arguments) {
  const Path config = dir() / "servers" / name / "server.toml";
  Words argv = exists(config) ? Words{program("spanclock-server"), "--config", config}
                              : node(name).at("argv").get<Words>();
  argv.insert(argv.end(), more_arguments.begin(), more_arguments.end());
  started_[name] = must(Child::spawn(argv, {.output = dir() / "logs" / (name + ".log")}));
  living_[name] = started_[name].pid();
}

void TestCluster::separate_hosts() {
  int number = 0;
  for (const auto& host : manifest_.at("hosts")) {
    kill(host.at("name"));
    start(host.at("name"), {"--listen", fmt::format("127.0.0.{}:0", ++number)});
  }
}

Words TestCluster::admin_argv(const Words& arguments) const {
  Words argv{program("spanclock")};
  argv.insert(argv.end(), arguments.begin(), arguments.end());
  argv.insert(argv.end(), {"--config", manifest_.at("admin_config").get<std::string>()});
  return argv;
}

Words TestCluster::members() const {
  const nlohmann::json list = admin({"member", "list", "--json"}).json();
  Words names;
  for (const auto& member : list.at("members")) names.push_back(member.at("name"));
  return names;
}

std::string TestCluster::steerer(const std::string& former) const {
  nlohmann::json seen;
  if (!eventually([&] {
        seen = status();
        return seen.at("steerer").is_string() && seen.at("steerer") != former;
      })) {
    throw std::runtime_error("no new steerer: " + seen.dump());
  }
  return seen.at("steerer");
}

void TestCluster::await_healthy() const {
  if (!eventually([&] { return admin({"status", "--check"}).code == 0; })) {
    throw std::runtime_error("the cluster isn't healthy:\n" + admin({"status"}).out);
  }
}

}  // namespace sc::test
