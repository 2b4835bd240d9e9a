// A running mine as the planning model takes it: the survey, less the devices that are silent or parked.
#pragma once

#include "host/monitor/ask_mine.h"
#include "host/planning/weak_spots.h"

namespace meshtime::monitor {

struct SurveyedMine {
  planning::Mesh mesh;
  planning::WeakSpots spots;  ///< Its notes say what could not be judged.
};

SurveyedMine judge_survey(const Sighting& seen, Nanos within);

}  // namespace meshtime::monitor
