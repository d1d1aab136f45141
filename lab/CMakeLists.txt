# Each folder here is one part of the lab. None of them is linked into the product.
file(GLOB lab_parts CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(list_file IN LISTS lab_parts)
  cmake_path(GET list_file PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

add_executable(spanclock_lab_main main.cc)
set_target_properties(spanclock_lab_main PROPERTIES OUTPUT_NAME spanclock-lab)
target_link_libraries(spanclock_lab_main PRIVATE spanclock_run spanclock_machines spanclock_sim spanclock_lab_html)
# It starts these from its own folder.
add_dependencies(spanclock_lab_main
  spanclock_disk_shim spanclock_lan_shim spanclock_lab_agent
  spanclock_agent_main spanclock_server_main spanclock_cli_main)
