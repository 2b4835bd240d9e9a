// What an archive's rows need beyond a device's own layout.
#pragma once

#include "device/record/layout.h"

namespace meshtime {

/// The entry's packed terms, then its parts.
std::vector<Blob> blobs_of(const Entry& entry, const Scheme& scheme);
/// A holder may sign again for the same entry, as after a restart, and the earlier receipt must stay.
Bytes archived_receipt_key(const Receipt& receipt);

}  // namespace meshtime
