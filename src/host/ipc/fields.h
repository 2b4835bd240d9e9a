// How each type of field is written and read. A structure lists its fields once, for both directions.
#pragma once

#include <bit>
#include <concepts>
#include <limits>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/base/codec.h"
#include "common/base/time.h"

namespace meshtime::ipc {

/// Specialise with `static void list(auto& io, auto& value)`, which calls `io` on the fields in order.
template <class T>
struct Fields;

template <class Scale>
struct Fields<Instant<Scale>> {
  static void list(auto& io, auto& v) { io(v.ns); }
};

template <class T>
struct Fields<Interval<T>> {
  static void list(auto& io, auto& v) { io(v.earliest, v.latest); }
};

template <class T, std::size_t N>
struct Fields<std::array<T, N>> {
  static void list(auto& io, auto& v) {
    for (auto& item : v) io(item);
  }
};

/// The greatest value that is read for a one-byte type. An enumeration may grow, unless it is specialised.
template <class Enum>
inline constexpr Enum kLast{0xFF};
template <>
inline constexpr bool kLast<bool> = true;

template <class T>
concept OneByte = sizeof(T) == 1 && std::is_scalar_v<T>;

class FieldWriter {
 public:
  template <class... T>
  void operator()(const T&... values) {
    (put(values), ...);
  }
  /// Fields that version `first` of the protocol appended.
  void since(std::uint8_t first, const auto&... values) {
    if (version >= first) (*this)(values...);
  }
  Bytes take() { return out_.take(); }

  std::uint8_t version = UINT8_MAX;

 private:
  template <class T>
  void put(const T& value) {
    if constexpr (OneByte<T>) {
      out_.byte(static_cast<std::uint8_t>(value));
    } else if constexpr (std::unsigned_integral<T>) {
      out_.varint(value);
    } else if constexpr (std::signed_integral<T>) {
      out_.zigzag(value);
    } else if constexpr (!std::is_empty_v<T>) {
      Fields<T>::list(*this, value);
    }
  }
  void put(double value) { out_.word(std::bit_cast<std::uint64_t>(value)); }
  void put(const std::string& text) { out_.sized(bytes_of(text)); }
  void put(const Bytes& bytes) { out_.sized(bytes); }
  template <class T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }
  template <class T>
  void put(const std::vector<T>& items) {
    out_.varint(items.size());
    for (const T& item : items) put(item);
  }
  template <class... T>
  void put(const std::variant<T...>& value) {
    out_.varint(value.index());
    std::visit([this](const auto& held) { this->put(held); }, value);
  }

  Writer out_;
};

class FieldReader {
 public:
  /// The longest list is a gateway's, of the devices that it hears.
  static constexpr std::size_t kMaxItems = 65'536;

  explicit FieldReader(ByteView bytes) : in_(bytes) {}

  template <class... T>
  void operator()(T&... values) {
    (get(values), ...);
  }
  void since(std::uint8_t first, auto&... values) {
    if (version >= first) (*this)(values...);
  }
  [[nodiscard]] bool done() const { return in_.done(); }

  std::uint8_t version = UINT8_MAX;

 private:
  template <class T>
  void get(T& value) {
    if constexpr (OneByte<T>) {
      const std::uint8_t byte = in_.byte();
      if (byte > static_cast<std::uint8_t>(kLast<T>)) in_.fail();
      value = static_cast<T>(byte);
    } else if constexpr (std::unsigned_integral<T>) {
      value = static_cast<T>(in_.varint(std::numeric_limits<T>::max()));
    } else if constexpr (std::signed_integral<T>) {
      value = static_cast<T>(in_.zigzag(std::numeric_limits<T>::max()));
    } else if constexpr (!std::is_empty_v<T>) {
      Fields<T>::list(*this, value);
    }
  }
  void get(double& value) { value = std::bit_cast<double>(in_.word<std::uint64_t>()); }
  void get(std::string& text) { get_sized(text); }
  void get(Bytes& bytes) { get_sized(bytes); }
  void get_sized(auto& into) {
    const ByteView bytes = in_.sized();
    into.assign(bytes.begin(), bytes.end());
  }
  template <class T>
  void get(std::optional<T>& value) {
    bool present = false;
    get(present);
    if (present) get(value.emplace());
  }
  template <class T>
  void get(std::vector<T>& items) {
    for (std::uint64_t left = in_.varint(kMaxItems); left > 0 && in_.ok(); --left) get(items.emplace_back());
  }
  template <class... T>
  void get(std::variant<T...>& value) {
    const std::uint64_t kind = in_.varint(sizeof...(T) - 1);
    std::uint64_t place = 0;
    ((place++ == kind ? get(value.template emplace<T>()) : void()), ...);
  }

  Reader in_;
};

}  // namespace meshtime::ipc
