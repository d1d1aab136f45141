find_package(simdjson REQUIRED)
spanclock_part(ledger spanclock_time simdjson::simdjson nlohmann_json::nlohmann_json sodium
               Threads::Threads)
