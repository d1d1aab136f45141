# For tests/cases/steps/kernels_slews_misplace_no_stamp.py.
add_executable(stamp_probe main.cc)
target_link_libraries(stamp_probe PRIVATE spanclock_clock Threads::Threads)
set_target_properties(stamp_probe PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
