# A watchdog stayed on a deleted page, and missed doubtful windows

Found by a tester of the library, a model. After the page was deleted and made anew, a handle that only called
`doubtful` said "never" for good.

Only reads of a span looked for a new page. `doubtful` and `scope_name` now look as they do (`Reader::follow_page`),
which costs each of them a reading of the clocks.

`Page.CallsThatReadNoSpanFollowANewPageToo` and the case `doubtful_misses_a_new_page` show it.

A later tester saw the count go back to 0 when the page was deleted and the agent restarted before it had made a new one. The page is the only record, so nothing
can bring that back. The manual had called deleting safe, and now says what it loses.
