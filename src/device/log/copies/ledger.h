// What other devices have said of the copies that they hold, and when. It sends nothing.
#pragma once

#include "device/log/copies/archives.h"
#include "device/log/copies/assess.h"
#include "device/log/copies/births.h"
#include "device/log/copies/topology.h"
#include "device/log/exchange/messages.h"
#include "device/log/store/log_store.h"
#include "device/net/advert.h"

namespace meshtime {

/// Which of the holders of a vehicle's entry sends it on first. The choice must not change between entries,
/// or no batch would form.
inline DeviceId lead_among(std::span<const DeviceId> holders, DeviceId vehicle) {
  return std::ranges::min(holders, {}, [&](DeviceId one) { return mix(one * 65'536ULL + vehicle); });
}

/// The statements themselves are the store's `Copy`s. This dates them, and strikes out those that are
/// refuted, which makes their entries owed again. Every conclusion is drawn afresh by `assess`.
class Ledger {
 public:
  /// An archive's word outlasts one lost round of its gateway's, and not two.
  static constexpr Nanos kWordLasts = 2 * kHealthPeriod + 16 * kSecond;
  /// The archives are not asked again about a log within this, unless a client waits.
  static constexpr Nanos kArchiveWordIsFresh = 25 * kSecond;
  /// A far holder's proof outlasts the longest wait for its next.
  static constexpr Nanos kProofLasts = 3 * kClearWithin;
  /// A vehicle's holder watches its far copies itself, and need only be known to be there still.
  static constexpr Nanos kAssuranceLasts = kGoneAfter;

  /// A vehicle gives the lead the other holder's receipt within this.
  static constexpr Nanos kHandedOverIn = 4 * kSecond;

  /// What came of asking a far holder. It may lie, or lose its disk.
  struct Audit {
    bool silent = false;       ///< It left the last question unanswered.
    bool on_trial = false;     ///< Until its next check has ended, as each new one is.
    bool failed = false;       ///< Its last answer to a check was no proof.
    Uptime proven = kLongAgo;  ///< When it was asked for its last proof.
    LogId proven_log;          ///< With a proof it says what it has of that log, and of no other.
    /// Places that it would have spread together with another holder, which got them after it last spoke.
    std::map<LogId, RangeSet> unconfirmed;
    Uptime unconfirmed_since;
  };
  /// Of the device's own entries of stamps, and those of lost issuers.
  struct Exposure {
    std::uint64_t entries = 0;
    Nanos oldest = 0;
  };
  struct Events {
    /// This device now answers for entries of the log that it signed for some time ago.
    std::function<void(const LogId&)> on_issuer_lost;
  };

  Ledger(Context& context, LogStore& store, const net::Surroundings& surroundings, const Topology& topology,
         const Archives& archives, Events events)
      : context_(context),
        store_(store),
        surroundings_(surroundings),
        topology_(topology),
        archives_(archives),
        events_(std::move(events)) {}

  /// A round renews all that was said on its gateway's cable in the same edition. A new edition puts the last
  /// in doubt, and a failed archive is refuted. True if that archive has been struck out, and is back. Relays
  /// may hold a round back, so it is dated against this device's `date`.
  bool note_round(const net::Advert& advert, Nanos date);
  /// The archives in reach have been asked about a log, and these have answered. Any other is struck out if
  /// its word is long past. Otherwise that lapses now, unless its rounds are heard.
  void note_inventory(const LogId& log, std::span<const Copy> answers);
  /// A far holder has said what it has. Returns the places that seem to be spread now, and were not.
  RangeSet note_far_word(const LogId& log, const Copy& far);
  Audit& audit_of(DeviceId far_holder) { return audits_[far_holder]; }
  void end_audit(DeviceId far_holder) { audits_.erase(far_holder); }
  /// An issuer says whether its disk is dead. It is as good as lost while that is so.
  void note_disk(DeviceId issuer, bool dead) {
    dead ? void(diskless_.insert(issuer)) : void(diskless_.erase(issuer));
  }
  /// A holder of this vehicle's has said which places of a log it has far copies of.
  void note_assurance(DeviceId holder, const LogId& log, const RangeSet& spread);
  /// It does not answer, so it has taken all its assurances back.
  void note_silence(DeviceId holder);
  /// It was asked `then` about an entry, and has had its far copies of these places proved since.
  void note_fresh_assurance(DeviceId holder, const Place& asked, const RangeSet& spread, Uptime then);
  /// See `Request::still_owed`.
  void note_still_owed(const LogId& log, const RangeSet& places);
  /// The log may have grown.
  void note_entries(const LogId& log);
  /// A vehicle has left an entry here, which is this device's to send on unless another `lead`s.
  void note_handed_over(const Place& place, std::optional<DeviceId> lead);
  /// Finds the issuers that have gone. Being wrong costs only air. Called at least once for each beacon.
  void run();

  [[nodiscard]] Duty duty_to(const LogId& log) const;
  /// For reports and for sending, by the words that have not lapsed.
  [[nodiscard]] Assessment assess(const LogId& log) const { return assess(log, lasting_at(context_.now)); }
  /// For a client, by what has been said of this very log since it `asked`.
  [[nodiscard]] Assessment assess_since(const LogId& log, Uptime asked) const {
    return assess(log, {asked, asked, true});
  }
  [[nodiscard]] Exposure exposure(Uptime now) const;
  /// The entries that have been short of their near copies for minutes, in a mine that could hold them.
  [[nodiscard]] std::uint64_t overdue_copies() const;
  /// For the vehicle whose log it is: the places whose far copies count, perhaps only since it `asked`.
  [[nodiscard]] RangeSet spread_for_its_vehicle(const LogId& log, std::optional<Uptime> asked = {}) const;
  /// Whether it has seen the log's entries come, and so knows their ages.
  [[nodiscard]] bool is_dated(const LogId& log) const { return dated_.contains(log); }
  /// Nothing says how old an entry of another start is, so it is taken to be overdue.
  [[nodiscard]] Uptime birth_of(const LogId& log, Seq seq) const;
  /// The first entry of a dated log that is no older.
  [[nodiscard]] Seq first_since(const LogId& log, Uptime then) const;
  [[nodiscard]] Seq end_of_older(const LogId& log, Nanos age) const {
    return is_dated(log) ? first_since(log, context_.now - age) : store_.state(log).end;
  }
  /// Whether an entry on this disk rests on an archive whose word has lapsed, or whose own rounds have
  /// stopped.
  [[nodiscard]] bool needs_inventory(const LogId& log) const;

  /// Whether a vehicle gives the lead the other holder's receipt, which spares that one an upload.
  [[nodiscard]] bool passes_receipts() const;
  /// Whether it is time to learn if others have got a vehicle's entries to the archives.
  [[nodiscard]] bool awaits_others(const LogId& log) const;

  /// The far copies, or for a vehicle the holders, whose words since then could make it clear, and are
  /// lacking.
  [[nodiscard]] std::vector<const Copy*> awaited_proofs(const Place& place, Uptime since) const;

 private:
  /// What a conclusion may rest on.
  struct Freshness {
    Uptime archives;  ///< No word from before counts.
    Uptime holders;
    /// Nor does a holder's of another log, or a distance that the survey does not bear out.
    bool is_strict = false;
  };
  struct Gateway {
    Uptime heard = kLongAgo;  ///< Its last round, unless that told of a failure.
    std::optional<std::uint16_t> edition;
    bool is_struck_out = false;
    Uptime spared_until;  ///< It has been silent, and is neither asked again nor struck out before this.
  };
  struct Absence {
    Uptime since;
    bool lost = false;
  };
  struct Assurance {
    Seq asked = 0;
    RangeSet spread;
    Uptime said;
  };
  /// A log of this start, or a vehicle's that this device has signed for.
  struct Dated {
    Births births;
    std::map<DeviceId, RangeSet> led_by;
    Uptime asked = kLongAgo;  ///< When the archives last said what they have of it.
  };

  [[nodiscard]] Freshness lasting_at(Uptime now) const {
    return {now - kWordLasts, now - (context_.moves() ? kAssuranceLasts : kProofLasts)};
  }
  [[nodiscard]] Assessment assess(const LogId& log, Freshness needed) const;
  [[nodiscard]] Spread spread(const LogId& log, Freshness needed) const;
  /// A vehicle's places for which two devices speak: its holders, or one of them and an archive.
  [[nodiscard]] RangeSet vouched_twice(const LogId& log, Freshness needed) const;
  [[nodiscard]] Spread spread_by_assurances(const LogId& log, Freshness needed) const;
  /// A gateway names the holders that fall silent, so its round vouches for the rest.
  void renew_assurances(const net::Advert& advert);
  /// How long others have to get a vehicle's entry out.
  [[nodiscard]] Nanos chance_of_others(Nanos in_calm) const;
  [[nodiscard]] RangeSet deferred(const LogId& log, Duty duty) const;
  [[nodiscard]] bool is_heard_of(DeviceId device) const;
  /// Ends the duty to what the archives have of a vehicle's log.
  void look_after(const LogId& log);
  void count_the_short();
  [[nodiscard]] bool is_in_doubt(DeviceId far_holder) const;
  [[nodiscard]] bool has_lapsed(const Copy& copy, const LogState& state) const;
  /// It no longer counts for the entries that can be sent to another.
  void strike_out(const LogId& log, const std::function<bool(const Copy&)>& is_refuted);
  [[nodiscard]] bool is_current(const LogId& log) const {
    return log.device == context_.self() && log.boot == context_.boot();
  }
  [[nodiscard]] bool has_proven(const Copy& far, const LogId& log, Freshness needed) const;
  /// Null unless that holder has been asked for one since, and has given it.
  [[nodiscard]] const Assurance* assurance_of(const Copy& near, const LogId& log, Uptime since) const;
  [[nodiscard]] bool is_gone(DeviceId issuer, Nanos silence) const;

  Context& context_;
  LogStore& store_;
  const net::Surroundings& surroundings_;
  const Topology& topology_;
  const Archives& archives_;
  Events events_;
  std::map<DeviceId, Gateway> gateways_;
  std::map<DeviceId, Audit> audits_;
  std::map<std::pair<LogId, DeviceId>, Assurance> assurances_;  ///< For clients.
  std::map<DeviceId, Absence> absent_;
  std::set<DeviceId> diskless_;
  std::map<LogId, Dated> dated_;
  /// For each own log, the places that have been short of copies for one count, two, and three or more.
  std::map<LogId, std::array<RangeSet, 3>> short_;
  Uptime count_at_;
  Uptime started_ = context_.now;
  Uptime look_at_;
  Uptime woke_at_ = context_.now;
};

}  // namespace meshtime
