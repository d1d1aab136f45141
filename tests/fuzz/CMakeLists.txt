# spanclock_fuzzer(NAME USES...): a libFuzzer program. Other builds only describe it to the linter.
function(spanclock_fuzzer name)
  if(SPANCLOCK_SANITIZE MATCHES fuzzer)
    add_executable(fuzz_${name} ${name}.cc)
    target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(fuzz_${name} OBJECT EXCLUDE_FROM_ALL ${name}.cc)
  endif()
  target_link_libraries(fuzz_${name} PRIVATE ${ARGN})
endfunction()

spanclock_fuzzer(config spanclock_config)
target_link_options(fuzz_config PRIVATE -Wl,--wrap=getaddrinfo)
spanclock_fuzzer(ledger spanclock_ledger)
