// What an archive came to when it was last judged. It holds no file or lock, so a slow reader costs nothing.
#pragma once

#include "inquiry/timeline/verdicts.h"
#include "stream/arrived.h"

namespace meshtime::stream {

/// A sound device that is quiet has spoken for its last stamp by then, so their caution has passed.
inline constexpr Nanos kLastStampsSettle = 70 * kSecond;

class Docket {
 public:
  /// Before any judgement: each stamp goes by its own record.
  Docket() = default;
  Docket(const inquiry::Archive& archive, std::size_t threads);

  /// Gives a stamp the name and verdict that `timeline` would. One that arrived after this judgement is held
  /// against the flags that were known then.
  void judge(Arrived& stamp, const RosterPtr& newest);
  /// Null unless its event has another try.
  [[nodiscard]] const inquiry::Tries* tries_of(const StampId& id) const;

  /// Whether the archive had got back all that it ever lost, and has lost nothing since.
  [[nodiscard]] bool is_refilled(const archive::Snapshot& now) const { return refilled_in_ == now.edition(); }
  /// Whether it had the item with that count before it.
  [[nodiscard]] bool covers(std::uint64_t count) const { return count <= count_; }
  /// Each with whether that is for more than its other tries.
  [[nodiscard]] const std::map<StampId, bool>& doubted() const { return doubted_; }
  /// Those that have the caution on a start's last stamps, each with whether its device seems
  /// gone: it has made no stamp since, and is not merely quiet.
  [[nodiscard]] const std::map<StampId, bool>& last_stamps() const { return last_stamps_; }

 private:
  std::uint64_t count_ = 0;
  std::optional<inquiry::FlagBook> flags_;
  std::map<DeviceId, std::unique_ptr<inquiry::Verdicts>> devices_;
  std::map<StampId, bool> doubted_;
  std::map<StampId, bool> last_stamps_;
  archive::Places may_lack_flags_;
  std::optional<std::string> refilled_in_;  ///< That edition of the archive.
};

}  // namespace meshtime::stream
