#include "device/log/store/packed_entry.h"

#include "device/record/record.h"

namespace meshtime {

EntrySignatures signatures_in(const std::vector<Row>& rows) {
  EntrySignatures signatures;
  for (const Row& row : rows) {
    const std::optional<RowPlace> place = parse_place(row.key);
    const auto head = place && place->kind != RowPlace::Kind::receipt ? peek_packed(row.value) : std::nullopt;
    if (head) signatures.emplace(place->seq, head->signature);
  }
  return signatures;
}

Blob make_blob(Bytes bytes, const Scheme& scheme) {
  const Tag tag = tag_of(bytes, scheme);
  return {tag, std::make_shared<const Bytes>(std::move(bytes))};
}

const Blob* find_blob(const std::vector<Blob>& blobs, const Tag& tag) {
  const auto found =
      std::find_if(blobs.begin(), blobs.end(), [&](const Blob& blob) { return blob.tag == tag; });
  return found == blobs.end() ? nullptr : &*found;
}

std::optional<OpenedEntry> open_entry(Blob packed, std::vector<Blob> blobs, const Roster& roster,
                                      Check check) {
  auto entry = unpack_entry(*packed.bytes, blobs);
  if (!entry) return std::nullopt;
  Bytes payload = encode_payload(*entry);
  const DeviceId issuer = entry->log.device;
  if (check == Check::signature &&
      !roster.verify_past(issuer, signed_bytes(issuer, payload), entry->signature))
    return std::nullopt;
  name_timescales(*entry, roster);
  PackedEntry parcel{entry->log, entry->seq, entry_hash(payload, roster.scheme()), std::move(packed),
                     std::move(blobs)};
  return OpenedEntry{std::move(parcel), std::move(*entry), std::move(payload)};
}

}  // namespace meshtime
