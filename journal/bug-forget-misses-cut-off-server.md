# `hosts --forget` exited 0 though a silent server kept the host

A tester of the operator's tools, a model, saw it in the code. With one server of three paused, six hosts of six were listed again when it resumed. 0.3.0 has the same code.

**Cause.** Only a server that fell silent during the command counted as unanswered.

**Fix.** The command still tells those that answer, and exits 3 while any member is silent.

**Cost.** It also exits 3 beside a server that is down and will come back with an empty list, since the command can't tell that from a cut.

**Test.** The case `forget_misses_cut_off_server`.
