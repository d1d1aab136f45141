# A read-only `admin.toml` turned the guard of `found` off

Found by a tester of the operator's tools, a model. The folder could be written, but that file had mode 0444, and a second `found` sent stamps back.

**Cause.** Commands lock `admin.toml` while they write `admin.toml.seen`, and opened it for writing to do so.

**Fix.** A file that may only be read is locked as such. [`found` is now refused](read-only-folder-founds-again.md) if the note can't be kept for any reason.

**Cost.** None.

**Test.** The case `read_only_admin_toml_founds_again`.
