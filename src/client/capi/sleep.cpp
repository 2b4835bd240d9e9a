// The C functions that sleep until a mesh time.
#include "client/cpp/sleep.h"

#include "client/capi/bridge.h"
#include "common/base/wide.h"

using meshtime::Answer;
using meshtime::MeshTime;
using meshtime::capi::client_of;
using meshtime::capi::dial_of;
using meshtime::client::Dial;

namespace {

int64_t since(int64_t target, MeshTime edge) {
  return static_cast<int64_t>(
      std::clamp<meshtime::Wide>(meshtime::Wide{edge.ns} - target, INT64_MIN, INT64_MAX));
}

}  // namespace

meshtime_result meshtime_sleep_until_in(meshtime_client* client, int64_t time_ns, const meshtime_name* group,
                                        int64_t timeout_ns, meshtime_wakeup* out) try {
  *out = {.target_ns = time_ns, .late = {INT64_MIN, INT64_MAX}};
  const Dial dial = dial_of(group);
  const std::optional<Answer> woke = sleep_until([client] { return client_of(client).now(); }, dial,
                                                 {time_ns}, meshtime::capi::checked_timeout(timeout_ns));
  if (!woke) return meshtime::capi::fail(MESHTIME_TIMED_OUT, "that time had not come by the timeout");
  const auto [earliest, latest] = dial.bounds(*woke).value();
  out->late = {since(time_ns, earliest), since(time_ns, latest)};
  out->answer = meshtime::capi::pack(*woke);
  return MESHTIME_OK;
} catch (const std::exception&) {
  return meshtime::capi::fail_by_exception();
}

meshtime_result meshtime_tick_in(meshtime_client* client, meshtime_ticker* ticker, const meshtime_name* group,
                                 int64_t timeout_ns, meshtime_wakeup* out) try {
  *out = {.late = {INT64_MIN, INT64_MAX}};
  const meshtime::client::Ticks ticks{ticker->period_ns, ticker->phase_ns};
  const Answer now = client_of(client).now();
  const MeshTime coming = ticks.after(dial_of(group).read(now));
  // A ticker has no field for its era, which is kept in place of the last three digits of `next_ns`. No two
  // ticks share a microsecond.
  constexpr int64_t kUnit = meshtime::kMicrosecond;
  const auto with_era = [&](MeshTime tick) { return tick.ns / kUnit * kUnit + now.era.number % kUnit; };
  if (ticker->next_ns <= 0) ticker->next_ns = with_era(coming);
  const int64_t next = ticks.after({ticker->next_ns / kUnit * kUnit - 1}).ns;
  if (ticker->next_ns != with_era({ticker->next_ns})) {
    ticker->next_ns = 0;
    throw std::runtime_error(meshtime::client::kNewEra);
  }
  const int64_t due = std::max(next, coming.ns - ticks.period);
  const meshtime_result result = meshtime_sleep_until_in(client, due, group, timeout_ns, out);
  if (result != MESHTIME_OK) return result;
  out->missed = (due - next) / ticks.period;
  ticker->next_ns = with_era(ticks.after({due}));
  return MESHTIME_OK;
} catch (const std::exception&) {
  return meshtime::capi::fail_by_exception();
}

meshtime_result meshtime_sleep_until(meshtime_client* client, int64_t time_ns, const uint64_t* group,
                                     int64_t timeout_ns, meshtime_wakeup* out) {
  const meshtime_name half{group != nullptr ? *group : 0, 0};
  return meshtime_sleep_until_in(client, time_ns, group != nullptr ? &half : nullptr, timeout_ns, out);
}

meshtime_result meshtime_tick(meshtime_client* client, meshtime_ticker* ticker, const uint64_t* group,
                              int64_t timeout_ns, meshtime_wakeup* out) {
  const meshtime_name half{group != nullptr ? *group : 0, 0};
  return meshtime_tick_in(client, ticker, group != nullptr ? &half : nullptr, timeout_ns, out);
}
