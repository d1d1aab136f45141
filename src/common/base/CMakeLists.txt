spanclock_part(base tl::expected)
if(fmt_VERSION_MAJOR EQUAL 9)  # see fmt_once.cc
  target_include_directories(spanclock_base SYSTEM PUBLIC
    $<TARGET_PROPERTY:fmt::fmt,INTERFACE_INCLUDE_DIRECTORIES>)
else()
  target_link_libraries(spanclock_base PUBLIC fmt::fmt-header-only)
endif()
target_include_directories(spanclock_base PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
set_property(SOURCE version.cc PROPERTY COMPILE_DEFINITIONS SPANCLOCK_VERSION="${PROJECT_VERSION}")
