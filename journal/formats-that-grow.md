# Formats that grow

## The problem

In 0.1.0 a frame filled 970 of 970 bytes, a ballot 1,232 of 1,232, and a host's reply 180 of 180. Decoding
demanded an exact fit, so one more byte anywhere was a new cluster. Worse, a disk with a good checksum that
didn't decode counted as empty, so a server that had been rolled back would discard its state.

## Options

1. **Tagged fields, as in Protocol Buffers.** Every field pays for a tag, also on the hosts' reply path,
   and the encoding isn't canonical. Not built.
2. **Ignore what follows the last known field.** Free, but it works only for the outermost struct. A head
   inside a ballot, or a member inside a list, could never grow.
3. **A length before each struct, and defaults for what is missing.** A message that was cut short would
   decode, with zeros in fields that safety rests on.
4. **A length before the later fields alone.** Built, as `later(...)`. It costs two bytes a struct. The
   released fields stay mandatory, and the count is patched in place, so nothing is allocated.

## The digest

Servers name a charter by the digest of its encoding, and encode it again for each save and fetch. With
option 4 as first sketched, a newer server would write its blank field and an older one drop it, and the two
would disagree on the digest of the same charter. Carrying unknown bytes along would mend that, but puts a
buffer in every struct, and an older steerer would still edit around a field that it can't keep consistent.

So blank fields at the end aren't written. A charter has the same bytes in both releases until a new field is
used, and the feature level keeps that from happening while an older server is a member.

## Who raises the level

The steerer could, once every member offers it. But the last server's upgrade would then end the way back,
at the very moment when the operator begins to watch the new release. So it is a command.

One hole was found only by reading `settings set`: it sends the settings whole, so an older command would
have erased a newer setting. It now refuses above its own level.

## Converting format 2

The head names the charter by digest, and the note names the disk's charter the same way. Conversion changes
the encoding and so the digest. The reader therefore converts the disk first, and renames the note's digests
through what it has seen. A digest whose charter is lost stays as it is and matches nothing, which leads into
the existing path for a disk that has lost its membership. Every server converts alike, so they agree without
a message.

## How it is proved

A second tree of sources would rot, and `#ifdef` would put test code in the product. `tests/upgrade/build_next.py`
rewrites each `later()` in a copy, so a message added tomorrow is covered with no further work.
