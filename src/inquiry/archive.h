// An archive: a folder of collected logs with the mine's roster, or an excerpt of one in a single file.
#pragma once

#include <chrono>
#include <set>

#include "archive/keeper.h"
#include "archive/upkeep.h"
#include "inquiry/custody/cut.h"

namespace meshtime::inquiry {

inline constexpr const char* kSealsFolder = "seals";
/// Names the one gateway that adds to the archive.
inline constexpr const char* kGatewayFile = "gateway";
inline constexpr const char* kMirrorLock = "mirror.lock";

inline constexpr const char* kSegmentsFolder = "segments";
/// How far it has taken each other archive.
inline constexpr const char* kTakenFolder = "taken";
inline constexpr const char* kReachedFile = "reached";

/// Any number of programs may read a folder and add to it at once. An object shows the logs as they were when
/// it was opened, or last added to them. Errors are BadInput. Const calls are safe from any thread.
class Archive {
 public:
  /// `other` is any version of the same mine's roster, or null; the newer of it and the archive's is used.
  /// It also stands in for one that is lost or damaged.
  explicit Archive(const std::filesystem::path& path, const RosterPtr& other = nullptr,
                   archive::Store::Options options = {});
  /// Makes an empty archive, closed to other users, unless the path is one already. Throws if it would be in
  /// memory.
  static void create(const std::filesystem::path& path, const Roster& roster);
  /// Who is at that path now, or would be made there.
  static archive::Keeper keeper_at(const std::filesystem::path& path);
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
  /// `check` is for an excerpt, or a volume of format 1. For segments there is `check_files`.
  [[nodiscard]] Volume volume(DeviceId device, StoreReader::Check check = StoreReader::Check::quick) const;
  /// Reads every segment through, so that all damage is known.
  void check_files(std::size_t threads) const;
  /// Empty for an excerpt, and for format 1.
  [[nodiscard]] archive::SnapshotPtr snapshot() const;
  /// Shows the logs as they are now. Throws if they may need a newer roster.
  void move_on() const;
  /// Whether it pays to remember what was found in it. A smaller one is read whole by every command.
  [[nodiscard]] bool is_large() const;
  /// The text of `kReachedFile`, from before the logs were read.
  [[nodiscard]] const std::string& reached() const { return reached_; }
  /// Some of its logs are still in format 1, and so in no order of arrival.
  [[nodiscard]] bool has_old_volumes() const { return !old_devices_.empty(); }
  /// It is of format 1, and has a folder for the device's logs, and no logs.
  [[nodiscard]] bool lost_volume(DeviceId device) const;
  /// In the order that they were added, from before the logs were read.
  [[nodiscard]] std::vector<Provenance> sources() const;
  /// Whether that seal was made before the logs were read. A later one may cover more than they show.
  [[nodiscard]] bool shows_seal(const std::filesystem::path& folder) const;
  /// It has fewer items than when those were last added to, as a copy may that was taken meanwhile.
  [[nodiscard]] bool is_behind_its_sources() const { return listed_count_ > snapshot()->count(); }
  /// Whether a gateway may add to it, which it does without listing a source each time.
  [[nodiscard]] bool is_a_gateways() const;
  /// The bytes of each note about the device's stamps; see inquiry/notes/note.h.
  [[nodiscard]] std::vector<Bytes> notes(DeviceId device) const;
  /// The record of a stamp, unverified. Throws NotProven if the archive lacks it.
  [[nodiscard]] Bytes record(const StampId& id) const;

  /// Shows a folder as it is now, at the cost of what has changed. True if its list of sources has. Not
  /// thread-safe.
  bool refresh();

  /// Shows retired segments as if they were attached, if they are still where they were retired to. Only for
  /// reading.
  void show_shelves();
  /// Leaves out a last commit that a power cut could still take back.
  void show_only_durable();

  /// Whether its authority has signed both that roster and another update in its place.
  [[nodiscard]] bool is_of_another_history(const Roster& other) const;
  /// Throws if a folder of format 1 has since been given a newer roster, so that its newest entries were
  /// misjudged.
  void require_current_roster() const;

  // The rest refuse an excerpt.

  [[nodiscard]] const std::filesystem::path& folder() const;
  /// Saves the newer of `other` and the roster in use. Throws if it is another mine's. Not thread-safe.
  void keep_roster(const RosterPtr& other);
  /// The same, and it always looks at the roster and the mark, and writes them again if they are damaged.
  void save_own_files(const RosterPtr& other);
  /// Marks one of version 0.5 as this version's, as adding to it does. Throws while a mirror runs on that.
  void upgrade() const;
  /// Call before adding to one that `create` has not just made. It migrates format 1, which earlier releases
  /// can then no longer open. `step` is called often, and may throw. Not thread-safe.
  void prepare_to_add(const std::function<void()>& step = [] {});
  /// See `archive::Store::add`.
  archive::Items add(archive::Items items) const;  // NOLINT(modernize-use-nodiscard)
  /// Closes and merges files, unless somebody else is at that. Whoever adds should call it now and then.
  void tidy(const std::function<void()>& step = [] {}) const;
  /// Mends what is known to be damaged, and puts all that has arrived into segments.
  void close() const;
  [[nodiscard]] archive::Store& store() const;
  [[nodiscard]] archive::Upkeep upkeep(const std::function<void()>& step = [] {}) const;
  /// Lists among the sources that some of what they gave is lost.
  void note_loss(const std::string& what, const RangeSet& journals = archive::any_journal()) const;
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
  /// As the constructor does `other`.
  void use_roster(const RosterPtr& other);

  /// How long a judge waits for another command that has the catalogue, before it throws archive::Busy.
  std::optional<std::chrono::seconds> catalogue_patience;

 private:
  [[nodiscard]] std::filesystem::path notes_folder(DeviceId device) const;
  void require_folder() const;
  void open_excerpt();
  /// Shows what `take` gives, with the sources and seals as they were just before.
  void show(const std::function<archive::SnapshotPtr()>& take) const;

  std::filesystem::path path_;
  bool excerpt_;
  bool shows_shelves_ = false;
  RosterPtr roster_;
  std::optional<Cut> cut_;
  std::string reached_;
  std::uint64_t listed_count_ = 0;
  archive::FileMark roster_mark_;  ///< At the last `refresh`.
  std::set<DeviceId> old_devices_;
  std::shared_ptr<archive::Store> store_;
  struct SourceList {
    archive::FileMark mark;
    std::vector<Provenance> lines;
    std::string error;
  };
  struct Shown {
    std::mutex mutex;
    archive::SnapshotPtr snapshot = std::make_shared<const archive::Snapshot>();
    std::shared_ptr<const SourceList> sources;
    std::set<std::filesystem::path> seals;
    archive::FileMark seals_mark;
    bool knows_seals = true;
    std::mutex adding;                              ///< So that it never goes back to an earlier one.
    std::vector<std::shared_ptr<StoredRows>> idle;  ///< Readers of an excerpt, which take long to open.
  };
  std::shared_ptr<Shown> shown_ = std::make_shared<Shown>();
};

/// What a file system or a file manager leaves on a disk.
bool is_litter(const std::filesystem::path& path);
/// Empty if there is no such folder. Throws BadInput if it cannot be listed.
std::set<std::filesystem::path> files_in(const std::filesystem::path& folder);
/// Nothing is there, or a folder with nothing but litter in it.
bool is_vacant(const std::filesystem::path& folder);

Row excerpt_note(DeviceId device, const Bytes& note);

}  // namespace meshtime::inquiry
