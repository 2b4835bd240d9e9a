// What the inquiry's commands share: their parameters, opening records and archives, and showing progress.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "command.h"
#include "host/provision/folder.h"
#include "inquiry/judge/lost_flags.h"
#include "inquiry/notes/note_book.h"
#include "inquiry/timeline/events.h"
#include "inquiry/timeline/try_book.h"
#include "json.h"

namespace meshtime::cli {

/// In one timeline.
inline constexpr std::size_t kMaxEvents = 1'000'000;

/// `--roster` and `--authority`, after a command's own parameters.
std::vector<Parameter> with_trust(std::vector<Parameter> parameters);
Parameter archive_parameter();
Parameter jobs_parameter();
/// Those that choose a span and devices, after a command's own parameters.
std::vector<Parameter> with_selection(std::vector<Parameter> parameters);

std::size_t jobs_of(const Arguments& arguments);
/// By `--keep-days`.
std::chrono::days days_to_keep(const Arguments& arguments);
/// By `--from` and `--to` alone.
std::optional<Interval<MeshTime>> span_of(const Arguments& arguments, const inquiry::Archive& archive);
inquiry::Selection selection_of(const Arguments& arguments, const inquiry::Archive& archive);
/// Null without `--roster`.
RosterPtr given_roster(const Arguments& arguments);
/// Throws NotProven if `--authority` names another than the roster's.
void check_authority(const Arguments& arguments, const Roster& roster);
/// Opens the archive that a parameter names, with any newer `--roster`, and checks `--authority`.
inquiry::Archive open_archive(const Arguments& arguments, const std::string& parameter);
/// `--key` names a private key's file, or the folder that `meshtime roster keygen` made.
std::filesystem::path given_key_file(const Arguments& arguments);
/// Throws BadInput unless that is a live key of a collector's.
LiveKey given_collector(const Arguments& arguments, const Roster& roster);

struct Timed {
  inquiry::Timing timing;
  inquiry::Judgement of_notes;
  std::set<std::string> signers;      ///< Of the notes that were applied.
  std::vector<std::string> problems;  ///< The fault of each note that is false.
};

/// Records by file, or by id where there is an `--archive`.
class Exhibits {
 public:
  /// Needs `--roster` or `--archive`.
  explicit Exhibits(const Arguments& arguments);

  /// Throws NotProven unless the record verifies, against its receipts: those beside it, in these files, and
  /// in the archive.
  [[nodiscard]] VerifiedRecord verify(const std::string& name,
                                      const std::vector<std::string>& receipt_files) const;
  /// The same, naming the record in any failure.
  [[nodiscard]] VerifiedRecord open(const std::string& name) const;
  /// The same, but for a retry it gives the try that stands for its event in the archive.
  [[nodiscard]] VerifiedRecord open_event(const std::string& name) const;
  /// It, and the other stamps of the same file in its entry, which every record holds whole. A batch may
  /// fill several entries, so also those in the archive that may have been handed in with it.
  [[nodiscard]] std::vector<VerifiedRecord> with_its_batch(const VerifiedRecord& record) const;
  /// Whether there is an archive that has that entry.
  [[nodiscard]] bool holds(const LogId& log, Seq seq) const;
  [[nodiscard]] std::optional<inquiry::Tries> tries_of(const StampId& stamp) const;
  /// What the archive holds against a record. With none, only the record's own caution.
  [[nodiscard]] inquiry::Judgement judge(const VerifiedRecord& record) const;
  /// What is known of a record's instant, with any archive's notes and then `more` applied.
  [[nodiscard]] Timed time(const VerifiedRecord& record, const std::vector<Bytes>& more = {}) const;
  /// Where its device was then.
  [[nodiscard]] std::string place(const VerifiedRecord& record) const;
  /// Whether damage to the archive may hide an accusation that would put it in doubt.
  [[nodiscard]] bool may_lack_flags(const VerifiedRecord& record) const;
  /// False with no archive, or one with no journal in it.
  [[nodiscard]] bool checks_flags() const;
  /// Rows for any caution, and for flags that were not checked.
  void print_judgement(const inquiry::Judgement& judgement) const;
  /// Sets `caution`, `in_doubt` and `flags_checked`.
  Json with_judgement(Json json, const inquiry::Judgement& judgement) const;
  [[nodiscard]] const RosterPtr& roster() const { return roster_; }
  /// Null with no archive.
  [[nodiscard]] const inquiry::Judge* archive_judge() const { return judge_.get(); }
  [[nodiscard]] std::string describe_issuer(const VerifiedRecord& record) const;
  /// `device 17`, with its name if it has one.
  [[nodiscard]] std::string describe(DeviceId device) const;

 private:
  /// As any notes narrow it.
  [[nodiscard]] Answer best_answer(const VerifiedRecord& record) const;

  std::unique_ptr<inquiry::Archive> archive_;
  std::unique_ptr<inquiry::Judge> judge_;
  std::optional<inquiry::LostFlags> lost_flags_;
  mutable std::map<DeviceId, inquiry::TryBook> try_books_;
  RosterPtr roster_;
};

/// Shows a line on standard error while it lives: twice a second on a terminal, otherwise every 10 s.
class Progress {
 public:
  explicit Progress(std::function<std::string()> line);
  ~Progress();
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;

 private:
  std::mutex mutex_;
  std::condition_variable finished_;
  bool done_ = false;
  std::thread thread_;
};

}  // namespace meshtime::cli
