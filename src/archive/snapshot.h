// All that an archive held at one instant. It stays readable whatever is added, closed or merged later.
#pragma once

#include "archive/open_file.h"
#include "archive/outline.h"

namespace meshtime::archive {

/// A cursor is from another archive, or from this one before an older copy was put in its place.
struct UnknownCursor : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Safe from any thread. `Volume` reads its items.
struct Snapshot {
  struct Open {
    std::shared_ptr<OpenFile> file;
    OpenFile::Condition condition;
  };

  Segments segments;        ///< In order of arrival.
  std::vector<Open> opens;  ///< Likewise. All but the last only wait to be closed.
  /// The files that a segment has replaced, each with when that was, in POSIX seconds.
  std::map<std::filesystem::path, std::int64_t> replaced;
  /// Segments that have no list yet, and nothing that other files lack.
  std::vector<std::filesystem::path> unfinished;
  bool exists = false;
  /// How often its store has seen the folder lose its end, as when a backup is put in its place.
  std::uint64_t setbacks = 0;
  std::shared_ptr<Outlines> outlines;
  std::size_t outlined = 0;  ///< How many of the first segments those stand for.

  /// How many items have arrived.
  [[nodiscard]] std::uint64_t count() const;
  /// After the last arrival that no crash can take back.
  [[nodiscard]] Cursor cursor() const;
  [[nodiscard]] bool knows(const Cursor& cursor) const;
  /// The next arrivals up to `cursor()`: some thousands at most, and none only at the end. Their counts skip
  /// what is lost or retired. Throws UnknownCursor.
  [[nodiscard]] std::vector<Arrival> arrivals_after(const Cursor& cursor) const;
  /// Where anything has arrived since then, unless that is retired. Throws UnknownCursor.
  [[nodiscard]] Places touched_since(const Cursor& cursor) const;
  [[nodiscard]] Places touched_by(RangeSet::Range counts, bool with_repeats = true) const;
  /// Changes when anything is lost or mended, which the order of arrival does not show.
  [[nodiscard]] std::string edition() const;
  /// The counts that are in retired segments.
  [[nodiscard]] RangeSet retired() const;

  [[nodiscard]] std::vector<DeviceId> devices() const;
  /// The counts that no file has.
  [[nodiscard]] RangeSet holes() const;
  /// Two files have different items under one count, as when a backup is copied into another archive. Until
  /// that is mended, the order of arrival leaves some out.
  [[nodiscard]] bool is_mixed() const;
  /// The file that takes commits. Null if it is gone, and with it all knowledge of how far the archive went.
  [[nodiscard]] const Open* newest() const;
  /// What is known to be lost, in words, but for that which `Volume::breakage` tells of.
  [[nodiscard]] std::vector<std::string> losses() const;

 private:
  [[nodiscard]] std::vector<Arrival> next_arrivals(std::uint64_t count, std::uint64_t end,
                                                   std::size_t most) const;
  [[nodiscard]] std::optional<std::uint64_t> salt_at(std::uint64_t count) const;
  [[nodiscard]] std::uint64_t durable_count() const;
};
using SnapshotPtr = std::shared_ptr<const Snapshot>;

}  // namespace meshtime::archive
