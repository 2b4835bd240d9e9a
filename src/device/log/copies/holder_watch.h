// Asks the other devices which of this one's logs they hold. No device can tell that its own disk is old, and
// a receipt only shows that a copy existed once.
#pragma once

#include "device/log/copies/archive_watch.h"
#include "device/log/keys/catch_up.h"
#include "device/net/routes.h"

namespace meshtime {

/// It asks every neighbour after a start, and each holder when that one starts, when it comes back into
/// reach, and each hour. A far holder that entries depend on is asked more often, and to prove one of them.
/// It also tells holders what a collector has.
class HolderWatch {
 public:
  /// Neighbours that do not answer, or do not deliver, hold the device up for no longer than this.
  static constexpr Nanos kLongestWait = CatchUp::kLongestWait;
  static constexpr Nanos kAskEvery = 3600 * kSecond;
  /// A neighbour is given up after so many questions in a row without its answer, or once it is gone. What it
  /// held is then copied again.
  static constexpr int kMostSilences = 6;
  static constexpr int kMostFarSilences = 4;
  static constexpr std::size_t kMaxContacts = 256;

  HolderWatch(Context& context, LogStore& store, Replicator& replicator, Restorer& restorer,
              CatchUp& catch_up, net::Surroundings& surroundings, Ledger& ledger,
              const ArchiveWatch& archives)
      : context_(context),
        store_(store),
        replicator_(replicator),
        restorer_(restorer),
        catch_up_(catch_up),
        surroundings_(surroundings),
        ledger_(ledger),
        archives_(archives) {}

  /// The neighbour may have lost copies, or has failed to supply what it said that it has.
  void doubt(DeviceId neighbour);
  /// It says that it may have less than it had.
  void on_shrunk(DeviceId neighbour);
  /// This disk has less of that device's than it had, so that one should ask again.
  void tell(DeviceId issuer);
  /// The disk has died, or come back.
  void tell_all();
  /// A collector has freed entries, of which any neighbour may have a copy whose receipt was lost.
  void on_collected(const Acknowledgement& notice);
  /// A far holder that a gateway misses is asked at once.
  void on_round(const net::Advert& advert);
  /// Gives the neighbours that hold the log a checkpoint of it.
  void share(const Checkpoint& checkpoint);
  /// Called at least once for each beacon.
  void run();
  [[nodiscard]] Deadline next_timer() const { return hurried_ && store_.loaded() ? look_at_ : Deadline(); }

  [[nodiscard]] bool is_due() const { return context_.now >= look_at_; }

  /// How many copies an entry of any log on this disk has by its holders' last words, this one included.
  [[nodiscard]] int copies_of(const LogId& log, Seq seq) const;
  /// Whether it has been heard in the last few beacons.
  [[nodiscard]] bool is_beaconing(DeviceId neighbour) const;
  /// Has a far holder prove this entry, unless it is being asked already. Returns since when it has been.
  Uptime ask_to_prove(const Copy& far, const Place& place);
  /// The far holders that have claimed an entry which they could not prove.
  [[nodiscard]] const std::vector<DeviceId>& distrusted() const { return distrusted_; }
  /// Whether this vehicle has driven away from a holder. One that it has only stopped hearing may be back.
  [[nodiscard]] bool has_left(DeviceId holder) const;
  /// How long ago it may first have met the neighbour. One that takes itself for new is told only what is
  /// sure.
  [[nodiscard]] Nanos known_for(DeviceId neighbour, bool is_new) const;

