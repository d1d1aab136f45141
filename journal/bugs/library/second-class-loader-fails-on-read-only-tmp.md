# A second class loader can't use the jar beside a `noexec` temporary folder

Found by the tester of clients, a model. It gets an `UnsatisfiedLinkError` that names the cause.

**Cause.** The JVM lends a file to one class loader, by its real path. Without a folder for copies there is only the installed file.

**Open.** A copy in a `memfd` or in some other folder would defeat what the operator mounted `noexec` for, and a symbolic link has the same real path. Put the jar in a shared class loader, or name another `java.io.tmpdir`.

**Test.** The case `second_class_loader_fails_on_read_only_tmp`, which is expected to fail.
