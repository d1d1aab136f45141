# Paused servers count only the first hosts' votes

Found by the tester of the suspected bugs, a model (K14).

Three frozen hosts of twelve voted first, and the servers were then paused for 3 s. They woke, counted at once, and put nine sound hosts 197 ms out of order.

The pause was measured from a timer that waiting packets had already moved. It is now measured [between two events](../../what-lapses-at-a-pause.md). After one of over 0.4 s the count waits its full time again,
since hosts back off from a silent server. That costs up to 0.8 s, or 1.5 with other sites.

Test: `paused_servers_count_only_the_first_hosts`.
