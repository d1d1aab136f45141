#pragma once

// `spanclock-lab sim` and `spanclock-lab swarm`.

namespace CLI {  // NOLINT(readability-identifier-naming): the library's name
class App;
}

namespace sc::lab {

// Adds both subcommands. The one that runs, during parsing, leaves its result in `exit_code`.
void add_sim_commands(CLI::App& app, int& exit_code);

}  // namespace sc::lab
