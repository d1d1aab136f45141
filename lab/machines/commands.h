#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming): the library's name
class App;
}

namespace sc::lab {

// `spanclock-lab machine` and `verdict`. The one that runs leaves its result in `exit_code`.
void add_machine_commands(CLI::App& app, int& exit_code);

}  // namespace sc::lab
