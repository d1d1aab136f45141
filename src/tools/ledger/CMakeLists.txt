find_package(simdjson REQUIRED)
spanclock_part(ledger spanclock_os spanclock_static simdjson::simdjson nlohmann_json::nlohmann_json
               Threads::Threads)
