// What an archive came to when it was last judged. It holds no file or lock, so a slow reader costs nothing.
#pragma once

#include "inquiry/timeline/verdicts.h"
#include "stream/arrived.h"

namespace meshtime::stream {

class Docket {
 public:
  /// Before any judgement: each stamp goes by its own record.
  Docket() = default;
  Docket(const inquiry::Archive& archive, std::size_t threads);

  /// Gives a stamp the name and verdict that `timeline` would. One that arrived after this judgement is held
  /// against the flags that were known then.
  void judge(Arrived& stamp, const RosterPtr& newest);
  /// The earliest try of its event, if that is another.
  [[nodiscard]] std::optional<StampId> earlier_try(const StampId& id) const;

  /// Whether it had the item with that count before it.
  [[nodiscard]] bool covers(std::uint64_t count) const { return count <= count_; }
  [[nodiscard]] const Digest& roster_head() const { return roster_head_; }
  /// Each with whether that is for more than its other tries.
  [[nodiscard]] const std::map<StampId, bool>& doubted() const { return doubted_; }
  /// Those that have the caution on a start's last stamps.
  [[nodiscard]] const std::set<StampId>& last_stamps() const { return last_stamps_; }

 private:
  std::uint64_t count_ = 0;
  Digest roster_head_{};
  std::optional<inquiry::FlagBook> flags_;
  std::map<DeviceId, std::unique_ptr<inquiry::Verdicts>> devices_;
  std::map<StampId, bool> doubted_;
  std::set<StampId> last_stamps_;
};

}  // namespace meshtime::stream
