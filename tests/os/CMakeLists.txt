spanclock_test(os spanclock_os)
target_link_options(os_test PRIVATE LINKER:--wrap=fsync)
target_include_directories(os_test PRIVATE ..)
