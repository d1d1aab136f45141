# libclockbound.so, which needs no other library of ours, so that it can be dropped in.
add_library(clockbound SHARED clockbound.cc)
target_link_libraries(clockbound PRIVATE spanclock_static spanclock_base)
target_link_options(clockbound PRIVATE LINKER:--exclude-libs,ALL,--gc-sections,--as-needed)
