# An old template makes a restored database refuse its past

**Found by** a tester of these fixes, a model. The extension was in `template1`, and the server had been promoted since. A dump
restored into a new database then refused every earlier time with 72000.

**Cause.** The new database inherits the template's timeline, so its first use adds a gap from 0.

**Not fixed, and not tried.** A restore could set the present timeline as it brings the first stamps. That must not drop the gap
of a database that really was promoted. A database made from `template0` has no such marks.
