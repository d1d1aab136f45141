package spanclock;

/** An id, and the span that was read for it. Only spans prove which event came first. */
public record Stamp(Id id, Span span) {}
