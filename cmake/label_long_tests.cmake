# ctest includes this once it has listed the tests of a pure part. It labels as `long` each of
# `tests` that took over a second of CPU, by the file `costs`. A simulation that the file lacks may
# take minutes, so it is long too.
file(STRINGS ${costs} rows REGEX "^test/")
foreach(row IN LISTS rows)
  if(row MATCHES "^test/([^\t]+)\t[^\t]+\t(.+)$")
    set("cpu_s_of_${CMAKE_MATCH_1}" ${CMAKE_MATCH_2})
  endif()
endforeach()
foreach(test IN LISTS tests)
  set(cpu_s "${cpu_s_of_${test}}")
  if(cpu_s GREATER 1)
    set_tests_properties(${test} PROPERTIES LABELS long COST 2000)
  elseif(part STREQUAL sim AND NOT DEFINED "cpu_s_of_${test}")
    set_tests_properties(${test} PROPERTIES LABELS long COST 2000)
  endif()
endforeach()
