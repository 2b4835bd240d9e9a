#include "client/cpp/carry.h"

#include "device/bounds/windows.h"

namespace meshtime::client {

Answer carried(Answer answer, Interval<Nanos> elapsed) {
  const Interval<Nanos> on_mesh = at_any_rate(elapsed, kTimelinePpb);
  if (answer.time) answer.time = *answer.time + elapsed.middle();
  if (answer.interval) answer.interval = moved(*answer.interval, on_mesh);
  if (answer.group_interval) answer.group_interval = moved(*answer.group_interval, on_mesh);
  if (answer.true_interval) answer.true_interval = moved(*answer.true_interval, elapsed);
  return answer;
}

}  // namespace meshtime::client
