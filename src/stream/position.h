// A consumer's place in an archive's stream of events.
#pragma once

#include "archive/arrival.h"

namespace meshtime::stream {

struct Position {
  archive::Cursor after;
  /// Within an entry of several stamps: how many of the next arrival's are done, and that arrival's salt.
  archive::Cursor within;

  friend bool operator==(const Position&, const Position&) = default;
};

inline std::string to_string(const Position& position) {
  std::string text = to_string(position.after);
  if (position.within.count > 0) text.append(".").append(to_string(position.within));
  return text;
}

inline std::optional<Position> parse_position(std::string_view text) {
  const std::size_t dot = text.find('.');
  const auto after = archive::parse_cursor(text.substr(0, dot));
  const auto within =
      dot == std::string_view::npos ? archive::Cursor{} : archive::parse_cursor(text.substr(dot + 1));
  return after && within ? std::optional(Position{*after, *within}) : std::nullopt;
}

}  // namespace meshtime::stream
