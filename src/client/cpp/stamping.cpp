#include "client/cpp/stamping.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>
#include <thread>

#include "common/base/codec.h"
#include "common/base/error.h"
#include "common/base/wide.h"
#include "host/ipc/span_ends.h"

namespace meshtime::client {
namespace {

/// Leaves most of the daemon's room for pending stamps to other clients.
constexpr std::size_t kWindow = ipc::kMaxPending / 4;
/// The ends of a longer one stay in their places, as no stamp may follow a much later one.
constexpr Nanos kLongestSpan = kSecond;
constexpr auto kReconnectPause = std::chrono::milliseconds(20);

ipc::RequestBody body_of(ipc::Stamp request) {
  if (std::ranges::none_of(request.events,
                           [](const ipc::Event& each) { return each.second_key.has_value(); }))
    return request;
  ipc::StampUnderTwoKeys both;
  for (ipc::Event& event : request.events) both.events.push_back({std::move(event)});
  return both;
}

bool is_near(Counter one, Counter other) {
  return Wide{std::max(one, other).ns} - std::min(one, other).ns <= kLongestSpan;
}

/// By the place of each span's earlier event in the batch, that of its other.
std::map<std::size_t, std::size_t> spans_among(std::span<const ipc::Event> events) {
  std::map<std::pair<Digest, Bytes>, std::vector<std::size_t>> by_file;
  for (std::size_t place = 0; place < events.size() && events.size() > ipc::kMaxBatch; ++place) {
    if (const ipc::Event& event = events[place]; event.at && !event.at_call)
      by_file[{event.data ? Digest{} : event.digest, event.data.value_or(Bytes{})}].push_back(place);
  }
  std::map<std::size_t, std::size_t> spans;
  for (const auto& [file, places] : by_file) {
    const ipc::Event& first = events[places.front()];
    const ipc::Event& last = events[places.back()];
    if (places.size() == 2 && ipc::are_ends_of_a_span(first, last) && first.urgent == last.urgent &&
        is_near(first.at.value().counter, last.at.value().counter))
      spans.emplace(places.front(), places.back());
  }
  return spans;
}

class Batch {
 public:
  explicit Batch(std::span<const ipc::Event> events) : events_(events), outcomes_(events.size()) {
    std::map<std::pair<std::array<std::uint8_t, 16>, std::string_view>, const ipc::Event*> keyed;
    for (std::size_t place = 0; place < events.size(); ++place) {
      const ipc::Event& event = events[place];
      if (event.retry_key &&
          event.at != keyed.try_emplace({*event.retry_key, event.label}, &event).first->second->at) {
        outcomes_[place] =
            outcome_of({.error = "another event of this batch has the same retry key, digest and label",
                        .in_doubt = true});
      } else {
        to_send_.push_back(place);
      }
    }
    // No alarm waits for the window to move on.
    if (to_send_.size() > kWindow)
      std::stable_partition(to_send_.begin(), to_send_.end(),
                            [&](std::size_t place) { return events[place].urgent; });
  }

  /// True once every event has had its reply; false at the deadline.
  bool exchange(ipc::Connection& connection, HostTime deadline) {
    while (in_flight_ > 0 || !to_send_.empty()) {
      while (!to_send_.empty() && in_flight_ + ipc::kMaxBatch <= kWindow) send_some(connection);
      auto reply = connection.receive(std::max<Nanos>(deadline - host_now(), 0));
      if (reply) accept(std::move(*reply));
      if (!reply && host_now() >= deadline) return false;
    }
    return true;
  }

  /// Forgets a lost connection. False if nothing is left that can safely be sent on another.
  bool requeue() {
    for (const auto& [tag, places] : requests_) {
      for (const std::size_t place : places) {
        if (is_awaited(place) && events_[place].retry_key) to_send_.push_back(place);
      }
    }
    requests_.clear();
    in_flight_ = 0;
    return !to_send_.empty();
  }

  /// Once anything has been sent, no failure may lose the outcomes.
  std::vector<Outcome> finish(const char* cause) noexcept {
    for (Outcome& outcome : outcomes_) {
      if (outcome.fate == Fate::issued || !outcome.stamp.error.empty()) continue;
      try {
        outcome.stamp.error =
            std::string(cause) + (outcome.fate == Fate::unsent ? "; the event was not stamped"
                                                               : "; the stamp may have been issued");
      } catch (const std::bad_alloc&) {
        outcome.stamp.error = kOutOfMemory;
      }
    }
    return std::move(outcomes_);
  }

