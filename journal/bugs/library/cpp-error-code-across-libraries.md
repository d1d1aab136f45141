# C++ errors from another shared library weren't recognised

Found by a tester of the library, a model. An error thrown in a library built with `-fvisibility=hidden` didn't compare
equal to its `SPANCLOCK_ERR_` value in the program.

Categories compare by address, and each library had its own. The category is now visible. A plug-in or a version script
may still have a copy, so comparisons with a `SPANCLOCK_ERR_` value go by the category's name.

The case `cpp_error_code_across_libraries` shows it.
