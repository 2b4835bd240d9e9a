#include "device/log/stamps/log_writer.h"

#include "device/record/record.h"

namespace meshtime {

OpenedEntry LogWriter::seal(Entry entry, const std::vector<Blob>& parts) {
  entry.log = log_;
  entry.seq = size_++;
  entry.previous = head_;
  entry.terms = terms_of(context_.roster());
  std::vector<Blob> blobs{context_.terms()};
  for (const Blob& part : parts) {
    blobs.push_back(part);
    entry.parts.push_back(part.bytes);
  }
  Bytes payload = encode_payload(entry);
  entry.signature = context_.sign(signed_bytes(log_.device, payload));
  head_ = entry_hash(payload, context_.scheme());
  Blob packed = make_blob(pack_entry(entry, blobs), context_.scheme());
  PackedEntry parcel{log_, entry.seq, head_, std::move(packed), std::move(blobs)};
  return {std::move(parcel), std::move(entry), std::move(payload)};
}

}  // namespace meshtime
