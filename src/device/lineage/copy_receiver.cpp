#include "device/lineage/copy_receiver.h"

#include <algorithm>

#include "device/lineage/copy_sender.h"
#include "device/record/testimony.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxWorking = 64;
constexpr std::ptrdiff_t kMaxWorkingEach = 12;
constexpr std::size_t kMaxLatelySigned = 16;
constexpr std::size_t kMaxRationed = 64;
constexpr std::size_t kMaxRowsAtPlace = 16;

std::size_t size_of(const PackedEntry& parcel) {
  std::size_t bytes = parcel.packed.bytes->size();
  for (const Blob& blob : parcel.blobs) bytes += blob.bytes->size();
  return bytes;
}

}  // namespace

bool CopyReceiver::may_repeat(DeviceId issuer) {
  if (repeats_.size() >= kMaxRationed && !repeats_.contains(issuer)) repeats_.erase(repeats_.begin());
  return repeats_.try_emplace(issuer, 10 * kMillisecond, 32).first->second.take(context_.now);
}

void CopyReceiver::on_ask(const AskItem& ask) {
  const auto named = std::find(ask.holders.begin(), ask.holders.end(), context_.self());
  if ((named == ask.holders.end() && !ask.holders.empty()) || !context_.is_peer(ask.issuer)) return;
  const Nanos rank = ask.holders.empty() ? context_.random.below(kMaxAsked) : named - ask.holders.begin();
  Request request{ask.issuer, ask.entry, rank * receipt_slot(context_.ratings())};

  const auto same = [&](const auto& other) { return other.entry == ask.entry; };
  if (const auto old = std::find_if(lately_signed_.begin(), lately_signed_.end(), same);
      old != lately_signed_.end()) {
    if (may_repeat(ask.issuer)) send_receipt(request, old->receipt);
    return;
  }
  const auto of_issuer = [&](const Request& other) { return other.issuer == ask.issuer; };
  if (working_.size() >= kMaxWorking || std::any_of(working_.begin(), working_.end(), same) ||
      std::count_if(working_.begin(), working_.end(), of_issuer) >= kMaxWorkingEach) {
    return;
  }
  if (!context_.disk.failure(context_.now).empty()) return decline(request);

  BlobCache::Gathered found = cache_.gather(ask.issuer, ask.entry);
  if (found.lacking != 0) {
    if (!may_repeat(ask.issuer)) return;
    return context_.air.answer(NeedItem{shorten(ask.entry), context_.self(), found.lacking},
                               context_.now + request.turn / 3);
  }
  const LogId& log = found.head.log;
  if (log.device != ask.issuer || log.stream != Stream::stamps) return;
  auto open = open_entry(std::move(found.packed), std::move(found.blobs), context_.roster());
  if (!open) return cache_.drop(ask.issuer, ask.entry);
  request.seq = open->parcel.seq;
  const auto answer_for = [&](Counter reading) {
    return context_.head_confirmed ? context_.time.answer_for({log.device, log.boot}, reading) : std::nullopt;
  };
  const Answer now = context_.time.answer(context_.now);
  request.receipt = testify(open->entry, open->parcel.hash, context_.self(),
                            context_.head_confirmed ? now : withheld(now), answer_for);
  store_unless_held(request, std::move(open->parcel));
}

void CopyReceiver::store_unless_held(const Request& request, PackedEntry parcel) {
  const LogState* state = store_.find(parcel.log);
  if (state == nullptr || parcel.seq >= state->end) return store(request, parcel, false);
  if (!may_repeat(request.issuer)) return;

  // A late copy, a replay or a fork. A replay must cost no space, and a fork must not replace the first
  // entry.
  working_.push_back(request);
  const KeyRange place = place_range(parcel.log, parcel.seq, parcel.seq + 1, kMaxRowsAtPlace);
  context_.disk.read({place}, [this, request, parcel = std::move(parcel)](DiskResult& result) {
    finish(request);
    if (!result.error.empty() || result.rows.empty() || result.rows[0].size() == kMaxRowsAtPlace) {
      return decline(request);
    }
    for (const Row& row : result.rows[0]) {
      const bool is_receipt = parse_place(row.key).value_or(RowPlace{}).kind == RowPlace::Kind::receipt;
      const auto receipt = is_receipt ? decode_receipt(row.value) : std::nullopt;
      if (receipt && receipt->hash == parcel.hash) return send_receipt(request, *receipt);
    }
    const auto rival = [&](const Request& other) {
      return other.issuer == request.issuer && other.seq == request.seq;
    };
    store(request, parcel, !result.rows[0].empty() || std::any_of(working_.begin(), working_.end(), rival));
  });
}

void CopyReceiver::store(const Request& request, const PackedEntry& parcel, bool fork) {
  if (store_.is_freeing(parcel.log)) return;
  if (!store_.has_room(parcel.log, size_of(parcel))) return decline(request);
  Receipt receipt = request.receipt;
  receipt.signature = context_.sign(signed_bytes(receipt));

  working_.push_back(request);
  store_.put(parcel, fork, {{receipt_key(receipt), encode_receipt(receipt)}},
             [this, request, receipt](DiskResult& result) {
               finish(request);
               if (!result.error.empty()) return decline(request);
               if (lately_signed_.size() == kMaxLatelySigned) lately_signed_.erase(lately_signed_.begin());
               lately_signed_.push_back({request.entry, receipt});
               send_receipt(request, receipt);
             });
}

void CopyReceiver::finish(const Request& request) {
  std::erase_if(working_, [&](const Request& other) { return other.entry == request.entry; });
}

void CopyReceiver::send_receipt(const Request& request, const Receipt& receipt) {
  context_.air.answer(ReceiptItem{shorten(request.entry), receipt}, context_.now + request.turn);
}

void CopyReceiver::decline(const Request& request) {
  if (!may_repeat(request.issuer)) return;
  context_.air.answer(context_.letter(SignedItem::Kind::decline, request.issuer, request.entry),
                      context_.now + request.turn);
}

void CopyReceiver::on_checkpoint(const CheckpointItem& item) {
  const auto checkpoint = decode_checkpoint(item.bytes);
  const LogState* state = checkpoint ? store_.find(checkpoint->log) : nullptr;
  if (state == nullptr || checkpoint->size <= state->checkpoint || !checkpoints_.take(context_.now)) return;
  if (verify_checkpoint(*checkpoint, context_.roster())) store_.keep(*checkpoint);
}

}  // namespace meshtime
