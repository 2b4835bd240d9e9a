// The Merkle log of an archive's seals. Each seal lists only the items that are new since the one that it
// extends, and a device's summary is the tree over its shares of them all. See docs/formats-archive.md.
#pragma once

#include <mutex>

#include "inquiry/custody/manifest.h"
#include "inquiry/volume.h"

namespace meshtime::inquiry {

inline constexpr const char* kItemsFile = "items.db";

using ItemVisitor = std::function<void(const Summary&)>;

/// One device's items that are in no seal yet, cut into the rows of one.
class NewItems {
 public:
  /// Takes a row's number and its items.
  using Put = std::function<void(std::size_t, std::span<const Summary>)>;

  NewItems() = default;
  /// `list` gives them in order. With `put`, only each row's summary stays in memory, and nothing can be
  /// proved.
  explicit NewItems(const std::function<void(const ItemVisitor&)>& list, const Put& put = nullptr);

  /// Of each row.
  [[nodiscard]] const std::vector<Summary>& roots() const { return roots_; }
  [[nodiscard]] std::vector<Summary> row(std::size_t number) const;

 private:
  std::vector<Summary> roots_;
  std::vector<Bytes> rows_;
};

/// A seal and all that it extends. Safe from any thread.
class ItemLog {
 public:
  /// What a proof must show.
  struct Showing {
    const Selection& selection;
    const std::set<Digest>& held;
    Interval<MeshTime> held_reach;  ///< Where to look for those first.
  };

  /// With one more seal, in that folder.
  [[nodiscard]] ItemLog followed_by(const std::filesystem::path& seal) const;
  [[nodiscard]] std::size_t size() const { return files_.size(); }

  /// Visits the last seal's own items of the device. False unless they, and its index, give that summary.
  [[nodiscard]] bool last_items(DeviceId device, const std::optional<Summary>& root,
                                const ItemVisitor& visit) const;
  /// Those of every seal, unchecked.
  void all_items(DeviceId device, const ItemVisitor& visit) const;
  /// Unchecked. Empty if it is gone.
  [[nodiscard]] std::string text_of(DeviceId device, const Page& page) const;
  static Row row_for(DeviceId device, const Page& page);
  static Row row_for(DeviceId device, std::size_t row, std::span<const Summary> items);

  // In the rest, `next` are the device's items of one more seal.

  /// Absent if it has no item at all.
  [[nodiscard]] std::optional<Summary> root(DeviceId device, const NewItems& next) const;
  /// For that seal's file.
  [[nodiscard]] Row index_row(DeviceId device, const NewItems& next) const;
  [[nodiscard]] std::set<Digest> needed(DeviceId device, const NewItems& next,
                                        const Selection& selection) const;
  [[nodiscard]] Bytes prove(DeviceId device, const NewItems& next, const Showing& showing) const;

 private:
  struct File {
    std::filesystem::path path;
    std::mutex mutex;
    std::optional<StoredRows> rows;
  };
  /// Of one seal and device.
  struct Index {
    /// Over the last 1, 2, 4... seals, for as long as that many divide their number.
    std::vector<std::optional<Summary>> peaks;
    std::vector<Summary> rows;  ///< Of each row of its own items.
  };
  class Prover;

  [[nodiscard]] std::vector<Row> read(std::size_t seal, const KeyRange& range) const;
  [[nodiscard]] std::vector<Row> index_rows(std::size_t seal, DeviceId device) const;
  /// False if its rows are not where its index would lead.
  bool items(std::size_t seal, DeviceId device,
             const ItemVisitor& visit) const;  // NOLINT(modernize-use-nodiscard)
  [[nodiscard]] Index index(std::size_t seal, DeviceId device) const;
  [[nodiscard]] Index next_index(DeviceId device, const NewItems& next) const;
  /// Over the seals from `first` to before `end`, of which the one past the last has the share `next`.
  [[nodiscard]] std::optional<Summary> node(DeviceId device, std::size_t first, std::size_t end,
                                            const std::optional<Summary>& next) const;

  std::vector<std::shared_ptr<File>> files_;
};

}  // namespace meshtime::inquiry
