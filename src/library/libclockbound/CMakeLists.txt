# libclockbound.so, which needs no other library of ours, so that it can be dropped in. ClockBound 3
# kept the names and changed the arguments, so it has a library of its own in another folder.
add_library(clockbound SHARED version2.cc)
add_library(clockbound3 SHARED version3.cc)
set_target_properties(clockbound3 PROPERTIES OUTPUT_NAME clockbound
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/clockbound3)
foreach(library clockbound clockbound3)
  target_link_libraries(${library} PRIVATE spanclock_static spanclock_page)
  target_link_options(${library} PRIVATE LINKER:--exclude-libs,ALL,--gc-sections,--as-needed)
endforeach()
