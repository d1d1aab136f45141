# A Rust `staticlib` lacked the carried library

Seen with `nm` by the tester of the library, a model. A C program failed to link.

**Cause.** The crate named the library as a shared one, which rustc leaves to the final link.

**Fix.** `build.rs` names it as static where it has the archive.

**Cost.** None.

**Test.** `tests/cases/library/rust_staticlib_lacks_the_library.py`.
