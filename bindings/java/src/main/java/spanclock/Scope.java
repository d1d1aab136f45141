package spanclock;

/** A kind of set of sites with a timescale of its own, from the widest to the narrowest. */
public enum Scope {
  CLUSTER,
  REGION,
  SITE
}
