# An old dispute outvoted sound servers

Found by a tester of the time core, a model.

One server ran fast for a few seconds, which one peer could prove. Long afterwards the third jumped, and the first two dropped
their time. Each still counted the other as a dissenter, so the third made two.

A dispute now counts for 10 s after it last recurred. Safety doesn't rest on it: a liar is outvoted whether or not it is caught.

Tests: `old_dispute_outvotes_sound_servers`, and `Sources.AnOldDisputeDoesNotBearOutANewOne`.
