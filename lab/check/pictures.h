// A mine and its rounds as the JSON that lab/draw turns into pictures. lab/draw/frames.js describes the
// fields.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "lab/check/timeline.h"

namespace meshtime::check {

using Json = nlohmann::ordered_json;

/// JSON has no infinity, so that is the string "inf". NaN is null.
Json figure_json(double value);
Json mine_json(const Setup& setup);
Json moment_json(const Moment& moment);
/// `flagged` and `cuts` are as they stand in that round.
Json frame_json(const Setup& setup, const Round& round, const std::vector<Device>& flagged,
                const std::vector<std::string>& cuts);

/// The places of a cut.
std::vector<std::string> places_of(const Event& cut);
/// Text that is not UTF-8 is replaced. `indent` is -1 for one line.
std::string text_of(const Json& json, int indent = -1);

}  // namespace meshtime::check
