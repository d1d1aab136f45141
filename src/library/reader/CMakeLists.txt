# libspanclock, shared (`spanclock`) and static (`spanclock_static`), from one set of objects.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
set(uses spanclock_page spanclock_client spanclock_config)
add_library(spanclock_reader OBJECT ${sources})
target_link_libraries(spanclock_reader PRIVATE ${uses})
# Packing a span into one vector store stalls on the two stores before it.
target_compile_options(spanclock_reader PRIVATE -fno-plt -fno-semantic-interposition -fno-tree-slp-vectorize)

add_library(spanclock SHARED $<TARGET_OBJECTS:spanclock_reader>)
add_library(spanclock_static STATIC $<TARGET_OBJECTS:spanclock_reader>)
foreach(library spanclock spanclock_static)
  target_link_libraries(${library} PRIVATE ${uses})
  target_include_directories(${library} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
endforeach()

# A later handler of SIGBUS may pass the signal on to ours, so nothing that holds it is unloaded.
target_link_options(spanclock_static INTERFACE LINKER:-z,nodelete)

set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
# It is never unloaded, because that would forget each thread's last id.
target_link_options(spanclock PRIVATE
  LINKER:--version-script=${exports},--gc-sections,--as-needed,-z,nodelete)
set_target_properties(spanclock PROPERTIES
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR} LINK_DEPENDS ${exports})
