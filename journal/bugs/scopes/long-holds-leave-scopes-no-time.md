# Long holds beside a low refusal limit left sites with no time

A model found this while it drew new eras with unusual settings. It came with base pins, and was never released.

**How it showed.** With `refuse_ms = 1` and `takeover_ms = 3000`, no host ever read its site's scope. The cluster's steerer used to give it 0.1 ms.

**Cause.** A base pin leaves room for what counters can part by in the longest hold that its permit allows. That was the cluster's hold of 6 s, and so 1.2 ms. The offset stops at half of the refusal limit, so every pin had to be wider than the cluster's span, and past the limit.

**Fix.** A permit allows only holds in which counters part by at most an eighth of the refusal limit. Ties still allow for the cluster's hold, which the pins of 0.6.0 had.

**Cost.** None with the default `takeover_ms` and `oscillator_ppm`, at any refusal limit. The scenario now has 0.1 ms again.

**Test.** `long-holds-beside-a-low-refusal-limit`.
