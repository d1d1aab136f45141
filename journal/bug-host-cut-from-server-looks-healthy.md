# A host that is cut from one server looks healthy

Left by [the fix for cuts between servers](bug-followers-cut-apart-look-healthy.md). `status --check` passes, and stopping another server then leaves the host with one.

**Cause.** A host asks only as many servers as it needs, and its card doesn't say which others have been silent.

**Open.** Not tried. Hosts would have to call spare servers all the time, and tell the result in their cards.

**Test.** `tests/cases/operator/host_cut_from_server_looks_healthy.py`, which is expected to fail.
