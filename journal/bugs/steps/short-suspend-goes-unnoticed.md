# A short suspend goes unnoticed

**Open.** Suspected in the journal (K26), and shown by a tester, a model. An emulated machine slept for 150 ms while its battery-backed clock did not tick. Its spans moved by 23 ms.

**Cause.** The kernel counts no time for the sleep, and the cycle counter stops too. A reader's three clocks show the same as with no sleep.

| way, by reasoning | verdict |
| --- | --- |
| Readers compare `/sys/power/suspend_stats/success`. | It decides the case, but costs a system call at the first read of each tick, and containers may lack the file. |
| Fold that count into the page's markers. | Older libraries would refuse all reads after the first suspend. |
| A unit before `sleep.target` has the agent void the page. | It covers suspends by systemd, and not a write to `/sys/power/state`. Left to try. |
| The agent watches the count, and lists a window. | Reads stay wrong, but `order` would prove nothing by them. Left to try. |

None was built. **Test.** The open case `short_suspend_goes_unnoticed`.
