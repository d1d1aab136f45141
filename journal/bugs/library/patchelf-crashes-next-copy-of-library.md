# A library that patchelf had changed crashed the next copy

Found by the tester of clients, a model, before any release. conda-build, Nix and auditwheel all run `patchelf --set-rpath`.

**Cause.** [Copies found each other](../../one-state-for-all-copies.md) by a note, which held the distance from itself to a function. patchelf moves notes.

**Fix.** The label lies in the image of thread-local storage, and holds a pointer that the loader relocates. That costs each thread 32 bytes.

**Test.** The case `patchelf_crashes_next_copy_of_library`.
