// Keeps what is known of the archives fresh, and decides which of others' logs this device answers for.
#pragma once

#include "device/log/copies/archives.h"
#include "device/log/copies/ledger.h"

namespace meshtime {

/// It asks the archives what they have of a log before that is sent, and again whenever they may have
/// changed, or their word has lapsed. It does nothing until a gateway has been heard.
class ArchiveWatch {
 public:
  static constexpr std::size_t kMaxAdopted = 512;

  /// `on_surveyed` is called once the archives have said what they have of a log.
  ArchiveWatch(Context& context, LogStore& store, Archives& archives, Ledger& ledger,
               std::function<void(const LogId&)> on_surveyed)
      : context_(context),
        store_(store),
        archives_(archives),
        ledger_(ledger),
        on_surveyed_(std::move(on_surveyed)) {}

  /// See `Ledger::note_round`.
  void on_round(const net::Advert& advert, Nanos date);
  /// The roster has changed, or the store has opened.
  void on_roster();
  /// Entries of an earlier start have come back from holders.
  void on_restored(const LogId& log);
  /// It goes ahead of any backlog, so that an archive can name what never got out.
  void on_checkpoint(const Checkpoint& checkpoint);
  void on_upload(const LogId& log, const Archives::Result& result);
  /// This device's copy of another's log is owed to the archives, until it is released.
  void adopt(const LogId& log);
  /// A client waits for their word on an own log. Returns since when they have been asked.
  Uptime ask_now(const LogId& log, Nanos unless_within = Ledger::kArchiveWordIsFresh);
  /// Nothing more is owed of it.
  void release(const LogId& log);
  void run();
  [[nodiscard]] Deadline next_timer() const;

  [[nodiscard]] bool has_heard_a_gateway() const { return !editions_.empty(); }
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
    Uptime asked = kLongAgo;  ///< For a client.
  };
  /// The oldest entry of a log that is exposed on one archive's word.
  struct Lone {
    Seq seq = 0;
    Uptime since;
    Uptime ask_at;
  };
  /// What was last heard of a gateway.
  struct Heard {
    std::uint16_t edition = 0;
    Uptime paid_at;  ///< Reviews for it are rationed. From then on, the whole ration is there.
  };

  void review(const LogId& log);
  void review_all();
  /// True if the gateway is new, or its archive may have changed.
  bool note_edition(const net::Advert& advert);
  void review_lapsed();
  /// Whether it is time to ask if the cable has put such entries in a second archive.
  bool may_have_been_passed_on(const LogId& log);
  /// Where nobody has supplied a damaged copy, the archives may show that it is not needed.
  void adopt_damaged();
  void adopt_missing(const net::Missing& missing);
  void send_checkpoint(const net::Route& route);
  void survey_next();
  void on_survey(const LogId& log, const Archives::Result& result);

  Context& context_;
  LogStore& store_;
  Archives& archives_;
  Ledger& ledger_;
  std::function<void(const LogId&)> on_surveyed_;
  std::map<LogId, Watched> watched_;
  std::map<LogId, Lone> lone_;
  std::set<LogId> to_adopt_;  ///< These wait for a place among the watched.
  std::map<DeviceId, Heard> editions_;
  std::set<LogId> damaged_;  ///< At the last look.
  Uptime damaged_at_;
  std::map<DeviceId, std::size_t> ended_keys_;  ///< Of each issuer, when its logs were last adopted for that.
  std::set<DeviceId> spared_;  ///< Neighbours that have been called missing, though heard here.
  Deadline look_at_;
  Uptime quiet_until_;
  Uptime review_at_;
  Uptime lapsed_at_;       ///< The next look for words that have lapsed.
  Uptime rationed_until_;  ///< A gateway has changed too often, so earlier logs wait, lapsed, for its next
                           ///< review.
  unsigned rounds_since_review_ = 0;
  std::optional<Checkpoint> checkpoint_;  ///< Waiting to go.
  Uptime checkpoint_at_;
  bool surveying_ = false;
};

}  // namespace meshtime
