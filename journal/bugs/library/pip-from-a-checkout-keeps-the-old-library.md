# pip packed the old library after a change under `src/`

Found by the tester of the library and its packages, a model. The second build from a checkout compiled the change, and
left it out.

**Cause.** setuptools links only if `native.c` is newer.

**Fix.** It always links. By reading, the other packages had the same fault: cargo watched only `src/`, and not the
carried archive, and Go's cache doesn't see an archive. So cargo watches all inputs, and the Go module has the archive's
checksum in a source file. Those two have no test.

**Cost.** None.

**Test.** `tests/cases/library/pip_from_a_checkout_keeps_the_old_library.py`.
