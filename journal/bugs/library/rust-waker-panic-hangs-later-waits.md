# A waker's panic hung all later Rust waits

Found by a tester of the library, a model. A waker panicked because its executor had gone. That ended the clock's one
thread, and later waits were never woken.

Each wake now catches a panic. Java's thread already failed its waits in such a case, and Go and Python run no caller's
code there.

The case `rust_waker_panic_hangs_later_waits` shows it.
