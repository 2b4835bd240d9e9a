// libFuzzer's entry to the target that MESHTIME_FUZZ_TARGET names.
#include <algorithm>
#include <cstdlib>

#include "common/base/error.h"
#include "fuzz/targets.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using meshtime::fuzz::kTargets;
  static const char* const wanted = std::getenv("MESHTIME_FUZZ_TARGET");
  const auto* target = std::find_if(kTargets.begin(), kTargets.end(), [](const auto& each) {
    return wanted != nullptr && each.name == wanted;
  });
  meshtime::ensure(target != kTargets.end(), "MESHTIME_FUZZ_TARGET names a target in fuzz/targets.h");
  target->run({data, size});
  return 0;
}
