# A deleted page failed the reads of other threads

Found by the tester of the core, a model, before any release.

**Cause.** The agent now empties the page that it leaves. A handle looked for a new one only once a second, so while one thread moved on, the others failed.

**Fix.** A handle looks whenever it finds no span. Such a refused read costs a `stat`. At first only handles that had read did, as the tester of these fixes, a model, found (`deleted_page_fails_first_reads_of_threads`).

**Test.** The case `deleted_page_fails_reads_of_other_threads`.
