// What can be fuzzed. Each target takes any bytes, and stops the program if the product mishandles them.
#pragma once

#include <array>
#include <string_view>

#include "common/base/bytes.h"

namespace meshtime::fuzz {

/// Frames, and the bodies of beacons, news, votes, lines, maps and record messages.
void messages(ByteView input);
/// Evidence parts, trails and the timekeeper's saved state.
void evidence(ByteView input);
/// Records, through the verifier, and all else that a log stores.
void records(ByteView input);
/// Roster files, updates and device lists.
void rosters(ByteView input);
/// The client protocol, typed instants, feed lines, NTP packets and the datagrams by which gateways find each
/// other.
void local(ByteView input);
/// Gateways' questions, their answers and errands, and lists of alarms.
void questions(ByteView input);
/// A mine with one liar, whose messages the input bends. Every promise must hold.
void liar(ByteView input);
/// The same with a liar that can sign for everybody, so that nothing is owed but not to crash.
void forger(ByteView input);
/// That forger in a mine that uses every service, on each kind of radio. It bends every frame too.
void services(ByteView input);
/// A newcomer and its sponsor, whose frames the input bends.
void joining(ByteView input);
/// Centre lines and sensors, through to the plan and its weak spots.
void plans(ByteView input);
/// An archive's list of sources, through to what it has lost.
void sources(ByteView input);

struct Target {
  std::string_view name;
  void (*run)(ByteView);
};

inline constexpr std::array kTargets{
    Target{"messages", messages},   Target{"evidence", evidence}, Target{"records", records},
    Target{"rosters", rosters},     Target{"local", local},       Target{"liar", liar},
    Target{"forger", forger},       Target{"services", services}, Target{"joining", joining},
    Target{"questions", questions}, Target{"plans", plans},       Target{"sources", sources}};

}  // namespace meshtime::fuzz
