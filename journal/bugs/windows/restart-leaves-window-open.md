# A restart left a doubtful window open for good

Found by a tester of the clocks, a model.

A host's clocks went back while it was cut off, and its agent was restarted before it synced. The window then ended in the
year 2116. The new agent copied it to the page, and nothing closed it.

**Rule: a new agent takes an open window over, and ends it as it would its own.** It takes the size of the jump from the
page's notes. Merely ending the page's window at the first sync would leave out the stamps that a forward jump had put ahead.

Tests: `restart_leaves_window_open`, `Windows.AWindowThatTheLastAgentLeftOpenEndsAtTheFirstSync`, and
`Inheritance.AWindowWithNoEndIsTakenOverWithItsJump`.
