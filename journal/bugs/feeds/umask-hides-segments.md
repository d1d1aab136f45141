# A strict umask hid ClockBound's segments

A tester of the fixes, a model, noted it from the code. Under a umask of 077, the agent opened the last folder of `clockbound_dir` to readers, but not the parents that it had made.

**Fix.** It opens each folder that it makes.

**Test.** `Segments.OpenEachFolderThatTheyMakeToReaders`.
