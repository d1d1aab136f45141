# Real servers on loopback or in network namespaces, and load for them. The benchmarks use this too.
spanclock_part(rig spanclock_admin spanclock_sync spanclock_xdp)
target_include_directories(spanclock_rig PUBLIC .. ../..)
target_compile_definitions(spanclock_rig PUBLIC SPANCLOCK_SERVER="$<TARGET_FILE:spanclock_server_main>")
add_dependencies(spanclock_rig spanclock_server_main)
