# Old and new daemons didn't keep each other out of a folder

Found by a tester of the library, a model, by reading. An agent of 0.3.0 and a new one both wrote to one `clockbound_dir`. The
same went for a `data_dir` that others can read.

**Cause.** 0.3.0 locks the folder itself. Since [any user can take that lock](../feeds/clockbound-lock.md), new daemons locked only a private file in it.

**Fix.** They take both. If the folder's lock is held, `/proc/locks` tells by whom, and only one of our programs that runs as the
same user counts. A user's id alone would not do, since anyone can run a setuid program.

**A flaw in the first try** showed once, on a busy machine: `/proc/locks` may skip a line while other locks end. It is now read again until it shows the holder.

**Left.** A daemon of 0.3.0 that came first is not seen if it runs as another user, or in another container.

**Tests.** The case `last_release_shares_a_locked_folder`, and `Files.AFolderStaysLockedWhenItIsMadePrivate`.
