// Fetches back from the neighbours the retry keys of entries that they have erased.
#pragma once

#include "device/log/exchange/restorer.h"
#include "device/log/keys/erased_keys.h"

namespace meshtime {

/// Without its entry a key is unsigned. So one neighbour's word only puts it in doubt, and is sought only by
/// a disk that may lack entries.
class KeyRecall {
 public:
  KeyRecall(Context& context, LogStore& store, Replicator& replicator, const Restorer& restorer)
      : context_(context), store_(store), replicator_(replicator), restorer_(restorer) {}

  /// The disk may have lost keys that came back without their entries.
  void doubt();
  /// The disk has lost keys of this log, whose entries it has erased.
  void doubt(const LogId& log);
  [[nodiscard]] bool is_awaited(const LogId& log) const {
    return store_.may_lack_entries() && doubted_.contains(log);
  }
  /// A client has asked for a key that only one holder has given, so a second is worth asking at any time.
  void want_a_second() { wants_a_second_ = true; }
  /// The neighbour has shown whether it may keep any.
  void note(DeviceId neighbour, bool may_keep_keys);
  /// About once a second, with the neighbours whose lists of entries are up to date.
  void run(const std::vector<DeviceId>& listed);

  /// Whether all that the neighbour has of the device's past is back, both entries and keys.
  [[nodiscard]] bool has_heard(DeviceId neighbour) const;
  /// How many rows of keys it has written.
  [[nodiscard]] std::uint64_t recalled() const { return recalled_; }

 private:
  struct Source {
    std::optional<bool> may_keep_keys;  ///< By any of its answers.
    bool done = false;
    bool asking = false;
    LogId log;  ///< With `from`, the least key of its next row.
    RangeSet::Range from;
    std::uint64_t rows = 0;
    int failures = 0;  ///< In a row.
    Uptime not_before;
  };
  using SourcePtr = std::shared_ptr<Source>;

  SourcePtr source_of(DeviceId neighbour);
  void ask(DeviceId neighbour, const SourcePtr& source);
  void take(DeviceId neighbour, const SourcePtr& source, KeyRun run);
  void go_past(DeviceId neighbour, const SourcePtr& source, const KeyRun& run);
  void fail(Source& source) const;

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  const Restorer& restorer_;
  std::map<DeviceId, SourcePtr> sources_;
  std::set<LogId> doubted_;
  std::uint32_t doubts_ = 0;  ///< The store's, at the last look.
  bool wants_a_second_ = false;
  std::uint64_t writes_ = 0;
  std::uint64_t recalled_ = 0;
};

}  // namespace meshtime
