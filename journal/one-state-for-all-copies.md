# One state for all copies of the library

Each language's package carries a hidden copy of the library, so that a program needs only libc. That
[broke the promise](bugs/library/ids-fall-between-wheel-and-c-library.md) that a thread's ids rise, and
[used up static thread-local storage](bugs/library/java-redeploys-run-out-of-static-tls.md).

Only the last two of these were built. The others were ruled out by reasoning.

| option | why not |
| --- | --- |
| Packages carry `libspanclock.so`, and the soname makes it one | Go and Rust programs would no longer be one file. The first copy may also be an older release that lacks calls. |
| A unique symbol for the state | Programs export no symbols, and a Rust plug-in hides all but its own. It does serve among the jar's copies. |
| A shared `pthread` key | Its value is gone before a thread's last destructors take ids. The copies must still find the key. |
| An ELF note in each copy | [patchelf moves it](bugs/library/patchelf-crashes-next-copy-of-library.md), away from the code that it points to. |
| **A label in each copy's image of thread-local storage** | Chosen. It outlasts that, stripping, `--gc-sections` and version scripts. |

At its load, a copy finds the first label by `dl_iterate_phdr`, and pins itself, since later copies may depend on it.
If the first copy is the program or `libspanclock.so`, the state has a fixed offset from the thread pointer, and an id
needs no call. Otherwise it costs an indirect call and `__tls_get_addr`.

The layout of `ThreadState` is now a released format. Copies in different `dlmopen` namespaces don't see each other.
