package spanclock;

/** Reads whose spans touch {@code window} may have been wrong. It is the latest of {@code count}. */
public record Doubt(long count, Span window) {}
