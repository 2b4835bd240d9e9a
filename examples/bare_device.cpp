// Drives the device core as firmware would, with no operating system under it.
//
// `Board` is all that a port must write: a counter, a radio and a store. Here five boards share one loop, so
// that they have somebody to talk to. The only calls to the host print the result.
#include <cstdio>
#include <deque>
#include <map>
#include <utility>

#include "common/base/memory_rows.h"
#include "device/node/device.h"
#include "device/roster/test_mine.h"

namespace meshtime {
namespace {

constexpr DeviceId kBoards = 5;
constexpr Nanos kStep = 100 * kMicrosecond;
constexpr CalendarTime kCalendar{1'800'000'000 * kSecond};

/// Stands in for flash. A real one must apply each request whole or not at all, before it reports back.
class Flash {
 public:
  DiskResult apply(const DiskRequest& request) { return apply_request(rows_, request); }

 private:
  MemoryRows rows_;
};

struct Transmission {
  DeviceId sender = 0;
  Nanos arrives = 0;
  Bytes frame;
};
using Air = std::multimap<Nanos, Transmission>;

class Board {
 public:
  // A real board keeps its own secret key, and takes `boot` from a hardware random number generator.
  Board(DeviceId number, const RosterPtr& roster)
      : number_(number),
        device_({.device = number, .boot = 100 + number, .key = test_key(number), .roster = roster},
                Counter{}, kCalendar) {}

  /// Each crystal is off by a few ppm of its own.
  [[nodiscard]] Counter counter(Nanos now) const {
    return {now + now * (3 * Nanos{number_} - 5) / 1'000'000};
  }

  /// The receive interrupt. The radio's capture unit gives the counter at the frame's arrival.
  void receive(const Transmission& heard, Nanos now) {
    if (heard.sender != number_) device_.on_frame(heard.frame, counter(heard.arrives), counter(now), 0);
  }

  /// The main loop: run the timer, then do what the device asks. Real firmware sleeps until `next_timer`.
  void poll(Nanos now, Air& air) {
    if (counter(now) >= device_.next_timer()) device_.on_timer(counter(now));
    DeviceOutput asked = std::exchange(device_.output(), {});
    for (OutgoingFrame& frame : asked.frames) {
      if (frame.stamp_token != 0) device_.on_sent(frame.stamp_token, counter(now), frame.bytes.size());
      const Nanos arrives = now + device_.roster()->rules().ratings.floor(frame.bytes.size()) + kMicrosecond;
      air.emplace(arrives, Transmission{number_, arrives, std::move(frame.bytes)});
    }
    for (const DiskRequest& request : asked.disk) device_.on_disk(flash_.apply(request), counter(now));
    for (StampResult& stamp : asked.stamps) stamp_ = std::move(stamp);
  }

  Device& device() { return device_; }
  [[nodiscard]] const std::optional<StampResult>& stamp() const { return stamp_; }

 private:
  DeviceId number_;
  Device device_;
  Flash flash_;
  std::optional<StampResult> stamp_;
};

bool is_tight(const Answer& answer) {
  return answer.interval && answer.interval->half_width() <= 200 * kMicrosecond;
}

int run() {
  const TestMine mine(kBoards);
  std::deque<Board> boards;
  for (DeviceId number = 0; number < kBoards; ++number) boards.emplace_back(number, mine.roster);

  Air air;
  Board& sensor = boards.front();
  bool triggered = false;
  for (Nanos now = 0; now < 300 * kSecond && !sensor.stamp(); now += kStep) {
    for (; !air.empty() && air.begin()->first <= now; air.erase(air.begin())) {
      for (Board& board : boards) board.receive(air.begin()->second, now);
    }
    for (Board& board : boards) board.poll(now, air);
    const Counter at = sensor.counter(now);
    if (!triggered && now % kSecond == 0 && is_tight(sensor.device().answer(at))) {
      sensor.device().stamp({.digest = sha256(bytes_of("a rock fell")), .at = at}, at);
      triggered = true;
    }
  }

  const std::optional<StampResult>& stamp = sensor.stamp();
  if (!stamp || !stamp->answer.interval) {
    std::printf("no stamp with an interval: %s\n", stamp ? stamp->error.c_str() : "never tight");
    return 1;
  }
  std::printf("stamp %s: +- %lld ns, %d copies, a record of %zu bytes\n", stamp->id.c_str(),
              static_cast<long long>(stamp->answer.interval->half_width()), stamp->copies,
              stamp->record.size());
  return 0;
}

}  // namespace
}  // namespace meshtime

int main() { return meshtime::run(); }
