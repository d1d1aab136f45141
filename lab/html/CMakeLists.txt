spanclock_part(lab_html spanclock_chart spanclock_os nlohmann_json::nlohmann_json)
target_include_directories(spanclock_lab_html PUBLIC ${PROJECT_SOURCE_DIR}/lab)
spanclock_embed(spanclock_lab_html report_page report.html)
spanclock_embed(spanclock_lab_html report_script report.js)
