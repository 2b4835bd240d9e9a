#include "device/uplink/batch.h"

#include <algorithm>

#include "device/lineage/packed_entry.h"
#include "device/record/brief.h"
#include "device/record/layout.h"

namespace meshtime::uplink {
namespace {

constexpr std::size_t kMaxReceipts = 8;
constexpr std::size_t kMaxEntries = 256;

enum class Form : std::uint8_t { brief, packed };

class BatchReader {
 public:
  BatchReader(ByteView bytes, const Roster& roster) : in_(bytes), roster_(roster) {}

  std::optional<OpenedBatch> read() {
    BatchHead& head = batch_.head;
    head = {read_log_id(in_), in_.varint(kMaxSeq), read_acknowledgements(in_)};
    const ByteView short_form = in_.sized();
    const auto checkpoint = short_form.empty() ? std::nullopt : decode_checkpoint(short_form);
    if (checkpoint && checkpoint->log == head.log && verify_checkpoint(*checkpoint, roster_))
      batch_.rows.push_back({log_key(Table::checkpoints, head.log), encode_checkpoint(*checkpoint)});
    for (batch_.end = head.first; !in_.rest().empty(); ++batch_.end) {
      const bool brief = static_cast<Form>(in_.varint(1)) == Form::brief;
      const std::optional<OpenedEntry> opened = brief ? read_brief_form() : read_packed_form();
      if (!opened || opened->entry.log != head.log || opened->entry.seq != batch_.end ||
          batch_.end - head.first >= kMaxEntries) {
        return std::nullopt;
      }
      keep(opened->parcel);
    }
    return in_.ok() ? std::optional(std::move(batch_)) : std::nullopt;
  }

 private:
  std::optional<OpenedEntry> read_brief_form() {
    std::optional<Brief> brief = read_brief(in_.sized(), batch_.head.log.device);
    if (!brief) return std::nullopt;
    brief->entry.log = batch_.head.log;
    if (brief->omitted.previous) brief->entry.previous = previous_;
    for (std::size_t i = 0; i < brief->entry.parts.size(); ++i) {
      const Blob* known = brief->entry.parts[i] ? nullptr : find_blob(blobs_, brief->tags[i]);
      if (known != nullptr) brief->entry.parts[i] = known->bytes;
    }
    const std::optional<Entry> entry = complete(std::move(*brief), roster_);
    if (!entry) return std::nullopt;
    const Scheme& scheme = roster_.scheme();
    std::vector<Blob> blobs{make_blob(pack_terms(entry->terms), scheme)};
    for (const SharedBytes& part : entry->parts) blobs.push_back({tag_of(*part, scheme), part});
    return open_entry(make_blob(pack_entry(*entry, blobs), scheme), blobs, roster_);
  }

  std::optional<OpenedEntry> read_packed_form() {
    const ByteView packed = in_.sized();
    const std::optional<PackedHead> head = peek_packed(packed);
    if (!head) return std::nullopt;
    std::vector<Blob> blobs;
    for (const Tag& tag : head->tags) {
      const ByteView bytes = in_.sized();
      const Blob* known = find_blob(blobs_, tag);
      if (bytes.empty() && known == nullptr) return std::nullopt;
      blobs.push_back(bytes.empty() ? *known : make_blob({bytes.begin(), bytes.end()}, roster_.scheme()));
      if (blobs.back().tag != tag) return std::nullopt;
    }
    return open_entry(make_blob({packed.begin(), packed.end()}, roster_.scheme()), std::move(blobs), roster_);
  }

  /// Adds the entry's rows, and those of the receipts that follow it.
  void keep(const PackedEntry& entry) {
    previous_ = entry.hash;
    batch_.rows.push_back({entry_key(entry.log, entry.seq), *entry.packed.bytes});
    for (const Blob& blob : entry.blobs) {
      if (find_blob(blobs_, blob.tag) == nullptr) blobs_.push_back(blob);
      Bytes key = blob_key(entry.log, entry.seq, blob.tag);
      if (std::none_of(batch_.rows.begin(), batch_.rows.end(),
                       [&](const Row& row) { return row.key == key; }))
        batch_.rows.push_back({std::move(key), *blob.bytes});
    }
    for (std::uint64_t left = in_.varint(kMaxReceipts); left > 0; --left) {
      Receipt receipt{.log = entry.log, .seq = entry.seq, .hash = entry.hash};
      read_witness(in_, receipt);
      receipt.signature = in_.array<64>();
      if (in_.ok() && verify_receipt(receipt, roster_))
        batch_.rows.push_back({receipt_key(receipt), encode_receipt(receipt)});
    }
  }

  Reader in_;
  const Roster& roster_;
  OpenedBatch batch_;
  std::vector<Blob> blobs_;
  Digest previous_{};
};

}  // namespace

BatchWriter::BatchWriter(const BatchHead& head, const Roster& roster) : roster_(roster) {
  write_log_id(out_, head.log);
  out_.varint(head.first);
  write_acknowledgements(out_, head.acknowledgements);
  out_.sized(head.checkpoint);
}

bool BatchWriter::add(ByteView packed, std::span<const Blob> blobs, std::span<const Receipt> receipts,
                      std::size_t limit) {
  const std::optional<Entry> entry = unpack_entry(packed, blobs);
  if (!entry) return false;
  const auto is_sent = [&](const Blob& blob) {
    return std::find(sent_.begin(), sent_.end(), blob.tag) != sent_.end();
  };
  Omitted omitted{.boot = true, .previous = !empty_};
  for (std::size_t part = 0; part + 1 < blobs.size(); ++part)
    omitted.parts |= static_cast<std::uint16_t>(is_sent(blobs[part + 1]) ? 1U << part : 0U);
  Writer item;
  const std::optional<Bytes> brief = write_brief(*entry, omitted, roster_);
  item.byte(static_cast<std::uint8_t>(brief ? Form::brief : Form::packed));
  item.sized(brief ? ByteView(*brief) : packed);
  for (const Blob& blob : brief ? std::span<const Blob>() : blobs)
    item.sized(is_sent(blob) ? ByteView() : *blob.bytes);
  receipts = receipts.first(std::min(receipts.size(), kMaxReceipts));
  item.varint(receipts.size());
  for (const Receipt& receipt : receipts) {
    write_witness(item, receipt);
    item.raw(receipt.signature);
  }
  if (out_.view().size() + item.view().size() > limit) return false;
  out_.raw(item.view());
  for (const Blob& blob : blobs) sent_.push_back(blob.tag);
  empty_ = false;
  return true;
}

std::optional<OpenedBatch> open_batch(ByteView bytes, const Roster& roster) {
  return BatchReader(bytes, roster).read();
}

}  // namespace meshtime::uplink
