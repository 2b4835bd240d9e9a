#include "device/record/record.h"

#include "device/record/cbor.h"

namespace meshtime {
namespace {

constexpr std::uint64_t kSign1Tag = 18;
constexpr std::int64_t kAlgorithmLabel = 1;
constexpr std::int64_t kEdDsa = -8;
constexpr std::int64_t kContentTypeLabel = 3;
constexpr std::int64_t kKeyIdLabel = 4;
constexpr std::int64_t kStampLabel = -65537;  ///< The first label that COSE leaves for private use.

Bytes protected_header(DeviceId issuer) {
  Writer key_id;
  key_id.word(issuer);
  CborWriter out;
  out.map(3).integer(kAlgorithmLabel).integer(kEdDsa);
  out.integer(kContentTypeLabel).text("application/vnd.meshtime.record+cbor");
  return out.integer(kKeyIdLabel).bytes(key_id.view()).take();
}

}  // namespace

Bytes signed_bytes(DeviceId issuer, ByteView payload) {
  CborWriter out;
  out.reserve(payload.size() + 80);
  return out.array(4).text("Signature1").bytes(protected_header(issuer)).bytes({}).bytes(payload).take();
}

Bytes encode_record(const Entry& entry, std::size_t index) {
  return encode_record(entry, encode_payload(entry), index);
}

Bytes encode_record(const Entry& entry, ByteView payload, std::size_t index) {
  CborWriter out;
  out.reserve(payload.size() + 192);
  out.tag(kSign1Tag).array(4).bytes(protected_header(entry.log.device));
  if (entry.stamps.size() > 1) {
    // The choice of stamp cannot be signed. Stating it twice stops damage from turning it into another.
    out.map(1).integer(kStampLabel).array(2).natural(index).text(to_string({entry.log, entry.seq, index}));
  } else {
    out.map(0);
  }
  return out.bytes(payload).bytes(entry.signature).take();
}

}  // namespace meshtime
