# Half of the anchors put a new era a day ahead

Found by a model that read the code, and 0.6.0 has it too. Three of nine servers boot with wall clocks a day ahead. The decision outvotes them. But the first pins were aimed at the median of the anchors' wall clocks, and those three were half of the anchors. Stamps can't come back, and the argument for restores needs that no era begins ahead of the date.

**Rule.** For an era's first pins, no anchor's wall clock counts as later than the date.

**Left.** The date still follows one fast clock by up to an hour.

**Test.** `anchors-wall-clocks-date-the-era`.
