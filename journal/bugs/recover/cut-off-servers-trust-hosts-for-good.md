# Servers that are cut off keep `--trust-hosts` for good

Found by the tester of the servers' core, a model.

A site was cut off between the word and the first frame. Long after the command, two frozen hosts of three set its time.

A follower held the word for as long as it held that entry. It now holds it only while it hears the steerer. That costs nothing, since the word ends with the steerer's term anyway.

Test: `cut_off_servers_trust_hosts_for_good`.
