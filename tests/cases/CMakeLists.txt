# The cases compile these programs themselves. This target only tells the linter how.
file(GLOB programs CONFIGURE_DEPENDS */*.c)
add_library(case_programs OBJECT EXCLUDE_FROM_ALL ${programs})
target_include_directories(case_programs PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_compile_options(case_programs PRIVATE -Wno-unused-parameter -Wno-missing-braces)
