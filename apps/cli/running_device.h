// The running device through which the `meshtime roster` commands reach a mine.
#pragma once

#include <filesystem>
#include <memory>

#include "host/ipc/connection.h"
#include "host/provision/mine.h"

namespace meshtime::cli {

/// Calls throw NotProven if the daemon refuses.
class RunningDevice {
 public:
  /// An era that is dated so far ahead must be confirmed.
  static constexpr Nanos kLeap = 60 * kSecond;
  enum class Among : std::uint8_t { its_group, all };

  /// Null unless a daemon of the roster's mine runs in that folder.
  static std::unique_ptr<RunningDevice> find(const std::filesystem::path& folder, const Roster& roster);
  static bool is_closed_to_user(const std::filesystem::path& folder);
  explicit RunningDevice(const std::filesystem::path& folder) : folder_(folder), daemon_(folder) {}

  [[nodiscard]] RosterPtr roster();
  /// See `Membership::rival`.
  [[nodiscard]] RosterPtr rival();
  /// Absent unless it is a gateway. What is no key at all is left out.
  [[nodiscard]] std::optional<ipc::Newcomers> newcomers();
  /// Hands over the updates that it lacks, and returns the version that it then holds. Throws as
  /// `require_no_era_ahead`, but for the eras that begin in version `confirmed` or later.
  std::uint32_t offer(const Roster& roster, std::uint32_t confirmed = roster_format::kMaxVersion + 1);
  /// Throws unless its roster is included in `roster`.
  void require_follower_of(const Roster& roster);
  /// Answers from the voters that it can reach, and from those whom a fresh draw among all in reach would
  /// seat. While it has no group, all are asked.
  CensusReport census(const Mine& mine, TrueTime now, Among among);
  [[nodiscard]] std::optional<GroupId> group();
  [[nodiscard]] Answer now();
  /// `time`, moved into its bounds on true time if it has any.
  [[nodiscard]] TrueTime correct(TrueTime time);
  /// How far an era of that date is ahead of its true time, or else its own, if that is over a minute.
  [[nodiscard]] std::optional<Nanos> lead_of(TrueTime date);
  /// A fresh record, or nothing if it cannot stamp just now.
  Bytes stamp(const Digest& digest);

 private:
  template <class Reply>
  Reply call(ipc::RequestBody request);

  std::filesystem::path folder_;
  ipc::Connection daemon_;
};

}  // namespace meshtime::cli
