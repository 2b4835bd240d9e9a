// Independent random streams, each named by a purpose and by what it is about. Any process can make any of
// them.
#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "common/base/random.h"
#include "common/base/time.h"

namespace meshtime::lab {

enum class Purpose : std::uint8_t {
  roster_order,
  key,
  boot,
  switch_on,
  oscillator,
  calendar,
  event_effect,
  event_choice,
  vehicle,
  link_bias,
  bad_link,
  queue,
  reception,
  feed,
  rounds,
  load,
  burst,
  liar,
  sweep,
  fade,
  channel_bias,
};

inline Random chance(std::uint64_t seed, Purpose purpose, std::uint64_t about = 0, std::uint64_t detail = 0) {
  constexpr std::uint64_t kOdd = 0x9E3779B97F4A7C15ULL;
  const std::uint64_t stream = mix(mix(seed + kOdd) + static_cast<std::uint64_t>(purpose));
  return Random(mix(stream + about * kOdd) + detail);
}

inline double uniform(Random& random, double least, double most) {
  return least + (most - least) * random.unit();
}

inline Nanos exponential(Random& random, double mean_ns) {
  return static_cast<Nanos>(-mean_ns * std::log(1 - random.unit()));
}

/// Unlike std::shuffle, the same with every standard library.
template <class T>
void shuffle(std::vector<T>& items, Random& random) {
  for (std::size_t left = items.size(); left > 1; --left) {
    std::swap(items[left - 1], items[random.next() % left]);
  }
}

}  // namespace meshtime::lab
