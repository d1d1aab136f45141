"""Right: the jar loads any number of times, and a class loader takes over the native part of one
that has gone (docs/languages.md, CHANGELOG.md).
Trigger: 12 jobs, each in a class loader of its own, run on one lasting thread, as in a pool.
In the control each job has a new thread."""

import sys

from java_jobs import play

play(pooled="control" not in sys.argv)
