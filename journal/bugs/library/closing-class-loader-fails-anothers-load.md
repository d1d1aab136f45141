# A class loader that closed failed another's load of the jar

Found by the tester of clients, a model, in 47 of 400 jobs that ran side by side.

**Cause.** The native part was read through a `JarFile` that the JDK shares, and that any class loader's `close` closes.

**Fix.** It is read past that cache. We found no cost.

**Test.** The case `closing_class_loader_fails_anothers_load`.
