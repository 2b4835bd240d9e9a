#include "device/record/cbor.h"

#include <cbor.h>

#include <limits>
#include <string>

#include "common/base/error.h"

namespace meshtime {
namespace {

enum class Type { other, natural, negative, bytes, text, boolean, array, map };

struct Decoded {
  Type type = Type::other;
  std::uint64_t value = 0;
  ByteView content;
};

template <Type Kind, class Value>
void note_value(void* item, Value value) {
  *static_cast<Decoded*>(item) = {Kind, static_cast<std::uint64_t>(value), {}};
}

template <Type Kind>
void note_content(void* item, cbor_data data, std::size_t size) {
  *static_cast<Decoded*>(item) = {Kind, size, {data, size}};
}

cbor_callbacks make_callbacks() {
  cbor_callbacks on = cbor_empty_callbacks;
  on.uint8 = note_value<Type::natural>;
  on.uint16 = note_value<Type::natural>;
  on.uint32 = note_value<Type::natural>;
  on.uint64 = note_value<Type::natural>;
  on.negint8 = note_value<Type::negative>;
  on.negint16 = note_value<Type::negative>;
  on.negint32 = note_value<Type::negative>;
  on.negint64 = note_value<Type::negative>;
  on.byte_string = note_content<Type::bytes>;
  on.string = note_content<Type::text>;
  on.boolean = note_value<Type::boolean>;
  on.array_start = note_value<Type::array>;
  on.map_start = note_value<Type::map>;
  return on;
}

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

constexpr std::uint8_t kNull = 0xF6;
constexpr std::uint8_t kHugeBytes = 0x5B;
constexpr std::uint8_t kHugeText = 0x7B;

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

struct CborReader::Item : Decoded {
  [[nodiscard]] Decoded as(Type wanted) const {
    require(type == wanted, "a field has the wrong type");
    return {type, value, content};
  }
};

void CborReader::require(bool holds, std::string_view problem) {
  if (!holds) throw NotProven("the record is malformed: " + std::string(problem));
}

CborReader::Item CborReader::next() {
  static const cbor_callbacks callbacks = make_callbacks();
  // libcbor 0.8 can overflow when it adds a 64-bit length to its position.
  require(!rest_.empty() && rest_[0] != kHugeBytes && rest_[0] != kHugeText, "it is cut short");
  Decoded item;
  const cbor_decoder_result result = cbor_stream_decode(rest_.data(), rest_.size(), &callbacks, &item);
  require(result.status != CBOR_DECODER_NEDATA && result.read <= rest_.size(), "it is cut short");
  require(result.status == CBOR_DECODER_FINISHED, "it is not CBOR");
  rest_ = rest_.subspan(result.read);
  return {item};
}

std::uint64_t CborReader::natural(std::uint64_t most) {
  const std::uint64_t value = next().as(Type::natural).value;
  require(value <= most, "a number is out of range");
  return value;
}

std::int64_t CborReader::integer() {
  const Item item = next();
  const bool negative = item.type == Type::negative;
  const std::uint64_t value = item.as(negative ? Type::negative : Type::natural).value;
  require(value <= std::numeric_limits<std::int64_t>::max(), "a number is out of range");
  return static_cast<std::int64_t>(negative ? ~value : value);
}

ByteView CborReader::bytes() { return next().as(Type::bytes).content; }
ByteView CborReader::text() { return next().as(Type::text).content; }
bool CborReader::boolean() { return next().as(Type::boolean).value != 0; }

bool CborReader::take_null() {
  if (rest_.empty() || rest_[0] != kNull) return false;
  rest_ = rest_.subspan(1);
  return true;
}

std::size_t CborReader::array(std::size_t least, std::size_t most) {
  const std::size_t size = next().as(Type::array).value;
  require(least <= size && size <= most, "a list has the wrong length");
  return size;
}

std::size_t CborReader::map(std::size_t most) {
  const std::size_t size = next().as(Type::map).value;
  require(size <= most, "a map has too many keys");
  return size;
}

CborReader& CborReader::key(std::string_view name) {
  const ByteView found = text();
  const ByteView wanted = bytes_of(name);
  if (!std::equal(found.begin(), found.end(), wanted.begin(), wanted.end())) {
    require(false, "the key '" + std::string(name) + "' is missing");
  }
  return *this;
}

}  // namespace meshtime
