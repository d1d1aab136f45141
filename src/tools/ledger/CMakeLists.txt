find_package(simdjson REQUIRED)
find_package(ZLIB REQUIRED)
spanclock_part(ledger spanclock_os spanclock_static simdjson::simdjson nlohmann_json::nlohmann_json
               Threads::Threads ZLIB::ZLIB)
