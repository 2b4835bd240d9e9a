#include "archive/pack.h"

#include <zstd.h>

#include <algorithm>
#include <unordered_map>
#include <unordered_set>

#include "archive/rows.h"
#include "common/base/text.h"
#include "device/record/archive_rows.h"

namespace meshtime::archive {
namespace {

constexpr std::size_t kMostPackBytes = 16 << 20;

std::optional<Bytes> payload_of(const Item& item) {
  const auto entry = entry_of(item);
  return entry ? std::optional(encode_payload(*entry)) : std::nullopt;
}

bool is_same(const Item& a, const Item& b) {
  return a.value == b.value &&
         std::ranges::equal(a.blobs, b.blobs, [](const auto& x, const auto& y) { return *x == *y; });
}

/// Returns the key under which `newer` is to be kept too, if it is.
std::optional<Bytes> resolve(Item& older, const Item& newer) {
  const auto place = parse_place(older.key);
  if (place && place->kind == RowPlace::Kind::entry) {
    const auto first = payload_of(older);
    const auto second = payload_of(newer);
    if (!first) older = newer;
    if (!first || !second || first == second) return std::nullopt;
    return fork_key(place->log, place->seq, entry_hash(*second, ed25519()));
  }
  const bool is_checkpoint = Table{older.key[0]} == Table::checkpoints;
  if (!place && !is_checkpoint) older = newer;
  const auto checkpoint = is_checkpoint ? decode_checkpoint(newer.value) : std::nullopt;
  if (!checkpoint || checkpoint_keys(*checkpoint)[0] != older.key) return std::nullopt;
  return checkpoint_keys(*checkpoint)[1];
}

}  // namespace

Item item_of(const Entry& entry) {
  const std::vector<Blob> blobs = blobs_of(entry, ed25519());
  Item item{entry_key(entry.log, entry.seq), pack_entry(entry, blobs)};
  for (const Blob& blob : blobs) item.blobs.push_back(blob.bytes);
  return item;
}

Item item_of(const Receipt& receipt) { return {archived_receipt_key(receipt), encode_receipt(receipt)}; }

Item item_of(const Checkpoint& checkpoint) {
  return {checkpoint_keys(checkpoint)[0], encode_checkpoint(checkpoint)};
}

Item had_item(const LogId& log, Seq end, bool here) {
  Writer key;
  key.raw(log_key(kHadTable, log));
  key.word(end);
  return {key.take(), {static_cast<std::uint8_t>(here)}};
}

std::optional<Entry> entry_of(const Item& item) {
  const auto place = parse_place(item.key);
  const auto head = peek_packed(item.value);
  if (!place || !head || head->log != place->log || head->seq != place->seq ||
      head->tags.size() != item.blobs.size())
    return std::nullopt;
  std::vector<Blob> blobs;
  blobs.reserve(item.blobs.size());
  for (const SharedBytes& bytes : item.blobs) blobs.push_back({head->tags[blobs.size()], bytes});
  return unpack_entry(item.value, blobs);
}

LogId log_in(ByteView key) {
  Reader in(key);
  in.byte();
  return read_log_id(in);
}

std::uint64_t number_in(ByteView key) {
  Reader in(key);
  in.raw(kShelfBytes);
  return in.word<std::uint64_t>();
}

bool share_a_shelf(ByteView key, ByteView other) {
  return key.size() >= kShelfBytes && other.size() >= kShelfBytes &&
         std::ranges::equal(key.first(kShelfBytes), other.first(kShelfBytes));
}

void settle(Items& items) {
  for (bool moved = true; moved;) {
    if (!std::ranges::is_sorted(items, {}, &Item::key)) std::ranges::stable_sort(items, {}, &Item::key);
    Items kept;
    Items apart;
    kept.reserve(items.size());
    for (Item& item : items) {
      if (kept.empty() || kept.back().key != item.key) {
        kept.push_back(std::move(item));
      } else if (auto key = is_same(kept.back(), item) ? std::nullopt : resolve(kept.back(), item)) {
        apart.emplace_back(std::move(item)).key = std::move(*key);
      }
    }
    moved = !apart.empty();
    std::ranges::move(apart, std::back_inserter(kept));
    items = std::move(kept);
  }
}

std::size_t pack_length(std::span<const Item> items, PackSize most) {
  std::unordered_set<std::string_view> blobs;
  std::size_t length = 0;
  std::size_t entries = 0;
  for (std::size_t bytes = 0;
       length < items.size() && bytes < most.bytes && share_a_shelf(items[0].key, items[length].key);
       ++length) {
    if (!items[length].blobs.empty() && ++entries > most.entries) break;
    bytes += items[length].key.size() + items[length].value.size();
    for (const SharedBytes& blob : items[length].blobs)
      bytes += blobs.insert(as_text(*blob)).second ? blob->size() : 0;
  }
  return length;
}

Bytes encode_pack(std::span<const Item> items) {
  std::unordered_map<std::string_view, std::size_t> blobs;
  Writer out;
  ByteView last;
  for (const Item& item : items) {
    const auto shared = static_cast<std::size_t>(std::ranges::mismatch(last, item.key).in1 - last.begin());
    last = item.key;
    out.varint(shared);
    out.sized(last.subspan(shared));
    out.sized(item.value);
    out.varint(item.blobs.size());
    for (const SharedBytes& blob : item.blobs) {
      const auto [known, fresh] = blobs.emplace(as_text(*blob), blobs.size());
      out.varint(fresh ? 0 : blobs.size() - known->second);
      if (fresh) out.sized(*blob);
    }
  }
  return out.take();
}

std::optional<Items> decode_pack(ByteView bytes, std::size_t most) {
  std::vector<SharedBytes> blobs;
  Items items;
  for (Reader in(bytes); !in.done();) {
    const ByteView last = items.empty() ? ByteView() : items.back().key;
    const ByteView shared = last.first(in.varint(last.size()));
    const ByteView rest = in.sized();
    const ByteView value = in.sized();
    Item item{.value = {value.begin(), value.end()}};
    item.key.resize(shared.size() + rest.size());
    std::ranges::copy(rest, std::ranges::copy(shared, item.key.begin()).out);
    item.blobs.resize(in.varint(kMaxParts + 1));
    for (SharedBytes& blob : item.blobs) {
      const std::size_t back = in.varint(blobs.size());
      if (back == 0) {
        const ByteView fresh = in.sized();
        blobs.push_back(std::make_shared<const Bytes>(fresh.begin(), fresh.end()));
      }
      blob = blobs[blobs.size() - std::max<std::size_t>(back, 1)];
    }
    if (!in.ok() || items.size() == most || item.key.size() > kMostKeyBytes ||
        !share_a_shelf(item.key, items.empty() ? item.key : last) ||
        (!items.empty() && item.key <= items.back().key))
      return std::nullopt;
    items.push_back(std::move(item));
  }
  return items.empty() ? std::nullopt : std::optional(std::move(items));
}

Bytes compress(ByteView bytes) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  Bytes small(ZSTD_compressBound(bytes.size()));
  const std::size_t size = ZSTD_compressCCtx(context.get(), small.data(), small.size(), bytes.data(),
                                             bytes.size(), ZSTD_CLEVEL_DEFAULT);
  if (ZSTD_isError(size) != 0) throw std::runtime_error(ZSTD_getErrorName(size));
  small.resize(size);
  return small;
}

Bytes decompress(ByteView bytes) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const auto size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size > kMostPackBytes) return {};
  Bytes whole(size);
  if (ZSTD_decompressDCtx(context.get(), whole.data(), size, bytes.data(), bytes.size()) != size)
    whole.clear();
  return whole;
}

}  // namespace meshtime::archive
