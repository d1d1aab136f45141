# `key rotate retire` cuts off a machine that seldom reads

Left by [an earlier fix](retire-cuts-off-remote-readers.md), whose author, a model, pointed it out. Its next remote read fails until it gets the key.

**Cause.** Such a machine runs no agent, so the servers hear of its keys only when it reads.

**Open, since two runs look alike.** A machine reads once before the rotation, and not again until after it. In one run it has been given the new files, and in
the other not. Every server and the command receive the same in both. Refusing in both would make every rotation need `--force` once any such reader had
existed, and that flag also turns off the checks that do work.

Nor can the old key go on working for it, since a machine that is left out on purpose looks the same.

| attempt | outcome |
| --- | --- |
| refuse if any remote read has used the key that is to go | Built as a trial. The case passed, but only because `retire` was refused, as it was in the control, whose machine had the new files. |
| list such machines like hosts, until each has read under the new key or is forgotten | Not built. Short-lived readers would hold up every rotation, and the chart's rotation restarts the servers, which empties the lists. |
| refuse only if a server's very last remote read used the old key | Not built. It would pass the case, but any other reader would hide the rare one. |
| wait for as long as each address has ever paused between reads | Not built. It would catch a job that runs every minute, but a machine that has read once has shown no pause. |

**Test.** `tests/cases/keys/retire_cuts_off_rare_remote_reader.py`, which is expected to fail.

Another model tried to refute this for 0.7.1, and failed. Whatever lets the machine renew its key by the old one does the same for a machine that is left out on purpose.
