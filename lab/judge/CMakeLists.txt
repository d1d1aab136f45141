spanclock_part(judge spanclock_scenario spanclock_time nlohmann_json::nlohmann_json Threads::Threads)
