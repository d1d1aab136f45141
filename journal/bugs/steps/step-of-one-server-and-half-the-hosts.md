# A step of one of two servers and half the hosts leaves all wide

Found by the tester who recorded clients' requests, a model (row 34). **Open.**

One server and three hosts of six step by 100 ms. The other three are not more than half, so the server stays 50 ms wide, and with it the hosts.

The tester proposed that a host which only covers a step should have no vote on the upper edge. Take a second run in which the whole site is frozen for 100 ms, those four wall clocks are set at once, and the others seconds later.
Until then every node sees the same. That run has one wrong server, and half of the hosts wrong, which the argument allows. With the proposal, the four sound machines would take the frozen time.
So it trades width for a wrong answer, and was not built.

Test, expected to fail: `step_of_one_server_and_half_the_hosts`.
