# The jar could be loaded only six times in one JVM

Found by the tester of the library and its packages, a model. The seventh class loader got "cannot allocate memory in
static TLS block". 0.4.0 had no such limit.

**Cause.** Each load made a new copy that was never unloaded, and each took 280 bytes of glibc's small reserve.

**Fix.** Only `libspanclock.so` asks for static thread-local storage. That alone would still leak a copy at each
redeploy, so a class loader also takes over the copy of one that has gone, by loading the same name.

**Cost.** A system property for each copy.

**Test.** `tests/cases/library/java_redeploys_run_out_of_static_tls.py`, which also counts the copies.
