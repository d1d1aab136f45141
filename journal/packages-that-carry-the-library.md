# Packages that carry the library

**Problem.** Each language's package needed `libspanclock.so` put there by hand, and that needed libsodium and libstdc++. A Go program in a
root that had only what the manual listed failed to load.

## One archive for all four

| option | result |
| --- | --- |
| Ship `libspanclock.so.0` beside each binding | Not tried. The loader goes by name, so an older copy that the process already has would win. Rust and Go would have to deploy a second file. |
| Link the 13 static parts | Each package would repeat their list and order, and would bring in the user's own libstdc++. |
| **Link them into one object (`ld -r`), and hide all but the C API** | The jar's native part has 1.6 MB. Each package names one archive. |

Three things went wrong on the way.

- `objcopy --keep-global-symbol` left 143 symbols visible. They were GNU unique ones, which must be made weak first.
- libm stayed, for `lround` and for `ldexp`. The first is now `rint`, which is inlined. libc has the second too, and is now named first.
- **A private libgcc broke `pthread_cancel`.** glibc unwinds with `libgcc_s.so`, while our frames call our copy, whose table of register sizes is empty until
  it has unwound once. All 5 programs of `cancelled_thread_aborts_process` aborted at the first cancellation. The C++ tests of cancellation passed. One empty backtrace at load
  mends it (`unwinder.cc`). It rests on both copies laying out their context alike, and was tried only with GCC 12's.

## From git

pip and cargo ask the linker for an installed library first, and build one only if there is none. The other order would have broken
a host that has the Debian package and no CMake.

Go runs no build script. cgo could compile the library's 42 sources, but only if `go.mod` moved to the root. That would break the documented `replace`
and `go mod vendor`, and each user would need four C++ packages. `dlopen` would only move the need from the build to the run. A committed archive would put
a binary for each architecture into the history at each change of the library. So `go get` from git links the installed library.

That first seemed to be all there was. But `go run MODULE/get@VERSION` is one step too, and can do a build script's work. Go takes a repository's root for a
module even with no `go.mod`, so the command fetches the sources of its own commit by the user's own git settings. It runs the script that pip and cargo run, and
lays out the same module that `./dev package` makes. Go's cache is read-only and checksummed, so that goes into the user's project, behind a `replace`.
A `replace` counts only in the main module, so a program that gets Spanclock through another module must run the command as well.

## What it costs

A carried library isn't upgraded with the agent. It goes on reading, as a statically linked one does, but gets fixes only when its program is rebuilt.
