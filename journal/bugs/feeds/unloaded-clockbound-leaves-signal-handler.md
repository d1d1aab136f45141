# An unloaded libclockbound.so left its handler of SIGBUS in the chain

Found by a tester of the fixes, a model. It came with [that handler](../library/cut-page-gives-wrong-span.md). After a plug-in
was unloaded, a `SIGBUS` that the application handles itself ended it with `SIGSEGV`.

A handler can step down only while it is the newest. Whatever links the static library is now marked as never to be
unloaded, as `libspanclock.so` is. Pinning it with `dlopen` would have brought the dynamic loader into static programs.

The case `unloaded_clockbound_leaves_signal_handler` shows it.
