// Gets an entry onto two neighbours' disks, and their receipts back.
#pragma once

#include <functional>
#include <map>

#include "device/lineage/copy_reply.h"
#include "device/lineage/holder_table.h"
#include "device/lineage/last_entries.h"
#include "device/lineage/transfer_sender.h"

namespace meshtime {

/// What became of an attempt to copy an entry.
struct Copied {
  std::vector<Receipt> receipts;
  /// Neighbours that might hold it are heard, but have not signed. Otherwise nobody is left to wait for.
  bool in_doubt = false;
};

/// It asks the two neighbours that are least likely to share an accident with this device, and turns to
/// nearer ones as those fail to answer.
class CopySender {
 public:
  /// If all but one of the neighbours have answered, that one is waited for this long.
  static constexpr Nanos kMuteAfter = 8 * kSecond;

  using Settled = std::function<void(Copied copied)>;

  CopySender(Context& context, HolderTable& holders, TransferSender& transfers)
      : context_(context), holders_(holders), transfers_(transfers) {}

  /// `receipts` are those that the entry already has. `done` is called once, and never from within this.
  void start(OpenedEntry entry, std::vector<Receipt> receipts, bool urgent, Settled done);
  /// The neighbours in reach that have not lately said that they have no room.
  [[nodiscard]] std::vector<const HolderTable::Holder*> willing() const;

  /// Gives up the entries that have waited for `kInDoubtAfter`.
  void on_timer();
  [[nodiscard]] Counter next_timer() const;

 private:
  struct Flight {
    OpenedEntry open;
    std::vector<Receipt> receipts;
    Settled done;
    Counter started;
    Wants sent = 0;
    std::vector<DeviceId> answered;  ///< With a receipt, or a refusal.
  };
  using Candidates = std::vector<const HolderTable::Holder*>;

  std::vector<DeviceId> choose(Serial serial);
  [[nodiscard]] Candidates candidates(const Flight& flight) const;
  /// Takes the best of the candidates out of them, as a partner for a holder with these surroundings.
  const HolderTable::Holder* take_best(Serial serial, Candidates& candidates,
                                       HolderTable::Surroundings others);
  /// Whether another holder is needed, or two that may still answer lie much better than the two that have
  /// signed.
  bool wants_more(Serial serial, const Candidates& candidates);
  void keep_best(std::vector<Receipt>& receipts) const;
  bool is_mute(Serial serial, const HolderTable::Holder& holder);
  [[nodiscard]] Wants likely_lacking(const Flight& flight, DeviceId holder) const;
  void add(Serial serial, Wants wants);
  void on_reply(Serial serial, DeviceId from, ByteView bytes);
  void settle(Serial serial, bool in_doubt);

  Context& context_;
  HolderTable& holders_;
  TransferSender& transfers_;
  std::map<Serial, Flight> flights_;
  LastEntries last_signed_;
};

}  // namespace meshtime
