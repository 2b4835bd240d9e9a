// What a neighbour replies when it is asked to hold an entry.
#pragma once

#include <variant>

#include "device/lineage/batch.h"

namespace meshtime {

struct Lacks {
  Wants wants = 0;
};

/// Signed, as it lets a stamp be issued with fewer copies.
struct NoRoom {
  Signature signature{};
};

/// The receipt is short: see `complete_receipt`.
using CopyReply = std::variant<Receipt, Lacks, NoRoom>;

/// What the signature of `NoRoom` covers.
Bytes no_room_text(const Tag& entry);
Bytes encode_copy_reply(const CopyReply& reply);
std::optional<CopyReply> decode_copy_reply(ByteView bytes);

}  // namespace meshtime
