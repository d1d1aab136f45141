package spanclock;

/** A call gave no answer. */
public final class SpanclockException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The errors that spanclock.h explains, in its order. */
  public enum Reason {
    /** From a library that is newer than this jar. */
    UNKNOWN,
    NOT_SYNCED,
    TOO_WIDE,
    CLOCK_BREAK,
    TIMEOUT,
    NO_PAGE,
    PERMISSION,
    BAD_PAGE,
    VERSION,
    NO_CLOCK,
    ARGUMENT,
    SYSTEM,
    CONFIG,
    NO_SCOPE,
    LEFT_SCOPE,
    OTHER_CLUSTER,
    NO_UTC,
    FULL,
    CLOSED,
    BAD_TOKEN,
    FOREIGN_TOKEN,
    FUTURE_TOKEN,
    NO_CONVERSION;

    private static final Reason[] ALL = values();

    static Reason of(int error) {
      return error < ALL.length ? ALL[error] : UNKNOWN;
    }

    /** There is no span now, but there may be one later. Waits ride these out. */
    public boolean isRefusal() {
      return this == NOT_SYNCED || this == TOO_WIDE || this == CLOCK_BREAK || this == NO_PAGE;
    }
  }

  private final Reason reason;

  SpanclockException(int error, String message) {
    super(message);
    reason = Reason.of(error);
  }

  public Reason reason() {
    return reason;
  }
}
