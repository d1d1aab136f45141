# `wait-to-stop` let any unknown name stop

Found by the tester who ran a trading day by the manual, a model. With one of three servers down, `S1` and
`s1.example.com` got "may stop".

**Cause.** Whatever was no member was taken for a removed server.

**Fix.** As in `member remove`, a former member is one that `admin.toml.seen` has, or that this command saw. Any other
name exits 1.

**Cost.** The chart's pods keep no such file, so a removed server's hook now fails. It ends at the same moment, and the
kubelet stops the pod either way.

**Test.** `tests/cases/membership/wait_to_stop_passes_unknown_name.py`.
