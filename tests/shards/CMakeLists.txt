# The example's shard, with its conversion or its waits taken out. A case shows that the record of
# the first two is not strictly serializable, and narrowing.cc catches the third.
set(example ${PROJECT_SOURCE_DIR}/examples/shards)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${example}/shard.h)
file(READ ${example}/shard.h sound)

function(shard_without name main pattern replacement)
  string(REGEX REPLACE "${pattern}" "${replacement}" broken "${sound}")
  if(broken STREQUAL sound)
    message(FATAL_ERROR "examples/shards/shard.h has no ${pattern}")
  endif()
  set(folder ${CMAKE_CURRENT_BINARY_DIR}/${name})
  file(CONFIGURE OUTPUT ${folder}/shard.h CONTENT "@broken@" @ONLY)
  foreach(file session.h lines.h)
    configure_file(${example}/${file} ${folder}/${file} COPYONLY)
  endforeach()
  configure_file(${main} ${folder}/main.cc COPYONLY)
  add_executable(shard_without_${name} ${folder}/main.cc)
  target_include_directories(shard_without_${name} PRIVATE ${example})  # for ../tcp.h
  target_link_libraries(shard_without_${name} PRIVATE spanclock Threads::Threads)
  set_target_properties(shard_without_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
endfunction()

shard_without(conversion ${example}/main.cc "region_->convert\\(token\\)" "in_cluster")
shard_without(wait ${example}/main.cc "_->wait_past\\(" "_->until_past(")
shard_without(local_wait narrowing.cc "region_->wait_past\\(" "region_->until_past(")

add_executable(shard_narrowing narrowing.cc)
target_include_directories(shard_narrowing PRIVATE ${example})
target_link_libraries(shard_narrowing PRIVATE spanclock Threads::Threads)
set_target_properties(shard_narrowing PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

add_test(NAME shards.narrowing COMMAND shard_narrowing)
add_test(NAME shards.narrowing_without_the_wait
         COMMAND sh -c "\"$0\" | grep 'lacks an earlier commit'" $<TARGET_FILE:shard_without_local_wait>)
set_tests_properties(shards.narrowing shards.narrowing_without_the_wait
                     PROPERTIES LABELS shards TIMEOUT 60)
