# A dump restored into a database from an old template lost its past

**Found by** a tester of these fixes, a model. The extension was in `template1`, and the server had been promoted since.
A dump restored into a new database then refused all times before its first use. 0.3.0 did so too.

**Cause.** The database inherited the template's timeline, so its first use took it for one that had just been promoted.

**Fix.** When a restore is about to add the first stamps of a database that was never used, the marks take the present
timeline and server. That past comes from the dump, which brings its own gaps. A later promotion still gives a gap.

**Tests.** The case `old_template_voids_restored_past`.

**Tried later.** A standby was promoted with a restore's rows, and then given the rest of the dump. It gave [10] for a time at which the old primary, which had finished the restore and gone
on, showed [10, 20]. The same dump in a new database gave [10] too. So this is the rule that a restored dump agrees with its original only up to the copy, and the manual now names it.
