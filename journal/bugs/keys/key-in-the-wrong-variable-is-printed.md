# An error printed a whole key

Found by a model that tried other projects' bug reports. With a key's text in `SPANCLOCK_HOST_KEYS_FILE`, the library's reason and the command's message had the whole secret.

**Cause.** The text was taken for a path, and errors quote paths. So would they for any flag, argument or setting that names a file.

**Rule: no message shows what looks like a key** (`without_secrets`): 48 hexadecimal digits in a row, or 200 of base64. It is applied where a file's path or TOML enters a message, and again to the library's reason and to a command's error. A key in `SPANCLOCK_SEEDS` is refused before any of it can go to a name server.

**Cost.** A path that has a long digest in it, as some container runtimes' do, loses that part in an error.

**Tests.** The case `key_in_the_wrong_variable_is_printed`, and `Secrets.*`.
