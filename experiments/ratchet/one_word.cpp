// The rival to client/cpp/ratchet.h: one shared word that every call raises. Both guard the same bare clock
// read.
#include "bench/per_call.h"
#include "client/cpp/ratchet.h"

namespace meshtime {
namespace {

bool read_with_one_word(std::atomic<Nanos>& latest) {
  Nanos seen = latest.load();
  const Nanos time = std::max(seen, read_clock(CLOCK_MONOTONIC_RAW));
  while (seen < time && !latest.compare_exchange_weak(seen, time)) {
  }
  return time > 0;
}

bool read_with_notes(client::Ratchet& ratchet) {
  const client::Ratchet::Stage stage = ratchet.stage();
  Answer answer;
  answer.time = MeshTime{read_clock(CLOCK_MONOTONIC_RAW)};
  return ratchet.settle(answer, stage);
}

}  // namespace
}  // namespace meshtime

int main() try {
  std::atomic<meshtime::Nanos> latest = 0;
  meshtime::client::Ratchet ratchet;
  ratchet.follow(1);
  for (const int threads : {1, 2, 4}) {
    meshtime::time_per_call("one shared word", threads, [&] { return meshtime::read_with_one_word(latest); });
    meshtime::time_per_call("a note for each thread", threads,
                            [&] { return meshtime::read_with_notes(ratchet); });
  }
} catch (const std::exception& error) {
  (void)std::puts(error.what());
  return 1;
}
