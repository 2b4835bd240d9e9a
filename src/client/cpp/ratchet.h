// Keeps the times that one client hands out from running backward, without making its threads contend.
#pragma once

#include <array>
#include <atomic>
#include <limits>
#include <mutex>

#include "common/base/answer.h"

namespace meshtime::client {

/// It holds even if a daemon's outlooks do not join up, as those of a daemon of version 0.2 may not when it
/// stalls. Along one straight line, though, time rises with the counter in every thread. So each thread
/// notes its times in a place of its own, and the notes are gathered into a floor only when the line changes.
/// Safe to share between threads.
class Ratchet {
 public:
  /// Names a straight line from counter to mesh time.
  using Line = std::uint64_t;
  static constexpr Line kNoLine = 0;

  struct Stage {
    Line line = kNoLine;
    MeshTime floor;  ///< No less than any time handed out on an earlier line.
  };

  /// Read this before the counter. Read afterwards, its floor could be a time from a later instant.
  [[nodiscard]] Stage stage() const { return {line_.load(), {floor_.ns.load()}}; }
  /// Starts a new stage.
  void follow(Line line);
  /// For an answer on the stage's line. False if the stage has ended, and the answer must not be used.
  [[nodiscard]] bool settle(Answer& answer, Stage stage) {
    if (lift(answer, stage.floor)) notes_[thread_number() % kNotes].raise(answer.time->ns);
    return line_.load() == stage.line;
  }

  /// For an answer that is on no known line: gather before asking for it, and settle it with the result.
  MeshTime gather();
  void settle(Answer& answer, MeshTime floor) {
    if (lift(answer, floor)) floor_.raise(answer.time->ns);
  }

 private:
  static constexpr std::size_t kNotes = 32;

  /// A rising time on a cache line of its own.
  struct alignas(64) Mark {
    std::atomic<Nanos> ns = std::numeric_limits<Nanos>::min();

    void raise(Nanos to) {
      for (Nanos seen = ns.load(); seen < to && !ns.compare_exchange_weak(seen, to);) {
      }
    }
  };

  /// Lifts the answer's time to `floor`, or withdraws it if that is far ahead. True if it has one.
  static bool lift(Answer& answer, MeshTime floor) {
    if (answer.time && *answer.time < floor) lift_from_below(answer, floor);
    return answer.time.has_value();
  }
  static void lift_from_below(Answer& answer, MeshTime floor);
  static std::size_t thread_number();

  Mark floor_;
  std::array<Mark, kNotes> notes_;
  std::atomic<Line> line_ = kNoLine;
  std::mutex following_;
};

}  // namespace meshtime::client
