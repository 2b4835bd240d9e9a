// Which of two starts of one device came first. verifier/tries.py must find the same.
#pragma once

#include <functional>
#include <set>

#include "archive/rows.h"

namespace meshtime::inquiry {

/// A device's starts do not overlap, so any instant of each will do, if both are on one scale.
class StartOrder {
 public:
  struct Start {
    BootId boot = 0;
    Seq near = 0;                 ///< Where to look in its log, if `answers` have no time on a scale.
    std::vector<Answer> answers;  ///< Of instants in it.
  };
  using IsSound = std::function<bool(const Entry&, std::size_t index)>;

  /// `logs` are the device's logs of stamps.
  StartOrder(std::map<LogId, Rows*> logs, IsSound is_sound)
      : logs_(std::move(logs)), is_sound_(std::move(is_sound)) {}

  /// False if that is not proven. Adds the other stamps that it went by to `read`.
  bool is_before(const Start& first, const Start& second, std::set<StampId>& read);
  bool is_dated(const Start& start, std::set<StampId>& read);

 private:
  enum class Scale : std::uint8_t { mesh, truth };

  static bool has(const Answer& answer, Scale scale);
  std::optional<Answer> instant_of(const Start& start, Scale scale, std::set<StampId>& read);
  std::optional<std::pair<StampId, Answer>> nearest(const Start& start, Scale scale);

  std::map<LogId, Rows*> logs_;
  IsSound is_sound_;
  std::set<std::pair<BootId, Scale>> undated_;
};

}  // namespace meshtime::inquiry
