# Three wrong hosts of twelve stayed wrong

Found by a tester of the fixes, a model. A site's servers rebooted as three of its twelve hosts jumped by 20 ms. The three read 9 ms out of order 10 s later, with no
window, and sound hosts passed 5 ms. 0.3.0 set them right.

**Cause.** [A new rule](few-near-hosts-set-the-site-scope.md) widened a site's span to cover any three hosts that contradicted its median, so their spans fitted in it.

That rule now holds only where the median's hosts are no majority of all, and the others are a third of the site. Between a third and a half, no
server can tell which side is wrong, and covering both keeps the sound hosts right.

Tests: `three_wrong_hosts_of_twelve_stay_wrong`, and `HandingBackScopes.TheyDoIf*`.
