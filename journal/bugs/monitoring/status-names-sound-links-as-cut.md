# Beside one cut, `status` named sound links too

Found by a tester of the packages and the chart, a model, in 3 of 12 looks that followed another by about a second.

**Cause.** A server called a member only once its last answer had lapsed, and listed it as unheard until the next came. If that fell in the last round of a look, nobody asked again.

**Fix.** It calls again when half of that time has passed.

**Cost.** Twice the probes while looks follow each other.

**Test.** The case `status_names_sound_links_as_cut`.
