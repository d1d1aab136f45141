# A long stop ends the era if no host kept its span

Found by a tester of these fixes, a model. Release 0.3.0 was back at once. It is the cost of [asking for a witness](bug-originals-go-on-unheard-by-hosts.md).

**Open, since two runs look alike.** The servers stop for 15 minutes, and then only new hosts reach them. In one run nothing happened meanwhile. In the other, copies steered,
and their hosts still read behind a cut. Narrowing is wrong in the second, so we keep the wait. An operator ends it as after a reboot.

**Test.** `tests/cases/membership/long_stop_without_old_hosts_ends_era.py`, which is expected to fail.
