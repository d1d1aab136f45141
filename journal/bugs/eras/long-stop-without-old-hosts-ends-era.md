# A long stop ended the era if no host had kept its span

Found by a tester of this release's fixes, a model. After 15 minutes in which all hosts rebooted, every read was refused, where 0.3.0 was back at once.

**Cause.** [An attempt](originals-go-on-unheard-by-hosts.md) to have restarted servers ask for a witness before they narrow.

**Fix.** It was undone, and no release had it. So the bug that it was for is open again.

**Test.** The case `long_stop_without_old_hosts_ends_era`.