 private:
  [[nodiscard]] bool is_awaited(std::size_t place) const {
    return outcomes_[place].fate == Fate::unknown && outcomes_[place].stamp.error.empty();
  }

  void send_some(ipc::Connection& connection) {
    ipc::Stamp request;
    std::vector<std::size_t> places;
    // The daemon knows a span only by having both its ends in one request.
    std::set<std::size_t> other_ends;
    for (; !to_send_.empty(); to_send_.pop_front()) {
      const auto span = spans_.find(to_send_.front());
      const std::size_t more = other_ends.contains(to_send_.front()) ? 0 : span != spans_.end() ? 2 : 1;
      if (places.size() + other_ends.size() + more > ipc::kMaxBatch) break;
      other_ends.erase(places.emplace_back(to_send_.front()));
      if (span != spans_.end()) other_ends.insert(span->second);
    }
    for (const std::size_t place : other_ends) {
      if (const auto waiting = std::ranges::find(to_send_, place); waiting != to_send_.end()) {
        to_send_.erase(waiting);
        places.push_back(place);
      }
    }
    for (const std::size_t place : places) {
      request.events.push_back(events_[place]);
      outcomes_[place].fate = Fate::unknown;
    }
    in_flight_ += places.size();
    requests_[connection.send(body_of(std::move(request)))] = std::move(places);
  }

  void accept(ipc::Reply reply) {
    const auto request = requests_.find(reply.tag);
    const auto* refusal = std::get_if<ipc::Refusal>(&reply.body);
    auto* stamped = std::get_if<ipc::Stamped>(&reply.body);
    if (request != requests_.end() && refusal != nullptr) {
      // No key was looked up, so an earlier try may have been logged.
      for (const std::size_t place : request->second)
        settle(place, {.error = refusal->reason, .in_doubt = events_[place].retry_key.has_value()});
    } else if (request != requests_.end() && stamped != nullptr && stamped->index < request->second.size()) {
      const std::size_t place = request->second[stamped->index];
      settle(place, std::move(*stamped));
    } else {
      throw BadInput(refusal != nullptr ? refusal->reason : "the daemon's reply fits no request");
    }
  }

  void settle(std::size_t place, ipc::Stamped reply) {
    if (!is_awaited(place)) return;
    outcomes_[place] = outcome_of(std::move(reply));
    --in_flight_;
  }

  std::span<const ipc::Event> events_;
  std::map<std::size_t, std::size_t> spans_ = spans_among(events_);
  std::vector<Outcome> outcomes_;
  std::deque<std::size_t> to_send_;
  std::map<std::uint64_t, std::vector<std::size_t>> requests_;  ///< By tag, the places of their events.
  std::size_t in_flight_ = 0;
};

}  // namespace

Outcome outcome_of(ipc::Stamped reply) {
  if (reply.error.empty()) return {Fate::issued, std::move(reply)};
  if (!reply.in_doubt && reply.copies != ipc::Stamped::kArchived)
    return {Fate::refused, {.error = std::move(reply.error)}};
  return {reply.copies == ipc::Stamped::kArchived ? Fate::archived : Fate::unknown,
          {.error = std::move(reply.error), .id = std::move(reply.id)}};
}

std::array<std::uint8_t, 16> retry_key(std::string_view name, const Digest& digest) {
  if (name.empty()) throw BadInput("a retry key must not be empty");
  Writer writer;
  writer.raw(digest);
  writer.raw(bytes_of(name));
  const Digest whole = sha256(writer.view());
  return Reader(whole).array<16>();
}

std::vector<Outcome> stamp_all(Connections& connections, std::span<const ipc::Event> events,
                               HostTime deadline) {
  Batch batch(events);
  std::optional<ipc::Connection> connection = connections.take();
  try {
    for (;; std::this_thread::sleep_for(kReconnectPause)) {
      try {
        if (!connection) connection = connections.take();
        if (!batch.exchange(*connection, deadline)) return batch.finish("the daemon did not reply in time");
        connections.give_back(std::move(*connection));
        return batch.finish("the daemon went away");
      } catch (const ipc::Unreachable&) {
        connection.reset();
        if (!batch.requeue() || host_now() >= deadline) return batch.finish("the daemon went away");
      }
    }
  } catch (const std::exception& error) {
    return batch.finish(error.what());
  }
}

}  // namespace meshtime::client
