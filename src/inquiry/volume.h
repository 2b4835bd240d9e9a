// The file in which an archive keeps logs: a device's own tables, and some more. See
// docs/formats-archive.md.
#pragma once

#include <map>
#include <set>

#include "device/evidence/trail.h"
#include "device/record/layout.h"
#include "inquiry/rows.h"
#include "verify/verify.h"

namespace meshtime::inquiry {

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
std::vector<Checkpoint> checkpoints_of(Rows& volume, const LogId& log);
/// The places of the trails nearest to a counter value on one side of it, nearest first.
std::vector<std::pair<Nanos, Seq>> trails_beside(Rows& volume, const Member& member, Nanos counter, Side side,
                                                 std::size_t most);
/// The trails that an entry holds, if they are of that entry's start.
std::vector<Trail> trails_in(const Entry& entry);
/// The rows of `kTrailsTable` that lead to them.
std::vector<Row> trail_rows(const Entry& entry);
/// About `most` of the blobs that entries share and that are stored once, as in a volume of an earlier
/// release.
std::vector<Row> blobs_without_twins(Rows& volume, const LogId& log, std::size_t most);

/// Whether `Verifier::check_signature` passes.
bool is_signed(const Verifier& verifier, const Entry& entry);

/// Adds to a volume, and checks no signature. What is not committed is dropped. Calls may throw
/// DatabaseError.
class VolumeWriter final : public Rows {
 public:
  /// `lock` and the folder of `heads` are those of an archive's volume. An excerpt has neither.
  VolumeWriter(const std::filesystem::path& file, const Scheme& scheme, Descriptor lock = {},
               std::filesystem::path heads = {});

  std::vector<Row> read(const KeyRange& range, std::vector<Bytes>& damaged) override;
  /// With `fork`, the place already holds another entry. Throws NotProven if storing its evidence would
  /// replace another entry's.
  void put(const Entry& entry, bool fork);
  void put(const Receipt& receipt);
  /// With `again`, it holds the same signed with another key.
  void put(const Checkpoint& checkpoint, bool again = false);
  /// `offered` is the entry as a record, if it could be read at all.
  void put(const LogId& log, const Damage& damage, ByteView offered);
  void put_own_disk(const LogSpan& span);
  void put(const Row& row);
  /// Stores a blob that entries share in a second page, so that a bad page costs only its own rows.
  void put_twin(const Row& blob);
  /// Durable on return, and leaves no write-ahead log.
  void commit();

 private:
  Database& begin();
  void put_blob(const Entry& entry, const Blob& blob);

  Descriptor lock_;
  std::filesystem::path heads_;
  std::map<LogId, Entry> new_heads_;  ///< Not committed yet.
  const Scheme& scheme_;
  Database database_;
  bool writing_ = false;
};

}  // namespace meshtime::inquiry
