// Turns working state into bytes and back, for a memo that only this very program will read. A type takes
// part if it is plain data, a container of such, or ties its members together in `kept()`.
#pragma once

#include <cstring>
#include <tuple>
#include <type_traits>

#include "archive/listing.h"

namespace meshtime::inquiry {

template <class T>
void write_kept(Writer& out, const T& value) {
  if constexpr (requires(T each) { each.kept(); }) {
    write_kept(out, const_cast<T&>(value).kept());
  } else if constexpr (std::is_same_v<T, RangeSet>) {
    archive::write_ranges(out, value);
  } else if constexpr (requires { std::tuple_size<T>::value; }) {
    std::apply([&](const auto&... each) { (write_kept(out, each), ...); }, value);
  } else if constexpr (std::is_trivially_copyable_v<T>) {
    out.raw({reinterpret_cast<const std::uint8_t*>(&value), sizeof(T)});
  } else if constexpr (requires { value.has_value(); }) {
    out.byte(value ? 1 : 0);
    if (value) write_kept(out, *value);
  } else {
    out.varint(value.size());
    for (const auto& each : value) write_kept(out, each);
  }
}

/// `value` may be a tuple of references.
template <class Reference>
void read_kept(Reader& in, Reference&& value) {
  using T = std::remove_cvref_t<Reference>;
  if constexpr (requires { value.kept(); }) {
    read_kept(in, value.kept());
  } else if constexpr (std::is_same_v<T, RangeSet>) {
    value = archive::read_ranges(in);
  } else if constexpr (requires { std::tuple_size<T>::value; }) {
    std::apply([&](auto&... each) { (read_kept(in, each), ...); }, value);
  } else if constexpr (std::is_trivially_copyable_v<T>) {
    if (const ByteView bytes = in.raw(sizeof(T)); in.ok())
      std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof(T));
  } else if constexpr (requires { value.has_value(); }) {
    value.reset();
    if (in.byte() != 0) read_kept(in, value.emplace());
  } else {
    value.clear();
    for (std::uint64_t left = in.varint(in.rest().size()); left > 0; --left) {
      if constexpr (requires { typename T::mapped_type; }) {
        std::pair<typename T::key_type, typename T::mapped_type> each;
        read_kept(in, each);
        value.insert(value.end(), std::move(each));
      } else {
        typename T::value_type each{};
        read_kept(in, each);
        value.insert(value.end(), std::move(each));
      }
    }
  }
}

template <class... T>
Bytes to_kept(const T&... values) {
  Writer out;
  (write_kept(out, values), ...);
  return out.take();
}

/// It may leave the last of what was written unread.
template <class... T>
void from_kept(ByteView bytes, T&&... values) {
  Reader in(bytes);
  (read_kept(in, values), ...);
}

}  // namespace meshtime::inquiry
