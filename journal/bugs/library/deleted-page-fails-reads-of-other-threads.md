# A deleted page failed the reads of other threads

Found by the tester of the core, a model, before any release.

**Cause.** The agent now empties the page that it leaves. A handle looked for a new one only once a second, so while one thread moved on, the others failed.

**Fix.** A handle that has had a span looks whenever it finds none. Such a refused read costs a `stat`.

**Test.** The case `deleted_page_fails_reads_of_other_threads`.
