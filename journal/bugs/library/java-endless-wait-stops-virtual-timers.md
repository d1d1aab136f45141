# An endless Java wait stopped all virtual threads' timers

Found by a tester of the library, a model. Once virtual threads waited with no limit, other threads' timeouts and sleeps
stopped firing.

The wait gave `Long.MAX_VALUE` to the JVM's one timer, whose comparison of deadlines then overflows. It now parks for a
day at most, and looks again. No other language hands a timeout to its runtime.

The case `java_endless_wait_stops_virtual_timers` shows it.
