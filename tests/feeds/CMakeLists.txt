spanclock_test(feeds spanclock_feeds clockbound spanclock_config spanclock_test_support)
target_compile_definitions(feeds_test PRIVATE CLOCKBOUND3_LIBRARY="$<TARGET_FILE:clockbound3>")
add_dependencies(feeds_test clockbound3)
