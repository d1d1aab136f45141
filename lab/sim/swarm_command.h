#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming): the library's name
class App;
}

namespace sc::lab {

// `spanclock-lab swarm`. If it runs, during parsing, it leaves its result in `exit_code`.
void add_swarm_command(CLI::App& app, int& exit_code);

}  // namespace sc::lab
