package spanclock;

import java.util.HexFormat;

/** The fields of a token that this jar's own library has written: sc1-CLUSTER-ERA-SCOPE-SCOPEID-TIME. */
final class TokenText {
  private final String[] fields;

  TokenText(String text) {
    fields = text.split("-");
  }

  Timescale timescale() {
    return new Timescale(number(1), number(2), Scratch.SCOPES[(int) number(3)], number(4));
  }

  /** The token of another time in the same timescale. */
  String withTime(long timeNs) {
    return String.join("-", fields[0], fields[1], fields[2], fields[3], fields[4], HexFormat.of().toHexDigits(timeNs));
  }

  private long number(int field) {
    return HexFormat.fromHexDigitsToLong(fields[field]);
  }
}
