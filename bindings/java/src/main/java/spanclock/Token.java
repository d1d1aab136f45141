package spanclock;

/** An id, and the text that carries its time and timescale to another service. */
public record Token(Id id, String text) {}
