# A key was still printed in two forms

Found by a model that tried to break [the first fix](key-in-the-wrong-variable-is-printed.md).

- `SPANCLOCK_HOST_KEYS_FILE` held the base64 of a key, with blanks for its line ends. Each piece was too short to look like a key.
- The agent was given a key's text as a word, and quoted it. The server's parser of options quotes words too.

**Fix.** A run of base64 goes on across blanks and escapes after a full line of 60 digits or more, so that prose is left alone. Both daemons pass their complaints about options through `without_secrets`.

**Cost.** A word that directly follows a full last line is hidden with it.

**Tests.** The case `key_is_printed_in_two_more_forms`, and `Secrets.AreHiddenInBase64WhoseLinesWereFolded`.
