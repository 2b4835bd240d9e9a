// A closed part of an archive: what arrived between two counts, sorted by log. It never changes, and is named
// for its contents.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <unordered_map>

#include "archive/arrival.h"
#include "archive/files.h"
#include "archive/listing.h"
#include "host/store/reader.h"

namespace meshtime::archive {

inline constexpr const char* kDataEnding = ".db";
inline constexpr const char* kListEnding = ".list";
inline constexpr const char* kRetiredEnding = ".retired";

struct SegmentName {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
  std::string hash;

  static std::optional<SegmentName> parse(const std::string& stem);
  [[nodiscard]] std::string text() const;
};

/// Of a segment's rows, in the order of their keys.
class SegmentHash {
 public:
  void take(const Row& row);
  [[nodiscard]] std::string text() const;

 private:
  Digest digest_{};
};

/// Of the row that ends with that arrival. These come after all packs.
Bytes arrivals_key(std::uint64_t count);
/// In the list. That of the cover is empty of any device.
Bytes listing_key(std::optional<DeviceId> device);

/// Places by log. A log may have none, if only something about it as a whole is meant.
using Places = std::map<LogId, RangeSet>;
bool includes(const Places& all, const Places& some);

/// What a read does when it meets damage.
enum class OnDamage : std::uint8_t {
  salvage,  ///< Goes on with all that can be recovered, in a temporary copy.
  refuse,   ///< Throws `Damaged`, for a caller that will mend the archive.
};

struct Damaged : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// It keeps its files open, so it can be read after a merge has removed them. Safe from any thread. Reads
/// throw std::runtime_error if the disk fails.
class Segment {
 public:
  using Pack = std::shared_ptr<const Items>;
  using Marks = std::array<FileMark, 3>;

  /// What is known to be wrong so far.
  struct Health {
    bool damaged = false;
    bool bad_list = false;
    bool unordered = false;     ///< An entry has no arrival, as after a mending by version 0.5.
    std::set<DeviceId> harmed;  ///< Whose items are missing, if the list tells.
  };

  /// With a `shelf`, its data is read from that folder.
  Segment(const std::filesystem::path& folder, SegmentName name, OnDamage on_damage,
          const std::filesystem::path& shelf = {});
  static Marks marks_of(const std::filesystem::path& folder, const std::string& stem);

  [[nodiscard]] const SegmentName& name() const { return name_; }
  [[nodiscard]] std::filesystem::path file(std::string_view ending) const;
  [[nodiscard]] const Marks& marks() const { return marks_; }
  [[nodiscard]] std::uint64_t bytes() const { return marks_[0].size; }
  [[nodiscard]] const Cover& cover() const { return cover_; }
  [[nodiscard]] bool is_retired() const { return marks_[0] == FileMark() && marks_[2] != FileMark(); }

  /// Reads all of it, once, and holds it against its name and its list. From then on the list is not believed
  /// where it differs. `step` is called often, and may throw.
  void check(const std::function<void()>& step = [] {}) const;
  [[nodiscard]] Health health() const;
  /// Another reading of the same file has found it damaged.
  void condemn() const;
  /// Rises whenever this program stops believing any segment's list.
  static std::uint64_t corrections();
  /// For one that has passed `check` before, in any program: finds rot since, at a fraction of the cost.
  void reread() const;
  /// By either of those.
  [[nodiscard]] bool was_read() const;
  /// Another program may have copied it here. True if it had to sync.
  bool make_durable() const;  // NOLINT(modernize-use-nodiscard)
  /// Later reads come from the disk.
  void forget_pages() const;

  [[nodiscard]] RangeSet devices() const;
  /// Where to find the device's items. Never null.
  [[nodiscard]] std::shared_ptr<const Listing> listing(DeviceId device) const;
  /// What it had when it was closed.
  [[nodiscard]] std::shared_ptr<const Listing> as_listed(DeviceId device) const;
  void each_run(const std::function<void(const Run&)>& visit) const;
  /// The places of the entries that it had then.
  void add_entries_to(Places& places) const;
  /// By its list.
  [[nodiscard]] bool bears_on(const Places& places) const;
  /// A retired one then opens its list for each reading. That file is never removed.
  void close_list() const;
  /// How many devices' listings it may keep in memory.
  void remember_at_most(std::size_t listings) const;

  /// The first pack whose last key is in the range. Null if there is none.
  [[nodiscard]] Pack pack(const KeyRange& range) const;
  /// Some of the next arrivals after `count`. Empty if there are none.
  [[nodiscard]] std::vector<Arrival> arrivals_after(std::uint64_t count) const;
  /// That of the arrival which has this count, even once it is retired. Absent if that is not known.
  [[nodiscard]] std::optional<std::uint64_t> salt_at(std::uint64_t count) const;

  /// A row of the file that it has left on retiring. Empty if it is damaged or missing.
  [[nodiscard]] Bytes remains(const Bytes& key) const;
  /// Those of one table, as far as they are sound. False unless all are.
  [[nodiscard]] bool each_remaining(Table table, const std::function<void(const Row&)>& visit) const;
  /// Where it was retired to. Empty if that is not known.
  [[nodiscard]] std::filesystem::path shelf() const;
  /// A retired one as it can be read there. It is still retired if it is not there.
  [[nodiscard]] std::shared_ptr<const Segment> shelved() const;
  /// The count after which it has no entry of stamps, once it is retired.
  [[nodiscard]] std::uint64_t end_of_stamps() const;
  /// The rows from which a retired one answers those three, and a second copy of its list.
  [[nodiscard]] std::vector<Row> rows_to_leave(const std::filesystem::path& shelf) const;

 private:
  std::vector<Row> read(const KeyRange& range) const;
  std::optional<Bytes> read_list(std::optional<DeviceId> device) const;
  void meet_damage() const;
  /// Returns whether the rows are those of its name.
  bool each_row(const std::function<void(const Row&)>& visit) const;  // NOLINT(modernize-use-nodiscard)

  std::filesystem::path stem_;
  std::filesystem::path data_stem_;
  SegmentName name_;
  OnDamage on_damage_;
  Marks marks_;
  Cover cover_;

  mutable std::recursive_mutex mutex_;
  mutable std::optional<Database> data_;
  mutable std::optional<StoreReader> salvaged_;
  mutable std::optional<Database> list_;
  mutable std::unordered_map<DeviceId, std::shared_ptr<const Listing>> listed_;
  mutable std::size_t most_listed_ = 64;
  mutable std::optional<Listings> found_;  ///< If that is not what the list says.
  mutable bool checked_ = false;
  mutable bool reread_ = false;
  mutable std::atomic<bool> synced_ = false;
  mutable Health health_;
};
using Segments = std::vector<std::shared_ptr<const Segment>>;

}  // namespace meshtime::archive
