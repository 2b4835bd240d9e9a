// The blobs that neighbours have lately broadcast, kept in case this device is asked to hold them.
#pragma once

#include <vector>

#include "device/lineage/context.h"

namespace meshtime {

/// Each issuer has its own capped share, so a flood in one name displaces nothing of another's.
class BlobCache {
 public:
  static constexpr std::size_t kMaxIssuers = 32;
  static constexpr std::size_t kMaxBlobsEach = 40;
  static constexpr std::size_t kMaxBytesEach = 40 * std::size_t{1024};
  /// A blob is kept this long, and beyond that while its issuer's latest entry uses it.
  static constexpr Nanos kKeepFor = 2 * kSecond;

  /// What could be found of an entry.
  struct Gathered {
    Blob packed;
    PackedHead head;
    std::vector<Blob> blobs;
    std::uint32_t lacking = 0;  ///< As in `NeedItem`. If it is 0, the rest is whole.
  };

  explicit BlobCache(Context& context) : context_(context) {}

  void add(const BlobItem& item);
  Gathered gather(DeviceId issuer, const Tag& entry);
  void drop(DeviceId issuer, const Tag& tag);

 private:
  struct Kept {
    Blob blob;
    Counter used;
  };
  struct Share {
    DeviceId issuer = 0;
    Counter used;
    std::vector<Kept> blobs;  ///< Most recently used last.
  };

  Share* find(DeviceId issuer);
  const Blob* use(Share& share, const Tag& tag) const;

  Context& context_;
  std::vector<Share> shares_;
};

}  // namespace meshtime
