spanclock_test(lab_run spanclock_run spanclock_rig nlohmann_json::nlohmann_json)
add_dependencies(lab_run_test spanclock_lab_main)
target_compile_definitions(lab_run_test PRIVATE
  LAB_PROGRAM="$<TARGET_FILE:spanclock_lab_main>" DISK_SHIM="$<TARGET_FILE:spanclock_disk_shim>")
