// The other end of the replicator on any device: keeps others' entries, says what it has, and gives them
// back.
#pragma once

#include "device/log/copies/pruner.h"
#include "device/log/exchange/batch.h"
#include "device/log/exchange/messages.h"
#include "device/log/exchange/seal.h"
#include "device/net/forwarder.h"

namespace meshtime {

/// Reads the requests of each sender in the light of its earlier ones. Of one whose sender is not proven,
/// only what bears its own signature is kept.
class RequestReader {
 public:
  static constexpr DeviceId kUnproven = kMaxDevices + 1;

  struct Opened {
    Request request;
    Challenge challenge;
    std::vector<StoredEntry> entries;
    Seq from = 0;        ///< Where a statement that is cut short begins.
    Digest chain_end{};  ///< Of this device's last receipt to the sender, if that knows it too.
    DeviceId payer =
        kUnproven;  ///< Whose share of the receiver's room it takes: its sender's, if that is proven.
  };

  RequestReader(Context& context, net::Forwarder& forwarder, std::size_t most_senders)
      : context_(context), forwarder_(forwarder), most_senders_(most_senders) {}

  /// Absent if the request is malformed or stale, or lacks something. The sender is then told so. See
  /// `SealChecker::epoch` for the base. Nothing that `must_be_recent` outlasts a pause that ended at `woke`.
  std::optional<Opened> open(const net::Packet& packet, std::uint64_t base, Uptime woke = {});
  /// Makes an unsigned receipt extend the last one for its issuer, if that has asked for it.
  void chain(Receipt& receipt, const Entry& entry);

 private:
  Context& context_;
  net::Forwarder& forwarder_;
  std::size_t most_senders_;
  SealChecker seals_{context_, 4 * most_senders_};
  std::map<DeviceId, Thread> threads_;
};

class Holder {
 public:
  /// Requests that wait for the disk, and those of one asker.
  static constexpr std::size_t kMaxInHand = 128;
  static constexpr std::size_t kMaxInHandOfOne = 16;
  /// Both sides warn for this long.
  static constexpr Nanos kDeclineIsNews = 60 * kSecond;

  struct Events {
    /// A neighbour may have fewer copies than it had.
    std::function<void(DeviceId)> on_shrunk;
    std::function<Nanos(DeviceId, bool is_new)> known_for;
    std::function<Bytes(const net::Path& but_for)> neighbour_lists;
    std::function<void(DeviceId, bool dead)> on_disk_state;
    /// A vehicle has left an entry here. See `Request::lead`.
    std::function<void(const Place&, std::optional<DeviceId> lead)> on_handed_over;
    /// See `Request::still_owed`.
    std::function<void(const LogId&, const RangeSet&)> on_still_owed;
    /// See `Statement::spread`.
    std::function<RangeSet(const LogId&)> spread;
    /// See `Clearance::confirm_for_a_vehicle`.
    std::function<void(const Place&, std::function<void(RangeSet spread)> then)> confirm;
  };

  Holder(Context& context, LogStore& store, Pruner& pruner, net::Forwarder& forwarder, Events events)
      : context_(context),
        store_(store),
        pruner_(pruner),
        forwarder_(forwarder),
        events_(std::move(events)) {}

  void on_request(net::Packet packet, Uptime woke);

  /// The entries turned away for lack of room, and whether one was in the last minute.
  [[nodiscard]] std::uint64_t declined() const { return declined_; }
  [[nodiscard]] bool is_declining() const { return context_.now < declining_until_; }
  /// About how many neighbours have lately asked for receipts.
  [[nodiscard]] int rivals() const;

 private:
  /// A request in hand. It is answered once nothing holds it up.
  struct Task : RequestReader::Opened {
    net::Packet packet;
    std::size_t holds = 1;
    bool no_room = false;
    bool disk_fails = false;
    bool busy = false;
    std::optional<Receipt> receipt;
    bool stored_receipt = false;  ///< It was signed for an earlier request.
    std::optional<std::uint64_t> proof;
    std::optional<RangeSet> just_proved;  ///< The far copies that have been, for a vehicle's client.
    Thread thread;
    BatchWriter supplied;
  };
  using TaskPtr = std::shared_ptr<Task>;

  /// A disk that fails keeps trying, and the issuer tells any new start again.
  void await_sync(const TaskPtr& task);
  void keep_unless_held(const TaskPtr& task, const StoredEntry& entry);
  void keep(const TaskPtr& task, const StoredEntry& entry, bool fork);
  Receipt sign_for(const OpenedEntry& open);
  void free(const TaskPtr& task);
  void supply(const TaskPtr& task);
  void prove(const TaskPtr& task);
  void release(const TaskPtr& task);
  [[nodiscard]] LogHolding holding(const LogId& log) const;
  [[nodiscard]] Statement inventory(const Place& from) const;
  [[nodiscard]] Statement state(const Task& task) const;

  Context& context_;
  LogStore& store_;
  Pruner& pruner_;
  net::Forwarder& forwarder_;
  Events events_;
  RequestReader reader_{context_, forwarder_, 64};
  std::multiset<DeviceId> in_hand_;  ///< By payer.
  std::vector<std::pair<LogId, Seq>> looking_up_;
  std::vector<std::pair<DeviceId, Uptime>> askers_;  ///< For receipts, most recent last.
  std::uint64_t declined_ = 0;
  Uptime declining_until_;
};

}  // namespace meshtime
