// What others sign about a log: a neighbour's receipt for a copy, and an archive's acknowledgement.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "device/record/ids.h"
#include "device/roster/roster.h"

namespace meshtime {

inline constexpr std::uint8_t kReceiptVersion = 3;
/// What `write_witness` writes at most for a fitted receipt, so that it and its signature share a small
/// frame.
inline constexpr std::size_t kMaxWitnessBytes = 40;
inline constexpr std::int64_t kMaxGainPpm = 2'000;
inline constexpr Nanos kMaxReceiptMicros = Nanos{1} << 52U;
inline constexpr std::size_t kMaxLaterTestimonies = 15;

/// A holder's own bounds on the instant at which the issuer's counter had some reading.
struct ReadingBounds {
  std::optional<Interval<MeshTime>> interval;
  std::optional<Interval<MeshTime>> group_interval;  ///< In the group that the stamp names.
  std::optional<Interval<TrueTime>> true_interval;
  std::optional<Nanos> age;  ///< The holder had the entry at most this long after that instant.

  friend bool operator==(const ReadingBounds&, const ReadingBounds&) = default;
};

/// The holder had the whole entry, evidence included, at an instant in `interval`. It sent this only once the
/// entry was on its disk. As entries are linked, it also dates every earlier entry of the log.
///
/// A holder links its testimonies into a chain and signs the chain's end. So one signature proves a whole run
/// of them, and only that one need travel.
struct Receipt {
  LogId log;
  Seq seq = 0;
  Digest hash{};  ///< The entry's.
  DeviceId holder = 0;
  std::optional<Interval<MeshTime>> interval;  ///< The holder's own; absent if it was unsynchronized.
  Signature signature{};
  std::uint8_t version = kReceiptVersion;  ///< Version 1 has none of the fields below.
  std::uint32_t era = 0;                   ///< Of the holder's mesh time.
  /// For the entry's first stamp. `bounds_at_stamp` carries them to the others, at the rate below.
  ReadingBounds reading;
  std::int64_t gain_ppm = 0;
  // Version 2 has no chain.
  Digest before{};            ///< The chain's end before this testimony; zeros if this begins it.
  std::vector<Digest> later;  ///< The digests of those after it, up to the one that was signed.

  [[nodiscard]] bool is_for(const LogId& of, Seq place, const Digest& entry) const {
    return log == of && seq == place && hash == entry;
  }
  friend bool operator==(const Receipt&, const Receipt&) = default;
};

/// A collector has the entries `first` to `end` - 1 of a log safe in its archive, so devices may free them.
struct Acknowledgement {
  LogId log;
  Seq first = 0;
  Seq end = 0;
  DeviceId collector = 0;
  Signature signature{};
  Digest last{};  ///< The hash of entry `end` - 1, which fixes the rest. Zeros in version 1.
};

/// The receipt as it can be written: bounds rounded outward to microseconds, less any that do not fit.
Receipt fitted(Receipt receipt);

/// Of all that the holder says in it, whichever signature proves that.
Digest testimony_digest(const Receipt& receipt);
/// The chain's end just after this testimony, which is the `before` of one that extends it.
Digest chain_end(const Receipt& receipt);

/// What the signature covers.
Bytes signed_bytes(const Receipt& receipt);
Bytes signed_bytes(const Acknowledgement& acknowledgement);

/// Signed by its holder, with any key that it has held, and the holder is not the issuer.
bool verify_receipt(const Receipt& receipt, const Roster& roster);
/// Signed by a collector in good standing.
bool verify_acknowledgement(const Acknowledgement& acknowledgement, const Roster& roster);

Bytes encode_receipt(const Receipt& receipt);
Bytes encode_acknowledgement(const Acknowledgement& acknowledgement);
/// These check the form alone.
std::optional<Receipt> decode_receipt(ByteView bytes);
std::optional<Acknowledgement> decode_acknowledgement(ByteView bytes);

/// The file that lies beside a record.
Bytes encode_receipts(std::span<const Receipt> receipts);
std::optional<std::vector<Receipt>> decode_receipts(ByteView bytes);

/// The holder and its bounds.
void write_witness(Writer& out, const Receipt& receipt);
void read_witness(Reader& in, Receipt& receipt);

}  // namespace meshtime
