# It lies beside the lab, which finds it there. A preloaded library comes before any sanitizer's
# runtime, so it can't use one.
add_library(spanclock_disk_shim MODULE shim.cc)
set_target_properties(spanclock_disk_shim PROPERTIES
  PREFIX "" OUTPUT_NAME spanclock-lab-disk LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
target_compile_options(spanclock_disk_shim PRIVATE -fno-sanitize=all)
target_link_options(spanclock_disk_shim PRIVATE -fno-sanitize=all)
