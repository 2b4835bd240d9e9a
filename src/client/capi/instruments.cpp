// The C functions for drivers' timestamps, digitizers' samples and hardware timers.
#include "client/capi/bridge.h"
#include "client/cpp/sample_clock.h"
#include "common/base/error.h"

using meshtime::Answer;
using meshtime::BadInput;
using meshtime::capi::checked_timeout;
using meshtime::capi::client_of;
using meshtime::capi::fail_by_exception;
using meshtime::capi::pack;
using meshtime::client::Span;

struct meshtime_sample_clock {
  meshtime::client::Client& client;
  meshtime::client::SampleClock clock;
  std::mutex mutex;
  meshtime::HostCounter since_tie = meshtime::HostCounter::start();  ///< Shows a suspend after the last.
};

namespace {

meshtime_span pack(const Span& span) {
  return {{span.readings.earliest.ns, span.boot}, {span.readings.latest.ns, span.boot}};
}

Span checked(const meshtime_span& span) {
  if (span.earliest.boot != span.latest.boot)
    throw BadInput("the two ends of that span are of different devices, or of different starts of one");
  if (span.earliest.counter_ns > span.latest.counter_ns) throw BadInput("that span ends before it begins");
  return {{{span.earliest.counter_ns}, {span.latest.counter_ns}}, span.earliest.boot};
}

meshtime_sample_clock& checked(meshtime_sample_clock* clock) {
  if (clock == nullptr) throw BadInput("the sample clock is NULL");
  return *clock;
}

/// Call with its mutex held.
const meshtime::client::SampleClock& up_to_date(meshtime_sample_clock& clock) {
  if (!clock.since_tie.refresh()) clock.clock.interrupt();
  return clock.clock;
}

/// Throws if there is none, and then the clock still holds the tie against its count.
Answer time_of_tie(meshtime_sample_clock& clock, int64_t sample, const Span& span,
                   meshtime::Nanos timeout) try {
  const Answer answer = clock.client.answer_over(span, timeout);
  if (answer.reason == meshtime::Reason::before_history && !answer.interval) {
    throw std::runtime_error(
        "this device knows nothing of that span: it is another device's, is over two minutes old, or fell "
        "while the daemon was down");
  }
  if (!answer.interval && !answer.group_interval && !answer.true_interval)
    throw std::runtime_error("the device had no time then: " + std::string(describe(answer.reason)));
  return answer;
} catch (const BadInput&) {
  throw;
} catch (const std::runtime_error&) {
  const std::lock_guard lock(clock.mutex);
  clock.clock.check(sample, span);
  throw;
}

}  // namespace

meshtime_result meshtime_span_of(meshtime_client* client, int clock, int64_t timestamp_ns, int64_t error_ns,
                                 meshtime_span* out) try {
  *out = {};
  *out = pack(client_of(client).span_of(clock, timestamp_ns, error_ns));
  return MESHTIME_OK;
} catch (const std::exception&) {
  return fail_by_exception();
}

meshtime_result meshtime_answer_over(meshtime_client* client, const meshtime_span* span, int64_t timeout_ns,
                                     meshtime_answer* out) try {
  *out = pack(client_of(client).answer_over(checked(*span), checked_timeout(timeout_ns)));
  return MESHTIME_OK;
} catch (const std::exception&) {
  *out = pack(Answer{.reason = meshtime::Reason::daemon_silent});
  return fail_by_exception();
}

meshtime_sample_clock* meshtime_sample_clock_open(meshtime_client* client, double rate_hz, double ppm) try {
  return new meshtime_sample_clock{client_of(client), {rate_hz, ppm}};
} catch (const std::exception&) {
  fail_by_exception();
  return nullptr;
}

void meshtime_sample_clock_close(meshtime_sample_clock* clock) { delete clock; }

meshtime_result meshtime_tie(meshtime_sample_clock* clock, int64_t sample, const meshtime_span* taken,
                             int64_t timeout_ns) try {
  Span span = checked(*taken);
  span.base = checked(clock).client.base_of(span.boot);
  const auto asked = meshtime::HostCounter::start();
  const Answer answer = time_of_tie(*clock, sample, span, checked_timeout(timeout_ns));
  const std::lock_guard lock(clock->mutex);
  clock->clock.tie(sample, span, answer);
  clock->since_tie = asked;
  return MESHTIME_OK;
} catch (const std::exception&) {
  return fail_by_exception();
}

meshtime_result meshtime_sample_answer(meshtime_sample_clock* clock, int64_t sample,
                                       meshtime_answer* out) try {
  const std::lock_guard lock(checked(clock).mutex);
  *out = pack(up_to_date(*clock).answer(sample));
  return MESHTIME_OK;
} catch (const std::exception&) {
  *out = pack(Answer{.reason = meshtime::Reason::before_history});
  return fail_by_exception();
}

meshtime_result meshtime_sample_span(meshtime_sample_clock* clock, int64_t sample, meshtime_span* out) try {
  *out = {};
  const std::lock_guard lock(checked(clock).mutex);
  *out = pack(up_to_date(*clock).span(sample));
  return MESHTIME_OK;
} catch (const std::exception&) {
  return fail_by_exception();
}

meshtime_result meshtime_counter_at(meshtime_client* client, int64_t time_ns, const meshtime_name* group,
                                    meshtime_deadline* out) try {
  *out = {.at = {INT64_MAX, 0}, .raw_ns = INT64_MAX, .late = {INT64_MIN, INT64_MAX}};
  const auto [answer, late, raw] = client_of(client).deadline({time_ns}, meshtime::capi::dial_of(group));
  *out = {
      {answer.counter.ns, answer.boot}, raw.value_or(INT64_MAX), {late.earliest, late.latest}, pack(answer)};
  return MESHTIME_OK;
} catch (const std::exception&) {
  return fail_by_exception();
}
