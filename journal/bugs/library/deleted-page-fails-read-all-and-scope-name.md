# A deleted page fails `read_all` and `scope_name` for a moment

Found by a tester of the clients, a model. 0.5.0 was right. Over eight deletions of the page, four busy threads got `NOT_SYNCED` about 25 times.

**Cause.** An agent empties the page that it leaves, so that readers move on. It emptied the names of the scopes too, and those calls look at them after the slot.

**Rule: only the spans are emptied.** It costs nothing.

**What stays,** by reading: a `read_all` that is under way at that moment may give only the handle's own scope.

Test: the case of this name.
