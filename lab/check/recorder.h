// Takes what a run produces, writes its output folder, and judges it.
#pragma once

#include <filesystem>
#include <memory>

#include "lab/check/rows.h"

namespace meshtime::check {

struct Judgement {
  std::uint64_t violations = 0;  ///< Zero if every promise held.
  std::string summary;           ///< Figures and first violations, as lines for a terminal.
  bool unread = false;           ///< Some records could not be looked for.

  [[nodiscard]] bool passed() const { return violations == 0 && !unread; }
};

/// Rows may come in any order. For one thread at a time. Throws BadInput if a file cannot be written.
class Recorder {
 public:
  /// Creates `folder` if need be. With an empty `folder` nothing is written, and `finish` only judges.
  Recorder(Setup setup, const std::filesystem::path& folder);
  Recorder(const Recorder&) = delete;
  Recorder& operator=(const Recorder&) = delete;
  ~Recorder();

  /// Writes to this folder from now on, with the answers so far.
  void write_to(const std::filesystem::path& folder);

  /// Goes to answers.csv as it comes.
  void add(const AnswerRow& row);
  /// Of sound devices only. Cheap enough to call at every change.
  void add(const RateChange& change);

  /// Everything but answers and rates is put here, and may be amended until `finish`: stamps (and later
  /// their `recovered`), flags, faults, events, radio totals, processes, notes and `setup.sites[n].terms`.
  Outcome& outcome();

  /// Checks every promise and writes the remaining files, report.json and report.html among them. Call once.
  Judgement finish();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace meshtime::check
