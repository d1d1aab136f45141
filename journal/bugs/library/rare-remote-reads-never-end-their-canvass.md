# Rare remote reads never end their canvass

**Open.** Found by a model that tried to break [the fix for open handles](open-remote-handles-stick.md). Sites of three, two and one servers lose the first. Handles in the lost site and in the unmasked one call every 1.2 s with a timeout of 200 ms, and none of 20 calls succeeds. Release 0.7.0 fails too.

**Cause.** One server is believed alone only after a canvass, which waits 0.3 s for the silent. They may have come back during an idle second, so `Trust::doubt_silences` then begins their tries anew.

**Options.** None has been tested.

- Keep the tries from call to call. A read could then believe one server on silences that are hours old.
- Count earlier tries, ask once more in this call, and accept the silence only at its timeout. Calls that have the time would wait as now. But a short one would miss a far server that has come back, and knows that the site is no longer unmasked.
- Turn to a site with two working servers, whose votes need no canvass. That weakens nothing, but helps only where there is such a site.

**Test.** The open case `rare_remote_reads_never_end_their_canvass`.
