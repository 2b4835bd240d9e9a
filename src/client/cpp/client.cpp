#include "client/cpp/client.h"

#include <algorithm>
#include <cstdlib>
#include <thread>

#include "common/base/error.h"
#include "common/base/random.h"

namespace meshtime::client {
namespace {

constexpr Nanos kPollPeriod = 20 * kMillisecond;

/// Fixed now, so that a later change of the working directory cannot point a client at another device.
std::filesystem::path pinned(const std::filesystem::path& folder) {
  if (folder.empty()) throw BadInput("the name of the device's folder is empty");
  return std::filesystem::absolute(folder);
}

/// A digest of the straight piece of the mesh clock that is in force at this reading.
Ratchet::Line line_of(const Outlook& outlook, Counter counter) {
  const bool turned = counter - outlook.base >= outlook.turn;
  const Ray& ray = turned ? outlook.time_after : outlook.time_before;
  const Nanos start = outlook.base.ns + (turned ? outlook.turn : 0);
  // A weighted sum, since its products run side by side.
  const auto weigh = [](std::int64_t value, std::uint64_t weight) {
    return static_cast<std::uint64_t>(value) * (weight | 1U);
  };
  return 2 * (outlook.boot + weigh(start, mix(1)) + weigh(ray.ns, mix(2)) + weigh(ray.gain, mix(3))) + 1;
}

Timestamps::Start start_of(const ipc::Snapshot& snapshot) {
  return {snapshot.outlook.boot, snapshot.counter.origin, snapshot.counter.slept};
}

}  // namespace

std::filesystem::path default_folder() {
  const char* named = secure_getenv("MESHTIME_DEVICE");
  return named != nullptr ? named : "/var/lib/meshtime";
}

Client::Client(const std::filesystem::path& folder) : page_(pinned(folder)), connections_(pinned(folder)) {}

template <class Expected>
Expected Client::ask(ipc::RequestBody request, Nanos timeout) {
  ipc::Connection connection = connections_.take();
  ipc::ReplyBody reply = connection.call(std::move(request), timeout);
  connections_.give_back(std::move(connection));
  if (auto* expected = std::get_if<Expected>(&reply)) return std::move(*expected);
  const auto* refusal = std::get_if<ipc::Refusal>(&reply);
  throw std::runtime_error(refusal != nullptr ? refusal->reason : "the daemon's reply fits no request");
}

Answer Client::ask_now() {
  try {
    const MeshTime floor = ratchet_.gather();
    auto answer = ask<Answer>(ipc::Now{}, kPatience);
    ratchet_.settle(answer, floor);
    return answer;
  } catch (const ipc::Unreachable&) {
    return {.reason = Reason::daemon_silent};
  }
}

void Client::now_into(void* storage) {
  // `read` writes every byte, so they are not zeroed first.
  alignas(ipc::Snapshot) std::array<std::byte, sizeof(ipc::Snapshot)> room;
  auto& snapshot = *reinterpret_cast<ipc::Snapshot*>(room.data());
  Counter counter;
  for (auto stage = ratchet_.stage(); page_.read(snapshot, counter); stage = ratchet_.stage()) {
    const Ratchet::Line line = line_of(snapshot.outlook, counter);
    if (line != stage.line) {
      ratchet_.follow(line);
    } else if (ratchet_.settle(*new (storage) Answer(snapshot.outlook.at(counter)), stage)) {
      return;
    }
  }
  new (storage) Answer(ask_now());
}

Answer Client::wait(Tightness demand, Nanos timeout) {
  const HostTime deadline = host_now() + timeout;
  for (;;) {
    try {
      const Answer answer = now();
      if (demand.met_by(answer) || host_now() >= deadline) return answer;
    } catch (const BadInput&) {
      // Whatever starts the daemon may not have made its folder yet.
      if (host_now() >= deadline) throw;
    }
    std::this_thread::sleep_for(std::chrono::nanoseconds(std::min(kPollPeriod, deadline - host_now())));
  }
}

ipc::Captured Client::capture(Nanos timeout) {
  bool lapsed = false;
  const std::optional<ipc::Captured> mapped = page_.capture(&lapsed);
  // A daemon that is only paused will stamp the moment later, and its socket still takes connections.
  if (lapsed) connections_.give_back(connections_.take());
  return mapped ? *mapped : ask<ipc::Captured>(ipc::Capture{}, timeout);
}

std::vector<Answer> Client::answers_at(std::span<const ipc::Captured> readings, Nanos timeout) {
  const HostTime deadline = host_now() + timeout;
  std::vector<Answer> answers;
  while (answers.size() < readings.size()) {
    const auto some =
        readings.subspan(answers.size(), std::min(ipc::kMaxBatch, readings.size() - answers.size()));
    const auto reply = ask<ipc::Answers>(ipc::AnswersAt{{some.begin(), some.end()}}, deadline - host_now());
    if (reply.answers.size() != some.size()) throw std::runtime_error("the daemon's reply fits no request");
    answers.insert(answers.end(), reply.answers.begin(), reply.answers.end());
  }
  return answers;
}

Answer Client::answer_over(const Span& span, Nanos timeout) {
  const std::array<ipc::Captured, 2> ends{
      {{span.readings.earliest, span.boot}, {span.readings.latest, span.boot}}};
  const std::vector<Answer> found = answers_at(ends, timeout);
  Answer answer = spanning(found[0], found[1]);
  if (answer.interval && found[0].time && found[1].time)
    answer.time = Interval<MeshTime>{*found[0].time, *found[1].time}.middle();
  return answer;
}

Span Client::span_of(clockid_t clock, Nanos timestamp, Nanos error) {
  ipc::Snapshot snapshot;
  if (Counter counter; !page_.read(snapshot, counter)) {
    ask<ipc::Captured>(ipc::Capture{}, kPatience);
    // It has just started, or has no page. A reader looks for a new one only so often.
    std::this_thread::sleep_for(std::chrono::nanoseconds(kPollPeriod));
    if (!page_.read(snapshot, counter)) {
      throw std::runtime_error(
          "the device's counter is not this host's clock, as in the lab, so only captures can be placed on "
          "it");
    }
  }
  return timestamps_.place(clock, timestamp, error, start_of(snapshot));
}

CounterBase Client::base_of(BootId boot) {
  ipc::Snapshot snapshot;
  if (Counter counter; page_.read(snapshot, counter)) timestamps_.note(start_of(snapshot));
  return timestamps_.base_of(boot);
}

Deadline Client::deadline(MeshTime target, const Dial& dial) {
  ipc::Snapshot snapshot;
  Counter counter;
  if (!page_.read(snapshot, counter)) return deadline_for(target, dial, ask_now(), nullptr);
  Deadline found = deadline_for(target, dial, snapshot.outlook.at(counter), &snapshot.outlook);
  found.raw = found.answer.counter.ns + snapshot.counter.origin;
  return found;
}

ipc::Report Client::report() { return ask<ipc::Report>(ipc::AskReport{}, kPatience); }

void Client::assure(Counter until) { ask<Answer>(ipc::Assure{until}, kPatience); }

void Client::keep_trails(const ipc::Captured& at) { ask<ipc::Captured>(ipc::KeepTrails{at}, kPatience); }

Outcome Client::get(const std::string& id, Nanos timeout) {
  return outcome_of(ask<ipc::Stamped>(ipc::Get{id}, timeout));
}

bool Client::wait_delivered(const std::string& id, Nanos timeout) {
  const HostTime began = host_now();
  for (;;) {
    try {
      ipc::Connection connection = connections_.take();
      const ipc::ReplyBody reply =
          connection.call(ipc::Get{id, true}, std::max(kPatience, timeout - (host_now() - began)));
      if (const auto* refusal = std::get_if<ipc::Refusal>(&reply)) throw ipc::Unreachable(refusal->reason);
      connections_.give_back(std::move(connection));
      const auto& found = std::get<ipc::Stamped>(reply);
      if (found.delivered.value_or(false)) return true;
      if (!found.delivered && !found.in_doubt)
        throw std::runtime_error(
            found.error.empty() ? "only its issuer can say whether " + id + " is delivered" : found.error);
    } catch (const ipc::Unreachable&) {
      // It is too busy to say, or its next start goes on with the upload.
    }
    const Nanos waited = host_now() - began;
    if (waited >= timeout) return false;
    const Nanos pause = std::clamp(waited / 20, kPollPeriod, kSecond);
    std::this_thread::sleep_for(std::chrono::nanoseconds(std::min(pause, timeout - waited)));
  }
}

std::vector<Outcome> Client::stamp(std::vector<ipc::Event> events, Nanos timeout) {
  if (events.size() > kMaxEvents) {
    throw BadInput("one batch holds at most " + std::to_string(kMaxEvents) + " events");
  }
  const HostTime deadline = host_now() + timeout;
  std::optional<ipc::Captured> moment = page_.capture();
  for (ipc::Event& event : events) {
    if (event.at) continue;
    if (!moment) moment = ask<ipc::Captured>(ipc::Capture{}, timeout);
    event.at = moment;
    event.at_call = true;
  }
  Turnstile& turnstile = std::ranges::any_of(events, &ipc::Event::urgent) ? raising_ : stamping_;
  const Turnstile::Place place = turnstile.enter(deadline - host_now());
  if (!place) throw ipc::Unreachable("other threads' stamps held this client up; the event was not stamped");
  return stamp_all(connections_, events, deadline);
}

}  // namespace meshtime::client
