#include "device/record/cbor.h"

#include <cbor.h>

namespace meshtime {
namespace {

/// The head of an item, as one of libcbor's encoders writes it.
class Head {
 public:
  template <class Encoder, class... Value>
  explicit Head(Encoder encode, Value... value) {
    size_ = encode(value..., bytes_.data(), bytes_.size());
  }
  [[nodiscard]] ByteView view() const { return {bytes_.data(), size_}; }

 private:
  std::array<std::uint8_t, 9> bytes_{};
  std::size_t size_ = 0;
};

}  // namespace

CborWriter& CborWriter::append(ByteView bytes) {
  out_.insert(out_.end(), bytes.begin(), bytes.end());
  return *this;
}

CborWriter& CborWriter::natural(std::uint64_t value) { return append(Head(cbor_encode_uint, value).view()); }

CborWriter& CborWriter::integer(std::int64_t value) {
  const auto bits = static_cast<std::uint64_t>(value);
  return value >= 0 ? natural(bits) : append(Head(cbor_encode_negint, ~bits).view());
}

CborWriter& CborWriter::bytes(ByteView value) {
  return append(Head(cbor_encode_bytestring_start, value.size()).view()).append(value);
}

CborWriter& CborWriter::text(std::string_view value) {
  return append(Head(cbor_encode_string_start, value.size()).view()).append(bytes_of(value));
}

CborWriter& CborWriter::boolean(bool value) { return append(Head(cbor_encode_bool, value).view()); }
CborWriter& CborWriter::null() { return append(Head(cbor_encode_null).view()); }
CborWriter& CborWriter::array(std::size_t size) { return append(Head(cbor_encode_array_start, size).view()); }
CborWriter& CborWriter::map(std::size_t size) { return append(Head(cbor_encode_map_start, size).view()); }
CborWriter& CborWriter::tag(std::uint64_t value) { return append(Head(cbor_encode_tag, value).view()); }

}  // namespace meshtime
