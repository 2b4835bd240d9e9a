// What a source holds, in few words: enough to tell later whether an archive has all of it. See
// docs/formats-archive.md.
#pragma once

#include <filesystem>
#include <map>

#include "device/log/store/range_set.h"
#include "inquiry/rows.h"

namespace meshtime::inquiry {

class Contents {
 public:
  void add(const LogId& log, Seq seq, const std::optional<Digest>& hash);
  void add(const Receipt& receipt);
  void add_entries(const LogSpan& span);
  /// Something shows that the log had this many entries.
  void add_length(const LogId& log, Seq size);
  /// Its issuer's own disk had the log this far.
  void add_own_disk(const LogId& log, Seq end);
  void add(const Contents& other);
  /// Bounds its size. It keeps the latest runs of each kind of item, and the hashes in each log's last place,
  /// which link to all before it.
  void shorten();
  /// Takes out whatever the device's volume holds. Throws SourceLost.
  void strike_out(Rows& volume, DeviceId device, const Scheme& scheme);

  [[nodiscard]] bool empty() const { return places_.empty(); }
  [[nodiscard]] std::vector<DeviceId> devices() const;
  /// The last entry of each log of stamps that it has one of.
  [[nodiscard]] std::vector<LogSpan> last_stamps() const;
  /// For people.
  [[nodiscard]] std::string description() const;
  /// Words, with a space before each.
  [[nodiscard]] std::string text() const;
  /// Absent if it is malformed.
  static std::optional<Contents> parse(std::string_view text);

  friend bool operator==(const Contents&, const Contents&) = default;

 private:
  /// A log, and one kind of item in it.
  using Track = std::pair<LogId, std::string>;

  void strike(const Track& track, RangeSet::Range range);
  void strike_out(Rows& volume, const LogId& log, const Scheme& scheme);

  std::map<Track, RangeSet> places_;
};

/// All that the device's volume holds. Throws SourceLost.
Contents contents_of_volume(Rows& volume, DeviceId device, const Scheme& scheme);

/// All that a damaged store held, if either its table or its index is whole, as each names every row.
std::optional<Contents> contents_by_keys(const std::filesystem::path& store);

}  // namespace meshtime::inquiry
