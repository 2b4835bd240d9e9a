// The SQLite file that takes an archive's commits. Rows are only ever appended, in the order of arrival, so a
// commit writes few pages however many devices it is for. Each reader indexes them in its own memory.
#pragma once

#include <map>
#include <mutex>

#include "archive/arrival.h"
#include "archive/files.h"

namespace meshtime::archive {

/// One row: a pack, as it arrived.
struct Parcel {
  std::uint64_t first = 0;  ///< How many items came before it,
  std::uint64_t end = 0;    ///< and up to its end.
  std::uint64_t salt = 0;
  bool opens_commit = false;
  bool ends_commit = true;
  Bytes first_key;
  Bytes last_key;
  Bytes pack;

  [[nodiscard]] Items items() const { return decode_pack(pack).value_or(Items()); }
};
using Parcels = std::vector<std::shared_ptr<const Parcel>>;

/// Readers take no lock, so none can hold up a writer. Const calls are safe from any thread, beside one
/// thread that makes the others.
class OpenFile {
 public:
  static constexpr const char* kEnding = ".open";

  struct Condition {
    std::uint64_t end = 0;
    std::uint64_t durable_end = 0;
    std::uint64_t bytes = 0;
    bool torn = false;  ///< It was left, or copied, in the middle of a commit. That loses nothing.
    bool damaged = false;

    [[nodiscard]] bool takes_more() const { return !torn && !damaged; }
  };

  /// Makes an empty one, for what comes after `first` items.
  static void create(const std::filesystem::path& folder, std::uint64_t first);
  /// Absent if that is no such file's name.
  static std::optional<std::uint64_t> first_in(const std::string& name);

  /// Reads nothing yet.
  explicit OpenFile(std::filesystem::path path);

  /// Reads what is new. False if the file is no longer the one that was read: then begin again with a new
  /// object. `alone`: nobody is writing to it, and the caller may.
  [[nodiscard]] bool catch_up(bool alone);
  /// One commit, durable on return. The caller is alone, and has caught up.
  void append(const Items& items, bool repeats);
  /// Another program may have copied it here. The caller is alone, and has caught up. True if it had to sync.
  bool make_durable();
  /// Whether the disk still gives these back.
  [[nodiscard]] bool has_on_disk(const Parcels& parcels) const;

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::uint64_t first() const { return first_; }
  [[nodiscard]] Condition condition() const;
  /// The device's, of those before `end`.
  [[nodiscard]] Parcels of(DeviceId device, std::uint64_t end) const;
  /// Those with any of the items after `from` and up to `end`.
  [[nodiscard]] Parcels between(std::uint64_t from, std::uint64_t end) const;
  [[nodiscard]] std::vector<DeviceId> devices(std::uint64_t end) const;

 private:
  /// Changes with each commit.
  struct Look {
    FileMark mark;
    Bytes header;
    Bytes journal;  ///< Its header, which is drawn afresh for each commit.

    [[nodiscard]] bool committing() const { return journal[0] != 0; }
    friend bool operator==(const Look&, const Look&) = default;
  };

  [[nodiscard]] Look look() const;
  /// From the last parcel that is known. False if it could not read them all.
  bool read_on(const std::filesystem::path& file, Parcels& found) const;
  bool take(Parcels found);
  /// Reads a file that SQLite cannot. False, with nothing taken, if it has changed meanwhile.
  bool recover(const Look& seen, bool alone);

  std::filesystem::path path_;
  std::uint64_t first_;
  std::uint64_t salt_;
  std::optional<Look> seen_;
  std::optional<Look> synced_;
  bool recovered_alone_ = false;
  mutable std::mutex mutex_;
  Condition condition_;
  Parcels parcels_;
  std::map<DeviceId, Parcels> by_device_;
};

}  // namespace meshtime::archive
