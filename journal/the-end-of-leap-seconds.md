# The end of leap seconds: the default stays

**The problem.** tzdata's newest list expires on 28 June 2027. With an expired list, servers refuse UTC for 36 hours around each end of June and December. chrony has dropped leap seconds, citing Resolution 5 of the 28th CGPM.
If there will be no more, that refusal protects nobody. If one comes and sources smear it, dropping the refusal makes UTC up to a second wrong. So we would change the default only on the resolution's own text.

| source | could we read it? |
| --- | --- |
| chrony's commit 58f9bca | Yes. Its message says that with that resolution no leap is expected for some centuries. It quotes nothing |
| Resolution 4 of the 27th CGPM (2022), at bipm.org | Its opening. It is the earlier one |
| **Resolution 5 of the 28th CGPM (2026)** | **No.** Three searches of the stored web pages that we can reach did not return it |
| files in public repositories | Excerpts of several that quote it alike: continuous UTC takes effect on 20 May 2027, and UT1 may then differ by up to an hour. They are second hand |

**Decision.** Nothing changes. The quotations agree with chrony, and would bear a change out, but they are not the source. Whoever can open `bipm.org/en/cgpm-2026/resolution-5` should check that date.
If it holds, a list that is valid on 20 May 2027 never expires. Until then a newer tzdata, or `leap_list = "none"`, avoids the refusal, and `status` warns a month ahead.

**Looked at again for 0.7.1, with the same decision.** The resolution still could not be read. The tz project's repository, as of 31 December 2026, says in `tz-link.html` that the conference resolved to discontinue leap seconds, but gives no date.
Its list still expires on 28 June 2027. An expired list is unknown evidence: a server sees the same from sources that smear a leap second and from sources that have none, since a smear's 12 ppm is far within an oscillator's bound.
So the refusal stays, as a known issue with the open case `expired_leap_list_refuses_utc`. Order and cluster time are not affected.
