# A read-only folder turned the guard of `found` off

Found by a tester of key files and packages, a model. No command could write `admin.toml.seen`, none said so, and a
second `found` sent reads back 1,097 s.

**Cause.** The file was treated as a cache: failures to read, lock or write it were ignored, and it was not synced,
although a power cut is when it matters.

**Fix.** A command that can't keep the file warns, and names the guards that are off. `found` and
`--trust-wall-clocks` refuse if it is there but can't be read, and no command overwrites such a file. It is synced,
and takes the era from a cluster with no steerer too.

**Cost.** A warning from each command in a read-only folder. At first the guard stayed off there; now
[both words are refused](read-only-folder-founds-again.md).

**Tests.** The case `read_only_folder_disables_guard`, and `Seen.*`.
