# Java's close hung after a stack overflow in a read

Found by a tester of public reports and outside specifications, a model. A `StackOverflowError` between entering and
leaving a handle left the call counted for good.

A `finally` that calls a method would not do, since that call may overflow too. A call now takes a `Caller` from a pool
and marks it with its handle, and gives it back by one store to a field. `close` waits until no caller has its mark. A
read makes one compare-and-set and one volatile store, where it made two atomic additions.

The case `java_close_after_stack_overflow` shows it.
