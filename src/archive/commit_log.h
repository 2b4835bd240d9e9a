// An open file as plain bytes, none of which ever changes once its commit has ended. So whatever a reader or
// a copier gets, however slowly, is the file as it once was. See journal/archive/whole-commits.md.
#pragma once

#include "archive/open_file.h"
#include "host/store/raw_file.h"

namespace meshtime::archive {

/// A commit is whole pages of summed parcels. Once those are synced, the marker with which the next will
/// begin is written after them. So a commit has ended if the file goes on past it.
class CommitLog : public OpenFile {
 public:
  using Marker = std::array<std::uint8_t, 8>;

  /// The bytes of a new one that will have this name.
  static Bytes empty(const std::filesystem::path& path);
  /// Even if its first page is lost.
  static bool is_one(const std::filesystem::path& path);

  explicit CommitLog(const std::filesystem::path& path);

  bool catch_up(bool alone) override;
  void append(const Items& items, bool repeats) override;
  [[nodiscard]] bool has_on_disk(const Parcels& parcels) const override;

 private:
  struct News {
    Parcels parcels;
    Condition condition;
  };

  [[nodiscard]] News read_on(const RawFile& file) const;
  [[nodiscard]] bool holds(const RawFile& file, const Parcel& parcel) const;

  Marker marker_;
  std::uint64_t salt_;
  std::optional<FileMark> seen_;
};

}  // namespace meshtime::archive
