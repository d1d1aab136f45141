# One late or diskless voter kept a site waiting

Two models found the two forms, one from a seed of the swarm.

**How it showed.** A site's third server came up 1.5 s late, and another stalled for 0.6 s near the end of the wait. Reads were refused for 22 s. A site of two, with one disk that took no writes, refused until the disk was mended. `status` called a third site "widening" while it refused.

**Cause.** There was one count, for the tokens from before it. A voter gave no token until it had saved its generation, and only voters with a token counted.

**Fix.** The steerer notes each counter's first reading after each later token, so every quorum has a count of its own. A voter gives its token at once, and saves before it accepts anything. The two sites read after 13.3 and 12 s. `status` has a wait for every scope without time.

**Wrong guess.** A token without a save could have joined the quorum of a frame, which would then never have been committed. Such a token now counts only time.

**What is left.** A site that loses power inside a cut-off region still refuses until the heal, since only a permit of the cluster lets it make a base pin.

**Tests.** `Voting.TheWait*`, `Voting.AVoterThatCannotSave*` and `tests/cases/scopes/status_calls_a_refusing_site_widening.py`.
