// Merges the logs of any number of sources into an archive.
#pragma once

#include <atomic>
#include <mutex>

#include "inquiry/archive.h"

namespace meshtime::inquiry {

inline bool is_signed_kind(const Bytes& key) {
  return parse_place(key) || Table{key.at(0)} == Table::checkpoints;
}

struct IntakeCounts {
  std::atomic<std::uint64_t> entries;  ///< New to the archive, as are the next three.
  std::atomic<std::uint64_t> records;
  std::atomic<std::uint64_t> receipts;
  std::atomic<std::uint64_t> checkpoints;
  std::atomic<std::uint64_t> known;    ///< Entries that it had already.
  std::atomic<std::uint64_t> damaged;  ///< Things that could not be read, or were not soundly signed.
  std::atomic<std::uint64_t> foreign;  ///< Copies of logs of another mine, which are left out.
};

/// Takes only what is soundly signed, so that a forged copy cannot take a true one's place. Everything else
/// is set aside for the audit. It only ever adds, so it can be stopped at any point and run again. Safe from
/// any thread.
class Intake {
 public:
  /// It is given a source's name before anything of that is refused for its signature or its issuer. It
  /// throws if the source has taken a newer roster meanwhile, under which that may be sound.
  using RosterCheck = std::function<void(const std::string&)>;

  /// The archive must outlive this.
  explicit Intake(
      const Archive& archive, RosterCheck check_roster = [](const std::string&) {})
      : archive_(archive), check_roster_(std::move(check_roster)) {}

  /// Returns the spans of the source's logs that the archive now holds durably, with the receipts that they
  /// may await. `name` labels its damage. Throws SourceLost and std::runtime_error, and in the end BadInput
  /// if the roster lacks the issuer of some log, or is older than an entry.
  std::vector<LogSpan> take(Rows& source, const std::string& name);
  /// The device of this mine whose own disk the source is, if any.
  [[nodiscard]] std::optional<DeviceId> owner_of(Rows& source) const;
  struct Merging {
    const archive::Places* only = nullptr;
    archive::Places but;                     ///< Nothing of these is taken.
    std::span<const archive::Places> turns;  ///< Each arrives before the next, and before the rest.
  };
  /// The same as `take` for a volume of another archive, with what that knows of damage and of whose disks
  /// were read. It is durable only after `commit`.
  void merge(Rows& volume, DeviceId device, const std::string& name, const Merging& how);
  /// Takes the signed items of another archive's packs, and is durable on return. Returns why some were not
  /// taken, if any were not.
  std::string take_packs(std::vector<archive::Items> packs, const std::string& name);
  /// The same for any that it lacks, and true once it has proved that it has them all.
  bool secure(const std::vector<archive::Items>& packs, const std::string& name);
  /// Adds rows that nobody signs, with the next commit.
  void put(archive::Items items);
  void commit();

  [[nodiscard]] const Archive& archive() const { return archive_; }
  [[nodiscard]] const IntakeCounts& counts() const { return counts_; }

  bool tidies = true;  ///< After a commit, unless another thread sees to that.

 private:
  class Merge;

  const Archive& archive_;
  RosterCheck check_roster_;
  IntakeCounts counts_{};
  std::mutex mutex_;
  archive::Items pending_;
};

}  // namespace meshtime::inquiry
