package spanclock;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.file.Path;

/**
 * Memory that both Java and C can reach. It lasts while this object is reachable, so read from it
 * after the call that is given its address.
 */
final class Scratch {
  private static final Charset FILE_NAMES = Charset.forName(System.getProperty("native.encoding"));
  /** Scope.values() copies them at each call. */
  static final Scope[] SCOPES = Scope.values();
  private static final int ID_SIZE = 16;
  private static final int TOKEN_SIZE = 128;
  /** For a {@link #token} and one that is {@link #put}. */
  static final int TOKENS_SIZE = ID_SIZE + 2 * TOKEN_SIZE;

  final ByteBuffer bytes;
  final long address;

  Scratch(int size) {
    bytes = ByteBuffer.allocateDirect(size).order(ByteOrder.nativeOrder());
    address = Native.addressOf(bytes);
  }

  long word(int index) {
    return bytes.getLong(index * Long.BYTES);
  }

  Span span(int word) {
    return new Span(word(word), word(word + 1));
  }

  Reading reading(int word) {
    Scope scope = SCOPES[(int) word(word + 4)];
    return new Reading(span(word), new Timescale(word(word + 2), word(word + 3), scope, word(word + 5)));
  }

  void copyTwoWords(long[] to) {
    to[0] = word(0);
    to[1] = word(1);
  }

  Utc utc() {
    return new Utc(word(0), word(1));
  }

  Id id() {
    return new Id(word(0), word(1));
  }

  Token token() {
    return new Token(id(), text(ID_SIZE));
  }

  /**
   * Puts a token behind the place of a {@link #token}, and gives its address, or 0 for null. One
   * with a zero in it, or that is too long, becomes an empty one, which the library refuses.
   */
  long put(String token) {
    if (token == null) return 0;
    final int start = ID_SIZE + TOKEN_SIZE;
    boolean fits = token.length() < TOKEN_SIZE && token.indexOf(0) < 0;
    byte[] text = fits ? token.getBytes(US_ASCII) : new byte[0];
    bytes.put(start, text).put(start + text.length, (byte) 0);
    return address + start;
  }

  String text(int start) {
    int end = start;
    while (bytes.get(end) != 0) end++;
    byte[] text = new byte[end - start];
    bytes.get(start, text);
    return new String(text, UTF_8);
  }

  /** A call that opens a handle, given C strings, where to put it, and where to say why not. */
  interface Opener {
    int open(long path, long scope, long out, long reason, int reasonSize);
  }

  /** A null {@code path} stays null, for the library's default. */
  static long open(Path path, String scope, Opener opener) {
    if (scope.indexOf(0) >= 0) throw new IllegalArgumentException("a scope's name has no NUL");
    final int reasonAt = Long.BYTES;
    final int reasonSize = 512;
    byte[] file = path == null ? new byte[0] : path.toString().getBytes(FILE_NAMES);
    byte[] name = scope.getBytes(UTF_8);
    int fileAt = reasonAt + reasonSize;
    int nameAt = fileAt + file.length + 1;
    Caller caller = Caller.take();
    try {
      Scratch memory = caller.room(nameAt + name.length + 1);
      memory.bytes.put(reasonAt, (byte) 0);
      memory.bytes.put(fileAt, file).put(nameAt - 1, (byte) 0);
      memory.bytes.put(nameAt, name).put(nameAt + name.length, (byte) 0);
      long base = memory.address;
      int error =
          opener.open(path == null ? 0 : base + fileAt, base + nameAt, base, base + reasonAt, reasonSize);
      String reason = memory.text(reasonAt);
      if (error != 0 && !reason.isEmpty()) throw new SpanclockException(error, reason);
      return caller.result(error).word(0);
    } finally {
      caller.uses = Caller.FREE;
    }
  }
}
