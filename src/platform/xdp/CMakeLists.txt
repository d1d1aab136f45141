pkg_check_modules(xdp REQUIRED IMPORTED_TARGET libxdp libbpf)
find_program(BPF_COMPILER NAMES clang clang-19 REQUIRED)

# spanclock_bpf(NAME HEADERS...): compiles NAME.bpf.c for the kernel, and sets `object` to the result.
function(spanclock_bpf name)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}.bpf.o)
  list(TRANSFORM CMAKE_C_IMPLICIT_INCLUDE_DIRECTORIES PREPEND -idirafter OUTPUT_VARIABLE system_headers)
  add_custom_command(
    OUTPUT ${object}
    COMMAND ${BPF_COMPILER} -target bpf -O2 -g -Wall -Wextra -Werror -ffreestanding ${system_headers}
            -ffile-prefix-map=${PROJECT_SOURCE_DIR}=. -fdebug-compilation-dir=.
            -c ${CMAKE_CURRENT_SOURCE_DIR}/${name}.bpf.c -o ${object}
    DEPENDS ${name}.bpf.c ${ARGN})
  # Never built: it puts the program in the compilation database, for clang-tidy.
  add_library(${name}_for_tools OBJECT EXCLUDE_FROM_ALL ${name}.bpf.c)
  set(object ${object} PARENT_SCOPE)
endfunction()

spanclock_part(xdp spanclock_clock spanclock_sync PkgConfig::xdp)

# port.cc includes the program's bytes.
spanclock_bpf(redirect redirect.h prepared.h kernel_reply.h)
set_source_files_properties(port.cc PROPERTIES OBJECT_DEPENDS ${object}
                                                  COMPILE_DEFINITIONS BPF_OBJECT="${object}")
