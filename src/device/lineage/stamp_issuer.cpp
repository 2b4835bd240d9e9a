#include "device/lineage/stamp_issuer.h"

#include <fmt/format.h>

#include <algorithm>

#include "device/lineage/retry_keys.h"
#include "device/record/label.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

/// Entries that may wait for the disk, or for receipts, at once.
constexpr std::size_t kWindow = 8;
/// How long stamps gather for each entry that is still out.
constexpr Nanos kGatherBehind = 5 * kMillisecond;
constexpr std::size_t kMaxHeadsPerEntry = 4;

StampResult result_of(const OpenedEntry& open, std::size_t index, int copies) {
  return {.id = to_string({open.entry.log, open.entry.seq, index}),
          .answer = open.entry.stamps[index].answer,
          .copies = copies,
          .record = encode_record(open.entry, open.payload, index)};
}

std::string disk_error(std::string_view cause) {
  return fmt::format("the stamp was not issued, because the disk is full or failing: {}", cause);
}

}  // namespace

void StampIssuer::stamp(const StampRequest& request) {
  if (waiting_ >= kMaxWaiting) {
    return context_.refuse(request.ticket, fmt::format("{} requests are already waiting", kMaxWaiting));
  }
  if (const std::string_view problem = label_problem(request.label); !problem.empty()) {
    return context_.refuse(request.ticket, std::string(problem));
  }
  Pending pending{request};
  if (request.boot.value_or(context_.boot()) == context_.boot()) {
    if (request.at > context_.now || request.at < Counter{}) {
      return context_.refuse(request.ticket,
                             "the counter has never had that reading since the device started");
    }
    pending.backed = chooser_.at(request.at);
  }
  ++waiting_;
  if (!request.retry_key) return take_up(std::move(pending));
  const auto [key, first] = keys_in_progress_.try_emplace(*request.retry_key);
  if (first) return take_up(std::move(pending));
  key->second.push_back(std::move(pending));
}

void StampIssuer::take_up(Pending pending) {
  const auto go_on = pending.request.retry_key ? &StampIssuer::look_up : &StampIssuer::admit;
  if (context_.disk.blockage().empty()) return (this->*go_on)(std::move(pending));
  // The disk may have mended since it last refused.
  context_.disk.write({}, DiskQueue::OnFailure::drop,
                      [this, go_on, pending = std::move(pending)](DiskResult&) { (this->*go_on)(pending); });
}

void StampIssuer::look_up(Pending pending) {
  const KeyRange row = keys_under(retry_row_key(pending.request.retry_key.value_or(RetryKey{})), 1);
  context_.disk.read({row}, [this, pending = std::move(pending)](DiskResult& result) {
    if (result.error.empty() && !result.rows.empty() && result.rows[0].empty()) return admit(pending);
    const auto id =
        result.error.empty() && !result.rows.empty() ? decode_retry(result.rows[0][0].value) : std::nullopt;
    if (id) return reissue(pending.request, *id);
    fail(pending.request, "the disk cannot say whether this retry key has been used: its row is damaged");
  });
}

void StampIssuer::reissue(const StampRequest& request, const StampId& id) {
  store_.load(id.log, {id.seq, id.seq + 1}, [this, request, id](Seq, std::optional<StoredEntry> stored) {
    if (!stored || id.index >= stored->entry.stamps.size()) {
      return fail(request,
                  fmt::format("this was stamped as {}, whose record is no longer whole here", to_string(id)));
    }
    if (stored->entry.stamps[id.index].digest != request.digest) {
      return fail(request,
                  fmt::format("this retry key was used for another event, stamped as {}", to_string(id)));
    }
    StampResult result = result_of(*stored, id.index, tracker_.copies_of(*stored));
    if (result.copies > static_cast<int>(kWantedReceipts)) return answer(request, std::move(result));
    // The first try may have been cut off before its copies were made.
    tracker_.copy(stored->parcel, [this, request, result](int copies) mutable {
      result.copies = copies;
      answer(request, std::move(result));
    });
  });
}

void StampIssuer::admit(Pending pending) {
  const StampRequest& request = pending.request;
  if (request.boot.value_or(context_.boot()) != context_.boot()) {
    return fail(request, "the counter was captured before the device last started");
  }
  if (const std::string_view cause = context_.disk.blockage(); !cause.empty()) {
    return fail(request, disk_error(cause));
  }
  context_.air_load.on_stamp(context_.now);
  if (unsealed_.empty()) {
    // Devices that felt the same blast must not all stop gathering at the same instant.
    gather_from_ = context_.now;
    gather_share_ = 1 - context_.random.unit() / 2;
  }
  unsealed_.push_back(std::move(pending));
}

void StampIssuer::answer(const StampRequest& request, StampResult result) {
  --waiting_;
  result.ticket = request.ticket;
  context_.results.push_back(std::move(result));
  const auto key = request.retry_key ? keys_in_progress_.find(*request.retry_key) : keys_in_progress_.end();
  if (key == keys_in_progress_.end()) return;
  if (key->second.empty()) {
    keys_in_progress_.erase(key);
  } else {
    take_up(std::move(key->second.front()));
    key->second.pop_front();
  }
}

