spanclock_part(admin spanclock_quorum spanclock_config spanclock_fleet spanclock_steering
               nlohmann_json::nlohmann_json)
