# Reused addresses locked the roster

Found by a tester of the quorum, a model. Two servers came back at the addresses of two dead ones. Every change was
then refused, also the removal of the dead.

**Cause.** A move may commit a conflict of addresses, but each change had to mend all of them.

**Fix.** A change is refused only for a conflict that it adds.

**Cost.** None.

**Tests.** The case `reused_addresses_lock_roster`, and `Validate.LetsAChangeKeepAConflictOfAddressesButAddNone`.
