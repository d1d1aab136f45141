# A removed server vouched for a folder with retired keys

A tester of [the fix for replaced servers](rotation-loses-replaced-servers.md), a model, found it. The keys had been rotated to shut out a removed server, which still ran. `key rotate add` on an older
backup of the folder exited 0, and wrote files with the retired keys. Before that fix the server had to be a seed.

**Cause.** The members ignore a retired key, so only the removed server answered, and the guard passed over the silent.

**Fix.** The servers that answer must name a steerer. `key issue` warns if they don't. To demand only a member's answer would miss a server that never learned of its removal.

**Cost.** While the cluster has no steerer, each step needs `--force`.

**Test.** The case `removed_server_vouches_for_old_keys`.
