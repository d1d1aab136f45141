# A dump restored into a database from an old template lost its past

**Found by** a tester of these fixes, a model. The extension was in `template1`, and the server had been promoted since.
A dump restored into a new database then refused all times before its first use. 0.3.0 did so too.

**Cause.** The database inherited the template's timeline, so its first use took it for one that had just been promoted.

**Fix.** When a restore is about to add the first stamps of a database that was never used, the marks take the present
timeline and server. That past comes from the dump, which brings its own gaps. A later promotion still gives a gap.

**Tests.** The case `old_template_voids_restored_past`.
