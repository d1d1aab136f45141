#pragma once

#include <cmath>
#include <initializer_list>

#include "common/base/random.h"

namespace sc::lab {

// Make one draw per statement: compilers evaluate the arguments of a call in different orders.
class Dice {
 public:
  explicit Dice(Random random) : random_(random) {}

  bool chance(double share) { return random_.fraction() < share; }
  int from(int least, int most) {
    return least + static_cast<int>(random_.below(most - least + 1));
  }
  // To a thousandth.
  double between(double least, double most) {
    return std::round((least + (most - least) * random_.fraction()) * 1000) / 1000;
  }
  // Each power of ten is as likely as the next.
  double magnitude(double least, double most) {
    return std::round(least * std::pow(most / least, random_.fraction()) * 1000) / 1000;
  }
  double either_sign(double value) { return chance(0.5) ? value : -value; }
  template <class T>
  T one_of(std::initializer_list<T> values) {
    return values.begin()[random_.below(values.size())];
  }

 private:
  Random random_;
};

}  // namespace sc::lab
