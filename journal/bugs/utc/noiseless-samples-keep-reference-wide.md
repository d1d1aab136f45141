# Samples with no noise kept a reference from voting

The case `noiseless_samples_keep_reference_wide` never set its scene (W36, K126), as a model saw in CI's logs. That was the bug itself: the reference was `unsynchronized` from chronyd's first start on.

**Cause.** A start of chronyd vouches only for a source that was seen to measure twice. Samples that are alike to the nanosecond looked like one.

**Rule: a sample is also new if its age has failed to grow by 2.5 s.** As before, the source must have been seen empty, and chronyd must still be unsynchronized, when it takes no pulse.

**Cost.** None known. Not measured.

**Open with polls under 4 s.** Counting any fall of the age made the case pass, but a reloaded pulse that slips into the next second looks the same. The case now has noise until its scene is set, and is expected to fail.

**Test.** `FirstUpdate.SoIsOneOnEqualSamplesThatStayYoung`.
