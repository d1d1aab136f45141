# The example's shard, with its conversion or its waits taken out. A case shows that the record of
# each is not strictly serializable.
set(example ${PROJECT_SOURCE_DIR}/examples/shards)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${example}/shard.h)
file(READ ${example}/shard.h sound)

function(shard_without name pattern replacement)
  string(REGEX REPLACE "${pattern}" "${replacement}" broken "${sound}")
  if(broken STREQUAL sound)
    message(FATAL_ERROR "examples/shards/shard.h has no ${pattern}")
  endif()
  set(folder ${CMAKE_CURRENT_BINARY_DIR}/${name})
  file(CONFIGURE OUTPUT ${folder}/shard.h CONTENT "@broken@" @ONLY)
  foreach(file main.cc session.h lines.h)
    configure_file(${example}/${file} ${folder}/${file} COPYONLY)
  endforeach()
  add_executable(shard_without_${name} ${folder}/main.cc)
  target_link_libraries(shard_without_${name} PRIVATE spanclock Threads::Threads)
  set_target_properties(shard_without_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
endfunction()

shard_without(conversion "region_.convert\\(token\\)" "in_cluster")
shard_without(wait "_.wait_past\\(" "_.until_past(")
