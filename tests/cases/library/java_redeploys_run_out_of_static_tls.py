"""Right: the jar carries the library, so a program needs only libc, and it unpacks and loads its
native part wherever java.io.tmpdir is writable (L56, L59, L39).
Trigger: one JVM runs 12 jobs in turn, each in a class loader of its own that holds the jar, as a
servlet container does at each redeploy, and Flink or Spark for each job. Each job opens the clock,
takes an id, waits, and closes everything. Its class loader is closed and collected before the next
job starts. From about the sixth job on, the jar can't be loaded until the JVM is restarted.
`control`: the 12 jobs share one class loader. Needs build/java."""

import sys

from java_jobs import play

play(shared="control" in sys.argv, may_linger=True)
