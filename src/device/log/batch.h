// Entries as they travel: each with its receipts, and with whatever the receiver may not know of it.
#pragma once

#include <functional>

#include "device/log/packed_entry.h"

namespace meshtime {

inline constexpr std::size_t kWantedReceipts = 2;

/// The things that can be sent of an entry, as a set. Bit N below these stands for its Nth blob.
using Wants = std::uint32_t;
inline constexpr Wants kWantsLink = Wants{1} << (kMaxParts + 1);  ///< Its boot, and the hash before it.
inline constexpr Wants kWantsPacked = kWantsLink << 1U;           ///< The packed form, in place of the brief.
inline constexpr Wants kWantsBrief = kWantsLink << 2U;

/// The last entry that one device has had from another. The next needs no link, nor any of these blobs.
struct LastEntry {
  LogId log;
  Seq seq = 0;
  Digest hash{};
  std::vector<Blob> blobs;
};

LastEntry as_last(const PackedEntry& entry);
/// What the receiver cannot know of `entry` from `last`.
Wants news_in(const PackedEntry& entry, const std::optional<LastEntry>& last);

/// Appends these things, with up to `kWantedReceipts` receipts. Returns what it wrote, which is the packed
/// form if the entry has no brief one.
Wants write_entry(Writer& out, const OpenedEntry& open, Wants wants, const std::vector<Receipt>& receipts,
                  const Roster& roster);

/// Builds a batch, in which nothing is said twice.
class BatchWriter {
 public:
  using IsKnown = std::function<bool(const Blob& blob)>;

  /// A `plain` batch can be read by a device with another roster. Blobs that are `known` are left out.
  explicit BatchWriter(bool plain, IsKnown known = {}) : plain_(plain), known_(std::move(known)) {}

  void add(const OpenedEntry& open, const std::vector<Receipt>& receipts, const Roster& roster);
  [[nodiscard]] ByteView bytes() const { return out_.view(); }

 private:
  bool plain_;
  IsKnown known_;
  Writer out_;
  std::optional<LastEntry> last_;  ///< With every blob so far.
};

struct ReceivedEntry {
  /// Whole, and signed by the issuer. Its receipts are not verified.
  std::optional<StoredEntry> entry;
  Wants wants = 0;  ///< If there is no entry: what might help.
};

using FindBlob = std::function<std::optional<Blob>(const Tag& tag)>;

/// Takes untrusted bytes. `find` is asked for blobs that are neither in the batch nor in `last`. Empty if the
/// batch is malformed.
std::vector<ReceivedEntry> read_batch(ByteView batch, DeviceId issuer, std::optional<LastEntry> last,
                                      const FindBlob& find, const Roster& roster);

/// A receipt without what its entry says.
void write_short_receipt(Writer& out, const Receipt& receipt);
Receipt read_short_receipt(Reader& in);
Receipt complete_receipt(Receipt receipt, const PackedEntry& entry);

}  // namespace meshtime
