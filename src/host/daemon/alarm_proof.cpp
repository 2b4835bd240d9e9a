#include "host/daemon/alarm_proof.h"

#include <algorithm>

#include "device/record/archive_rows.h"

namespace meshtime {
namespace {

Bytes joined(ByteView packed, const std::vector<Blob>& blobs) {
  Writer out;
  out.sized(packed);
  for (const Blob& blob : blobs) out.sized(*blob.bytes);
  return out.take();
}

/// Empty unless the row is an urgent entry.
Bytes proof_in(const Row& row, const ArchiveBatch& batch) {
  const std::optional<RowPlace> place = parse_place(row.key);
  const auto head = place && place->kind != RowPlace::Kind::receipt ? peek_packed(row.value) : std::nullopt;
  if (!head) return {};
  std::vector<Blob> blobs;
  for (const Tag& tag : head->tags) {
    const auto blob = std::ranges::find(batch.rows, blob_key(head->log, head->seq, tag), &Row::key);
    if (blob == batch.rows.end()) return {};
    blobs.push_back({tag, std::make_shared<const Bytes>(blob->value)});
  }
  const std::optional<Entry> entry = unpack_entry(row.value, blobs);
  if (!entry || !entry->is_urgent()) return {};
  return joined(row.value, blobs);
}

}  // namespace

Bytes alarm_proof(const Entry& entry, const Scheme& scheme) {
  const std::vector<Blob> blobs = blobs_of(entry, scheme);
  return joined(pack_entry(entry, blobs), blobs);
}

std::vector<Bytes> alarm_proofs_in(const ArchiveBatch& batch) {
  std::vector<Bytes> proofs;
  if (batch.log.stream != Stream::stamps) return proofs;
  for (const Row& row : batch.rows) {
    if (Bytes proof = proof_in(row, batch); !proof.empty()) proofs.push_back(std::move(proof));
  }
  return proofs;
}

std::shared_ptr<const Entry> open_alarm_proof(ByteView proof, const Roster& roster) {
  Reader in(proof);
  const auto next = [&] {
    const ByteView bytes = in.sized();
    return make_blob(Bytes(bytes.begin(), bytes.end()), roster.scheme());
  };
  Blob packed = next();
  std::vector<Blob> blobs;
  while (!in.rest().empty() && blobs.size() <= kMaxParts) blobs.push_back(next());
  auto opened = in.done() ? open_entry(std::move(packed), std::move(blobs), roster) : std::nullopt;
  return opened ? std::make_shared<const Entry>(std::move(opened->entry)) : nullptr;
}

}  // namespace meshtime
