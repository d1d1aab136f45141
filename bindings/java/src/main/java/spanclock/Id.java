package spanclock;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.UUID;

/** A unique stamp. Ids, their texts and their UUIDs all sort alike. */
public record Id(long timeNs, long unique) implements Comparable<Id> {
  private static final int TEXT_LENGTH = 45;

  /** @throws IllegalArgumentException if no id has these numbers */
  public Id {
    if (timeNs < 0 || unique >>> 54 != 0) throw new IllegalArgumentException("not an id");
  }

  /**
   * The inverse of {@link #toString}.
   *
   * @throws IllegalArgumentException for anything else
   */
  public static Id parse(String text) {
    Caller caller = Caller.take();
    try {
      Scratch memory = caller.out;
      if (text.length() == TEXT_LENGTH) {
        memory.bytes.put(0, (text + '\0').getBytes(US_ASCII));
        if (Native.idFromText(memory.address, memory.address) == 0) return memory.id();
      }
      throw new IllegalArgumentException("not an id: " + text);
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /**
   * The inverse of {@link #toUuid}.
   *
   * @throws IllegalArgumentException for a UUID that no id has
   */
  public static Id fromUuid(UUID uuid) {
    Caller caller = Caller.take();
    try {
      Scratch memory = caller.out;
      inNetworkOrder(memory)
          .putLong(uuid.getMostSignificantBits())
          .putLong(uuid.getLeastSignificantBits());
      if (Native.idFromUuid(memory.address, memory.address) == 0) return memory.id();
      throw new IllegalArgumentException("not an id: " + uuid);
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** One of version 7, which loses nothing. */
  public UUID toUuid() {
    Caller caller = Caller.take();
    try {
      Native.check(Native.idToUuid(timeNs, unique, caller.out.address));
      ByteBuffer halves = inNetworkOrder(caller.out);
      return new UUID(halves.getLong(), halves.getLong());
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  @Override
  public String toString() {
    Caller caller = Caller.take();
    try {
      return caller.result(Native.idToText(timeNs, unique, caller.out.address)).text(0);
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  @Override
  public int compareTo(Id other) {
    int byTime = Long.compare(timeNs, other.timeNs);
    return byTime != 0 ? byTime : Long.compare(unique, other.unique);
  }

  private static ByteBuffer inNetworkOrder(Scratch memory) {
    return memory.bytes.duplicate().order(ByteOrder.BIG_ENDIAN);
  }
}
