// Sends the archives what they lack: this device's own logs, and its copies of a missing device's.
#pragma once

#include "device/log/archives.h"

namespace meshtime {

/// It does nothing until a gateway has been heard. It sends less while relays say that they are crowded, so
/// that past a gateway's capacity the backlog waits on disks, and not in queues.
class Uploader {
 public:
  static constexpr std::size_t kMaxAdopted = 512;
  static constexpr std::size_t kWidestWindow = 8;
  /// The least that a journal waits, and how long one gateway's word stands alone before a second is asked.
  static constexpr Nanos kNoHurry = 300 * kSecond;
  static constexpr Nanos kSurveyEvery = 6 * 3600 * kSecond;

  Uploader(Context& context, LogStore& store, Replicator& replicator, Archives& archives,
           const net::Routes& routes)
      : context_(context), store_(store), replicator_(replicator), archives_(archives), routes_(routes) {}

  void on_round(const net::Advert& advert);
  void on_entry(const LogId& log);
  void on_copy_lost();
  void on_checkpoint(const Checkpoint& checkpoint);
  /// The journal is about to hold something that the surface needs soon.
  void hurry_journal() { journal_hurried_until_ = context_.now + kHealthPeriod; }
  /// Sends up this device's copy of another's log, until the archives have that.
  void adopt(const LogId& log);
  void run();
  [[nodiscard]] Deadline next_timer() const;

  [[nodiscard]] bool has_heard_a_gateway() const { return !editions_.empty(); }
  /// Relays on the way to the gateway have lately had queues.
  [[nodiscard]] bool is_crowded() const;
  /// The hops to the gateway that new entries are reaching; absent if they are not.
  [[nodiscard]] std::optional<int> flowing() const;

 private:
  struct Upload {
    bool surveyed = false;
    bool surveying = false;
    Seq ripe = 0;       ///< Entries before this have had time to gather.
    Seq live_from = 0;  ///< Behind a long backlog, entries from here on go first.
    Deadline second_at;
    Seq second_end = 0;  ///< Entries before this are owed to a second archive.
  };
  struct Choice {
    int urgency = 0;  ///< 0 for none.
    LogId log;
    RangeSet owed;  ///< With none, the log is to be surveyed.
    const net::Route* route = nullptr;
  };

  Upload& upload_of(const LogId& log);
  void review_all();
  [[nodiscard]] RangeSet unarchived(const LogId& log) const;
  Choice choose_second_archive(const LogId& log, Upload& upload, const RangeSet& in_flight,
                               const std::vector<const net::Route*>& routes);
  Choice choose_for(const LogId& log, Upload& upload, const std::vector<const net::Route*>& routes);
  bool start_next();
  void on_result(const LogId& log, const Archives::Result& result);
  void rest(Nanos span) { rest_until_ = std::max(rest_until_, context_.now + span); }

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  Archives& archives_;
  const net::Routes& routes_;
  std::map<LogId, Upload> uploads_;
  std::map<DeviceId, std::uint16_t> editions_;
  enum class Outlet : std::uint8_t { none, nearest, further } outlet_ = Outlet::none;
  Deadline look_at_;
  Deadline ripen_at_;
  Uptime ripened_;
  Uptime rest_until_;
  Uptime slowed_at_;
  Uptime survey_at_;
  unsigned rounds_since_review_ = 0;
  Uptime journals_at_;
  Uptime journal_hurried_until_;
  std::optional<Checkpoint> checkpoint_;  ///< Waiting to go.
  Uptime checkpoint_at_;
  std::size_t out_ = 0;
  std::size_t window_ = 1;
  bool partnered_ = false;  ///< The last batch of stamps reached two archives at once.
};

}  // namespace meshtime
