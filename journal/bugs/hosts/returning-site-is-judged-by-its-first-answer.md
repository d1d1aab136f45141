# A host judged a returning site by its first answer

Found by a reviewer, a model, when `host-restarts-while-its-site-is-away` failed. After a pause of the nearest site, a host stayed with a farther one for 13 s, at 0.54 ms where 0.05 was possible.
It showed at 13 seeds of 100, and at none before the work on 0.7.0's scopes and search. We didn't find which change exposed it.

**Cause.** A contact's rest grows with each request, up to 64 rounds, and requests to a site that was down counted too. So one poor answer, as the site came back, earned it the longest rest.

**Fix.** Only a contact that answered the last request gets a rest of over eight rounds.

**Cost.** Two more requests to a contact that comes back. All 100 seeds pass.

**Test.** That scenario.
