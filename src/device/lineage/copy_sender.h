// Gets an entry onto two neighbours' disks, and their receipts back.
#pragma once

#include <functional>
#include <list>

#include "device/lineage/holder_table.h"

namespace meshtime {

inline constexpr std::size_t kWantedReceipts = 2;

/// An entry is broadcast once, and every neighbour keeps it for a moment. So a holder that misses it, or
/// whose receipt is lost, is replaced by a few bytes that ask another. Only what a holder says it lacks is
/// sent again.
class CopySender {
 public:
  /// How long neighbours that are in reach are waited for.
  static constexpr Nanos kGiveUpAfter = 8 * kSecond;

  /// Called once, with two receipts, or with fewer when nobody is left to wait for.
  using Settled = std::function<void(std::vector<Receipt> receipts)>;

  CopySender(Context& context, HolderTable& holders) : context_(context), holders_(holders) {}

  /// `receipts` are those that the entry already has. `done` is never called from within this.
  void start(PackedEntry parcel, std::vector<Receipt> receipts, Settled done);

  void on_receipt(const ReceiptItem& item);
  void on_need(const NeedItem& item);
  void on_decline(const SignedItem& letter);
  void on_timer();
  [[nodiscard]] Counter next_timer() const;

 private:
  struct Asked {
    DeviceId device = 0;
    int times = 0;
    bool awaited = false;       ///< Asked in this round, and not yet heard from.
    Counter expected;           ///< When its receipt would come if disks and air took no time.
    std::uint32_t lacking = 0;  ///< As it last said, unless that has since been sent.
  };
  struct Flight {
    PackedEntry parcel;
    std::vector<Receipt> receipts;
    Settled done;
    Counter started;
    Counter due;
    int round = 0;
    int open_calls = 0;       ///< Rounds in which anybody was asked.
    std::uint32_t fresh = 0;  ///< What the first round sent, in the form of `NeedItem::lacking`.
    std::vector<Asked> asked;
  };
  using Flights = std::list<Flight>;

  void advance(Flights::iterator flight);
  std::vector<DeviceId> choose(Flight& flight);
  std::uint32_t first_blobs(const PackedEntry& parcel);
  void ask(Flight& flight, const std::vector<DeviceId>& chosen);
  [[nodiscard]] Nanos patience(const Flight& flight, std::size_t asked);
  void settle(Flights::iterator flight);
  void heard_from(Flight& flight, Asked& asked) const;
  static Asked& asked_of(Flight& flight, DeviceId device);

  Context& context_;
  HolderTable& holders_;
  Flights flights_;
  std::vector<Blob> last_sent_;  ///< The blobs of the last entry sent, which neighbours still have.
  Counter next_open_call_;
  Nanos delay_ = 3 * kMillisecond;   ///< The usual lateness of a receipt,
  Nanos spread_ = kMillisecond / 2;  ///< and how much that varies.
};

/// The air time set aside for each holder's receipt, so that holders that cannot hear each other do not
/// collide.
constexpr Nanos receipt_slot(const Ratings& ratings) {
  return ratings.bit_rate == 0 ? 0 : ratings.air_time(90) + 200 * kMicrosecond;
}

}  // namespace meshtime
