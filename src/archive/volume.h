// One device's share of an archive, put together from all the files that have any of it.
#pragma once

#include "archive/rows.h"
#include "archive/snapshot.h"

namespace meshtime::archive {

/// It reads only the packs that are asked for. Not thread-safe.
class Volume final : public Rows {
 public:
  /// What the lists say of one log, with no pack read.
  struct Listed {
    RangeSet held;  ///< In segments, when they were closed.
    RangeSet retired;
  };

  /// Either source may be null. `file` is an excerpt, or a volume of format 1.
  Volume(SnapshotPtr snapshot, DeviceId device, RosterPtr roster = nullptr,
         std::shared_ptr<StoredRows> file = nullptr);
  /// Of packs in memory, none of which is empty.
  Volume(std::vector<Items> packs, DeviceId device);

  /// It then reads as if it had this pack too.
  void include(Items items);

  /// Of the table of blobs, it gives only those of the entries that were read last.
  std::vector<Row> read(const KeyRange& range, std::vector<Bytes>& damaged) override;
  std::vector<LogSpan> logs(std::optional<DeviceId> device) override;
  using Rows::logs;
  void walk(const LogSpan& span, const LogVisitor& visitor) override;
  using Rows::walk;
  /// From the snapshot alone.
  Items items(KeyRange range);
  /// The entry that arrived. Absent for any other item, and if it is lost.
  std::optional<Entry> entry_of(const Arrival& arrival);

  [[nodiscard]] std::map<LogId, Listed> listed() const;
  /// Files that are not yet closed have nothing of the log outside these places.
  [[nodiscard]] RangeSet in_open_files(const LogId& log) const;
  /// About how much of the disk it takes.
  [[nodiscard]] std::uint64_t bytes();
  /// What was found wrong with its files; empty if nothing was.
  [[nodiscard]] std::string breakage() const;

 private:
  /// A run of a segment, or a parcel of an open file. With neither, it is the outline of older runs.
  struct Layer {
    ByteView first_key;
    ByteView last_key;
    std::shared_ptr<const void> owner;  ///< Of those keys.
    const Segment* segment = nullptr;
    const Parcel* parcel = nullptr;
    Segment::Pack pack;  ///< The last that was read.

    [[nodiscard]] bool reaches_into(const KeyRange& range) const;
  };

  /// Some items of a pack, which it keeps alive.
  using Slice = std::pair<Segment::Pack, std::span<const Item>>;

  std::vector<Layer>& layers();
  /// Those that reach into the range, none of which is an outline.
  std::vector<Layer*> layers_in(const KeyRange& range);
  /// As `items`, but it copies none if one layer has them all.
  std::vector<Slice> slices(const KeyRange& rising);
  [[nodiscard]] std::vector<Layer> layers_from(std::size_t first_segment) const;
  /// Makes `layer.pack` the first that ends at or after the key. False if there is none.
  static bool seek(Layer& layer, const Bytes& key);
  static std::vector<Slice> ascend(Layer& layer, const KeyRange& range);
  static Items descend(Layer& layer, const KeyRange& range);

  SnapshotPtr snapshot_;
  DeviceId device_;
  std::shared_ptr<StoredRows> file_;
  std::optional<std::vector<Layer>> layers_;  ///< Oldest first.
  std::map<Bytes, SharedBytes> blobs_;
  Items last_read_;  ///< Whose blobs are not yet in there.
};

}  // namespace meshtime::archive
