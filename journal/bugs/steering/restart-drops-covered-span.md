# Starting an agent dropped a span that readers covered

Found by a tester of the time core, a model.

The witness clock moved by 50 µs while the agent was stopped. Readers covered that, but were refused once the agent started, until
it synced. The agent threw away the parting that its first reading showed, and so found another oscillator than the page's.

A process now takes up what the last one saved on the saved oscillator, and then hands over the parting. The server made
the same mistake with its note, and is mended alike.

Tests: `restart_drops_covered_span`, and `Daemon.ARestartKeepsASpanThatCoversAJumpOfOneClock`.