 private:
  struct Contact {
    net::Path way;
    Uptime in_reach;  ///< When it last was.
    Deadline ask_at;
    Uptime not_before;
    bool answered = false;  ///< Ever.
    bool sure = false;      ///< It has, since it last started or was out of reach.
    bool asking = false;
    bool to_tell = true;  ///< That this device may have less than it had.
    int silences = 0;
    int losses = 0;  ///< A liar could say again and again that it has lost everything.
    Uptime met;
    Uptime stayed_since;
    bool vehicle = false;
    Nanos silence = 0;       ///< How long it has been listened for in vain.
    Uptime heard;            ///< Its last beacon.
    bool from_disk = false;  ///< The disk named it at the start.
    Uptime check_at;         ///< When a far holder is next asked, if entries depend on it.
    bool to_check = false;
    Uptime checked;
    Uptime asked;  ///< For anything.
    LogId checked_log;
    std::optional<Place> to_prove;  ///< In place of one by chance.
    std::optional<Place> page;      ///< Where the inventory that is under way goes on.
    std::size_t pages = 0;
    /// Once for each notice that it was told of in vain. It keeps copies that it cannot link to a
    /// collector's.
    std::vector<Digest> unheeded;
    bool was_stale =
        false;           ///< So the last question ended. Anybody can forge that, so the next is a silence.
    bool again = false;  ///< It was doubted between two pages.
  };
  using Key = std::pair<Copy::Kind, DeviceId>;

  /// Null if there are too many.
  Contact* add(const Key& key, const net::Path& way, Uptime ask_at);
  void add_holder(const Copy& copy);
  /// Its disk is dead, or will not take back what it has lost. Its holders then answer for its entries.
  [[nodiscard]] bool cannot_send() const;
  void tell_of_no_store();
  void list_contacts();
  void remember_neighbours();
  [[nodiscard]] Uptime next_check();
  /// Notes whether it is in reach. True if it is no longer worth asking.
  bool is_gone(const Key& key, Contact& contact);
  /// Far holders are also given what this device has inherited.
  [[nodiscard]] LogStore::Logs logs_at(Copy::Kind kind) const;
  [[nodiscard]] bool holds_any(const Key& key) const;
  /// A holder frees only what this disk has freed, and does not want back. No more ranges than a request can
  /// list.
  [[nodiscard]] RangeSet spared_of(const Acknowledgement& notice, const Key& holder) const;
  [[nodiscard]] const Acknowledgement* notice_for(const Key& key) const;
  void ask(const Key& key, Contact& contact);
  /// Asks a far holder about one of the entries that depend on it, by chance.
  void check(const Key& key, Contact& contact);
  void ask_for_proof(const Key& key, const OpenedEntry& entry);
  void on_silence(const Key& key);
  void set_silences(const Key& key, int silences);
  [[nodiscard]] bool can_reach(const Key& key) const;
  void on_answer(const Key& key, const Statement& statement, bool inventory);
  /// True if the holder has lost entries that are still needed.
  bool note_holdings(const Key& key, const Statement& statement, bool inventory);
  /// More pages than the device's logs could fill are taken slowly.
  [[nodiscard]] std::size_t likely_pages() const;
  /// Absent if no entry depends on it.
  std::optional<Place> any_that_depends_on(DeviceId far_holder);
  /// Whether a vehicle has stayed where it was at that time.
  [[nodiscard]] bool is_parked_since(Uptime then) const;
  /// In a crowd, the neighbours that hold its entries may not be those that the radio has chosen since.
  void seek_holders();
  void give_up(const Key& key);
  void confirm_if_ready();

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  Restorer& restorer_;
  CatchUp& catch_up_;
  net::Surroundings& surroundings_;
  Ledger& ledger_;
  const ArchiveWatch& archives_;
  std::map<Key, Contact> contacts_;
  std::set<DeviceId> forgotten_;  ///< Neighbours that were contacts, and are gone.
  Uptime look_at_;
  Uptime looked_at_;
  std::vector<Digest> just_collected_;  ///< The notices of the last visit, by their last entries.
  Uptime fresh_until_;
  bool hurried_ = true;
  bool cannot_send_ = false;
  std::optional<Uptime> in_touch_since_;
  Uptime alone_at_;                   ///< When no neighbour was last in reach.
  bool listed_ = false;               ///< The holders that the index names have become contacts.
  std::vector<DeviceId> distrusted_;  ///< The latest is last.
  Uptime stranger_at_;  ///< When a vehicle may next ask a neighbour that holds nothing, as far as it knows.
};

}  // namespace meshtime
