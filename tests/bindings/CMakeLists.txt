# A library built with a sanitizer can't be loaded into another language's process.
if(SPANCLOCK_SANITIZE)
  return()
endif()

# Debian's own Python, for which its setuptools and headers are installed.
set(Python3_ROOT_DIR /usr)
find_package(Python3 REQUIRED COMPONENTS Interpreter Development.Module)
foreach(language python go java rust)
  add_test(NAME bindings.${language} COMMAND Python3::Interpreter
           ${CMAKE_CURRENT_SOURCE_DIR}/run.py ${language} --build ${PROJECT_BINARY_DIR})
  set_tests_properties(bindings.${language} PROPERTIES LABELS bindings TIMEOUT 300
                       PROCESSORS ${SPANCLOCK_REALTIME_CORES} COST 100)
endforeach()

# pip compiles the real module. This holds it to the project's warnings and linters.
add_library(python_module_check OBJECT ${PROJECT_SOURCE_DIR}/bindings/python/native.c)
target_link_libraries(python_module_check PRIVATE spanclock Python3::Module)
