// The file that takes an archive's commits. They are only ever appended, in the order of arrival, so each
// writes few pages however many devices it is for. Each reader indexes them in its own memory.
#pragma once

#include <map>
#include <mutex>

#include "archive/arrival.h"
#include "archive/files.h"

namespace meshtime::archive {

/// A pack, as it arrived.
struct Parcel {
  std::uint64_t first = 0;  ///< How many items came before it,
  std::uint64_t end = 0;    ///< and up to its end.
  std::uint64_t salt = 0;
  bool opens_commit = false;
  bool ends_commit = true;
  Bytes pack;
  std::uint64_t offset = 0;  ///< In its file.
  Bytes first_key;
  Bytes last_key;

  /// Takes untrusted bytes, from `stored`. Null if they are malformed.
  static std::shared_ptr<const Parcel> read(std::uint64_t first, ByteView stored, std::uint64_t offset = 0);
  [[nodiscard]] Bytes stored() const;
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
    std::uint64_t bytes = 0;  ///< Of its packs.
    std::uint64_t file_bytes = 0;
    bool torn = false;  ///< It is, or was left or copied, in the middle of a commit. That loses nothing.
    bool damaged = false;
    bool is_old = false;  ///< Version 0.5 wrote it.

    [[nodiscard]] bool takes_more() const { return !torn && !damaged && !is_old; }
  };

  /// Makes an empty one, for what comes after `first` items, and gives its path. One that is
  /// `for_retiring` may come from the reserve.
  static std::filesystem::path create(const std::filesystem::path& folder, std::uint64_t first,
                                      bool for_retiring = false);
  /// Absent if that is no such file's name.
  static std::optional<std::uint64_t> first_in(const std::string& name);
  /// It has taken no parcel yet.
  static std::shared_ptr<OpenFile> at(const std::filesystem::path& path);

  explicit OpenFile(std::filesystem::path path);
  virtual ~OpenFile() = default;
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;

  /// Reads what is new. False if the file is no longer the one that was read: then begin again with a new
  /// object. `alone`: nobody is writing to it, and the caller may.
  [[nodiscard]] virtual bool catch_up(bool alone) = 0;
  /// One commit, durable on return. The caller is alone, and has caught up, and the file takes more.
  virtual void append(const Items& items, bool repeats) = 0;
  /// Whether the disk still gives these back.
  [[nodiscard]] virtual bool has_on_disk(const Parcels& parcels) const = 0;
  /// Another program may have copied it here. The caller is alone, and has caught up. True if it had to sync.
  bool make_durable();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::uint64_t first() const { return first_; }
  [[nodiscard]] Condition condition() const;
  /// The device's, of those before `end`.
  [[nodiscard]] Parcels of(DeviceId device, std::uint64_t end) const;
  /// Those with any of the items after `from` and up to `end`.
  [[nodiscard]] Parcels between(std::uint64_t from, std::uint64_t end) const;
  [[nodiscard]] std::vector<DeviceId> devices(std::uint64_t end) const;

 protected:
  /// Null if there is none.
  [[nodiscard]] std::shared_ptr<const Parcel> last() const;
  /// Adds them to the index. It works out the `end` and `bytes` of `now` itself.
  void take(Parcels parcels, Condition now);
  /// The file is durable as it is.
  void note_synced() { synced_ = FileMark::of(path_); }

 private:
  std::filesystem::path path_;
  std::uint64_t first_;
  std::optional<FileMark> synced_;
  mutable std::mutex mutex_;
  Condition condition_;
  Parcels parcels_;
  std::map<DeviceId, Parcels> by_device_;
};

}  // namespace meshtime::archive
