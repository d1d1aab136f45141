# A restore dropped a known change in silence

Found by a tester who used the product by its manual, a model. After a restore, a withdrawn `--unmasked-site` was back. The operator's machine had proof of the change, but no command said so, and the next look overwrote the proof.

**Cause.** Servers at the members' addresses never count as strays, and nothing else compared the note with them.

**Rule: a lost change is noted in `admin.toml.vouched`, and every command warns of it until `recover` has.** `status` and `recover` also warn while the servers have no steerer.

| other option | why not |
| --- | --- |
| Warn once | A monitor's `status` would use the warning up. |
| Refuse changes until `recover` | Scripts for 0.7.0 would fail after a restore that needs no `recover`. |
| Leave the note at the lost change | Once the members had been replaced, the cluster would pass for strays. |

**Cost.** A line on standard error. The exit status and the JSON are as before.

**Tests.** The case of this name, and `Seen.TellsOfALostChange*`.
