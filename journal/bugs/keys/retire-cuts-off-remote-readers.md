# `retire` cut off a machine that only makes remote reads

Found by a tester of key files and packages, a model. All three steps exited 0, and its reads then timed out.

**Cause.** The check knew only hosts that send cards.

**Fix.** Servers note when a remote read last came under an older key than they send with, and tell it in their
status. `retire` waits until that is 5 s ago at every server, and refuses if such reads go on.

**Cost.** `retire` may take 5 s more. A machine that reads less often is still not seen, and nor are reads that reach
only servers of release 0.3.0.

**Tests.** The case `retire_cuts_off_remote_readers`.
