# `key rotate retire` cuts off a machine that seldom reads

Left by [an earlier fix](bug-retire-cuts-off-remote-readers.md), whose author, a model, pointed it out. Its next remote read fails until it gets the key.

**Cause.** Such a machine runs no agent, so the servers hear of its keys only when it reads.

**Open, since two runs look alike.** A machine reads once before the rotation, and not again until after it. In one run it has been given the new files, and in
the other not. Every server and the command receive the same in both. Refusing in both would make every rotation need `--force` once any such reader had
existed, and that flag also turns off the checks that do work.

**Test.** `tests/cases/packaging/retire_cuts_off_rare_remote_reader.py`, which is expected to fail.
