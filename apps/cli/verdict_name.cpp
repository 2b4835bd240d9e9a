#include <array>

#include "keeper/report.h"

// Gives way to the timekeeper's own definition.
[[gnu::weak]] std::string_view meshtime::name(Verdict verdict) {
  constexpr std::array kNames = {"vouches",   "agrees",    "unconfirmed", "silent",   "vehicle",
                                 "bad_clock", "bad_claim", "bad_feed",    "bad_frame"};
  return kNames.at(static_cast<std::size_t>(verdict));
}
