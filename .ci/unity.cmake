# Makes a unity build, in the groups that unity_groups.py chooses. unity.py has CMake include it.
function(spanclock_list_sources folder listing)
  get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
  foreach(target IN LISTS targets)
    get_target_property(sources ${target} SOURCES)
    list(FILTER sources INCLUDE REGEX "\\.cc$")
    foreach(source IN LISTS sources)
      cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY ${folder})
      # CMake would drop such a dependency.
      get_source_file_property(depends ${source} DIRECTORY ${folder} OBJECT_DEPENDS)
      if(EXISTS ${source} AND NOT depends AND NOT target IN_LIST SPANCLOCK_NO_UNITY)
        file(APPEND ${listing} "${target}\t${source}\n")
      endif()
    endforeach()
  endforeach()
  get_directory_property(folders DIRECTORY ${folder} SUBDIRECTORIES)
  foreach(inner IN LISTS folders)
    spanclock_list_sources(${inner} ${listing})
  endforeach()
endfunction()

# spanclock_unite(TARGET GROUP SOURCE...)
function(spanclock_unite target group)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
  set_source_files_properties(${ARGN} TARGET_DIRECTORY ${target} PROPERTIES UNITY_GROUP ${group})
endfunction()

function(spanclock_unite_all)
  set(listing ${PROJECT_BINARY_DIR}/unity_sources.tsv)
  file(WRITE ${listing} "")
  spanclock_list_sources(${PROJECT_SOURCE_DIR} ${listing})
  execute_process(COMMAND python3 ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/unity_groups.py
                  ${PROJECT_SOURCE_DIR} INPUT_FILE ${listing} OUTPUT_VARIABLE calls
                  COMMAND_ERROR_IS_FATAL ANY)
  cmake_language(EVAL CODE "${calls}")
endfunction()

cmake_language(DEFER CALL spanclock_unite_all)
