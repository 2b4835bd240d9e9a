// The C functions that get answers and read them.
#include <cstdio>

#include "client/capi/bridge.h"
#include "common/utc/leap_list.h"
#include "common/utc/utc.h"

using meshtime::Answer;
using meshtime::capi::checked_timeout;
using meshtime::capi::client_of;
using meshtime::capi::pack;
using meshtime::capi::unpack;

namespace {

static_assert(static_cast<int>(meshtime::Status::unsynchronized) == MESHTIME_UNSYNCHRONIZED &&
              static_cast<int>(meshtime::Status::holdover) == MESHTIME_HOLDOVER &&
              static_cast<int>(meshtime::Status::synchronized) == MESHTIME_SYNCHRONIZED);

meshtime_answer no_answer() {
  meshtime::capi::fail_by_exception();
  return pack({.reason = meshtime::Reason::daemon_silent});
}

template <class T>
bool copy_interval(const std::optional<meshtime::Interval<T>>& interval, meshtime_interval* out) {
  *out = interval ? meshtime_interval{interval->earliest.ns, interval->latest.ns}
                  : meshtime_interval{INT64_MIN, INT64_MAX};
  return interval.has_value();
}

/// True for the edges of an absent interval, which must stay as they are.
bool near_the_ends(int64_t ns) {
  constexpr int64_t kMargin = 1'000 * meshtime::kSecond;
  return ns < INT64_MIN + kMargin || ns > INT64_MAX - kMargin;
}

meshtime_status status_of(const Answer& answer) { return static_cast<meshtime_status>(answer.status); }

}  // namespace

meshtime_answer meshtime_now(meshtime_client* client) {
  meshtime_answer answer;
  try {
    client_of(client).now_into(&answer);
  } catch (const std::exception&) {
    answer = no_answer();
  }
  return answer;
}

bool meshtime_wait(meshtime_client* client, int64_t within_ns, bool group, int64_t timeout_ns,
                   meshtime_answer* last) {
  const meshtime::client::Tightness demand{within_ns, group};
  meshtime_answer answer{};
  try {
    answer = pack(client_of(client).wait(demand, checked_timeout(timeout_ns)));
    if (!demand.met_by(unpack(&answer)))
      meshtime::capi::fail(MESHTIME_REFUSED, "not that tight before the timeout");
  } catch (const std::exception&) {
    answer = no_answer();
  }
  if (last != nullptr) *last = answer;
  return demand.met_by(unpack(&answer));
}

meshtime_result meshtime_answers_at(meshtime_client* client, const meshtime_moment* moments, size_t count,
                                    int64_t timeout_ns, meshtime_answer* answers) try {
  std::vector<meshtime::ipc::Captured> readings(count);
  for (std::size_t i = 0; i < count; ++i) readings[i] = {{moments[i].counter_ns}, moments[i].boot};
  std::ranges::transform(client_of(client).answers_at(readings, checked_timeout(timeout_ns)), answers, pack);
  return MESHTIME_OK;
} catch (const std::exception&) {
  std::fill_n(answers, count, no_answer());
  return meshtime::capi::fail_by_exception();
}

meshtime_status meshtime_status_of(const meshtime_answer* answer) { return status_of(unpack(answer)); }

// Each description is a literal, so it ends in a zero.
const char* meshtime_reason(const meshtime_answer* answer) { return describe(unpack(answer).reason).data(); }

bool meshtime_anchored(const meshtime_answer* answer) { return unpack(answer).anchored; }

uint32_t meshtime_era(const meshtime_answer* answer) { return unpack(answer).era.number; }

meshtime_name meshtime_era_name(const meshtime_answer* answer) {
  const auto [high, low] = unpack(answer).era.name;
  return {high, low};
}

meshtime_name meshtime_group_name(const meshtime_answer* answer) {
  const auto [high, low] = unpack(answer).group;
  return {high, low};
}

bool meshtime_same_name(meshtime_name a, meshtime_name b) {
  return a.high == b.high && a.low == b.low && (a.high != 0 || a.low != 0);
}

meshtime_moment meshtime_moment_of(const meshtime_answer* answer) {
  const Answer whole = unpack(answer);
  return {whole.counter.ns, whole.boot};
}

meshtime_status meshtime_mine_interval(const meshtime_answer* answer, meshtime_interval* out) {
  const Answer whole = unpack(answer);
  copy_interval(whole.interval, out);
  return status_of(whole);
}

bool meshtime_group_interval(const meshtime_answer* answer, meshtime_interval* out, uint64_t* group) {
  const Answer whole = unpack(answer);
  *group = whole.group.high;
  return copy_interval(whole.group_interval, out);
}

bool meshtime_true_interval(const meshtime_answer* answer, meshtime_interval* out) {
  return copy_interval(unpack(answer).true_interval, out);
}

bool meshtime_utc_interval(const meshtime_answer* answer, meshtime_interval* out) {
  if (!meshtime_true_interval(answer, out) || !meshtime::utc_is_known(out->latest_ns))
    return copy_interval<meshtime::TrueTime>(std::nullopt, out);
  const auto [earliest, latest] = meshtime::posix_bounds({out->earliest_ns, out->latest_ns});
  *out = {earliest, latest};
  return true;
}

meshtime_status meshtime_time(const meshtime_answer* answer, int64_t* time_ns) {
  const Answer whole = unpack(answer);
  *time_ns = whole.time.value_or(meshtime::MeshTime{}).ns;
  return status_of(whole);
}

bool meshtime_surely_before(const meshtime_answer* a, const meshtime_answer* b) {
  return meshtime::client::surely_before(unpack(a), unpack(b));
}

bool meshtime_surely_after(const meshtime_answer* a, const meshtime_answer* b) {
  return meshtime::client::surely_before(unpack(b), unpack(a));
}

bool meshtime_surely_before_time(const meshtime_answer* answer, int64_t time_ns) {
  const auto interval = unpack(answer).interval;
  return interval && interval->latest.ns < time_ns;
}

bool meshtime_surely_after_time(const meshtime_answer* answer, int64_t time_ns) {
  const auto interval = unpack(answer).interval;
  return interval && interval->earliest.ns > time_ns;
}

int64_t meshtime_to_posix(int64_t time_ns) {
  return near_the_ends(time_ns) ? time_ns : meshtime::posix_from_tai(time_ns);
}

int64_t meshtime_from_posix(int64_t posix_ns) {
  return near_the_ends(posix_ns) ? posix_ns : meshtime::tai_from_posix(posix_ns);
}

int64_t meshtime_leap_table_expiry() { return meshtime::leap_list().expires; }

char* meshtime_format_utc(int64_t time_ns, char* text) {
  (void)std::snprintf(text, MESHTIME_UTC_SIZE, "%s", meshtime::format_utc(time_ns).c_str());
  return text;
}
