#include "client/cpp/deadline.h"

#include "client/cpp/carry.h"
#include "common/base/error.h"

namespace meshtime::client {

Deadline deadline_for(MeshTime target, const Dial& dial, const Answer& now, const Outlook* outlook) {
  const MeshTime time = dial.read(now);
  if (target <= time) throw std::runtime_error("that time has passed. Mesh time is TAI, 37 s ahead of UTC");
  if (target > time + kFurthestDeadline) {
    throw BadInput("that time is " + std::to_string(divide_up(target - time, kSecond)) +
                   " s ahead, and a deadline may be at most 60 s ahead. Sleep until a second before it, and "
                   "ask then");
  }
  const auto foresee = [&](Counter reading) {
    if (const Answer seen = outlook != nullptr ? outlook->at(reading) : Answer{}; dial.bounds(seen))
      return seen;
    const Nanos ahead = reading - now.counter;
    Answer answer = carried(now, at_any_rate({ahead, ahead}, kAnyCounterPpb));
    answer.counter = reading;
    return answer;
  };
  // The two rates are within a thousandth, so each step gains three digits.
  Answer answer = now;
  for (int step = 0; step < 4; ++step)
    answer = foresee(std::max(now.counter, answer.counter + (target - dial.read(answer))));
  const auto [earliest, latest] = dial.bounds(answer).value();
  return {answer, {earliest - target, latest - target}};
}

}  // namespace meshtime::client
