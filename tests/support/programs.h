#pragma once

// Running the built programs. A failure of the helpers themselves throws, which fails the test.

#include <functional>
#include <nlohmann/json.hpp>
#include <ostream>
#include <string>
#include <vector>

#include "platform/os/process.h"
#include "support/basics.h"

namespace sc::test {

using Words = std::vector<std::string>;

struct Ran {
  int code = 0;
  std::string out;
  std::string err;

  // Throws, with `err`, if `out` is no JSON.
  nlohmann::json json() const;
};

std::ostream& operator<<(std::ostream& stream, const Ran& ran);

// A program in the background, with its output captured. It is killed with this object.
class Running {
 public:
  explicit Running(const Words& argv);

  Child& child() { return child_; }
  std::string out() const;
  std::string err() const;
  // The first line of stdout that starts with `start`. Throws if the program ends without one.
  std::string await_line(std::string_view start);
  Ran finish();

 private:
  TempFolder folder_;
  Child child_;
};

// "spanclock", "spanclock-server" or "spanclock-agent", as built.
Path program(std::string_view name);

// These run a program to its end.
Ran run(const Words& argv);
Ran spanclock(Words arguments);

// Whether a process exists and is no zombie.
bool alive(pid_t pid);

}  // namespace sc::test
