/** Time intervals that prove which event came first. Start with {@link spanclock.Clock}. */
module spanclock {
  exports spanclock;
}
