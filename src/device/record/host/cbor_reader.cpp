#include <cbor.h>

#include <limits>
#include <string>

#include "common/base/error.h"
#include "device/record/cbor.h"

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

constexpr std::uint8_t kNull = 0xF6;
constexpr std::uint8_t kHugeBytes = 0x5B;
constexpr std::uint8_t kHugeText = 0x7B;

}  // namespace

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
