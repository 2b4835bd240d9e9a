// Asks the other devices which of this one's logs they hold. No device can tell that its own disk is old, and
// a receipt only shows that a copy existed once.
#pragma once

#include "device/log/restorer.h"

namespace meshtime {

/// It asks every neighbour after a start, and each holder when that one starts, when it comes back into
/// reach, and each hour. It also tells holders what a collector has.
class HolderWatch {
 public:
  /// Neighbours that do not answer, or do not deliver, hold the device up for no longer than this.
  static constexpr Nanos kLongestWait = 12 * kSecond;
  static constexpr Nanos kAskEvery = 3600 * kSecond;
  /// A neighbour that has been silent this long is given up, and what it held is copied again.
  static constexpr Nanos kGoneAfter = 600 * kSecond;
  /// So is any holder after so many questions in a row without its answer.
  static constexpr int kMostSilences = 6;
  static constexpr std::size_t kMaxContacts = 256;

  HolderWatch(Context& context, LogStore& store, Replicator& replicator, Restorer& restorer,
              const net::Surroundings& surroundings)
      : context_(context),
        store_(store),
        replicator_(replicator),
        restorer_(restorer),
        surroundings_(surroundings) {}

  /// The neighbour may have lost copies, or has failed to supply what it said that it has.
  void doubt(DeviceId neighbour);
  /// This disk has less of that device's than it had, so that one should ask again.
  void tell(DeviceId issuer);
  /// A collector has freed entries, of which any neighbour may have a copy whose receipt was lost.
  void on_collected();
  /// Gives the neighbours that hold the log a checkpoint of it.
  void share(const Checkpoint& checkpoint);
  /// Called at least once for each beacon.
  void run();
  [[nodiscard]] Deadline next_timer() const { return hurried_ && store_.loaded() ? look_at_ : Deadline(); }

  [[nodiscard]] bool is_due() const { return context_.now >= look_at_; }

  /// How many copies an entry of any log on this disk is known to have now, this one included.
  [[nodiscard]] int copies_of(const LogId& log, Seq seq) const;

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
  };
  using Key = std::pair<Copy::Kind, DeviceId>;

  void list_contacts();
  /// Notes whether it is in reach. True if it is no longer worth asking.
  bool is_gone(const Key& key, Contact& contact);
  [[nodiscard]] bool holds_any(const Key& key) const;
  [[nodiscard]] const Acknowledgement* notice_for(const Key& key) const;
  void ask(const Key& key, Contact& contact);
  void on_answer(const Key& key, const Statement& statement, bool inventory);
  void give_up(const Key& key);
  void confirm_if_ready();

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  Restorer& restorer_;
  const net::Surroundings& surroundings_;
  std::map<Key, Contact> contacts_;
  Uptime look_at_;
  bool hurried_ = true;
  std::optional<Uptime> in_touch_since_;
  Uptime stranger_at_;  ///< When a vehicle may next ask a neighbour that holds nothing, as far as it knows.
};

}  // namespace meshtime
