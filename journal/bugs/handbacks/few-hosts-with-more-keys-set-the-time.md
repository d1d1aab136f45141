# A few hosts with more keys set the time

Found by the tester of the servers' core, a model. All servers rebooted while 16 hosts of two sites were frozen for 200 ms. They outvoted 40 sound hosts of a third.

**Cause.** A key has 15 votes at most, against forged addresses. So 16 hosts on two keys beat any number on one.

**Rule.** The servers count twice, with the cap and without it, and take the span that holds both results. If no readable span does, or the eras differ, they take nothing.
Each count runs through all scopes by itself. Otherwise forged addresses that name the server's site could narrow the joint result to their side.

**Cost.** Where the counts differ, spans are wide by half of the difference, or the servers wait. So one key with forged addresses can now widen or delay a handback,
though it still can't set the time. No rule avoids that: the servers see the same in this bug and in that forgery, with the truth on opposite sides.

**Tests.** The case of this name, and `HandingBack.NeitherMostKeysNorMostAddressesSetTheTimeAlone`. The two tests `OneKeyCannotCrowdOut…` asked for the narrow
span of the 16, which is this bug. They now ask that the forged time is not taken, and are named `ForgedAddresses…` and `ForgedSites…` for that. `hosts_of_one_key_hold_up_the_handback` shows the cost, and is expected to fail.

An echo that only the true holder of an address could give would stop forgery from afar. It was not built: agents of 0.5.0 can't give one, and one machine may hold many real addresses.