void StampIssuer::get(std::uint64_t ticket, const std::string& id) {
  const auto stamp = parse_stamp_id(id);
  if (!stamp)
    return context_.refuse(ticket, "that is not a stamp's id, which looks like 17-9f3a6c01d2e4b587-42-0");
  if (waiting_ >= kMaxWaiting) return context_.refuse(ticket, "too many requests are already waiting");
  ++waiting_;
  const auto take = [this, request = StampRequest{ticket}, id = *stamp](Seq seq,
                                                                        std::optional<StoredEntry> stored) {
    if (stored && id.index < stored->entry.stamps.size()) {
      return answer(request, result_of(*stored, id.index, tracker_.copies_of(*stored)));
    }
    const bool damaged = !stored && seq == id.seq;
    fail(request, damaged ? fmt::format("this device's copy of {} is damaged: ask a neighbour", to_string(id))
                          : fmt::format("this device holds no record of {}", to_string(id)));
  };
  store_.load(stamp->log, {stamp->seq, stamp->seq + 1}, take);
}

/// As many stamps as fit in one frame, since a frame is what gets lost and sent again.
std::size_t StampIssuer::entry_capacity() const {
  const auto frame =
      static_cast<std::size_t>(std::max<std::int64_t>(1024, context_.ratings().max_frame_bytes));
  return std::min(kMaxStamps, (frame - 200) / 50);
}

Counter StampIssuer::seal_at() const {
  if (unsealed_.empty() || !store_.loaded() || std::max(unsynced_, uncopied_) >= kWindow)
    return Counter::never();
  if (unsealed_.size() >= entry_capacity()) return Counter{};
  const double gather = gather_share_ * static_cast<double>(context_.air_load.gather_time(context_.now));
  return gather_from_ + static_cast<Nanos>(gather) + static_cast<Nanos>(uncopied_) * kGatherBehind;
}

void StampIssuer::on_timer() {
  while (context_.now >= seal_at()) seal();
  if (context_.now >= checkpoint_at_) sign_checkpoint();
}

void StampIssuer::seal() {
  if (const std::string_view cause = context_.disk.blockage(); !cause.empty()) {
    for (const Pending& pending : std::exchange(unsealed_, {})) fail(pending.request, disk_error(cause));
    return;
  }
  const auto batch = std::make_shared<Batch>();
  Entry entry{.follows = take_unlinked_heads()};
  std::vector<Blob> parts;
  std::vector<Row> retry_rows;
  for (; !unsealed_.empty() && entry.stamps.size() < entry_capacity(); unsealed_.pop_front()) {
    const Pending& pending = unsealed_.front();
    if (!parts.empty() && parts.size() + pending.backed.evidence.size() > kMaxParts) break;
    Stamp stamp{pending.request.digest, pending.backed.answer, {}, pending.request.label};
    for (const SharedBytes& part : pending.backed.evidence) {
      const Blob blob = context_.tagged(part);
      if (find_blob(parts, blob.tag) == nullptr) parts.push_back(blob);
      stamp.parts.push_back(static_cast<std::uint8_t>(find_blob(parts, blob.tag) - parts.data()));
    }
    if (const auto& key = pending.request.retry_key) {
      retry_rows.push_back(
          {retry_row_key(*key), encode_retry({writer_.log(), writer_.size(), entry.stamps.size()})});
    }
    entry.stamps.push_back(std::move(stamp));
    batch->requests.push_back(pending.request);
  }
  batch->sealed = writer_.seal(std::move(entry), parts);
  tree_.append(batch->sealed.parcel.hash, context_.scheme());
  checkpoint_at_ = std::min(checkpoint_at_, context_.now + kCheckpointAfter);
  issue(batch, std::move(retry_rows));
}

std::vector<Head> StampIssuer::take_unlinked_heads() {
  std::vector<Head> heads;
  for (const auto& [log, state] : store_.logs_of(context_.self())) {
    if (log == writer_.log() || state->linked == state->end || heads.size() == kMaxHeadsPerEntry) continue;
    heads.push_back({log.boot, state->end, state->head});
    store_.update(log, [](LogState& changed) { changed.linked = changed.end; });
  }
  return heads;
}

// The entry goes to the disk and the air together. If the power fails first, nobody has been given its
// stamps.
void StampIssuer::issue(const std::shared_ptr<Batch>& batch, std::vector<Row> retry_rows) {
  ++unsynced_;
  ++uncopied_;
  store_.put(batch->sealed.parcel, false, std::move(retry_rows), [this, batch](DiskResult& result) {
    --unsynced_;
    batch->synced = result.error.empty();
    if (batch->synced) return release(*batch);
    for (const StampRequest& request : batch->requests) fail(request, disk_error(result.error));
  });
  tracker_.copy(batch->sealed.parcel, [this, batch](int copies) {
    --uncopied_;
    batch->copies = copies;
    release(*batch);
  });
}

void StampIssuer::release(Batch& batch) {
  if (!batch.synced || batch.copies == 0) return;
  for (std::size_t index = 0; index < batch.requests.size(); ++index) {
    answer(batch.requests[index], result_of(batch.sealed, index, batch.copies));
  }
}

void StampIssuer::sign_checkpoint() {
  checkpoint_at_ = Counter::never();
  Checkpoint checkpoint{writer_.log(), tree_.size(), tree_.root(context_.scheme())};
  checkpoint.signature = context_.sign(bytes_of(checkpoint_text(checkpoint, context_.roster().authority())));
  store_.keep(checkpoint);
  const Bytes encoded = encode_checkpoint(checkpoint);
  context_.send({CheckpointItem{encoded}});
}

}  // namespace meshtime
