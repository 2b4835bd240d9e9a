// An entry in the form that is stored and sent.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "device/record/layout.h"
#include "device/record/packed.h"
#include "device/record/receipt.h"

namespace meshtime {

/// Two, because one neighbour may lie.
inline constexpr std::size_t kWantedReceipts = 2;

struct PackedEntry {
  LogId log;
  Seq seq = 0;
  Digest hash{};
  Blob packed;
  std::vector<Blob> blobs;  ///< Its terms, then its parts.
};

/// An entry, with the forms from which its records are made.
struct OpenedEntry {
  PackedEntry parcel;
  Entry entry;
  Bytes payload;
};

/// An entry with the receipts that are known for it.
struct StoredEntry : OpenedEntry {
  std::vector<Receipt> receipts;
};

/// They tell apart two entries for one place.
using EntrySignatures = std::set<std::pair<Seq, Signature>>;
/// Those of the entries and forks among the rows of one log.
EntrySignatures signatures_in(const std::vector<Row>& rows);

enum class Check : std::uint8_t { signature, none };

Blob make_blob(Bytes bytes, const Scheme& scheme);
const Blob* find_blob(const std::vector<Blob>& blobs, const Tag& tag);

/// Absent unless the entry is well formed and signed by its issuer, with any key that it has held.
std::optional<OpenedEntry> open_entry(Blob packed, std::vector<Blob> blobs, const Roster& roster,
                                      Check check = Check::signature);

}  // namespace meshtime
