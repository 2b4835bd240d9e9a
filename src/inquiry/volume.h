// The rows in which an archive or an excerpt keeps logs: a device's own tables, and some more. See
// docs/formats-archive.md.
#pragma once

#include <map>
#include <set>

#include "archive/volume.h"
#include "device/evidence/trail.h"
#include "device/record/layout.h"
#include "verify/verify.h"

namespace meshtime::inquiry {

using archive::Volume;

inline constexpr Table kHeaderTable{'A'};   ///< An excerpt's version and roster.
inline constexpr Table kDamageTable{'D'};   ///< What a source offered that could not be taken.
inline constexpr Table kAccountTable{'F'};  ///< An excerpt's part of each account.
inline constexpr Table kNotesTable{'N'};    ///< An excerpt's notes.
inline constexpr Table kProofTable{'P'};    ///< An excerpt's proofs, or a seal's items.
inline constexpr Table kCutTable{'S'};      ///< An excerpt's selection and manifest.
inline constexpr Table kOwnDiskTable{'W'};  ///< The spans that were read from the issuer's own disk.
inline constexpr Table kTrailsTable{'T'};   ///< The place of each trail, by its counter.

/// A place in a log at which a source held something unusable.
struct Damage {
  Seq seq = 0;
  std::string problem;
  bool unreadable = false;  ///< The source's bytes made no entry, as after a write that was cut short.
  Digest offered{};         ///< Of the record that they made.

  auto kept() { return std::tie(seq, problem, unreadable, offered); }
  /// The problem without the name of the source.
  [[nodiscard]] std::string discreet() const { return problem.substr(0, problem.find(" (on ")); }
};

/// The start of the keys of a device's rows.
Bytes device_key(Table table, DeviceId device);
/// The device's logs of which the volume holds an entry, a checkpoint or damage.
std::set<LogId> logs_named(Rows& volume, DeviceId device);
std::vector<Damage> recorded_damage(Rows& volume, const LogId& log);
/// Of a row of `kOwnDiskTable`.
LogSpan own_disk_span(const Row& row);
/// Those of more than `size` entries.
std::vector<Checkpoint> checkpoints_of(Rows& volume, const LogId& log, Seq size = 0);
/// The places of the trails nearest to a counter value on one side of it, nearest first.
std::vector<std::pair<Nanos, Seq>> trails_beside(Rows& volume, const Member& member, Nanos counter, Side side,
                                                 std::size_t most);
/// The places of the trails at these readings.
RangeSet trails_at(Rows& volume, const Member& member, Interval<Counter> readings);
/// The trails that an entry holds, if they are of that entry's start.
std::vector<Trail> trails_in(const Entry& entry);
/// The rows of `kTrailsTable` that lead to them.
std::vector<Row> trail_rows(const Entry& entry);
/// `offered` is the entry as a record, if it could be read at all.
Row damage_row(const LogId& log, const Damage& damage, ByteView offered);
Row own_disk_row(const LogSpan& span);

/// With the rows that lead to its trails, unless it is known to be a `fork`.
void add_entry(archive::Items& items, const Entry& entry, bool fork);
/// Leaves out one whose key is of no log.
void add_row(archive::Items& items, Row row);

/// Whether `Verifier::check_signature` passes.
bool is_signed(const Verifier& verifier, const Entry& entry);

/// Writes a store of one file, such as an excerpt, and checks no signature. What is not committed is dropped.
/// Calls may throw DatabaseError.
class VolumeWriter final : public Rows {
 public:
  VolumeWriter(const std::filesystem::path& file, const Scheme& scheme);

  std::vector<Row> read(const KeyRange& range, std::vector<Bytes>& damaged) override;
  /// With `fork`, the place already holds another entry. Throws NotProven if storing its evidence would
  /// replace another entry's.
  void put(const Entry& entry, bool fork);
  void put(const Receipt& receipt);
  void put(const Checkpoint& checkpoint);
  void put(const Row& row);
  /// Durable on return, and leaves no write-ahead log.
  void commit();

 private:
  Database& begin();
  void put_blob(const Entry& entry, const Blob& blob);

  const Scheme& scheme_;
  Database database_;
  bool writing_ = false;
};

}  // namespace meshtime::inquiry
