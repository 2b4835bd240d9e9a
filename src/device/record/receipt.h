// What others sign about a log: a neighbour's receipt for a copy, and an archive's acknowledgement.
#pragma once

#include <optional>

#include "common/base/time.h"
#include "device/record/ids.h"
#include "device/roster/roster.h"

namespace meshtime {

/// The holder had the whole entry, evidence included, at an instant in `interval`. It sent this only once the
/// entry was on its disk. As entries are linked, it also dates every earlier entry of the log.
struct Receipt {
  LogId log;
  Seq seq = 0;
  Digest hash{};  ///< The entry's.
  DeviceId holder = 0;
  std::optional<Interval<MeshTime>> interval;  ///< The holder's own; absent if it was unsynchronized.
  Signature signature{};

  friend bool operator==(const Receipt&, const Receipt&) = default;
};

/// A collector has the entries `first` to `end` - 1 of a log safe in its archive, so devices may free them.
struct Acknowledgement {
  LogId log;
  Seq first = 0;
  Seq end = 0;
  DeviceId collector = 0;
  Signature signature{};
};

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

/// The holder and its interval, which is all that an issuer lacks of a receipt but the signature.
void write_witness(Writer& out, const Receipt& receipt);
void read_witness(Reader& in, Receipt& receipt);

}  // namespace meshtime
