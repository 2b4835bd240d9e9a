#include "device/lineage/blob_cache.h"

#include <algorithm>

namespace meshtime {

BlobCache::Share* BlobCache::find(DeviceId issuer) {
  const auto found = std::find_if(shares_.begin(), shares_.end(),
                                  [&](const Share& share) { return share.issuer == issuer; });
  return found == shares_.end() ? nullptr : &*found;
}

const Blob* BlobCache::use(Share& share, const Tag& tag) const {
  const auto found = std::find_if(share.blobs.begin(), share.blobs.end(),
                                  [&](const Kept& kept) { return kept.blob.tag == tag; });
  if (found == share.blobs.end()) return nullptr;
  found->used = context_.now;
  std::rotate(found, found + 1, share.blobs.end());
  return &share.blobs.back().blob;
}

void BlobCache::add(const BlobItem& item) {
  Share* share = find(item.issuer);
  if (share == nullptr) {
    if (item.issuer >= context_.roster().size()) return;
    if (shares_.size() == kMaxIssuers) {
      shares_.erase(std::min_element(shares_.begin(), shares_.end(),
                                     [](const Share& a, const Share& b) { return a.used < b.used; }));
    }
    share = &shares_.emplace_back(Share{item.issuer});
  }
  share->used = context_.now;
  Blob blob = make_blob(Bytes(item.bytes.begin(), item.bytes.end()), context_.scheme());
  if (use(*share, blob.tag) == nullptr) share->blobs.push_back({std::move(blob), context_.now});

  if (const auto head = item.entry ? peek_packed(item.bytes) : std::nullopt) {
    for (const Tag& tag : head->tags) use(*share, tag);
    std::erase_if(share->blobs, [&](const Kept& kept) { return context_.now - kept.used > kKeepFor; });
  }
  std::size_t bytes = 0;
  for (const Kept& kept : share->blobs) bytes += kept.blob.bytes->size();
  while (share->blobs.size() > kMaxBlobsEach || bytes > kMaxBytesEach) {
    bytes -= share->blobs.front().blob.bytes->size();
    share->blobs.erase(share->blobs.begin());
  }
}

BlobCache::Gathered BlobCache::gather(DeviceId issuer, const Tag& entry) {
  Share* share = find(issuer);
  const Blob* packed = share != nullptr ? use(*share, entry) : nullptr;
  auto head = packed != nullptr ? peek_packed(*packed->bytes) : std::nullopt;
  if (!head) return {.lacking = 1};

  Gathered gathered{*packed, std::move(*head)};
  for (const Tag& tag : gathered.head.tags) {
    const Blob* heard = use(*share, tag);
    const std::optional<Blob> blob = heard != nullptr ? *heard : context_.find_common(tag);
    if (!blob) gathered.lacking |= 2U << gathered.blobs.size();
    gathered.blobs.push_back(blob.value_or(Blob{}));
  }
  return gathered;
}

void BlobCache::drop(DeviceId issuer, const Tag& tag) {
  if (Share* share = find(issuer)) {
    std::erase_if(share->blobs, [&](const Kept& kept) { return kept.blob.tag == tag; });
  }
}

}  // namespace meshtime
