#include "device/lineage/copy_receiver.h"

#include <algorithm>

#include "device/record/testimony.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxLookingUp = 256;

}  // namespace

std::vector<ReceivedEntry> CopyReceiver::read(DeviceId issuer, ByteView batch,
                                              std::optional<LastEntry> last) {
  return read_batch(
      batch, issuer, std::move(last), [&](const Tag& tag) { return context_.find_common(tag); },
      context_.roster());
}

void CopyReceiver::on_copy(DeviceId issuer, ByteView batch, TransferReceiver::Respond respond) {
  auto received = read(issuer, batch, last_.of(issuer));
  if (received.empty()) return respond(std::nullopt);
  auto& [entry, wants] = received.back();
  if (wants != 0) return respond(encode_copy_reply(Lacks{wants}));
  if (!entry || entry->parcel.log.stream != Stream::stamps) return respond(std::nullopt);
  last_.set(issuer, entry->parcel);
  const Tag tag = entry->parcel.packed.tag;
  keep_unless_held(
      std::move(*entry), true,
      [this, tag, respond = std::move(respond)](Outcome outcome, const std::optional<Receipt>& receipt) {
        if (outcome == Outcome::no_room)
          return respond(encode_copy_reply(NoRoom{context_.sign(no_room_text(tag))}));
        respond(receipt ? std::optional(encode_copy_reply(*receipt)) : std::nullopt);
      });
}

void CopyReceiver::on_far_copies(DeviceId issuer, ByteView batch, std::function<void(bool kept)> done) {
  struct Tally {
    std::size_t left = 1;
    bool kept = true;
    std::function<void(bool kept)> done;
  };
  const auto tally = std::make_shared<Tally>(Tally{.done = std::move(done)});
  const auto count = [tally](Outcome outcome, const std::optional<Receipt>& /*receipt*/) {
    tally->kept = tally->kept && outcome == Outcome::kept;
    if (--tally->left == 0) tally->done(tally->kept);
  };
  auto entries = read(issuer, batch, std::nullopt);
  for (auto& [entry, wants] : entries) {
    if (!entry) return count(Outcome::busy, std::nullopt);
    ++tally->left;
    keep_unless_held(std::move(*entry), false, count);
  }
  count(entries.empty() ? Outcome::busy : Outcome::kept, std::nullopt);
}

/// A replay must cost no space, and a fork must not replace the first entry.
void CopyReceiver::keep_unless_held(StoredEntry entry, bool sign, Kept done) {
  const std::pair place(entry.parcel.log, entry.parcel.seq);
  const LogState* state = store_.find(place.first);
  if (state == nullptr || place.second >= state->end) return keep(entry, sign, false, std::move(done));
  if (looking_up_.size() == kMaxLookingUp || std::count(looking_up_.begin(), looking_up_.end(), place) > 0) {
    return done(Outcome::busy, std::nullopt);
  }
  looking_up_.push_back(place);
  const auto decide = [this, place, sign, entry = std::move(entry), done = std::move(done)](
                          Seq seq, const std::optional<StoredEntry>& held) {
    std::erase(looking_up_, place);
    if (!held && seq == place.second) store_.mark_damaged(place.first, {seq, seq + 1});
    if (!held || held->parcel.hash != entry.parcel.hash) return keep(entry, sign, held.has_value(), done);
    for (const Receipt& receipt : held->receipts) {
      if (receipt.holder == context_.self()) return done(Outcome::kept, receipt);
    }
    if (sign) return keep(entry, sign, false, done);
    done(Outcome::kept, std::nullopt);
  };
  store_.load(place.first, {place.second, place.second + 1}, Check::signature, decide);
}

void CopyReceiver::keep(const StoredEntry& entry, bool sign, bool fork, Kept done) {
  const auto decline = [this](const Kept& tell) {
    ++declined_;
    last_declined_ = context_.now;
    tell(Outcome::no_room, std::nullopt);
  };
  if (!context_.disk.failure(context_.now).empty() || !store_.has_room(entry.parcel)) return decline(done);
  const auto receipt = sign ? std::optional(sign_for(entry)) : std::nullopt;
  store_.put(entry.parcel, fork, receipt_rows(receipt ? std::vector{*receipt} : entry.receipts),
             [decline, receipt, done = std::move(done)](DiskResult& result) {
               if (!result.error.empty()) return decline(done);
               done(Outcome::kept, receipt);
             });
}

Receipt CopyReceiver::sign_for(const OpenedEntry& open) const {
  const LogId& log = open.parcel.log;
  const auto answer_for = [&](Counter reading) {
    return context_.head_confirmed ? context_.time.answer_for({log.device, log.boot}, reading) : std::nullopt;
  };
  const Answer now = context_.time.answer(context_.now);
  Receipt receipt = testify(open.entry, open.parcel.hash, context_.self(),
                            context_.head_confirmed ? now : withheld(now), answer_for);
  receipt.signature = context_.sign(signed_bytes(receipt));
  return receipt;
}

void CopyReceiver::on_checkpoint(ByteView bytes) {
  const auto checkpoint = decode_checkpoint(bytes);
  const LogState* state = checkpoint ? store_.find(checkpoint->log) : nullptr;
  if (state == nullptr || checkpoint->size <= state->checkpoint || !checkpoints_.take(context_.now)) return;
  if (verify_checkpoint(*checkpoint, context_.roster())) store_.keep(*checkpoint);
}

}  // namespace meshtime
