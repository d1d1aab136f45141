# A forked child's queue closed the child's own file

Suspected by the tester of the library, a model, from reading, and then shown. A child that had closed all descriptors
and opened a log lost its next write.

**Cause.** Closing an inherited queue closed its timer's number, whatever that had become. In Python the collector can
do so at any time.

**Fix.** The child leaves the number alone. Remote reads check their sockets by inode, but all timers share one.

**Cost.** One descriptor for each inherited queue, until the child execs or exits.

**Test.** `tests/cases/library/childs_queue_closes_its_file.py`.
