# Closing a Python clock could miss a wait

Found by a tester of the library, a model. A wait that began as another thread closed the clock stayed pending.

The loop's queue was listed only after it had been opened, so `close` could pass it by. A wait now looks at the clock
again once its queue is listed. `close` also went through the list while other threads might add to it, and now takes a
copy. Java and Go open their queues under the lock that closes them.

The case `python_close_misses_a_wait` shows it.
