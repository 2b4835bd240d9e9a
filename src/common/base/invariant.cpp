#include "common/base/invariant.h"

#include <atomic>

#include "common/base/error.h"

namespace meshtime {
namespace {

// These belong to the process. No device reads them, so its behaviour still follows from its inputs alone.
std::atomic<bool> outlives = false;
std::atomic<std::uint32_t> count = 0;
std::atomic<const char*> last = "";

}  // namespace

void outlive_broken_invariants() { outlives = true; }

BrokenInvariants broken_invariants() { return {count, last}; }

void on_broken_invariant(const char* what) {
  ensure(outlives, what);
  last = what;
  ++count;
}

}  // namespace meshtime
