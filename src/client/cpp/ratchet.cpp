#include "client/cpp/ratchet.h"

namespace meshtime::client {

void Ratchet::follow(Line line) {
  const std::lock_guard lock(following_);
  if (line_ == line) return;
  // Ending the stage first means that a time noted too late to be gathered is also refused by `settle`.
  line_ = kNoLine;
  gather();
  line_ = line;
}

MeshTime Ratchet::gather() {
  for (const Mark& note : notes_) floor_.raise(note.ns);
  return {floor_.ns};
}

void Ratchet::lift_from_below(Answer& answer, MeshTime floor) {
  // Holding the clock still for longer than this would be a wrong rate, rather than a rounding.
  constexpr Nanos kLongestHold = kMillisecond;
  if (answer.interval && floor <= *answer.time + kLongestHold) {
    answer.time = floor;
    answer.interval = answer.interval->hull({floor, floor});
    return;
  }
  answer = {.reason = Reason::confirming_floor,
            .counter = answer.counter,
            .boot = answer.boot,
            .era = answer.era,
            .group = answer.group,
            .group_interval = answer.group_interval,
            .true_interval = answer.true_interval};
}

std::size_t Ratchet::thread_number() {
  static std::atomic<std::size_t> threads = 0;
  thread_local std::size_t number = 0;
  if (number == 0) number = ++threads;
  return number;
}

}  // namespace meshtime::client
