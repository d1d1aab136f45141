# Java's writer stayed locked after a stack overflow

Found by the tester of the library and its packages, a model. `watermark` then never returned, in any thread.

**Cause.** `finally` called `unlock`, which overflowed too.

**Fix.** If anything throws, `unlock` included, a store to the field frees the lock. A list's changes make no call once
they have begun, and an id that was added is always returned. A `close` that an overflow cut short can be finished by
another.

**Cost.** None: the usual path keeps its cheaper store.

**Test.** `tests/cases/library/java_writer_hangs_after_stack_overflow.py`.
