// An archive: a folder of collected logs with the mine's roster, or an excerpt of one in a single file.
#pragma once

#include <chrono>
#include <set>

#include "inquiry/cut.h"
#include "inquiry/kept_heads.h"

namespace meshtime::inquiry {

inline constexpr const char* kSealsFolder = "seals";
/// Names the one gateway that adds to the archive.
inline constexpr const char* kGatewayFile = "gateway";

/// Another program has the volume open. Nothing is wrong with it.
struct VolumeBusy : SourceLost {
  using SourceLost::SourceLost;
};

/// Any number of programs may read a folder and add to it at once: each device's volume is locked while it
/// is open. Errors are BadInput. Const calls are safe from any thread.
class Archive {
 public:
  /// `other` is any version of the same mine's roster, or null; the newer of it and the archive's is used.
  /// It also stands in for one that is lost or damaged.
  explicit Archive(const std::filesystem::path& path, const RosterPtr& other = nullptr);
  /// Makes an empty archive, closed to other users, unless the path is one already.
  static void create(const std::filesystem::path& path, const Roster& roster);
  static bool exists(const std::filesystem::path& path);
  /// The same, or it is what is left of one that has lost its own files.
  static bool has_remains(const std::filesystem::path& path);
  /// Whether an absolute path, new or old, is one that some archive above it keeps for itself.
  static bool owns(const std::filesystem::path& file);

  [[nodiscard]] const RosterPtr& roster() const { return roster_; }
  /// An excerpt holds only a stretch of each log.
  [[nodiscard]] bool excerpt() const { return excerpt_; }
  /// Null unless it is an excerpt that states its selection and origin, as those of version 1 do not.
  [[nodiscard]] const Cut* cut() const { return cut_ ? &*cut_ : nullptr; }
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  /// Those whose logs it holds or has lost, in order.
  [[nodiscard]] std::vector<DeviceId> devices() const;
  /// Waits for any writer of the same device, and keeps writers out for as long as it lives.
  [[nodiscard]] StoredRows volume(DeviceId device,
                                  StoreReader::Check check = StoreReader::Check::quick) const;
  /// It has a folder for the device's logs, or for their heads, and no logs.
  [[nodiscard]] bool lost_volume(DeviceId device) const;
  /// In the order that they were added.
  [[nodiscard]] std::vector<Provenance> sources() const;
  /// Whether a gateway may add to it, which it does without listing a source each time.
  [[nodiscard]] bool is_a_gateways() const;
  /// None for an excerpt.
  [[nodiscard]] KeptHeads heads(DeviceId device) const { return {heads_folder(device), device, roster_}; }
  /// The bytes of each note about the device's stamps; see inquiry/note.h.
  [[nodiscard]] std::vector<Bytes> notes(DeviceId device) const;
  /// The record of a stamp, unverified. Throws NotProven if the archive lacks it.
  [[nodiscard]] Bytes record(const StampId& id) const;

  /// Whether its authority has signed both that roster and another update in its place.
  [[nodiscard]] bool is_of_another_history(const Roster& other) const;
  /// Throws if the folder has since been given a newer roster, so that its newest entries were misjudged.
  void require_current_roster() const;

  // The rest refuse an excerpt.

  [[nodiscard]] const std::filesystem::path& folder() const;
  /// Saves the newer of `other` and the roster in use. Throws if it is another mine's. Not thread-safe.
  void keep_roster(const RosterPtr& other);
  /// The same, and it always looks at the roster and the mark, and writes them again if they are damaged.
  void save_own_files(const RosterPtr& other);
  [[nodiscard]] std::filesystem::path volume_file(DeviceId device) const;
  /// Throws VolumeBusy if others keep the device's volume open for a minute.
  [[nodiscard]] VolumeWriter writer(DeviceId device) const;
  /// Keeps readers and writers out of the device's volume while the result lives. Throws as `writer` does.
  [[nodiscard]] Descriptor lock_volume(DeviceId device) const;
  /// From now on, reads and writes alike throw VolumeBusy after waiting this long. Not thread-safe.
  void set_patience(std::chrono::milliseconds patience) { patience_ = patience; }
  /// Held by whoever changes the files at the top of the folder.
  [[nodiscard]] std::shared_ptr<const void> lock() const;
  /// Adds those that it does not list yet.
  void add_sources(const std::vector<Provenance>& taken) const;
  /// Held by whoever replaces the notes.
  [[nodiscard]] std::shared_ptr<const void> lock_notes() const;
  void put_note(DeviceId device, const std::string& name, ByteView note) const;
  void drop_notes(DeviceId device) const;
  /// The archive's own signing key, which is made when first asked for. Not thread-safe.
  [[nodiscard]] KeyPair own_key() const;

 private:
  [[nodiscard]] std::filesystem::path notes_folder(DeviceId device) const;
  [[nodiscard]] std::filesystem::path heads_folder(DeviceId device) const;
  void use_roster(const RosterPtr& other);
  void require_folder() const;
  void open_excerpt();

  std::filesystem::path path_;
  bool excerpt_;
  RosterPtr roster_;
  std::optional<Cut> cut_;
  std::optional<std::chrono::milliseconds> patience_;
};

/// What a file system or a file manager leaves on a disk.
bool is_litter(const std::filesystem::path& path);
/// Empty if there is no such folder. Throws BadInput if it cannot be listed.
std::set<std::filesystem::path> files_in(const std::filesystem::path& folder);
/// Nothing is there, or a folder with nothing but litter in it.
bool is_vacant(const std::filesystem::path& folder);

Row excerpt_note(DeviceId device, const Bytes& note);

}  // namespace meshtime::inquiry
