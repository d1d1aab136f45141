#include "support/programs.h"

#include <cstdlib>
#include <sstream>
#include <thread>

namespace sc::test {

nlohmann::json Ran::json() const {
  if (!nlohmann::json::accept(out)) throw std::runtime_error("no JSON: " + out + err);
  return nlohmann::json::parse(out);
}

std::ostream& operator<<(std::ostream& stream, const Ran& ran) {
  return stream << "exit code " << ran.code << '\n' << ran.out << ran.err;
}

Running::Running(const Words& argv) {
  // The shell only parts the two streams, and then becomes the program.
  Words shell{"/bin/sh", "-c", R"(exec "$@" 2>"$0")", folder_ / "err"};
  shell.insert(shell.end(), argv.begin(), argv.end());
  child_ = must(Child::spawn(shell, {.output = folder_ / "out"}));
}

std::string Running::out() const { return read_file(folder_ / "out").value_or(""); }
std::string Running::err() const { return read_file(folder_ / "err").value_or(""); }

std::string Running::await_line(std::string_view start) {
  std::string line;
  const auto found = [&] {
    std::istringstream lines(out());
    while (std::getline(lines, line) && !lines.eof()) {
      if (line.starts_with(start)) return true;
    }
    return false;
  };
  if (!eventually([&] { return child_.poll() || found(); }) || !found()) {
    throw std::runtime_error(fmt::format("no line starts with '{}':\n{}{}", start, out(), err()));
  }
  return line;
}

Ran Running::finish() {
  const auto exit = child_.wait_for(2 * kPatience);
  if (!exit) throw std::runtime_error("the program doesn't end:\n" + out() + err());
  return {exit->code, out(), err()};
}

Path program(std::string_view name) { return Path(SPANCLOCK_PROGRAMS) / name; }

Ran run(const Words& argv) { return Running(argv).finish(); }

Ran spanclock(Words arguments) {
  arguments.insert(arguments.begin(), program("spanclock"));
  return run(arguments);
}

bool alive(pid_t pid) {
  const auto stat = read_file(fmt::format("/proc/{}/stat", pid));
  return stat && !stat->empty() && stat->find(") Z ") == std::string::npos;
}

}  // namespace sc::test
