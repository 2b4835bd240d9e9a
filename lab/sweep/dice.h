// The draws from which a trial is made.
#pragma once

#include <cmath>
#include <initializer_list>

#include "lab/world/chance.h"

namespace meshtime::lab {

/// Draw at most once in an expression: C++ does not fix the order of a call's arguments.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : random_(chance(seed, Purpose::sweep)) {}

  bool odds(double probability) { return random_.unit() < probability; }
  /// Both ends included.
  int whole(int least, int most) { return least + static_cast<int>(random_.below(most - least + 1)); }
  /// To three decimals, so that it reads well in a scenario.
  double real(double least, double most) { return std::round(uniform(random_, least, most) * 1000) / 1000; }
  /// Of either sign, and as likely in one decade as in another.
  double magnitude(double least, double most) {
    const double size = std::round(least * std::pow(most / least, random_.unit()));
    return odds(0.5) ? size : -size;
  }
  template <class T>
  T pick(std::initializer_list<T> items) {
    return items.begin()[random_.next() % items.size()];
  }
  Random& random() { return random_; }

 private:
  Random random_;
};

}  // namespace meshtime::lab
