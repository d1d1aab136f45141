# Under gVisor, NTP put reads out of order

Found by a tester of outside things, a model. At chronyd's default limit on slews, 578 of 638 reads were out of order, by up to 33 ms.

**Cause.** gVisor's raw clock is its monotonic one, which follows the machine's slews. The guard saw it part from the cycle counter, and then adopted the slewed rate.

**Fix.** A daemon refuses to start where the coarse clocks don't tick and the raw clock equals the monotonic one. An operator who bounds the machine's slews may say so for an agent.

| other way, by reasoning | why not |
| --- | --- |
| Keep the first scale of the cycle counter, and cover both clocks. | An agent that starts during a slew has both wrong alike. |
| Take the rate from the servers. | Their oscillators use up the whole bound already. |
| Widen by a tenth of the elapsed time. | That is 25 ms at the usual poll, and a refusal after 2.5 s. |

**Cost.** An agent under gVisor no longer starts by default. So the tester's script, and `gvisor_step_back_refuses_reads`, set no scene.

**Test.** `agent_and_reader_run_under_gvisor` now begins with the refusal.
