#include "device/record/archive_rows.h"

namespace meshtime {

std::vector<Blob> blobs_of(const Entry& entry, const Scheme& scheme) {
  const auto terms = std::make_shared<const Bytes>(pack_terms(entry.terms));
  std::vector<Blob> blobs{{tag_of(*terms, scheme), terms}};
  for (const SharedBytes& part : entry.parts) blobs.push_back({tag_of(*part, scheme), part});
  return blobs;
}

Bytes archived_receipt_key(const Receipt& receipt) {
  Writer key;
  key.raw(receipt_key(receipt));
  // From version 3, one signature may cover two receipts for one entry.
  receipt.version < 3 ? key.raw(ByteView(receipt.signature).first(sizeof(Tag)))
                      : key.raw(tag_of(encode_receipt(receipt), ed25519()));
  return key.take();
}

}  // namespace meshtime
