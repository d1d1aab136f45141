spanclock_part(server_bench spanclock_rig)

spanclock_bpf(reflect reflect.h)
set_source_files_properties(reflector.cc PROPERTIES OBJECT_DEPENDS ${object}
                                                    COMPILE_DEFINITIONS REFLECT_OBJECT="${object}")

foreach(name IN ITEMS replies flood)
  add_executable(server_${name}_bench ${name}_main.cc)
  target_link_libraries(server_${name}_bench PRIVATE spanclock_server_bench)
  set_target_properties(server_${name}_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                        ${PROJECT_BINARY_DIR}/bench)
endforeach()

target_link_libraries(server_flood_bench PRIVATE spanclock_static)
target_compile_definitions(server_flood_bench PRIVATE AGENT="$<TARGET_FILE:spanclock_agent_main>")
add_dependencies(server_flood_bench spanclock_agent_main)
