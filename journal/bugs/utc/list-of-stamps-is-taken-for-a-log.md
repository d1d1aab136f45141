# A list of stamps was taken for a log

Found by a tester of the operator's tools, a model. With 14 stamps, one to a line, in a file beside the logs, `utc convert` and `utc report` exited 2. 0.3.0 is right.

**Cause.** To catch a log in wrapped Base64 or hex, no line break ended a word.

**Fix.** One does, after a line of under 60 characters. Common encoders wrap at 60 to 76.

**Left.** A list of bare SHA-256 sums looks just like wrapped hex, and is still an error.

**Tests.** The case `list_of_stamps_is_taken_for_a_log`, and `UtcLog.AListOfStampsIsPlainTextButWrappedHexIsNot`.
