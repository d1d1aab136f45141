# libspanclock, shared (`spanclock`) and static (`spanclock_static`), from one set of objects.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/(thread_state|find_frames)\\.cc$")  # these differ by target
set(uses spanclock_page spanclock_client spanclock_config)
add_library(spanclock_reader OBJECT ${sources})
target_link_libraries(spanclock_reader PRIVATE ${uses})
# Packing a span into one vector store stalls on the two stores before it.
target_compile_options(spanclock_reader PRIVATE -fno-plt -fno-semantic-interposition -fno-tree-slp-vectorize)

# With descriptors, a plug-in gets static thread-local storage while glibc has some to spare. The
# dynamic kind ends a process that is out of memory. Other processors have them by default.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(thread_state.cc PROPERTIES COMPILE_OPTIONS $<$<CXX_COMPILER_ID:GNU>:-mtls-dialect=gnu2>)
endif()

add_library(spanclock SHARED $<TARGET_OBJECTS:spanclock_reader> thread_state.cc)
target_compile_definitions(spanclock PRIVATE SPANCLOCK_STATIC_TLS)
add_library(spanclock_static STATIC $<TARGET_OBJECTS:spanclock_reader> thread_state.cc)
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

if(SPANCLOCK_SANITIZE)
  return()
endif()

# So that it needs only libc. That is named before libm, since both have ldexp.
target_link_options(spanclock PRIVATE -static-libstdc++ -static-libgcc)
target_link_libraries(spanclock PRIVATE -Wl,--push-state,--no-as-needed,-lc,--pop-state)

# whole/libspanclock.a is the same as one object, which the languages' packages carry. Only the
# C API is visible in it, so it can't clash with a program's own libstdc++ or libsodium.
add_executable(spanclock_whole $<TARGET_OBJECTS:spanclock_reader> thread_state.cc find_frames.cc)
target_compile_options(spanclock_whole PRIVATE -fPIC)
target_link_libraries(spanclock_whole PRIVATE ${uses})
target_link_options(spanclock_whole PRIVATE -r)
set_target_properties(spanclock_whole PROPERTIES
  OUTPUT_NAME parts.o RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/whole)
add_custom_command(TARGET spanclock_whole POST_BUILD VERBATIM
  BYPRODUCTS ${PROJECT_BINARY_DIR}/whole/libspanclock.a
  WORKING_DIRECTORY ${PROJECT_BINARY_DIR}/whole
  COMMAND ${CMAKE_CXX_COMPILER} -r -Wl,--force-group-allocation parts.o -lstdc++ -lgcc_eh -lgcc
          -Wl,--wrap=_Unwind_Find_FDE -o spanclock.o
  COMMAND ${CMAKE_OBJCOPY} --wildcard --weaken-symbol=_Z* spanclock.o  # unique ones can't be hidden
  COMMAND ${CMAKE_OBJCOPY} --strip-debug --wildcard --keep-global-symbol=spanclock_* spanclock.o
  COMMAND ${CMAKE_OBJCOPY} --redefine-sym=sc_programs_find_fde=_Unwind_Find_FDE spanclock.o
  COMMAND ${CMAKE_OBJCOPY} --remove-section=.note.stapsdt spanclock.o  # gold trips over probes
  COMMAND ${CMAKE_AR} rcs libspanclock.a spanclock.o)
add_library(spanclock_carried INTERFACE)
add_dependencies(spanclock_carried spanclock_whole)
target_link_libraries(spanclock_carried INTERFACE ${PROJECT_BINARY_DIR}/whole/libspanclock.a)
target_include_directories(spanclock_carried INTERFACE ${PROJECT_SOURCE_DIR}/include)
