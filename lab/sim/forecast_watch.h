// Holds what devices say of the future against what then happens: their forecasts, and their shared pages.
#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "lab/check/rows.h"
#include "lab/sim/station.h"

namespace meshtime::lab {

/// In each round it asks a few devices, in turn, and checks all that it was told earlier. Used between
/// epochs.
class ForecastWatch {
 public:
  /// Everything that it is given must outlive it.
  ForecastWatch(const Director& director, std::span<const std::unique_ptr<Station>> stations,
                check::Outcome& outcome)
      : director_(director), stations_(stations), outcome_(outcome) {}

  /// `answers` are by device.
  void note_round(std::uint32_t round, Nanos now, std::span<const DeviceAnswer> answers,
                  std::span<const std::uint32_t> components);

 private:
  struct Word {
    DeviceNumber device = 0;
    Nanos made = 0;
    Answer answer;
    std::vector<Forecast> forecast;
    Outlook outlook;
    Nanos read_page_after = 0;  ///< Grows fourfold with each reading, so that every age is tried.
    bool lapsed = false;        ///< The device has since lost power or become faulty.
  };

  /// False once the forecast is broken.
  bool check_forecast(const Word& word, Nanos now, const Answer& answer);
  void ask_some(Nanos now);

  const Director& director_;
  std::span<const std::unique_ptr<Station>> stations_;
  check::Outcome& outcome_;
  std::deque<Word> words_;
  DeviceNumber next_ = 0;
};

}  // namespace meshtime::lab
