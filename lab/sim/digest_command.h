#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming): the library's name
class App;
}

namespace sc::lab {

// `spanclock-lab digest`: one line for each scenario file and seed, to compare two builds by.
void add_digest_command(CLI::App& app, int& exit_code);

}  // namespace sc::lab
