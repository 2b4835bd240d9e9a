// Sends the archives what they lack: this device's own logs, and its copies of a missing device's.
#pragma once

#include "device/log/copies/archives.h"

namespace meshtime {

/// It does nothing until a gateway has been heard. It sends less while relays say that they are crowded, so
/// that past a gateway's capacity the backlog waits on disks, and not in queues. On slow air, entries go
/// ahead of their receipts, which are as long again.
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
  /// The roster has changed, or the store has opened.
  void on_roster();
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
  /// The places of one of its own logs that no archive of this mine would take: it signed them under another
  /// history of the roster, before it changed sides. They stay on its disk.
  [[nodiscard]] RangeSet of_another_history(const LogId& log) const;
  /// The places of a log that an archive has, with their receipts or without.
  [[nodiscard]] RangeSet at_surface(const LogId& log) const;
  /// Uploads have lately waited on their way.
  [[nodiscard]] bool is_slow() const { return is_crowded() || context_.now < slow_until_; }
  /// The neighbour through which entries now go to a gateway.
  [[nodiscard]] std::optional<DeviceId> first_relay() const;
  /// The hops to the gateway that new entries are reaching; absent if they are not.
  [[nodiscard]] std::optional<int> flowing() const;

 private:
  struct Upload {
    bool surveyed = false;
    bool surveying = false;
    Seq survey_from = 0;  ///< Where the next page of a survey begins.
    bool again = false;   ///< An archive may have changed since the survey that is under way began.
    int refusals = 0;     ///< Batches in a row of which a gateway took nothing.
    Uptime not_before;
    Seq ripe = 0;       ///< Entries before this have had time to gather.
    Seq live_from = 0;  ///< Behind a long backlog, entries from here on go first.
    Deadline second_at;
    Seq second_end = 0;              ///< Entries before this are owed to a second archive.
    RangeSet bare;                   ///< An archive has these, and is still owed their receipts.
    Uptime receipts_at;              ///< Until then those wait for company.
    Uptime retry_at;                 ///< After an archive has left some out.
    Seq foreign_from = kMaxSeq + 1;  ///< See `of_another_history`.
  };
  struct Choice {
    int urgency = 0;  ///< 0 for none.
    LogId log;
    RangeSet owed;  ///< With none, the log is to be surveyed.
    const net::Route* route = nullptr;
    Replicator::Load load = Replicator::Load::whole;
  };

  /// What was last heard of a gateway.
  struct Heard {
    std::uint16_t edition = 0;
    Uptime paid_at;  ///< Reviews for it are rationed. From then on, the whole ration is there.
    Deadline gone_at;
  };
  /// An archive that is counted for a log, and did not answer the last survey of it.
  struct Unheard {
    Uptime since;
    Uptime ask_at;
  };

  /// Relays on the way to the gateway have lately had queues.
  [[nodiscard]] bool is_crowded() const;
  Upload& upload_of(const LogId& log);
  void review(const LogId& log);
  void review_all();
  /// True if the gateway is new, or its archive may have changed.
  bool note_edition(const net::Advert& advert);
  /// True once for each gateway that is counted on, and has been silent for `kGoneAfter`.
  bool has_lost_a_gateway();
  /// Where nobody has supplied a damaged copy, the archives may show that it is not needed.
  void adopt_damaged();
  void adopt_missing(const net::Missing& missing);
  void on_survey(const LogId& log, const Archives::Result& result);
  /// An archive that does not answer stops counting for the entries that can be sent to another.
  void note_unheard(const LogId& log, const std::vector<Copy>& fresh);
  [[nodiscard]] RangeSet unarchived(const LogId& log) const;
  Choice choose_second_archive(const LogId& log, Upload& upload, const RangeSet& in_flight,
                               const std::vector<const net::Route*>& routes);
  /// Of the entries, or their receipts, that no archive has.
  Choice choose_stamps(const LogId& log, Upload& upload, const RangeSet& lacked, const net::Route* route);
  Choice choose_for(const LogId& log, Upload& upload, const std::vector<const net::Route*>& routes);
  bool start_next();
  void check_history(const LogId& log, Seq refused);
  void note_wait(const Archives::Result& result);
  void note_bare(const LogId& log, const Archives::Result& result);
  void on_result(const LogId& log, const Archives::Result& result);
  void rest(Nanos span) { rest_until_ = std::max(rest_until_, context_.now + span); }

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  Archives& archives_;
  const net::Routes& routes_;
  std::map<LogId, Upload> uploads_;
  std::set<LogId> to_adopt_;  ///< These wait for a place among the uploads.
  std::map<DeviceId, Heard> editions_;
  std::map<LogId, Unheard> unheard_;
  std::set<LogId> damaged_;  ///< At the last look.
  Uptime damaged_at_;
  std::map<DeviceId, std::size_t> ended_keys_;  ///< Of each issuer, when its logs were last adopted for that.
  std::set<DeviceId> spared_;  ///< Neighbours that have been called missing, though heard here.
  enum class Outlet : std::uint8_t { none, nearest, further } outlet_ = Outlet::none;
  Deadline look_at_;
  Deadline ripen_at_;
  Uptime ripened_;
  Uptime rest_until_;
  Uptime slowed_at_;
  Uptime slow_until_;
  Uptime urgent_until_;  ///< Until then only those entries go that one fall could take.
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
