# Sound values were refused with a false cause

Found by two testers, both models.

| value | what happened | now |
| --- | --- | --- |
| a `host.keys` on one line | No form was taken. Three were told to add a `version` that they had, because the first line's comment swallowed the rest. | Base64 and `\n` are taken. A text that has lost its line ends is told so. |
| variables with quotes, blanks or a carriage return | These became part of a site's name or a key. | They are dropped. |
| variables for a program whose file has capabilities | They were ignored, and the error named only the default file. | They are still ignored, since such a program must not trust its caller. The error says so. |
| `East-1` beside `east-1` | They were two zones, so `init` gave no warning. | They are one zone. |

**Not chosen.** Parsing a key whose line ends have gone: a second parser for secrets is not worth it.

**Tests.** The cases `host_key_has_no_form_of_one_line`, `file_capability_hides_the_variables` and `zone_in_other_letters_passes_the_check`, and `Remote.TheEnvironmentCanTakeThePlaceOfBothFiles`.
