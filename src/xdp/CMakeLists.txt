pkg_check_modules(xdp REQUIRED IMPORTED_TARGET libxdp libbpf)
find_program(BPF_COMPILER NAMES clang clang-19 REQUIRED)

spanclock_part(xdp spanclock_clock spanclock_sync PkgConfig::xdp)

# The kernel's program is compiled on its own, and port.cc includes the bytes.
set(object ${CMAKE_CURRENT_BINARY_DIR}/redirect.bpf.o)
list(TRANSFORM CMAKE_C_IMPLICIT_INCLUDE_DIRECTORIES PREPEND -idirafter OUTPUT_VARIABLE system_headers)
add_custom_command(
  OUTPUT ${object}
  COMMAND ${BPF_COMPILER} -target bpf -O2 -g -Wall -Wextra -Werror -ffreestanding ${system_headers}
          -ffile-prefix-map=${PROJECT_SOURCE_DIR}=. -fdebug-compilation-dir=.
          -c ${CMAKE_CURRENT_SOURCE_DIR}/redirect.bpf.c -o ${object}
  DEPENDS redirect.bpf.c redirect.h lease.h leased_reply.h)
set_source_files_properties(port.cc PROPERTIES OBJECT_DEPENDS ${object}
                                                  COMPILE_DEFINITIONS BPF_OBJECT="${object}")

# Never built: it puts the program in the compilation database, for clang-tidy.
add_library(redirect_for_tools OBJECT EXCLUDE_FROM_ALL redirect.bpf.c)
