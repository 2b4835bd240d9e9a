// Sends the device's entries, in batches, to a holder so far away that one fall cannot bury every copy.
#pragma once

#include <list>

#include "device/lineage/copy_receiver.h"
#include "device/lineage/copy_tracker.h"
#include "device/lineage/router.h"

namespace meshtime {

/// If the way ends short of `kDistance`, the batch also goes the other way.
class FarCopier {
 public:
  /// In quarters of the range: five hops, of which two may be short. A first holder lies one more the other
  /// way, and where the tunnel ends sooner than that, the first hop counts for as much less.
  static constexpr std::size_t kDistance = 18;

  FarCopier(Context& context, LogStore& store, CopyTracker& tracker, Router& router, HolderTable& holders,
            std::function<Checkpoint()> sign_checkpoint)
      : context_(context),
        store_(store),
        tracker_(tracker),
        router_(router),
        holders_(holders),
        sign_checkpoint_(std::move(sign_checkpoint)) {}

  /// There may be new entries to send.
  void wake();
  void delay_until(Counter until) { delayed_until_ = until; }
  /// How many entries are owed a far copy; none where every device in reach hears the same ones.
  [[nodiscard]] std::uint64_t backlog() const;

  void on_timer();
  [[nodiscard]] Counter next_timer() const {
    return filling_ || batches_.size() >= window_ ? Counter::never() : std::max(due_, delayed_until_);
  }

 private:
  struct Batch {
    BatchWriter entries;
    std::vector<std::pair<LogId, Seq>> places;
    Bytes request;
    Counter sent;
    bool went_one_way = false;
    bool lopsided = false;  ///< Some entry may have no first holder well behind, so it must go further.
  };
  using Batches = std::list<Batch>;

  [[nodiscard]] std::optional<std::pair<LogId, Seq>> next_owed() const;
  [[nodiscard]] bool is_lopsided(const std::vector<Receipt>& receipts) const;
  void fill();
  void seal(bool more_owed);
  void send(Batches::iterator batch);
  void on_reply(Batches::iterator batch, const Route& route, ByteView reply);
  /// How far short of `kDistance` the batch was kept. Absent unless the reply proves that it was.
  [[nodiscard]] std::optional<std::size_t> shortfall(const Batch& batch, const Route& route,
                                                     ByteView reply) const;
  void turn_round();

  Context& context_;
  LogStore& store_;
  CopyTracker& tracker_;
  Router& router_;
  HolderTable& holders_;
  std::function<Checkpoint()> sign_checkpoint_;
  Batches batches_;
  bool filling_ = false;  ///< The last batch.
  Counter due_ = Counter::never();
  Counter rest_until_;
  Counter delayed_until_;
  HolderTable::Surroundings avoided_ = HolderTable::kAllRound;  ///< The side that led nowhere.
  DeviceId last_first_hop_ = 0;
  std::uint8_t detour_ = 0;
  std::size_t window_ = 1;  ///< Batches that may be out at once.
  Nanos round_trip_ = 0;    ///< Of the last batch.
  int failures_ = 0;        ///< In a row.
};

/// The far holder's side: keeps the batch in a request, and signs for it and for the way that it came.
void keep_far_copies(Context& context, CopyReceiver& receiver, const std::vector<DeviceId>& path,
                     std::size_t short_by, ByteView request, std::function<void(Bytes reply)> respond);

}  // namespace meshtime
