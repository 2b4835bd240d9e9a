// Says where in a large archive to look for a span, a digest or a retry key, and keeps what was found in the
// logs so far. It only ever points to entries: those are read from the archive and verified as always.
#pragma once

#include <atomic>

#include "device/record/tries.h"
#include "inquiry/catalogue/memo_file.h"

namespace meshtime::inquiry {

/// What is kept of each device beside its index, and may have to be worked out again.
enum class Conclusion : std::uint8_t { diary, logs, custody };

/// While one lives, other commands of the same user wait before they bring it up to date. Safe from any
/// thread.
class Catalogue {
 public:
  /// About `kBlockPlaces` places of a log of stamps.
  struct Block {
    RangeSet::Range places;
    Interval<Counter> readings;
    Interval<MeshTime> reach;
    std::uint64_t undated = 0;
  };

  /// Null if the archive is small, or the user has no cache.
  static std::unique_ptr<Catalogue> of(const Archive& archive);
  Catalogue(const Archive& archive, std::unique_ptr<MemoFile> file)
      : archive_(archive), file_(std::move(file)) {}

  [[nodiscard]] MemoFile& file() const { return *file_; }
  /// Lists the work that the changes make, and drops the bookmarks that they spoil.
  void expect(const Changes& changes) const;
  /// Indexes all that is so listed.
  void index(std::size_t threads) const;
  [[nodiscard]] bool is_stale(DeviceId device, Conclusion which) const;
  void set_stale(DeviceId device, Conclusion which) const;
  /// It may commit.
  void set_fresh(DeviceId device, Conclusion which) const;
  /// A pass reads the log from there on, and so forgets what it knew of any later places that are retired.
  void note_reading(const LogId& log, Seq from) const;

  // Each of these may name more places than it must.

  /// Those whose entries an excerpt of that span may need, but for the tries of retry keys.
  [[nodiscard]] archive::Places during(Stream stream, Interval<MeshTime> span) const;
  [[nodiscard]] archive::Places with_digest(const Digest& digest) const;
  /// Those of the device's with a stamp whose event has another try.
  [[nodiscard]] archive::Places with_tries(DeviceId device) const;
  /// Those that have undated stamps, or reach into the span. For `astray`, see `FlagBook::is_astray`.
  [[nodiscard]] std::vector<Block> blocks(const LogId& log, bool astray, Interval<MeshTime> span) const;
  [[nodiscard]] std::vector<Block> undated_blocks(const LogId& log, bool astray) const;
  /// Those with a stamp that was not synchronized; or not anchored, if that counts.
  [[nodiscard]] std::vector<Block> loose_blocks(const LogId& log, bool wants_anchor) const;
  /// The log's readings, and how many stamps it has.
  [[nodiscard]] std::pair<Interval<Counter>, std::uint64_t> extent(const LogId& log) const;
  /// Those with any of these readings.
  [[nodiscard]] RangeSet at_readings(const LogId& log, Interval<Counter> readings) const;
  /// How many stamps of each device are not `is_dated`.
  [[nodiscard]] std::map<DeviceId, std::uint64_t> undated(bool astray) const;

 private:
  void take(Rows& volume, const LogId& log, const RangeSet& places) const;
  [[nodiscard]] MemoFile::Value id_of(const LogId& log) const;
  void index(const Entry& entry, const MemoFile::Value& log) const;
  void index(const KeyedStamp& stamp, const MemoFile::Value& log) const;
  void expect(const LogId& log, const RangeSet& places) const;
  void expect_retired(const archive::Segments& segments) const;
  [[nodiscard]] std::uint64_t generations() const;

  const Archive& archive_;
  std::unique_ptr<MemoFile> file_;
  mutable std::atomic<std::uint64_t> indexed_ = 0;  ///< Rows so far, while it indexes.
};

/// Every place of each of the device's logs of one kind.
archive::Places all_places(Rows& volume, DeviceId device, Stream stream);
/// Adds those of one device.
void add_places(archive::Places& places, const archive::Places& more, DeviceId device);

}  // namespace meshtime::inquiry
