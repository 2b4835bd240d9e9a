// Keeps what is known of the archives fresh, and decides which of others' logs this device answers for.
#pragma once

#include "device/log/copies/archives.h"

namespace meshtime {

/// It asks the archives what they have of a log before that is sent, and again whenever they may have
/// changed. It does nothing until a gateway has been heard.
class ArchiveWatch {
 public:
  static constexpr std::size_t kMaxAdopted = 512;

  /// `on_surveyed` is called once the archives have said what they have of a log.
  ArchiveWatch(Context& context, LogStore& store, Archives& archives,
               std::function<void(const LogId&)> on_surveyed)
      : context_(context), store_(store), archives_(archives), on_surveyed_(std::move(on_surveyed)) {}

  void on_round(const net::Advert& advert);
  /// The roster has changed, or the store has opened.
  void on_roster();
  /// Entries of an earlier start have come back from holders.
  void on_restored(const LogId& log);
  /// It goes ahead of any backlog, so that an archive can name what never got out.
  void on_checkpoint(const Checkpoint& checkpoint);
  void on_upload(const LogId& log, const Archives::Result& result);
  /// This device's copy of another's log is owed to the archives, until it is released.
  void adopt(const LogId& log);
  /// Nothing more is owed of it.
  void release(const LogId& log);
  void run();
  [[nodiscard]] Deadline next_timer() const;

  [[nodiscard]] bool has_heard_a_gateway() const { return !editions_.empty(); }
  [[nodiscard]] Nanos since_a_round() const { return context_.now - round_at_; }
  /// The archives' copies of a log, but for those whose gateways say that they have failed, or stay silent
  /// when they are asked.
  [[nodiscard]] std::vector<Copy> undoubted(const LogId& log) const;
  /// From when a log may be sent. Not set while it waits for a survey, unless it may go `unsurveyed`.
  [[nodiscard]] Deadline takes_at(const LogId& log, bool unsurveyed) const;

 private:
  struct Watched {
    enum class Survey : std::uint8_t {
      wanted,
      under_way,
      overtaken,  ///< An archive may have changed since it began.
      done
    };

    Survey survey = Survey::wanted;
    Seq page = 0;      ///< Where the survey goes on.
    int refusals = 0;  ///< Batches in a row of which a gateway took nothing.
    Uptime refused_until;
  };
  /// What was last heard of a gateway.
  struct Heard {
    std::uint16_t edition = 0;
    Uptime paid_at;  ///< Reviews for it are rationed. From then on, the whole ration is there.
    Deadline gone_at;
    bool failed = false;
    bool missed = false;  ///< While it was counted on, since its last round.
  };
  /// An archive that is counted for a log, and did not answer the last survey of it.
  struct Unheard {
    Uptime since;
    Uptime ask_at;
    net::Path devices;
    bool is_repeated = false;  ///< One answer may only have been lost.
  };

  void review(const LogId& log);
  void review_all();
  /// True if the gateway is new, or its archive may have changed.
  bool note_edition(const net::Advert& advert);
  /// True when it is time to ask about a gateway that is counted on, and has missed two rounds.
  bool has_lost_a_gateway();
  /// Where nobody has supplied a damaged copy, the archives may show that it is not needed.
  void adopt_damaged();
  /// A vehicle may have lost its disk since it drove on, and would then know nothing of these.
  void adopt_left_behind();
  void adopt_missing(const net::Missing& missing);
  void send_checkpoint(const net::Route& route);
  void survey_next();
  void on_survey(const LogId& log, const Archives::Result& result);
  /// An archive that does not answer stops counting for the entries that can be sent to another.
  void note_unheard(const LogId& log, const std::vector<Copy>& fresh);

  Context& context_;
  LogStore& store_;
  Archives& archives_;
  std::function<void(const LogId&)> on_surveyed_;
  std::map<LogId, Watched> watched_;
  std::set<LogId> to_adopt_;  ///< These wait for a place among the watched.
  std::map<DeviceId, Heard> editions_;
  std::map<LogId, Unheard> unheard_;
  std::set<LogId> damaged_;  ///< At the last look.
  Uptime damaged_at_;
  Uptime left_behind_at_;
  std::map<DeviceId, std::size_t> ended_keys_;  ///< Of each issuer, when its logs were last adopted for that.
  std::set<DeviceId> spared_;  ///< Neighbours that have been called missing, though heard here.
  Deadline look_at_;
  Uptime quiet_until_;
  Uptime review_at_;
  Uptime round_at_;  ///< The last of any gateway's.
  unsigned rounds_since_review_ = 0;
  std::optional<Checkpoint> checkpoint_;  ///< Waiting to go.
  Uptime checkpoint_at_;
  bool surveying_ = false;
};

}  // namespace meshtime
