#include "lab/check/recorder.h"

#include <fmt/format.h>

#include "common/base/error.h"
#include "lab/check/manifest.h"
#include "lab/check/report.h"
#include "lab/check/tables.h"

namespace meshtime::check {

struct Recorder::State {
  Outcome outcome;
  std::filesystem::path folder;
  std::optional<TableWriter> answers;
};

Recorder::Recorder(Setup setup, const std::filesystem::path& folder) : state_(std::make_unique<State>()) {
  state_->outcome.setup = std::move(setup);
  write_to(folder);
}

void Recorder::write_to(const std::filesystem::path& folder) {
  state_->folder = folder;
  if (folder.empty()) return;
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) throw BadInput(fmt::format("cannot create {}: {}", folder.string(), error.message()));
  // A run that is cut short must not leave an earlier run's verdict beside its own rows.
  for (const char* name : {"run.json", "report.json", "report.html"})
    std::filesystem::remove(folder / name, error);
  state_->answers = open_answers(folder);
  for (const AnswerRow& row : state_->outcome.answers) write_row(*state_->answers, row);
}

Recorder::~Recorder() = default;

void Recorder::add(const AnswerRow& row) {
  state_->outcome.answers.push_back(row);
  if (auto& answers = state_->answers) write_row(*answers, row);
}

void Recorder::add(const RateChange& change) { state_->outcome.rates.add(change); }

Outcome& Recorder::outcome() { return state_->outcome; }

Judgement Recorder::finish() {
  auto& answers = state_->answers;
  if (answers) {
    answers->close();
    write_tables(state_->outcome, state_->folder);
    write_manifest(state_->outcome, state_->folder);
  }
  const Analysis analysis(state_->outcome);
  if (answers) write_report(analysis, state_->folder);
  return {analysis.violations.total(), summary_of(analysis), analysis.has_unread()};
}

}  // namespace meshtime::check
