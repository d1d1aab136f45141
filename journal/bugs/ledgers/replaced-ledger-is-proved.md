# A file that was written anew during the check was proved

Found by the tester of ledgers and PostgreSQL, a model. An export ran again while `order` read its file. The old file
and the new each had a contradiction, and the mix of their halves had none.

**Cause.** A file was known by its device and inode. An overwrite keeps those, and ext4 gives a removed file's number to
the next.

**Fix.** A log may grow during a check, so no date, size or birth time tells an overwrite from an append. Only the bytes
do. Each chunk adds to a CRC of what was judged. After the last chunk, a file whose ctime has changed is read again and
must give the same CRC. So must one that had changed in the 2 s before it was opened, since a later write might get the
same date.

Sampling the first and last bytes would miss an export that differs in the middle. A streaming hash would put all of one
file's bytes through one thread, while zlib can join the chunks' CRCs. Standard input that is a regular file had the
same fault, and now takes the same path.

**Cost.** A CRC of every byte, a second read of files that are being written, and zlib as a dependency of `spanclock`. A
CRC is no defence against someone who forges the file on purpose.

**Test.** `tests/cases/ledgers/replaced_ledger_is_proved.py`, and `Audit.AFileMayGrowWhileItIsReadButNotBeWrittenAnew`.
