# A statically linked Go program aborted before `main`

Found by the tester of the library and its packages, a model. It built without complaint.

**Cause.** The carried library's private unwinder finds frames by `PT_GNU_EH_FRAME`. `gcc -static` makes none, and
registers the frames with the program's own unwinder.

**Fix.** The private one asks that next, by a weak reference. Passing `--eh-frame-hdr` would have mended one package's
links, and not the archive itself.

**Cost.** None.

**Test.** `tests/cases/library/static_go_program_aborts_at_start.py`.
