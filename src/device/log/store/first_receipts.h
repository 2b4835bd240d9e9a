// Which of an entry's receipts date it best.
#pragma once

#include "device/log/store/packed_entry.h"
#include "device/record/layout.h"

namespace meshtime {

/// Those of one place. A message takes only the first few, so the earliest come first.
std::vector<Receipt> receipts_in(const std::vector<Row>& rows, Seq seq);
/// Whether a receipt adds to those that a disk has. A holder's first is its best, unless that dates nothing.
bool adds_to(const std::vector<Receipt>& had, const Receipt& receipt);
/// Whether one of these is earlier than the second that a disk has.
bool betters(const std::vector<Receipt>& had, const std::vector<Receipt>& receipts);

}  // namespace meshtime
