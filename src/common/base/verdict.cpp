#include "common/base/verdict.h"

#include <array>

namespace meshtime {

std::string_view name(Verdict verdict) {
  constexpr std::array<std::string_view, 9> kNames{"vouches",   "agrees",   "unconfirmed",
                                                   "silent",    "vehicle",  "bad_clock",
                                                   "bad_claim", "bad_feed", "bad_frame"};
  const auto index = static_cast<std::size_t>(verdict);
  return index < kNames.size() ? kNames[index] : "unknown";
}

}  // namespace meshtime
