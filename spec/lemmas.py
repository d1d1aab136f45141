#!/usr/bin/python3
"""Proves the arithmetic steps of docs/safety.md with z3, for all real numbers.

Pins have no holds but in the last, and the rate limits are the default ones. Each lemma is also
tried with a planted fault, which z3 must refute. Debian's interpreter is named because python3-z3
is for it.
"""

import sys
from dataclasses import dataclass
from itertools import permutations
from typing import Any, Callable

from z3 import And, If, Not, Q, Real, Solver, sat, unsat  # type: ignore

Term = Any
Lemma = tuple[list[Term], Term]  # what is given, and what follows

OSCILLATOR, SLEW = Q(100, 10**6), Q(150, 10**6)
SLOW, FAST = (1 - OSCILLATOR) * (1 - SLEW), (1 + OSCILLATOR) * (1 + SLEW)


def least(elapsed: Term) -> Term:
    """The least that cluster time gains in so much real time, which may be negative."""
    return If(elapsed >= 0, SLOW * elapsed, FAST * elapsed)


def larger(a: Term, b: Term) -> Term:
    return If(a > b, a, b)


def within_rates(at: Term, time: Term, other_at: Term, other_time: Term) -> Term:
    return And(least(other_at - at) <= other_time - time, least(at - other_at) <= time - other_time)


@dataclass
class Pin:
    at: Term  # in real time
    low: Term
    high: Term

    @staticmethod
    def named(name: str) -> "Pin":
        return Pin(Real(f"{name}.at"), Real(f"{name}.low"), Real(f"{name}.high"))

    def holds(self, time: Term) -> Term:
        return And(self.low <= time, time <= self.high)

    def low_at(self, at: Term) -> Term:
        return self.low + least(at - self.at)

    def fits(self, other: "Pin") -> Term:
        return And(self.low_at(other.at) <= other.high, other.low_at(self.at) <= self.high)


def pairs_suffice(planted: bool) -> Lemma:
    """If three pins fit in pairs, their highest lower edge is a valid T.

    The fault checks each pin only against the one before it.
    """
    pins = [Pin.named(name) for name in "pqr"]
    pairs = zip(pins, pins[1:]) if planted else permutations(pins, 2)

    def time(at: Term) -> Term:
        return larger(pins[0].low_at(at), larger(pins[1].low_at(at), pins[2].low_at(at)))

    one, two = Real("one"), Real("two")
    return ([pin.low <= pin.high for pin in pins] + [a.fits(b) for a, b in pairs],
            And(*(pin.holds(time(pin.at)) for pin in pins),
                within_rates(one, time(one), two, time(two))))


def credit_for_a_gap(planted: bool) -> Lemma:
    """Past the horizon, a pin whose edges lie inside the span's by the credit meets a valid T.

    The fault measures the gap to the span's upper edge.
    """
    span, pin = Pin.named("span"), Pin.named("pin")
    lowest, highest, horizon, gap = (Real(name) for name in ("lowest", "highest", "horizon", "gap"))
    lowest_now, highest_now = lowest + SLOW * gap, highest + FAST * gap
    credit = (FAST - SLOW) * larger((span.high if planted else span.low) - horizon, 0)
    return ([gap >= 0, lowest <= highest, lowest <= horizon,
             span.holds(lowest_now), span.holds(highest_now),
             pin.low <= span.low + credit, pin.high >= span.high - credit],
            And(pin.low <= highest_now, pin.high >= lowest_now))


def credit_after_frames_resume(planted: bool) -> Lemma:
    """Pins that slew from one that covered the span have the gap's credit to spare.

    On an operator's word, some valid T was at most `word` when the last old hold ended. The fault
    measures the gap to the resumed pin's upper edge.
    """
    first, pin = Pin.named("first"), Pin.named("pin")
    ended, lowest, highest, then, now, word = (
        Real(name) for name in ("ended", "lowest", "highest", "then", "now", "word"))
    spare = (FAST - SLOW) * larger((first.high if planted else first.low) - word, 0) / FAST
    gap, since = first.at - ended, pin.at - first.at
    return ([gap >= 0, since >= 0, lowest <= then, then <= highest, then <= word,
             within_rates(ended, then, first.at, now),
             first.holds(lowest + SLOW * gap), first.holds(highest + FAST * gap),
             pin.low <= first.low + FAST * since + spare,
             pin.high >= first.high + SLOW * since - spare],
            And(pin.low <= highest + FAST * (gap + since),
                pin.high >= lowest + SLOW * (gap + since)))


def padded_cluster_pin(planted: bool) -> Lemma:
    """A scope's pin that, padded by D, covers its anchor's cluster pin fits every padded one.

    The fault asks instead that the scope's pin lie inside its anchor's cluster pin.
    """
    own, cluster, other = (Pin.named(name) for name in ("own", "cluster", "other"))
    d, here, there = Real("D"), Real("here"), Real("there")
    checked = (And(cluster.low <= own.low, own.high <= cluster.high) if planted else
               And(own.low - d <= cluster.low, own.high + d >= cluster.high))
    return ([d >= 0, own.at == cluster.at, own.low <= own.high, checked,
             cluster.holds(here), other.holds(there),
             within_rates(cluster.at, here, other.at, there)],
            own.fits(Pin(other.at, other.low - d, other.high + d)))


def base_pin_with_holds(planted: bool) -> Lemma:
    """A pin that covers the wider span, padded, fits an earlier base pin while both hold.

    The fault leaves the base pin no room for its hold. Upper edges go by symmetry.
    """
    base, pin, before, after = (Pin.named(name) for name in ("base", "pin", "before", "after"))
    offset, hold, then, now, held, holds = (
        Real(name) for name in ("offset", "hold", "then", "now", "held", "holds"))
    fastest_low, slowest_high = (1 - SLEW) * (1 + OSCILLATOR), (1 + SLEW) * (1 - OSCILLATOR)
    spare = 0 if planted else 2 * OSCILLATOR * hold
    return ([before.at == base.at, after.at == pin.at, base.at <= pin.at,
             before.holds(then), after.holds(now), within_rates(base.at, then, pin.at, now),
             base.low <= before.low + offset - spare, pin.high >= after.high + offset,
             held >= 0, held * (1 - OSCILLATOR) <= hold, holds >= 0],
            base.low + fastest_low * held + least(pin.at + holds - base.at - held)
            <= pin.high + slowest_high * holds)


def answer(terms: list[Term]) -> Any:
    solver = Solver()
    solver.add(*terms)
    return solver.check()


def check(lemma: Callable[[bool], Lemma]) -> None:
    given, claim = lemma(False)
    if answer(given) != sat:
        sys.exit(f"FAILED: nothing meets the premises of {lemma.__name__}")
    if answer([*given, Not(claim)]) != unsat:
        sys.exit(f"FAILED: {lemma.__name__} is not proved")
    given, claim = lemma(True)
    if answer([*given, Not(claim)]) != sat:
        sys.exit(f"FAILED: z3 misses the fault in {lemma.__name__}")
    print(f"proves {lemma.__name__}, and finds its fault")


if __name__ == "__main__":
    for each in (pairs_suffice, credit_for_a_gap, credit_after_frames_resume,
                 padded_cluster_pin, base_pin_with_holds):
        check(each)
