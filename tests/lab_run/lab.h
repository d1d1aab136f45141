#pragma once

// Starts the real `spanclock-lab`, with its temporary files in a folder of the test's.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "platform/os/process.h"
#include "run/workspace.h"

namespace sc::lab {

class Lab : public testing::Test {
 protected:
  using Words = std::vector<std::string>;

  Child start(const Words& arguments, Words environment = {}) {
    Words argv{LAB_PROGRAM};
    argv.insert(argv.end(), arguments.begin(), arguments.end());
    environment.push_back("TMPDIR=" + temporary.string());
    EXPECT_TRUE(make_folder(temporary));
    return Child::spawn(argv, {.output = folder / "output", .environment = environment}).value();
  }

  FilePath write_scenario(const std::string& text) {
    FilePath file = folder / "scenario.toml";
    EXPECT_TRUE(replace_file(file, as_bytes("name = \"test\"\n" + text), Sync::none));
    return file;
  }

  // Returns the exit code, and fills `report`.
  int run(const std::string& scenario, const Words& flags = {}, const Words& environment = {}) {
    Words arguments{"run", write_scenario(scenario), "--json", folder / "report.json"};
    arguments.insert(arguments.end(), flags.begin(), flags.end());
    const int code = start(arguments, environment).wait().code;
    report = nlohmann::json::parse(read_file(folder / "report.json").value_or("null"));
    return code;
  }

  std::string output() const { return read_file(folder / "output").value_or(""); }
  double figure(const std::string& pointer) const {
    return report.at(nlohmann::json::json_pointer(pointer));
  }

  std::unique_ptr<Workspace> workspace = Workspace::create({}).value();
  FilePath folder = workspace->disk();
  FilePath temporary = folder / "tmp";
  nlohmann::json report;
};

}  // namespace sc::lab
