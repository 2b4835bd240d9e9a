// What a retired segment leaves behind, so that every question about its time is told what is outstanding.
// Nobody signs the file, so a log's retired stamps are dated as a gap is: by signed entries at both ends.
#pragma once

#include "inquiry/intake/absent.h"

namespace meshtime::inquiry {

/// Writes the file, and adds to the archive again whatever bears on other times than the segment's own.
void leave_remains(const Archive& archive, const std::shared_ptr<const archive::Segment>& segment,
                   const std::filesystem::path& shelf, const std::function<void()>& step);

/// The times that its items bear on.
std::vector<Interval<MeshTime>> spans_of(const archive::Segment& retired);

/// No retired stamp is of a later time.
MeshTime end_of_retired(const archive::Snapshot& files);

/// Its stamps that have retry keys, in their order of arrival, each with its `issuer_now` when it was
/// retired. False if it may have had more, as the file is damaged or of version 0.5.
bool each_retired_try(const archive::Segment& retired, const TryVisitor& visit);
/// The same, for `read_tries`.
Bytes retired_tries(const archive::Segment& retired);

/// The retired entries and receipts of stamps that have no time.
class RetiredUndated {
 public:
  explicit RetiredUndated(const archive::Snapshot& files);
  /// By the digest that a seal has of it.
  [[nodiscard]] bool may_have(const Digest& item) const { return is_vague_ || listed_.contains(item); }

 private:
  std::set<Digest> listed_;
  bool is_vague_ =
      false;  ///< A file is damaged, or was left by version 0.7 or earlier and may have had some.
};

/// By the files' own word. A sealed item is excused only at the times that these name.
std::vector<Finding> findings_on_retired(const Archive& archive);
/// By the device's signatures alone.
std::vector<Finding> findings_on_retired(const Archive& archive, Volume& volume, DeviceId device);

}  // namespace meshtime::inquiry
